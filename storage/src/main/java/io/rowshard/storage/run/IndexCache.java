package io.rowshard.storage.run;

import static java.util.Objects.requireNonNull;

import io.rowshard.storage.run.RunCache.Index;
import io.rowshard.storage.run.RunCache.SectionId;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A cache of indexes with second-chance eviction. A lookup probes every run of its range, so a run
 * keeps the {@link Handle} of an index, and a hit takes no hash lookup, lock or reference write.
 * Library caches have no such handle. Thread-safe.
 */
final class IndexCache {
  /** Refers to an index until its eviction. */
  static final class Handle {
    static final Handle EVICTED = new Handle(null);

    private volatile @Nullable Index index;

    /** Not synchronized, because a lost update changes only the order of evictions. */
    private boolean isReferenced;

    private Handle(@Nullable Index index) {
      this.index = index;
    }

    boolean isEvicted() {
      return index == null;
    }

    /** Returns null after the eviction, or if a corrupt run gave the offset another type. */
    <T extends Index> @Nullable T getIndex(Class<T> type) {
      if (!isReferenced) {
        isReferenced = true;
      }
      Index current = index;
      return type.isInstance(current) ? type.cast(current) : null;
    }
  }

  private final long capacityBytes;

  /** The next candidate for eviction is first. */
  private final Map<SectionId, Handle> handles = new LinkedHashMap<>();

  private long usedBytes;

  IndexCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  synchronized long getFreeBytes() {
    return capacityBytes - usedBytes;
  }

  synchronized Handle findHandle(SectionId id) {
    return handles.getOrDefault(id, Handle.EVICTED);
  }

  synchronized void putIndex(SectionId id, Index index) {
    evictIndex(id);
    long weightBytes = getWeightBytes(index);
    if (weightBytes > capacityBytes) {
      return;
    }
    // Concurrent hits cannot extend the search beyond one round.
    int chanceCount = handles.size();
    while (usedBytes + weightBytes > capacityBytes) {
      Map.Entry<SectionId, Handle> oldest = handles.entrySet().iterator().next();
      SectionId oldestId = oldest.getKey();
      Handle handle = oldest.getValue();
      if (handle.isReferenced && chanceCount-- > 0) {
        handle.isReferenced = false;
        handles.remove(oldestId);
        handles.put(oldestId, handle);
      } else {
        evictIndex(oldestId);
      }
    }
    handles.put(id, new Handle(index));
    usedBytes += weightBytes;
  }

  synchronized void evictIndex(SectionId id) {
    Handle handle = handles.remove(id);
    if (handle != null) {
      usedBytes -= getWeightBytes(requireNonNull(handle.index));
      handle.index = null;
    }
  }

  private static long getWeightBytes(Index index) {
    return (long) RunCache.NODE_OVERHEAD_BYTES + index.getMemoryBytes();
  }
}
