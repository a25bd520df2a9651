package io.rowshard.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;
import java.util.random.RandomGenerator;

/**
 * A delay or timeout that doubles with each retry, from {@code initialNanos} to {@code maxNanos}.
 */
public record ExponentialBackoff(long initialNanos, long maxNanos) {
  public ExponentialBackoff {
    checkArgument(
        initialNanos >= 0 && maxNanos >= 0,
        "initialNanos=%s and maxNanos=%s must not be negative",
        initialNanos,
        maxNanos);
  }

  /** Returns a backoff that stops growing after {@code doublingCount} retries. */
  public static ExponentialBackoff withMaxDoublings(long initialNanos, int doublingCount) {
    return new ExponentialBackoff(initialNanos, shiftSaturated(initialNanos, doublingCount));
  }

  /** Returns the delay after {@code retryCount} earlier retries. */
  public long getDelayNanos(int retryCount) {
    return Math.min(shiftSaturated(initialNanos, retryCount), maxNanos);
  }

  /**
   * Returns a uniformly random delay up to {@link #getDelayNanos}, so that processes that fail
   * together do not retry together.
   */
  public long getJitteredDelayNanos(int retryCount, RandomGenerator random) {
    return (long) (random.nextDouble() * getDelayNanos(retryCount));
  }

  private static long shiftSaturated(long value, int shift) {
    return LongMath.saturatedMultiply(value, LongMath.saturatedPow(2, shift));
  }
}
