package io.rowshard.coordinator.health;

import java.util.List;

/**
 * The delays above which the cause is one server's own. They are multiples of the upper quartile,
 * so that a delay which many servers share moves no range.
 *
 * @param usualMillis the upper quartile
 * @param highMillis above this, a server is slow
 * @param severeMillis above this, a server is far slower than the others
 * @param recoveryMillis up to this, a recovery or a planned move may only be waiting for the common
 *     load
 * @param stallMillis up to this, a commit may only be waiting for the common load
 * @param busyRowsPerSecond above this rate a server is exempt, because its ranges would delay any
 *     other too. The balancer moves those that can help.
 */
record DelayLimits(
    double usualMillis,
    long highMillis,
    long severeMillis,
    long recoveryMillis,
    long stallMillis,
    double busyRowsPerSecond) {
  private static final int MIN_HIGH_MILLIS = 100;
  private static final int HIGH_TO_QUARTILE_RATIO = 2;
  private static final int MIN_SEVERE_MILLIS = 300;
  private static final int SEVERE_TO_QUARTILE_RATIO = 8;
  private static final int EVICTION_STALL_MILLIS = 1000;

  /** A planned move takes at least this many round trips and syncs in a row. */
  private static final int MOVE_STEP_COUNT = 6;

  private static final int RECOVERY_TO_QUARTILE_RATIO = 16;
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
        (long) Math.max(MIN_SEVERE_MILLIS, SEVERE_TO_QUARTILE_RATIO * quartileMillis),
        (long) (RECOVERY_TO_QUARTILE_RATIO * quartileMillis),
        (long) (STALL_TO_QUARTILE_RATIO * quartileMillis),
        Math.max(MIN_BUSY_ROWS_PER_SECOND, BUSY_TO_MEAN_RATIO * meanRate));
  }

  /** Returns whether the server's writes, or its planned moves, take longer than an eviction. */
  static boolean isEvictionFaster(Observation server) {
    return Math.max(server.lastDelayMillis(), (long) MOVE_STEP_COUNT * server.stepDelayMillis())
        > EVICTION_STALL_MILLIS;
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
