package io.rowshard.storage.run;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.rowshard.protocol.proto.RunSample;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.HeapVersion;
import io.rowshard.storage.entry.Slice;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What one server keeps of its runs, on the heap. Runs are immutable, so nothing is ever stale.
 * Indexes, single entries and data blocks have separate budgets, so that a scan evicts neither a
 * Bloom filter nor a counter. Thread-safe, because a run's writer adds to it.
 *
 * <p>Eviction is by recency: it is deterministic in the simulator, and the entries of a new run are
 * always admitted in favor of the once popular entries of the runs that it replaces.
 */
public final class RunCache {
  /** A decoded section that is neither a block nor the checkpoint. */
  interface Index {
    int getMemoryBytes();
  }

  record Sample(RunSample rows) implements Index {
    private static final int BYTES_PER_ROW = 72;

    @Override
    public int getMemoryBytes() {
      return BYTES_PER_ROW * (rows.getRowsCount() + rows.getGarbage().getItemsCount());
    }
  }

  record SectionId(long runId, long offset) {}

  /** Names a key's version in a run, or the fragment of it that starts at {@code offset}. */
  record EntryId(long runId, EntryKey key, long offset) {}

  static final long WHOLE_VERSION = -1;

  /** The heap that a cache node, its key and the array headers take. */
  static final int NODE_OVERHEAD_BYTES = 200;

  private final IndexCache indexes;
  final Cache<SectionId, byte[]> blocks;

  /** Has only the memory that {@link #indexes} do not need. */
  final ScanCache scans;

  final EntryCache entries;

  private final long maxValueBytes;
  private final AtomicLong lastRunId = new AtomicLong();

  public RunCache(long capacityBytes) {
    indexes = new IndexCache(capacityBytes / 2);
    scans = new ScanCache(indexes::getFreeBytes);
    blocks =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(capacityBytes / 8)
            .<SectionId, byte[]>weigher((id, block) -> NODE_OVERHEAD_BYTES + block.length)
            .build();
    entries = new EntryCache(capacityBytes / 8 * 3);
    maxValueBytes = capacityBytes / 64;
  }

  /** Returns a run's identity in this cache. Its file ID is unknown while it is being written. */
  long allocateRunId() {
    return lastRunId.incrementAndGet();
  }

  /** Returns the section at {@code offset}, unless a corrupt run gave that offset another type. */
  <T extends Index> @Nullable T peekIndex(long runId, long offset, Class<T> type) {
    return findHandle(runId, offset).getIndex(type);
  }

  IndexCache.Handle findHandle(long runId, long offset) {
    return indexes.findHandle(new SectionId(runId, offset));
  }

  void putIndex(long runId, long offset, Index index) {
    indexes.putIndex(new SectionId(runId, offset), index);
    scans.trim();
  }

  void evictIndex(long runId, long offset) {
    indexes.evictIndex(new SectionId(runId, offset));
  }

  /** Caches and returns a copy of {@code bytes} if they are small, and otherwise a view of them. */
  HeapVersion putEntry(EntryId id, Slice bytes) {
    if (!isCacheable(bytes.getLength())) {
      return new HeapVersion(bytes);
    }
    HeapVersion copy =
        bytes.isEmpty() ? HeapVersion.NONE : new HeapVersion(Slice.of(bytes.toByteArray()));
    entries.putVersion(id, copy);
    return copy;
  }

  /** Returns whether a block or version is small enough not to evict much else. */
  boolean isCacheable(int byteCount) {
    return byteCount <= maxValueBytes;
  }
}
