package io.rowshard.storage;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.concurrent.TimeUnit;

/**
 * The sizes, rates and intervals of a {@link StorageEngine}.
 *
 * @param cacheBytes heap memory for Bloom filters, indexes, entries and blocks of runs
 * @param memtableChunkBytes the unit in which memtables take memory; a power of two
 * @param blockBytes the size of a run's data block before compression
 * @param partitionBytes the size of the part of a run's index and Bloom filter that is read at once
 * @param ioBytes the size of one append to a run, and twice that of one sequential read
 * @param compactionFanIn how many runs of similar size are merged into one
 * @param minRunBytes smaller runs count as this size when they are grouped for compaction
 * @param maxRunCount above this many runs a range is compacted whatever their sizes, with no rate
 *     limit; compaction pressure rises from 0 here to 1 at three times as many
 * @param compactionConcurrency how many compactions run at once
 * @param compactionBytesPerSecond the limit on bytes that compactions read and write
 * @param repairBytesPerSecond the limit on bytes that repairs read and write
 * @param maintenanceIntervalNanos how often runs are checked for expiry and damage, and failed
 *     compactions are retried
 * @param flushRetryNanos the delay after the first failure of a flush; it doubles up to the
 *     maintenance interval
 */
public record StorageConfig(
    long cacheBytes,
    int memtableChunkBytes,
    int blockBytes,
    int partitionBytes,
    int ioBytes,
    int compactionFanIn,
    long minRunBytes,
    int maxRunCount,
    int compactionConcurrency,
    long compactionBytesPerSecond,
    long repairBytesPerSecond,
    long maintenanceIntervalNanos,
    long flushRetryNanos) {
  public StorageConfig {
    checkAtLeast("cacheBytes", cacheBytes, 0);
    checkAtLeast("memtableChunkBytes", memtableChunkBytes, 1);
    checkAtLeast("blockBytes", blockBytes, 1);
    checkAtLeast("partitionBytes", partitionBytes, 1);
    checkAtLeast("ioBytes", ioBytes, 2);
    checkAtLeast("compactionFanIn", compactionFanIn, 2);
    checkAtLeast("minRunBytes", minRunBytes, 1);
    checkAtLeast("maxRunCount", maxRunCount, compactionFanIn);
    checkAtLeast("compactionConcurrency", compactionConcurrency, 1);
    checkAtLeast("compactionBytesPerSecond", compactionBytesPerSecond, 1);
    checkAtLeast("repairBytesPerSecond", repairBytesPerSecond, 1);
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

  /** Returns the production defaults, with a cache of {@code cacheBytes}. */
  public static StorageConfig forMemory(long cacheBytes) {
    return builder(cacheBytes).build();
  }

  public static Builder builder(long cacheBytes) {
    return new Builder(cacheBytes);
  }

  /** Overrides the production defaults. */
  public static final class Builder {
    private final long cacheBytes;
    private int memtableChunkBytes = 16 << 10;
    private int blockBytes = 16 << 10;
    private int partitionBytes = 16 << 10;
    private int ioBytes = 512 << 10;
    private int compactionFanIn = 10;
    private long minRunBytes = 64 << 10;
    private int maxRunCount = 30;
    private int compactionConcurrency = 2;
    private long compactionBytesPerSecond = 64 << 20;
    private long repairBytesPerSecond = 128 << 20;
    private long maintenanceIntervalNanos = TimeUnit.SECONDS.toNanos(2);
    private long flushRetryNanos = TimeUnit.MILLISECONDS.toNanos(20);

    private Builder(long cacheBytes) {
      this.cacheBytes = cacheBytes;
    }

    public Builder memtableChunkBytes(int value) {
      memtableChunkBytes = value;
      return this;
    }

    public Builder blockBytes(int value) {
      blockBytes = value;
      return this;
    }

    public Builder partitionBytes(int value) {
      partitionBytes = value;
      return this;
    }

    public Builder ioBytes(int value) {
      ioBytes = value;
      return this;
    }

    public Builder compactionFanIn(int value) {
      compactionFanIn = value;
      return this;
    }

    public Builder minRunBytes(long value) {
      minRunBytes = value;
      return this;
    }

    public Builder maxRunCount(int value) {
      maxRunCount = value;
      return this;
    }

    public Builder compactionConcurrency(int value) {
      compactionConcurrency = value;
      return this;
    }

    public Builder compactionBytesPerSecond(long value) {
      compactionBytesPerSecond = value;
      return this;
    }

    public Builder repairBytesPerSecond(long value) {
      repairBytesPerSecond = value;
      return this;
    }

    public Builder maintenanceIntervalNanos(long value) {
      maintenanceIntervalNanos = value;
      return this;
    }

    public Builder flushRetryNanos(long value) {
      flushRetryNanos = value;
      return this;
    }

    public StorageConfig build() {
      return new StorageConfig(
          cacheBytes,
          memtableChunkBytes,
          blockBytes,
          partitionBytes,
          ioBytes,
          compactionFanIn,
          minRunBytes,
          maxRunCount,
          compactionConcurrency,
          compactionBytesPerSecond,
          repairBytesPerSecond,
          maintenanceIntervalNanos,
          flushRetryNanos);
    }
  }
}
