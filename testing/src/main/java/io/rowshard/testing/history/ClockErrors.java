package io.rowshard.testing.history;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;

/** The periods in which the cluster time may have been wrong, in a history's nanoseconds. */
final class ClockErrors {
  private final RangeSet<Long> errorPeriods = TreeRangeSet.create();

  /** Extends each period until the correct time has passed all times that were assigned in it. */
  private final RangeSet<Long> effectPeriods = TreeRangeSet.create();

  private long maxLeadNanos;

  void startPeriod(long nowNanos) {
    errorPeriods.add(Range.atLeast(nowNanos));
    effectPeriods.add(Range.atLeast(nowNanos));
  }

  /** The cluster time has never been over {@code leadNanos} ahead. */
  void endPeriod(long nowNanos, long leadNanos) {
    maxLeadNanos = Math.max(maxLeadNanos, leadNanos);
    errorPeriods.remove(Range.greaterThan(nowNanos));
    effectPeriods.remove(Range.greaterThan(nowNanos + maxLeadNanos));
  }

  boolean wasTimeCorrect(long startNanos, long endNanos) {
    return !errorPeriods.intersects(Range.closed(startNanos, endNanos));
  }

  boolean mayAffectTimestampsSince(long startNanos) {
    return effectPeriods.intersects(Range.atLeast(startNanos));
  }

  /** Returns by how much a deadline that was assigned between the two times may be too late. */
  long getMaxLeadNanos(long startNanos, long endNanos) {
    return effectPeriods.intersects(Range.closed(startNanos, endNanos)) ? maxLeadNanos : 0;
  }
}
