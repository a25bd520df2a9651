package io.rowshard.storage.run;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalNotification;
import io.rowshard.runtime.EventLoop;
import io.rowshard.storage.entry.HeapVersion;
import io.rowshard.storage.run.RunCache.EntryId;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import org.jspecify.annotations.Nullable;

/**
 * The cached versions of keys, by run. Each flush and merge caches its own copy of a counter or an
 * append row. The copies in a replaced run are more recent than a rarely used counter, and would
 * evict it, so they are removed with their run. Thread-safe.
 */
final class EntryCache {
  /** The heap of one element of {@link #idsByRun}. */
  private static final int ID_OVERHEAD_BYTES = 40;

  private final Cache<EntryId, HeapVersion> versions;

  /**
   * Each set is accessed only by the map's atomic updates, or after its removal. If an eviction
   * races with a put of the same ID, that entry may be unlisted, and is then evicted by recency.
   * The sets must shrink, or each run with a hot entry would retain the table of its peak size.
   */
  private final ConcurrentMap<Long, Set<EntryId>> idsByRun = new ConcurrentHashMap<>();

  EntryCache(long capacityBytes) {
    versions =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(capacityBytes)
            .weigher(EntryCache::getMemoryBytes)
            .removalListener(this::unlistEvictedId)
            .build();
  }

  private static int getMemoryBytes(EntryId id, HeapVersion version) {
    return RunCache.NODE_OVERHEAD_BYTES
        + ID_OVERHEAD_BYTES
        + id.key().getBytes().getLength()
        + version.getMemoryBytes();
  }

  /** Returns {@link HeapVersion#NONE} for a recorded false positive of the run's Bloom filter. */
  @Nullable HeapVersion peekVersion(EntryId id) {
    return versions.getIfPresent(id);
  }

  /** Unlike {@link #peekVersion}, this does not count as a use. */
  boolean containsVersion(EntryId id) {
    return versions.asMap().containsKey(id);
  }

  void putVersion(EntryId id, HeapVersion version) {
    idsByRun.compute(
        id.runId(),
        (runId, ids) -> {
          Set<EntryId> updatedIds = ids == null ? new ObjectOpenHashSet<>() : ids;
          updatedIds.add(id);
          return updatedIds;
        });
    versions.put(id, version);
  }

  private void unlistEvictedId(RemovalNotification<EntryId, HeapVersion> removal) {
    if (removal.wasEvicted()) {
      EntryId id = requireNonNull(removal.getKey());
      idsByRun.computeIfPresent(
          id.runId(), (runId, ids) -> ids.remove(id) && ids.isEmpty() ? null : ids);
    }
  }

  /** Removes the entries of {@code runId} on a background thread, because there may be millions. */
  void evictRun(long runId, EventLoop loop) {
    Set<EntryId> ids = idsByRun.remove(runId);
    if (ids != null) {
      loop.observe(
          loop.submit(
              EventLoop.Pool.COMPACTION,
              () -> {
                versions.invalidateAll(ids);
                return ids.size();
              }),
          evictedCount -> {});
    }
  }
}
