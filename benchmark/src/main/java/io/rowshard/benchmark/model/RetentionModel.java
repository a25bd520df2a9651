package io.rowshard.benchmark.model;

import io.rowshard.benchmark.model.RangeModel.Usage;
import io.rowshard.benchmark.workload.Tables;
import io.rowshard.benchmark.workload.WriteKind;
import io.rowshard.benchmark.workload.Writes;
import io.rowshard.protocol.Limits;
import io.rowshard.storage.StorageConfig;
import java.time.Duration;
import java.util.stream.LongStream;

/**
 * One server of the equilibrium shape, from two to two and a half times to live after its start.
 * Counter and append rows count only through their flushes and idempotency keys.
 *
 * @param newClusterRate the rows per CPU second of the fleet shape in a new cluster with default
 *     settings; all unit costs scale with it
 * @param oldReadShare the share of reads that ask for a row of any age instead of a recent one
 * @param coldRedundancy the bytes on all disks for each byte of a cold run
 */
public record RetentionModel(
    Tables tables,
    double rowsPerSecond,
    double keyedWriteShare,
    double readsPerWrite,
    double oldReadShare,
    boolean hasDeviceKeys,
    long maxLogBytes,
    long cacheBytes,
    int runBudget,
    double coldRedundancy,
    double newClusterRate) {
  /** The CPU time for each written row. */
  public record Micros(double base, double files, double merges, double reads, double scrubbing) {
    public double computeRowsPerCpuSecond() {
      return 1e6 / (base + files + merges + reads + scrubbing);
    }
  }

  /** The figures of the table of puts, and the CPU time of all tables. */
  public record Prediction(
      double rewritesPerRow, double filesPerRange, double storedBytesPerLiveRow, Micros micros) {}

  /** Enough to average over the windows' offsets and the fan-ins, which depend on range IDs. */
  private static final int SAMPLED_RANGE_COUNT = 4;

  private static final int REPLICA_COUNT = 3;
  private static final Duration SCRUB_PERIOD = Duration.ofDays(12);

  /** A new cluster's 200 ranges are each flushed once in 256 MiB of log. */
  private static final double NEW_CLUSTER_FILES_PER_ROW = 200 * UnitCosts.LOG_BYTES / (256 << 20);

  /** The compilers' CPU is about constant until this age, and is assumed to fall inversely. */
  private static final double COMPILATION_SECONDS = 300;

  public Prediction predictUsage() {
    double putsPerSecond = rowsPerSecond * (1 - keyedWriteShare);
    double keysPerSecond = rowsPerSecond * keyedWriteShare;
    double putRangeCount = (double) tables.getRangeCount(WriteKind.PUT) / tables.serverCount();
    double keyRangeCount = Math.max(1, tables.rangesPerServer() - putRangeCount);
    StorageConfig config = StorageConfig.forMemory(cacheBytes);
    double flushSeconds =
        Math.min(config.idleMillis() / 1e3, maxLogBytes / UnitCosts.LOG_BYTES / rowsPerSecond);
    Usage putRange =
        measureRange(
            new RangeModel.Load(
                flushSeconds,
                putsPerSecond * UnitCosts.ROW_BYTES / putRangeCount,
                0,
                hasDeviceKeys ? Writes.DEVICES_PER_SERVER / putRangeCount : Double.MAX_VALUE,
                tables.getTimeToLive(WriteKind.PUT).toMillis(),
                runBudget),
            config);
    double keyBytesPerSecond = keysPerSecond * UnitCosts.IDEMPOTENCY_KEY_BYTES / keyRangeCount;
    Usage keyRange =
        measureRange(
            new RangeModel.Load(flushSeconds, 0, keyBytesPerSecond, Double.MAX_VALUE, 0, runBudget),
            config);
    Usage server = Usage.NONE.add(putRange, putRangeCount).add(keyRange, keyRangeCount);

    double liveRowCount = putsPerSecond * tables.timeToLiveSeconds();
    double keySeconds = Math.min(getAgeSeconds(), Limits.DEFAULT_KEY_RETENTION_MILLIS / 1e3);
    // An old row needs a directory, and a partition of each run until the one that has it.
    double readsPerRow =
        readsPerWrite
                * oldReadShare
                * computeMissRatio(liveRowCount * UnitCosts.INDEX_BYTES_PER_ROW)
                * (1 + (1 + putRange.visitedRunCount()) / 2)
            + keyedWriteShare
                * computeMissRatio(keysPerSecond * keySeconds * UnitCosts.FILTER_BYTES_PER_KEY);
    double probesPerRow =
        readsPerWrite * putRange.fileCount() + keyedWriteShare * keyRange.fileCount();
    return new Prediction(
        putRangeCount * putRange.mergedBytesPerSecond() / UnitCosts.ROW_BYTES / putsPerSecond,
        putRange.fileCount(),
        putRangeCount * computeDiskBytes(putRange) / liveRowCount,
        computeMicros(server, readsPerRow, probesPerRow));
  }

  private double getAgeSeconds() {
    return 2.25 * tables.timeToLiveSeconds();
  }

  private Usage measureRange(RangeModel.Load load, StorageConfig config) {
    // A range is in equilibrium once its first entries have expired.
    long retentionMillis =
        load.timeToLiveMillis() > 0 ? load.timeToLiveMillis() : Limits.DEFAULT_KEY_RETENTION_MILLIS;
    double halfSeconds = tables.timeToLiveSeconds() / 2.0;
    double startSeconds = Math.min(4 * halfSeconds, 1.1 * retentionMillis / 1e3);
    double endSeconds = startSeconds + Math.min(halfSeconds, retentionMillis / 1e3);
    return LongStream.rangeClosed(1, SAMPLED_RANGE_COUNT)
        .parallel()
        .mapToObj(id -> new RangeModel(id, load, config).measureUsage(startSeconds, endSeconds))
        .toList()
        .stream()
        .reduce(Usage.NONE, (mean, usage) -> mean.add(usage, 1.0 / SAMPLED_RANGE_COUNT));
  }

  /** Half of the cache holds indexes. */
  private double computeMissRatio(double indexBytes) {
    return Math.max(0, 1 - cacheBytes / 2.0 / indexBytes);
  }

  private double computeDiskBytes(Usage usage) {
    return REPLICA_COUNT * (usage.fileBytes() - usage.coldFileBytes())
        + coldRedundancy * usage.coldFileBytes();
  }

  private Micros computeMicros(Usage server, double readsPerRow, double probesPerRow) {
    double scale = 1e6 / newClusterRate / UnitCosts.NEW_CLUSTER_MICROS;
    double scrubbedBytes = computeDiskBytes(server) / SCRUB_PERIOD.toSeconds() / rowsPerSecond;
    double mergedRows = server.mergedBytesPerSecond() / UnitCosts.ROW_BYTES / rowsPerSecond;
    double copiedRows = server.copiedBytesPerSecond() / UnitCosts.ROW_BYTES / rowsPerSecond;
    double baseMicros =
        UnitCosts.NEW_CLUSTER_MICROS
            - NEW_CLUSTER_FILES_PER_ROW * UnitCosts.FILE_CREATION_MICROS
            - UnitCosts.FINAL_FLUSH_MICROS
            - Math.max(0, 1 - COMPILATION_SECONDS / getAgeSeconds()) * UnitCosts.COMPILATION_MICROS
            + UnitCosts.COLLECTION_MICROS;
    double fileMicrosPerSecond =
        server.filesPerSecond() * (UnitCosts.FILE_CREATION_MICROS + UnitCosts.FILE_DELETION_MICROS)
            + server.fileCount() * UnitCosts.FILE_CHECK_MICROS_PER_SECOND;
    return new Micros(
        scale * baseMicros,
        scale * fileMicrosPerSecond / rowsPerSecond,
        scale * (mergedRows * UnitCosts.MERGE_MICROS - copiedRows * UnitCosts.COMPRESSION_MICROS),
        scale
            * (readsPerRow * UnitCosts.RUN_READ_MICROS + probesPerRow * UnitCosts.RUN_PROBE_MICROS),
        scale * scrubbedBytes * UnitCosts.SCRUB_MICROS_PER_BYTE);
  }
}
