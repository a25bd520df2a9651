package io.rowshard.segment;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.auto.value.AutoBuilder;
import com.google.common.primitives.Longs;
import io.rowshard.protocol.Limits;
import io.rowshard.runtime.Disk;
import io.rowshard.segment.format.RunFormat;

/**
 * The sizes and timeouts of replicated files. Every value is positive.
 *
 * @param segmentBytes the size at which the log continues on a spare; a multiple of 4 KiB
 * @param minCompressedBytes the smallest group that is compressed. Compression trades the owner's
 *     CPU for network and disk bytes; see journal/design/log/log-compression.md.
 * @param minSpareCount the spares that an idle log keeps; a busy log keeps more
 * @param maxSealedCount the unreleased segments above which the log asks for a flush
 * @param runChunkBytes the unit in which runs are sent, written and scrubbed; a multiple of 4 KiB
 * @param cellBytes the consecutive bytes of a coded run that one shard holds
 * @param lateLogNanos the least that a log replica may lag its peers before the log leaves it
 * @param hedgeNanos how long a foreground read waits before it also asks another replica
 * @param rpcTimeoutNanos how long a holder may make no progress before the calls to it fail
 * @param avoidNanos how long a server is avoided after it last failed or was late
 * @param reprotectDelayNanos the time from the loss of a log replica to the request for a flush
 * @param repairDelayNanos how long a server may be down before its runs are copied
 * @param shardRepairDelayNanos likewise, before a shard is replaced whose file lacks no other
 * @param checkIntervalNanos the interval between checks of a file's replicas, and between scrub
 *     passes
 * @param scrubBytesPerSecond the read rate of the scrub of runs, and of that of logs, unless a pass
 *     would then take too long
 * @param reserveBytes the free space, at most a tenth of the disk, below which the disk is full
 * @param recoveryCacheBytes the memory for segments that other servers are recovering
 */
public record SegmentConfig(
    int segmentBytes,
    int minCompressedBytes,
    int minSpareCount,
    int maxSealedCount,
    int runChunkBytes,
    int cellBytes,
    long lateLogNanos,
    long hedgeNanos,
    long rpcTimeoutNanos,
    long avoidNanos,
    long reprotectDelayNanos,
    long repairDelayNanos,
    long shardRepairDelayNanos,
    long checkIntervalNanos,
    long scrubBytesPerSecond,
    long reserveBytes,
    long recoveryCacheBytes) {

  public SegmentConfig {
    checkBlockMultiple("segmentBytes", segmentBytes, 256 << 20);
    checkBlockMultiple("runChunkBytes", runChunkBytes, 4 << 20);
    checkArgument(
        cellBytes > 0 && cellBytes <= 16 << 20, "cellBytes=%s must be from 1 to 16 MiB", cellBytes);
    checkPositive("minCompressedBytes", minCompressedBytes);
    checkPositive("minSpareCount", minSpareCount);
    checkPositive("maxSealedCount", maxSealedCount);
    checkPositive("lateLogNanos", lateLogNanos);
    checkPositive("hedgeNanos", hedgeNanos);
    checkPositive("rpcTimeoutNanos", rpcTimeoutNanos);
    checkPositive("avoidNanos", avoidNanos);

    checkPositive("reprotectDelayNanos", reprotectDelayNanos);
    checkPositive("repairDelayNanos", repairDelayNanos);
    checkPositive("shardRepairDelayNanos", shardRepairDelayNanos);
    checkPositive("checkIntervalNanos", checkIntervalNanos);
    checkPositive("scrubBytesPerSecond", scrubBytesPerSecond);
    checkPositive("reserveBytes", reserveBytes);
    checkPositive("recoveryCacheBytes", recoveryCacheBytes);
  }

  public static SegmentConfig defaults() {
    return builder().build();
  }

  /** Returns a builder that holds the defaults. */
  public static Builder builder() {
    return new AutoBuilder_SegmentConfig_Builder()
        .segmentBytes(8 << 20)
        .minCompressedBytes(Disk.BLOCK_BYTES)
        .minSpareCount(3)
        .maxSealedCount(64)
        .runChunkBytes(512 << 10)
        .cellBytes(256 * RunFormat.CONTENT_BYTES)
        .lateLogNanos(MILLISECONDS.toNanos(30))
        .hedgeNanos(MILLISECONDS.toNanos(20))
        .rpcTimeoutNanos(SECONDS.toNanos(5))
        .avoidNanos(SECONDS.toNanos(10))
        .reprotectDelayNanos(SECONDS.toNanos(5))
        .repairDelayNanos(SECONDS.toNanos(60))
        .shardRepairDelayNanos(MINUTES.toNanos(10))
        .checkIntervalNanos(SECONDS.toNanos(30))
        .scrubBytesPerSecond(2 << 20)
        .reserveBytes(2L << 30)
        .recoveryCacheBytes(32 << 20);
  }

  /** Returns the size below which a run is replicated, because most reads would span shards. */
  public int getMinCodedBytes() {
    return cellBytes / 4 + 1;
  }

  /** Returns the content bytes of one cell on each data shard. */
  public int getStripeBytes() {
    return Limits.DATA_SHARD_COUNT * cellBytes;
  }

  /** Returns how many segments a holder scans at once for recoveries. They fit in its cache. */
  public int getConcurrentScanCount() {
    return (int) Longs.constrainToRange(recoveryCacheBytes / segmentBytes, 1, 4);
  }

  public Builder toBuilder() {
    return new AutoBuilder_SegmentConfig_Builder(this);
  }

  private static void checkPositive(String name, long value) {
    checkArgument(value > 0, "%s=%s must be positive", name, value);
  }

  private static void checkBlockMultiple(String name, int value, int maxValue) {
    checkArgument(
        value > 0 && value <= maxValue && value % Disk.BLOCK_BYTES == 0,
        "%s=%s must be a positive multiple of %s, at most %s",
        name,
        value,
        Disk.BLOCK_BYTES,
        maxValue);
  }

  /** Overrides single settings. */
  @AutoBuilder
  public interface Builder {
    Builder segmentBytes(int value);

    Builder minCompressedBytes(int value);

    Builder minSpareCount(int value);

    Builder maxSealedCount(int value);

    Builder runChunkBytes(int value);

    Builder cellBytes(int value);

    Builder lateLogNanos(long value);

    Builder hedgeNanos(long value);

    Builder rpcTimeoutNanos(long value);

    Builder avoidNanos(long value);

    Builder reprotectDelayNanos(long value);

    Builder repairDelayNanos(long value);

    Builder shardRepairDelayNanos(long value);

    Builder checkIntervalNanos(long value);

    Builder scrubBytesPerSecond(long value);

    Builder reserveBytes(long value);

    Builder recoveryCacheBytes(long value);

    SegmentConfig build();
  }
}
