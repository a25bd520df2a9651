package io.rowshard.coordinator.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.coordinator.CoordinatorConfig;

/**
 * The longest recent gap between one server's heartbeats, and the silence timeout that it gives.
 */
final class HeartbeatGaps {
  private static final double TIMEOUT_TO_GAP_RATIO = 2.5;
  private static final long HALF_LIFE_NANOS = SECONDS.toNanos(60);

  /** Stands for the gaps that this term has not seen. */
  private static final double INITIAL_GAP_NANOS = (double) MILLISECONDS.toNanos(240);

  /** A longer gap comes from an overload or an outage, which ends, and is forgotten sooner. */
  private static final double MAX_PAUSE_NANOS = (double) MILLISECONDS.toNanos(600);

  private static final long OVERLOAD_HALF_LIFE_NANOS = SECONDS.toNanos(10);
  private static final double MAX_GAP_NANOS = 4 * MAX_PAUSE_NANOS;

  private double peakNanos = INITIAL_GAP_NANOS;

  void addGap(long gapNanos) {
    long halfLifeNanos = peakNanos > MAX_PAUSE_NANOS ? OVERLOAD_HALF_LIFE_NANOS : HALF_LIFE_NANOS;
    double decayedNanos = peakNanos * Math.pow(0.5, (double) gapNanos / halfLifeNanos);
    peakNanos = Math.max(decayedNanos, Math.min((double) gapNanos, MAX_GAP_NANOS));
  }

  double getPeakNanos() {
    return peakNanos;
  }

  static long computeTimeoutNanos(CoordinatorConfig config, double peakGapNanos) {
    return Math.max(config.silenceTimeoutNanos(), (long) (TIMEOUT_TO_GAP_RATIO * peakGapNanos));
  }

  static long getInitialTimeoutNanos(CoordinatorConfig config) {
    return computeTimeoutNanos(config, INITIAL_GAP_NANOS);
  }
}
