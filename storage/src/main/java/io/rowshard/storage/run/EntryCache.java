package io.rowshard.storage.run;

import com.google.common.cache.Cache;
import io.rowshard.storage.entry.HeapVersion;
import io.rowshard.storage.run.RunCache.EntryId;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The cached versions of keys, by run. Each flush and merge caches its own copy of a counter or an
 * append row. The copies in replaced runs are more recent than a rarely used counter, and would
 * evict it, so sweeps remove them. Thread-safe.
 */
final class EntryCache {
  /** A sweep visits every entry, so it waits until one part in this many of the cache is new. */
  private static final int SWEEP_DIVISOR = 16;

  private final Cache<EntryId, HeapVersion> versions;
  private final long sweepIntervalBytes;
  private final Set<Long> retiredRunIds = ConcurrentHashMap.newKeySet();

  /** What was added to {@link #versions} and {@link #retiredRunIds} since the last sweep. */
  private final AtomicLong addedBytes = new AtomicLong();

  EntryCache(long capacityBytes) {
    versions = RunCache.createCache(capacityBytes, EntryCache::getPayloadBytes);
    sweepIntervalBytes = capacityBytes / SWEEP_DIVISOR;
  }

  private static int getPayloadBytes(EntryId id, HeapVersion version) {
    return id.key().getBytes().getLength() + version.getMemoryBytes();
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
    versions.put(id, version);
    addedBytes.addAndGet(RunCache.NODE_OVERHEAD_BYTES + getPayloadBytes(id, version));
  }

  /** Lets the next sweep remove the entries of {@code runId}. */
  void retireRun(long runId) {
    retiredRunIds.add(runId);
    addedBytes.addAndGet(RunCache.NODE_OVERHEAD_BYTES);
  }

  /** Returns whether a sweep is due. If so, the caller must run {@link #sweepEntries}. */
  boolean tryClaimSweep() {
    if (retiredRunIds.isEmpty() || addedBytes.get() < sweepIntervalBytes) {
      return false;
    }
    addedBytes.set(0);
    return true;
  }

  /** Removes the entries of the retired runs, and returns whether there was one. */
  boolean sweepEntries() {
    Set<Long> runIds = Set.copyOf(retiredRunIds);
    retiredRunIds.removeAll(runIds);
    return versions.asMap().keySet().removeIf(id -> runIds.contains(id.runId()));
  }
}
