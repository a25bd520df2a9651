package io.rowshard.testing.simulation;

import java.time.Duration;
import java.util.Locale;

/**
 * The measurements of one phase of a {@link FleetSimulation}. Times are virtual.
 *
 * @param maxAffectedLatency the longest latency of a row for a faulty server's range
 * @param maxOtherLatency the longest latency of any other row
 * @param maxLocationRequestCount the most location requests that one client made
 * @param maxLocationShare the largest share of all location requests that one server received
 */
record FleetPhase(
    String name,
    Duration duration,
    Duration maxAffectedLatency,
    Duration maxOtherLatency,
    long maxLocationRequestCount,
    double maxLocationShare,
    Load client,
    Load server,
    Load coordinator) {
  static final String TABLE_HEADER =
      """
      | Phase | Seconds | Affected rows, max ms | Other rows, max ms | Location requests per client, max \
      | Busiest server's share of them | Client frames | Client KiB | Server frames | Server KiB \
      | Coordinator frames | Coordinator KiB |
      |---|---|---|---|---|---|---|---|---|---|---|---|""";

  /** What the machines of one role sent and received. Only the last count includes handshakes. */
  record Load(
      double meanFrameCount,
      long maxFrameCount,
      double meanBytes,
      long maxBytes,
      double meanHandshakeCount) {
    String formatCells() {
      return String.format(
          Locale.ROOT,
          "%,.0f / %,d (%,.0f) | %,.1f / %,.1f",
          meanFrameCount,
          maxFrameCount,
          meanHandshakeCount,
          meanBytes / 1024,
          maxBytes / 1024.0);
    }
  }

  /**
   * Returns a Markdown row. A load is the mean and the maximum over a role's machines, with the
   * mean of further handshake frames in parentheses.
   */
  String formatRow() {
    return String.format(
        Locale.ROOT,
        "| %s | %.2f | %d | %d | %d | %.1f%% | %s | %s | %s |",
        name,
        duration.toMillis() / 1e3,
        maxAffectedLatency.toMillis(),
        maxOtherLatency.toMillis(),
        maxLocationRequestCount,
        100 * maxLocationShare,
        client.formatCells(),
        server.formatCells(),
        coordinator.formatCells());
  }
}
