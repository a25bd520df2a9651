package io.rowshard.server.range;

import static java.util.concurrent.TimeUnit.SECONDS;

/** The highest age of a change of one range at its delivery, over the last two windows. */
public final class ReaderLag {
  private static final long WINDOW_NANOS = SECONDS.toNanos(5);

  private long windowNumber;
  private long currentMaxMillis;
  private long previousMaxMillis;

  public void recordLag(long lagMillis, long nowNanos) {
    advanceWindow(nowNanos);
    currentMaxMillis = Math.max(currentMaxMillis, lagMillis);
  }

  /** Returns 0 if no change was delivered. */
  public long getMaxLagMillis(long nowNanos) {
    advanceWindow(nowNanos);
    return Math.max(currentMaxMillis, previousMaxMillis);
  }

  private void advanceWindow(long nowNanos) {
    long number = nowNanos / WINDOW_NANOS;
    if (number != windowNumber) {
      previousMaxMillis = number == windowNumber + 1 ? currentMaxMillis : 0;
      currentMaxMillis = 0;
      windowNumber = number;
    }
  }
}
