package io.rowshard.simulator;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.SplittableRandom;

/** A random sequence of pauses in which a machine runs no thread. It is drawn as time advances. */
final class CpuSteal {
  private final SplittableRandom random;
  private final long minPauseNanos;
  private final long maxPauseNanos;
  private final double meanRunNanos;
  private long pauseStartNanos;
  private long pauseEndNanos;

  CpuSteal(
      SplittableRandom random, long nowNanos, double share, Duration minPause, Duration maxPause) {
    checkArgument(share > 0 && share < 1, "share=%s must be between 0 and 1", share);
    this.random = random;
    minPauseNanos = minPause.toNanos();
    maxPauseNanos = maxPause.toNanos();
    meanRunNanos = (minPauseNanos + maxPauseNanos) / 2.0 * (1 - share) / share;
    pauseEndNanos = nowNanos;
  }

  /** Returns the first time from {@code nowNanos} on at which threads run. */
  long getResumeNanos(long nowNanos) {
    while (pauseEndNanos <= nowNanos) {
      pauseStartNanos = pauseEndNanos + 1 + (long) (meanRunNanos * random.nextDouble(0.1, 1.9));
      pauseEndNanos = pauseStartNanos + random.nextLong(minPauseNanos, maxPauseNanos + 1);
    }
    return nowNanos < pauseStartNanos ? nowNanos : pauseEndNanos;
  }
}
