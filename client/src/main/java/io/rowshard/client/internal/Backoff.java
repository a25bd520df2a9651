package io.rowshard.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.random.RandomGenerator;

/** Retry delays with full jitter, so that clients that fail together do not retry together. */
public final class Backoff {
  private static final long FIRST_CEILING_NANOS = MILLISECONDS.toNanos(10);
  private static final long PROMPT_CEILING_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_CEILING_NANOS = SECONDS.toNanos(1);

  /** A retry delays the end of a long stall by at most one part in this many. */
  private static final int STALL_DIVISOR = 20;

  private Backoff() {}

  /** Returns an exponential delay, for a peer that did not answer. */
  public static long computeAfterFailure(RandomGenerator random, int failureCount) {
    return random.nextLong(Math.min(computeCeiling(failureCount), MAX_CEILING_NANOS));
  }

  /**
   * Returns a delay for a peer that refused, and so may be about to open the range. The delay is
   * short at first and grows in proportion to {@code stallNanos}.
   */
  public static long computeAfterRefusal(
      RandomGenerator random, int refusalCount, long stallNanos) {
    long promptNanos = Math.min(computeCeiling(refusalCount), PROMPT_CEILING_NANOS);
    return random.nextLong(
        Math.min(Math.max(promptNanos, stallNanos / STALL_DIVISOR), MAX_CEILING_NANOS));
  }

  private static long computeCeiling(int count) {
    return FIRST_CEILING_NANOS << Math.min(count, 10);
  }
}
