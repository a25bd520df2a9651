package io.rowshard.coordinator.health;

import java.util.List;

/**
 * The delays above which the cause is one server's own. They are multiples of the upper quartile,
 * so that a delay which many servers share moves no range.
 *
 * @param usualMillis the upper quartile
 * @param highMillis above this, a server is slow
 * @param evictionMillis the expected stall of an evicted server's ranges
 * @param stallMillis up to this, a commit may only be waiting for the common load
 * @param busyRowsPerSecond above this rate a server is exempt, because its ranges would delay any
 *     other too. The balancer moves those that can help.
 */
record DelayLimits(
    double usualMillis,
    long highMillis,
    long evictionMillis,
    long stallMillis,
    double busyRowsPerSecond) {
  private static final int MIN_HIGH_MILLIS = 100;
  private static final int HIGH_TO_QUARTILE_RATIO = 2;
  private static final int MIN_EVICTION_MILLIS = 1000;

  /** On virtual machines, an eviction stalled for 1 s at a quartile of 60 ms. */
  private static final int EVICTION_TO_QUARTILE_RATIO = 16;

  private static final int STALL_TO_QUARTILE_RATIO = 5;
  private static final double BUSY_TO_MEAN_RATIO = 2;
  private static final double MIN_BUSY_ROWS_PER_SECOND = 5000;

  /** An idle server says nothing about the delay under the cluster's load, and is left out. */
  static DelayLimits computeLimits(List<Observation> servers) {
    double meanRate = servers.stream().mapToDouble(Observation::rowsPerSecond).average().orElse(0);
    double quartileMillis =
        Quartiles.computeUpperQuartile(
            servers.stream()
                .filter(server -> meanRate == 0 || server.rowsPerSecond() > 0)
                .mapToDouble(Observation::delayMillis));
    return new DelayLimits(
        quartileMillis,
        (long) Math.max(MIN_HIGH_MILLIS, HIGH_TO_QUARTILE_RATIO * quartileMillis),
        (long) Math.max(MIN_EVICTION_MILLIS, EVICTION_TO_QUARTILE_RATIO * quartileMillis),
        (long) (STALL_TO_QUARTILE_RATIO * quartileMillis),
        Math.max(MIN_BUSY_ROWS_PER_SECOND, BUSY_TO_MEAN_RATIO * meanRate));
  }

  boolean isDelayHigh(Observation server) {
    return isDelayAbove(server, highMillis);
  }

  /** Returns whether the delay is in the slowest quarter, and at least half of a high one. */
  boolean isDelayRaised(Observation server) {
    return isDelayAbove(server, highMillis / HIGH_TO_QUARTILE_RATIO);
  }

  private boolean isDelayAbove(Observation server, long limitMillis) {
    return server.delayMillis() > limitMillis && server.rowsPerSecond() < busyRowsPerSecond;
  }
}
