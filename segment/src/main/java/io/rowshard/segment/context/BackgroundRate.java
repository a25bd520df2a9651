package io.rowshard.segment.context;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The token bucket of a holder's background I/O. Its rate halves after each interval in which an
 * append was delayed, whether by the disk, the network or the CPU, and otherwise rises.
 *
 * <p>The minimum includes the rate of the local log replicas, so logs that saturate the disk by
 * themselves do not starve their own flushes.
 */
final class BackgroundRate {
  private static final long MAX_APPEND_DELAY_NANOS = MILLISECONDS.toNanos(50);
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final double INCREASE_FACTOR = 1.25;
  private static final double MIN_BYTES_PER_SECOND = 16 << 20;

  /** The rate that a holder has without a recent measurement of a higher one. */
  private static final double INITIAL_BYTES_PER_SECOND = 128 << 20;

  /** The time that the bucket's capacity, and the running operations, take at the current rate. */
  private static final double WINDOW_SECONDS = 0.015;

  private static final double NANOS_PER_SECOND = SECONDS.toNanos(1);

  private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;

  /** Negative after an operation that was larger than the balance. */
  private double tokenBytes;

  /** Operations start and end only between the loop's other work, so the window covers this too. */
  private long loopDelayNanos;

  private long refillNanos;
  private long intervalStartNanos;
  private long intervalBytes;
  private long intervalLogBytes;
  private boolean isAppendDelayed;
  private boolean isCongested;

  BackgroundRate(long nowNanos) {
    refillNanos = nowNanos;
    intervalStartNanos = nowNanos;
  }

  void recordDelay(long delayNanos, long nowNanos) {
    isAppendDelayed |= delayNanos > MAX_APPEND_DELAY_NANOS;
    adjustRate(nowNanos);
  }

  /** Records how long a task has waited for the event loop. */
  void recordLoopDelay(long delayNanos) {
    loopDelayNanos = Math.min(delayNanos, INTERVAL_NANOS);
  }

  void recordLogBytes(long byteCount) {
    intervalLogBytes += byteCount;
  }

  /** Returns whether the rate has reached its minimum, and not yet recovered. */
  boolean isCongested(long nowNanos) {
    adjustRate(nowNanos);
    return isCongested;
  }

  double getBytesPerSecond() {
    return bytesPerSecond;
  }

  void charge(long byteCount) {
    tokenBytes -= byteCount;
    intervalBytes += byteCount;
  }

  /** Returns the bytes of running operations from which no further one starts. */
  double getWindowBytes() {
    return bytesPerSecond * (WINDOW_SECONDS + loopDelayNanos / NANOS_PER_SECOND);
  }

  /** The same for large foreground reads. They have no rate, so delayed appends do not lower it. */
  long getReadWindowBytes() {
    return (long)
        (INITIAL_BYTES_PER_SECOND * (WINDOW_SECONDS / 2 + loopDelayNanos / NANOS_PER_SECOND));
  }

  /** Returns the time until the next operation may start, or 0. */
  long getDelayNanos(long nowNanos) {
    adjustRate(nowNanos);
    double addedBytes = bytesPerSecond * (nowNanos - refillNanos) / NANOS_PER_SECOND;
    tokenBytes = Math.min(getWindowBytes(), tokenBytes + addedBytes);
    refillNanos = nowNanos;
    return (long) Math.max(0, Math.ceil(-tokenBytes / bytesPerSecond * NANOS_PER_SECOND));
  }

  private void adjustRate(long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos < INTERVAL_NANOS) {
      return;
    }
    if (isAppendDelayed) {
      double minBytesPerSecond =
          MIN_BYTES_PER_SECOND + intervalLogBytes * NANOS_PER_SECOND / elapsedNanos;
      isCongested |= bytesPerSecond / 2 <= minBytesPerSecond;
      bytesPerSecond = Math.max(minBytesPerSecond, bytesPerSecond / 2);
    } else {
      double usedBytesPerSecond = intervalBytes * NANOS_PER_SECOND / elapsedNanos;
      bytesPerSecond =
          Math.min(
              bytesPerSecond
                  * StrictMath.pow(INCREASE_FACTOR, (double) elapsedNanos / INTERVAL_NANOS),
              Math.max(INITIAL_BYTES_PER_SECOND, 4 * usedBytesPerSecond));
      isCongested &= bytesPerSecond < INITIAL_BYTES_PER_SECOND;
    }
    intervalStartNanos = nowNanos;
    intervalBytes = 0;
    intervalLogBytes = 0;
    isAppendDelayed = false;
  }
}
