package io.rowshard.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.auto.value.AutoBuilder;
import io.rowshard.storage.run.Codec;
import io.rowshard.storage.run.RunBuilder;
import java.util.concurrent.TimeUnit;

/**
 * The sizes and intervals of a {@link StorageEngine}.
 *
 * @param cacheBytes heap memory for Bloom filters, indexes, entries and blocks of runs
 * @param loadBytes heap memory for the cells that increments and appends read from runs; one
 *     mutation at a time may exceed it
 * @param readAheadStepBytes the cost and length of the later mutations that one event loop task
 *     adds to a load; a cell counts as about 500 bytes
 * @param memtableChunkBytes the unit in which memtables take memory; a power of two
 * @param blockBytes the size of a flush's data block, and of a large row's fragment, before
 *     compression
 * @param minGapRatio a run records the gaps between its keys that are this much wider than the
 *     median
 * @param partitionBytes the size of the part of a run's index and Bloom filter that is read at once
 * @param ioBytes the size of one append to a run, and twice that of one sequential read
 * @param rowPageBytes the size at which one response of a large row ends
 * @param pagedReadBytes the memory for reads of rows that take several responses; large rows that
 *     take one have a quarter as much again
 * @param minFanIn how many runs of similar size are merged if their keys overlap
 * @param maxFanIn how many are merged if their keys are disjoint
 * @param maxWindowCount into how many time windows a time to live is divided
 * @param minRunBytes smaller runs count as this size when they are grouped for compaction, and less
 *     garbage is removed only from an idle range
 * @param maxFileBytes the size at which a merge ends one output file and starts the next
 * @param idleMillis how long after its last write a range is idle, and the age at which a memtable
 *     is flushed
 * @param compactionConcurrency how many small merges, large merges and repairs each run at once
 * @param maintenanceIntervalNanos how often runs are checked for expiry and damage, and failed
 *     compactions are retried
 * @param flushRetryNanos the delay after the first failure of a flush; it doubles up to the
 *     maintenance interval
 */
public record StorageConfig(
    long cacheBytes,
    long loadBytes,
    int readAheadStepBytes,
    int memtableChunkBytes,
    int blockBytes,
    int minGapRatio,
    int partitionBytes,
    int ioBytes,
    int rowPageBytes,
    long pagedReadBytes,
    int minFanIn,
    int maxFanIn,
    int maxWindowCount,
    long minRunBytes,
    long maxFileBytes,
    long idleMillis,
    int compactionConcurrency,
    long maintenanceIntervalNanos,
    long flushRetryNanos) {
  public StorageConfig {
    checkAtLeast("cacheBytes", cacheBytes, 0);
    checkAtLeast("loadBytes", loadBytes, 0);
    checkAtLeast("readAheadStepBytes", readAheadStepBytes, 1);
    checkAtLeast("memtableChunkBytes", memtableChunkBytes, 1);
    checkAtLeast("blockBytes", blockBytes, 1);
    checkAtLeast("minGapRatio", minGapRatio, 1);
    checkAtLeast("partitionBytes", partitionBytes, 1);
    checkAtLeast("ioBytes", ioBytes, 2);
    checkAtLeast("rowPageBytes", rowPageBytes, 1);
    checkAtLeast("pagedReadBytes", pagedReadBytes, 0);
    checkAtLeast("minFanIn", minFanIn, 2);
    checkAtLeast("maxFanIn", maxFanIn, minFanIn);
    checkAtLeast("maxWindowCount", maxWindowCount, 1);
    checkAtLeast("minRunBytes", minRunBytes, 1);
    checkAtLeast("maxFileBytes", maxFileBytes, 1);
    checkAtLeast("idleMillis", idleMillis, 1);
    checkAtLeast("compactionConcurrency", compactionConcurrency, 1);
    checkAtLeast("maintenanceIntervalNanos", maintenanceIntervalNanos, 1);
    checkAtLeast("flushRetryNanos", flushRetryNanos, 1);
    checkArgument(
        Integer.bitCount(memtableChunkBytes) == 1,
        "memtableChunkBytes is %s, expected a power of two",
        memtableChunkBytes);
  }

  private static void checkAtLeast(String name, long value, long minimum) {
    checkArgument(value >= minimum, "%s is %s, expected at least %s", name, value, minimum);
  }

  /** Returns the size from which a row is stored as fragments, and merged off the event loop. */
  int getLargeEntryBytes() {
    return 16 * blockBytes;
  }

  /** Returns the heap for the snapshots of paged reads that have freed their buffers. */
  public long getSuspendedReadBytes() {
    return Math.max(1 << 20, cacheBytes / 20);
  }

  /** Returns the heap for the large rows that flushes are writing. Merges have as much again. */
  public long getWrittenRowBytes() {
    return cacheBytes / 8;
  }

  /**
   * Returns the heap by which the reads, flushes and merges of large rows may together exceed their
   * pools. With the default pages, that is at least what one flush of the largest cell needs.
   */
  long getOverflowBytes() {
    return Math.max(cacheBytes, 32L * rowPageBytes);
  }

  public int getMergedBlockBytes() {
    return 4 * blockBytes;
  }

  /** Returns the input size above which a merge has its own queue. */
  public long getLargeMergeBytes() {
    return maxFileBytes / 8;
  }

  /** Returns the size of one read of a merge, whose memory is one read for each input. */
  int getMergeFetchBytes(int inputCount) {
    return (int) Math.min(ioBytes / 2, Math.max(ioBytes / 16, cacheBytes / 8 / inputCount));
  }

  /** Returns the heap in which a purge sorts hashed keys. */
  long getHashedKeyBatchBytes() {
    return Math.max(ioBytes, cacheBytes / 16);
  }

  /** A flush is soon merged, so it saves CPU. Its rows are recent, so its indexes are cached. */
  RunBuilder.Layout getFlushLayout() {
    return createLayout(Codec.LZ4, blockBytes, Long.MAX_VALUE);
  }

  /** A merge saves disk space, and leaves most of the cache to the indexes that reads use. */
  RunBuilder.Layout getMergeLayout() {
    return createLayout(Codec.ZSTD, getMergedBlockBytes(), cacheBytes / 64);
  }

  private RunBuilder.Layout createLayout(Codec codec, int dataBlockBytes, long cachedIndexBytes) {
    return new RunBuilder.Layout(
        codec,
        dataBlockBytes,
        blockBytes,
        partitionBytes,
        ioBytes,
        getLargeEntryBytes(),
        minGapRatio,
        cachedIndexBytes);
  }

  /** Returns the production defaults, with a cache of {@code cacheBytes}. */
  public static StorageConfig forMemory(long cacheBytes) {
    return builder(cacheBytes).build();
  }

  public static Builder builder(long cacheBytes) {
    return new AutoBuilder_StorageConfig_Builder()
        .cacheBytes(cacheBytes)
        .loadBytes(cacheBytes / 4)
        .readAheadStepBytes(256 << 10)
        .memtableChunkBytes(16 << 10)
        .blockBytes(16 << 10)
        .minGapRatio(1024)
        .partitionBytes(16 << 10)
        .ioBytes(512 << 10)
        .rowPageBytes(2 << 20)
        .pagedReadBytes(cacheBytes / 2)
        .minFanIn(10)
        .maxFanIn(64)
        .maxWindowCount(20)
        .minRunBytes(64 << 10)
        .maxFileBytes(2L << 30)
        .idleMillis(TimeUnit.MINUTES.toMillis(3))
        .compactionConcurrency(2)
        .maintenanceIntervalNanos(TimeUnit.SECONDS.toNanos(2))
        .flushRetryNanos(TimeUnit.MILLISECONDS.toNanos(20));
  }

  /** Overrides single settings. */
  @AutoBuilder
  public interface Builder {
    Builder cacheBytes(long value);

    Builder loadBytes(long value);

    Builder readAheadStepBytes(int value);

    Builder memtableChunkBytes(int value);

    Builder blockBytes(int value);

    Builder minGapRatio(int value);

    Builder partitionBytes(int value);

    Builder ioBytes(int value);

    Builder rowPageBytes(int value);

    Builder pagedReadBytes(long value);

    Builder minFanIn(int value);

    Builder maxFanIn(int value);

    Builder maxWindowCount(int value);

    Builder minRunBytes(long value);

    Builder maxFileBytes(long value);

    Builder idleMillis(long value);

    Builder compactionConcurrency(int value);

    Builder maintenanceIntervalNanos(long value);

    Builder flushRetryNanos(long value);

    StorageConfig build();
  }
}
