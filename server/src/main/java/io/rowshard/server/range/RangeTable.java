package io.rowshard.server.range;

import io.rowshard.protocol.cluster.RangeHeap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The ranges assigned to the current log, in assignment order. */
public final class RangeTable {
  private final Long2ObjectMap<Range> ranges = new Long2ObjectLinkedOpenHashMap<>();

  public @Nullable Range find(long rangeId) {
    return ranges.get(rangeId);
  }

  public @Nullable Range find(long rangeId, int epoch) {
    Range range = ranges.get(rangeId);
    return range != null && range.getEpoch() == epoch ? range : null;
  }

  /** Returns a copy, so the caller may add and drop ranges while it iterates. */
  public List<Range> getAll() {
    return List.copyOf(ranges.values());
  }

  public int getCount() {
    return ranges.size();
  }

  /**
   * Returns the heap of the ranges that exceed {@code limitBytes} even if all are empty, including
   * their share of the runs.
   */
  public long estimateExcessHeapBytes(long limitBytes) {
    long emptyBytes = ranges.values().stream().mapToLong(Range::estimateHeapBytes).sum();
    if (emptyBytes <= limitBytes) {
      return 0;
    }
    long runCount = ranges.values().stream().mapToLong(Range::getOpenRunCount).sum();
    double excessShare = 1 - (double) limitBytes / emptyBytes;
    return (long) (excessShare * (emptyBytes + runCount * RangeHeap.BYTES_PER_RUN));
  }

  public void add(Range range) {
    ranges.put(range.getId(), range);
  }

  /** Removes a range and closes its store, unless it has been dropped already. */
  public void drop(Range range) {
    if (range.getState() != Range.State.DROPPED) {
      ranges.remove(range.getId());
      range.enterState(Range.State.DROPPED);
    }
  }
}
