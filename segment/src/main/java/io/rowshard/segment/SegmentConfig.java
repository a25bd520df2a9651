package io.rowshard.segment;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.runtime.Disk;

/**
 * The sizes and timeouts of replicated files. Every value is positive.
 *
 * @param segmentBytes the size at which the log continues on a spare; a multiple of 4 KiB
 * @param minCompressedBytes the smallest group that is compressed. Compression trades the owner's
 *     CPU for network and disk bytes; see journal/log-compression.md.
 * @param minSpareCount the spares that an idle log keeps; a busy log keeps more
 * @param maxSealedCount the unreleased segments above which the log asks for a flush
 * @param runChunkBytes the unit in which runs are sent, written and scrubbed; a multiple of 4 KiB
 * @param lateLogNanos the least that a log replica may lag its peers before the log leaves it
 * @param lateRunNanos the least that a run replica may lag its peers before the write fails
 * @param hedgeNanos how long a foreground read waits before it also asks another replica
 * @param rpcTimeoutNanos the timeout of a call to a replica; bulk transfers get three times as long
 * @param avoidNanos how long a late or failed server is avoided
 * @param quorumWaitNanos how long recovery waits for a third replica when two restarted ones have
 *     answered
 * @param reprotectDelayNanos the time from the loss of a log replica to the request for a flush
 * @param repairDelayNanos how long a server may be down before its runs are copied
 * @param checkIntervalNanos the interval between checks of a run's replicas, and between scrub
 *     passes
 * @param scrubBytesPerSecond the read rate of the background scrub
 * @param reserveBytes the free space, at most a tenth of the disk, below which the disk is full
 * @param recoveryCacheBytes the memory for segments that other servers are recovering
 */
public record SegmentConfig(
    int segmentBytes,
    int minCompressedBytes,
    int minSpareCount,
    int maxSealedCount,
    int runChunkBytes,
    long lateLogNanos,
    long lateRunNanos,
    long hedgeNanos,
    long rpcTimeoutNanos,
    long avoidNanos,
    long quorumWaitNanos,
    long reprotectDelayNanos,
    long repairDelayNanos,
    long checkIntervalNanos,
    long scrubBytesPerSecond,
    long reserveBytes,
    long recoveryCacheBytes) {

  public SegmentConfig {
    checkBlockMultiple("segmentBytes", segmentBytes, 256 << 20);
    checkBlockMultiple("runChunkBytes", runChunkBytes, 4 << 20);
    checkPositive("minCompressedBytes", minCompressedBytes);
    checkPositive("minSpareCount", minSpareCount);
    checkPositive("maxSealedCount", maxSealedCount);
    checkPositive("lateLogNanos", lateLogNanos);
    checkPositive("lateRunNanos", lateRunNanos);
    checkPositive("hedgeNanos", hedgeNanos);
    checkPositive("rpcTimeoutNanos", rpcTimeoutNanos);
    checkPositive("avoidNanos", avoidNanos);
    checkPositive("quorumWaitNanos", quorumWaitNanos);
    checkPositive("reprotectDelayNanos", reprotectDelayNanos);
    checkPositive("repairDelayNanos", repairDelayNanos);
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
    return new Builder();
  }

  public Builder toBuilder() {
    return builder()
        .segmentBytes(segmentBytes)
        .minCompressedBytes(minCompressedBytes)
        .minSpareCount(minSpareCount)
        .maxSealedCount(maxSealedCount)
        .runChunkBytes(runChunkBytes)
        .lateLogNanos(lateLogNanos)
        .lateRunNanos(lateRunNanos)
        .hedgeNanos(hedgeNanos)
        .rpcTimeoutNanos(rpcTimeoutNanos)
        .avoidNanos(avoidNanos)
        .quorumWaitNanos(quorumWaitNanos)
        .reprotectDelayNanos(reprotectDelayNanos)
        .repairDelayNanos(repairDelayNanos)
        .checkIntervalNanos(checkIntervalNanos)
        .scrubBytesPerSecond(scrubBytesPerSecond)
        .reserveBytes(reserveBytes)
        .recoveryCacheBytes(recoveryCacheBytes);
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
  public static final class Builder {
    private int segmentBytes = 8 << 20;
    private int minCompressedBytes = Disk.BLOCK_BYTES;
    private int minSpareCount = 3;
    private int maxSealedCount = 64;
    private int runChunkBytes = 1 << 20;
    private long lateLogNanos = MILLISECONDS.toNanos(30);
    private long lateRunNanos = MILLISECONDS.toNanos(200);
    private long hedgeNanos = MILLISECONDS.toNanos(20);
    private long rpcTimeoutNanos = SECONDS.toNanos(5);
    private long avoidNanos = SECONDS.toNanos(10);
    private long quorumWaitNanos = SECONDS.toNanos(1);
    private long reprotectDelayNanos = SECONDS.toNanos(5);
    private long repairDelayNanos = SECONDS.toNanos(60);
    private long checkIntervalNanos = SECONDS.toNanos(30);
    private long scrubBytesPerSecond = 2 << 20;
    private long reserveBytes = 2L << 30;
    private long recoveryCacheBytes = 128 << 20;

    private Builder() {}

    public Builder segmentBytes(int value) {
      segmentBytes = value;
      return this;
    }

    public Builder minCompressedBytes(int value) {
      minCompressedBytes = value;
      return this;
    }

    public Builder minSpareCount(int value) {
      minSpareCount = value;
      return this;
    }

    public Builder maxSealedCount(int value) {
      maxSealedCount = value;
      return this;
    }

    public Builder runChunkBytes(int value) {
      runChunkBytes = value;
      return this;
    }

    public Builder lateLogNanos(long value) {
      lateLogNanos = value;
      return this;
    }

    public Builder lateRunNanos(long value) {
      lateRunNanos = value;
      return this;
    }

    public Builder hedgeNanos(long value) {
      hedgeNanos = value;
      return this;
    }

    public Builder rpcTimeoutNanos(long value) {
      rpcTimeoutNanos = value;
      return this;
    }

    public Builder avoidNanos(long value) {
      avoidNanos = value;
      return this;
    }

    public Builder quorumWaitNanos(long value) {
      quorumWaitNanos = value;
      return this;
    }

    public Builder reprotectDelayNanos(long value) {
      reprotectDelayNanos = value;
      return this;
    }

    public Builder repairDelayNanos(long value) {
      repairDelayNanos = value;
      return this;
    }

    public Builder checkIntervalNanos(long value) {
      checkIntervalNanos = value;
      return this;
    }

    public Builder scrubBytesPerSecond(long value) {
      scrubBytesPerSecond = value;
      return this;
    }

    public Builder reserveBytes(long value) {
      reserveBytes = value;
      return this;
    }

    public Builder recoveryCacheBytes(long value) {
      recoveryCacheBytes = value;
      return this;
    }

    public SegmentConfig build() {
      return new SegmentConfig(
          segmentBytes,
          minCompressedBytes,
          minSpareCount,
          maxSealedCount,
          runChunkBytes,
          lateLogNanos,
          lateRunNanos,
          hedgeNanos,
          rpcTimeoutNanos,
          avoidNanos,
          quorumWaitNanos,
          reprotectDelayNanos,
          repairDelayNanos,
          checkIntervalNanos,
          scrubBytesPerSecond,
          reserveBytes,
          recoveryCacheBytes);
    }
  }
}
