package io.rowshard.coordinator.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import io.rowshard.coordinator.CoordinatorConfig;

/**
 * The longest recent gap between one server's heartbeats, and the silence timeout that it gives.
 */
final class HeartbeatGaps {
  private static final double TIMEOUT_TO_GAP_RATIO = 2.5;
  private static final long HALF_LIFE_NANOS = SECONDS.toNanos(60);

  /** Stands for the gaps that this term has not seen. */
  private static final double INITIAL_GAP_NANOS = (double) MILLISECONDS.toNanos(240);

  /** A longer gap was an outage, and says nothing about the next pause. */
  private static final double MAX_GAP_NANOS = (double) MILLISECONDS.toNanos(600);

  private double peakNanos = INITIAL_GAP_NANOS;

  void addGap(long gapNanos) {
    double decayedNanos = peakNanos * Math.pow(0.5, (double) gapNanos / HALF_LIFE_NANOS);
    peakNanos = Math.max(decayedNanos, Math.min((double) gapNanos, MAX_GAP_NANOS));
  }

  double getPeakNanos() {
    return peakNanos;
  }

  static long computeTimeoutNanos(CoordinatorConfig config, double peakGapNanos) {
    return Longs.constrainToRange(
        (long) (TIMEOUT_TO_GAP_RATIO * peakGapNanos),
        config.silenceTimeoutNanos(),
        config.getEffectiveStallTimeoutNanos());
  }

  static long getInitialTimeoutNanos(CoordinatorConfig config) {
    return computeTimeoutNanos(config, INITIAL_GAP_NANOS);
  }
}
