package io.rowshard.testing.history;

import java.util.Locale;

/**
 * One client call. A tick numbers the recorded events of all clients in real-time order, so it
 * orders events that share a clock reading.
 */
abstract sealed class Operation permits WriteOperation, ReadOperation {
  /** The tick of an event that has not happened. */
  static final long NEVER = Long.MAX_VALUE;

  final Session session;
  final long startTick;
  final long startNanos;
  long endTick = NEVER;
  long endNanos;

  Operation(Session session, long startTick, long startNanos) {
    this.session = session;
    this.startTick = startTick;
    this.startNanos = startNanos;
  }

  final boolean hasEnded() {
    return endTick != NEVER;
  }

  final String describeInterval() {
    String end = hasEnded() ? formatTime(endTick, endNanos) : "never";
    return "client=%d start=%s end=%s"
        .formatted(session.id, formatTime(startTick, startNanos), end);
  }

  private static String formatTime(long tick, long nanos) {
    return String.format(Locale.ROOT, "%.6fs#%d", nanos / 1e9, tick);
  }
}
