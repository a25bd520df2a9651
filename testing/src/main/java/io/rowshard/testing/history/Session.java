package io.rowshard.testing.history;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;

/** One client instance: the scope of the write order. A restarted client is a new session. */
final class Session {
  final int id;

  final long deliveryTimeoutNanos;

  /** The longest time that a call may take to reach an outcome, apart from pauses. */
  final long outcomeTimeoutNanos;

  /** The intervals in which the client was paused, in nanoseconds. */
  final RangeSet<Long> pauses = TreeRangeSet.create();

  /** Whether the client crashed, so that its pending writes need no outcome. */
  boolean crashed;

  Session(int id, long deliveryTimeoutNanos, long outcomeTimeoutNanos) {
    this.id = id;
    this.deliveryTimeoutNanos = deliveryTimeoutNanos;
    this.outcomeTimeoutNanos = outcomeTimeoutNanos;
  }

  /** Returns how long the client ran between {@code startNanos} and {@code endNanos}. */
  long computeRunningNanos(long startNanos, long endNanos) {
    long pausedNanos =
        pauses.subRangeSet(Range.closed(startNanos, endNanos)).asRanges().stream()
            .mapToLong(pause -> pause.upperEndpoint() - pause.lowerEndpoint())
            .sum();
    return endNanos - startNanos - pausedNanos;
  }
}
