package io.rowshard.server.cluster;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Range;
import io.rowshard.protocol.cluster.ExtrapolatedTime;
import io.rowshard.runtime.EventLoop;

/**
 * Chooses cell timestamps, which applications compare with their own wall clocks.
 *
 * <p>An estimate of the cluster time can be ahead of every clock, and a later put or delete with
 * the current time would then have no effect. This uses the local wall clock while that is within
 * the vote's bounds, and otherwise the lower bound.
 */
final class TimestampClock {
  /** The most by which truncations to milliseconds can move a bound past the true time. */
  private static final long ROUNDING_ERROR_MILLIS = 2;

  /** If the bounds are further apart, either may come from a wrong clock. */
  private static final long MAX_UNCERTAINTY_MILLIS = 1_000;

  private final EventLoop loop;
  private final ExtrapolatedTime lowerBound;
  private final ExtrapolatedTime upperBound;

  TimestampClock(EventLoop loop) {
    this.loop = loop;
    lowerBound = new ExtrapolatedTime(loop);
    upperBound = new ExtrapolatedTime(loop);
  }

  /** Adds the bounds from a heartbeat that has just taken {@code roundTripNanos}. */
  void addMeasurement(long earliestMillis, long latestMillis, long roundTripNanos) {
    long maxMillis = latestMillis + NANOSECONDS.toMillis(roundTripNanos) + 1;
    // A bound outside the new interval is either less precise, or refuted by it.
    Range<Long> interval = Range.closed(earliestMillis, Math.max(earliestMillis, maxMillis));
    if (!interval.contains(lowerBound.getMillis())) {
      lowerBound.setMillis(interval.lowerEndpoint());
    }
    if (!interval.contains(upperBound.getMillis())) {
      upperBound.setMillis(interval.upperEndpoint());
    }
  }

  /** Returns the timestamp for a write, which is {@code estimateMillis} without precise bounds. */
  long chooseTimestampMillis(long estimateMillis) {
    long wallClockMillis = loop.getWallClockMillis();
    long minMillis = lowerBound.getMillis() - ROUNDING_ERROR_MILLIS;
    long maxMillis = upperBound.getMillis() + ROUNDING_ERROR_MILLIS;
    if (!lowerBound.isSet() || maxMillis - minMillis > MAX_UNCERTAINTY_MILLIS) {
      return estimateMillis;
    }
    return wallClockMillis > maxMillis ? minMillis : Math.max(wallClockMillis, minMillis);
  }
}
