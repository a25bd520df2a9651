package io.rowshard.server;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The ranges assigned to the current log, in assignment order. */
final class RangeTable {
  private final Long2ObjectMap<Range> ranges = new Long2ObjectLinkedOpenHashMap<>();

  @Nullable Range find(long rangeId) {
    return ranges.get(rangeId);
  }

  @Nullable Range find(long rangeId, int epoch) {
    Range range = ranges.get(rangeId);
    return range != null && range.getEpoch() == epoch ? range : null;
  }

  /** Returns a copy, so the caller may add and drop ranges while it iterates. */
  List<Range> getAll() {
    return List.copyOf(ranges.values());
  }

  int getCount() {
    return ranges.size();
  }

  void add(Range range) {
    ranges.put(range.getId(), range);
  }

  /** Removes a range and closes its store, unless it has been dropped already. */
  void drop(Range range) {
    if (range.getState() != Range.State.DROPPED) {
      ranges.remove(range.getId());
      range.enterState(Range.State.DROPPED);
    }
  }
}
