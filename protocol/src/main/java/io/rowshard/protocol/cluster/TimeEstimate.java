package io.rowshard.protocol.cluster;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.runtime.EventLoop;

/**
 * One process's estimate of the cluster time. It advances with the monotonic clock, and never reads
 * the local wall clock. Confined to the event loop.
 *
 * <p>Each measurement is an interval that contains the true time, and the estimate moves only as
 * far as needed to lie inside it. A late or imprecise measurement therefore never increases the
 * error.
 */
public final class TimeEstimate {
  private final EventLoop loop;

  /** The estimate minus the monotonic clock. */
  private long offsetMillis;

  private boolean isSet;

  public TimeEstimate(EventLoop loop) {
    this.loop = loop;
  }

  public boolean isSet() {
    return isSet;
  }

  /** Returns the estimate in epoch milliseconds, or 0 before the first measurement. */
  public long getMillis() {
    return isSet ? getMonotonicMillis() + offsetMillis : 0;
  }

  /** Returns the estimate for the monotonic time {@code monotonicNanos}. Reads no clock. */
  public long getMillisAt(long monotonicNanos) {
    return NANOSECONDS.toMillis(monotonicNanos) + offsetMillis;
  }

  /**
   * Adds a peer's statement that the time was from {@code earliestMillis} to {@code latestMillis}
   * at some moment of a call that has just taken {@code roundTripNanos}.
   */
  public void addMeasurement(long earliestMillis, long latestMillis, long roundTripNanos) {
    long monotonicMillis = getMonotonicMillis();
    long minOffsetMillis = earliestMillis - monotonicMillis;
    long maxOffsetMillis =
        latestMillis + NANOSECONDS.toMillis(roundTripNanos) + 1 - monotonicMillis;
    offsetMillis =
        isSet
            ? Math.max(minOffsetMillis, Math.min(offsetMillis, maxOffsetMillis))
            : minOffsetMillis;
    isSet = true;
  }

  private long getMonotonicMillis() {
    return NANOSECONDS.toMillis(loop.getMonotonicNanos());
  }
}
