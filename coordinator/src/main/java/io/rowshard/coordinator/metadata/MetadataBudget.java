package io.rowshard.coordinator.metadata;

import com.google.common.collect.Comparators;
import io.rowshard.protocol.proto.MetadataPressure;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.util.function.LongSupplier;

/**
 * Keeps the metadata within a coordinator's heap. Every coordinator holds all of it, so metadata
 * that does not fit would stop them all, and again at each restart.
 *
 * <p>A range's manifest grows after the range was admitted, and no commit is refused for its size.
 * Instead the {@link #getRunBudget run budget} makes compaction fit the runs into the heap that the
 * ranges leave. So ranges are admitted as long as each can have the runs that compaction cannot
 * avoid. Servers refuse writes if manifests outgrow the heap all the same.
 */
public final class MetadataBudget {
  /** A record's objects and index entries, in the store and in {@link Metadata}. */
  private static final int HEAP_BYTES_PER_RECORD = 750;

  /** Both hold the encoding, and each key in it has copies in the cluster map. */
  private static final double HEAP_BYTES_PER_ENCODED_BYTE = 3.5;

  /** Both hold the encoding, and the reference counts of its files take less than half of it. */
  private static final double HEAP_BYTES_PER_MANIFEST_BYTE = 2.5;

  static final int MANIFEST_BYTES_PER_RUN = 25;

  /** At a run budget of 1, compaction keeps fewer than 15 runs per range. */
  private static final int RESERVED_MANIFEST_BYTES_PER_RANGE = 20 * MANIFEST_BYTES_PER_RUN;

  /** Compaction aims below the share at which splits stop. */
  private static final double TARGET_HEAP_SHARE = 0.45;

  // The rest of the heap is for batches, snapshots, map pages and the collector.
  private static final double MAX_ADMITTED_HEAP_SHARE = 0.5;
  private static final double MAX_HEAP_SHARE = 0.6;
  private static final double AUDIT_HEAP_SHARE = 0.04;

  private final long heapBytes;
  private final ServerRangeBudget serverBudget;
  private long recordCount;

  /** Without the manifests of ranges. */
  private long encodedBytes;

  private long rangeCount;
  private long manifestBytes;

  MetadataBudget(long heapBytes, LongSupplier mapBytes) {
    this.heapBytes = heapBytes;
    serverBudget = new ServerRangeBudget(mapBytes);
  }

  /** Adds a record, or with a {@code sign} of -1 removes it. */
  void countRecord(int recordBytes, int sign) {
    recordCount += sign;
    encodedBytes += (long) sign * recordBytes;
  }

  void countRange(RangeRecord record, int runCount, boolean isInSnapshot, int sign) {
    serverBudget.countRange(record, runCount, isInSnapshot, sign);
    int manifestSize = record.getManifest().getSerializedSize();
    countRecord(record.getSerializedSize() - manifestSize, sign);
    rangeCount += sign;
    manifestBytes += (long) sign * manifestSize;
  }

  public ServerRangeBudget getServerBudget() {
    return serverBudget;
  }

  /** Returns the higher of the pressures on the coordinators' and the servers' memory. */
  public MetadataPressure getPressure() {
    return Comparators.max(getCoordinatorPressure(), serverBudget.getPressure());
  }

  private MetadataPressure getCoordinatorPressure() {
    if (estimateHeapBytes(recordCount, encodedBytes, manifestBytes) > MAX_HEAP_SHARE * heapBytes) {
      return MetadataPressure.NO_WRITES;
    }
    return computeRequiredHeapBytes(1, 0) > heapBytes
        ? MetadataPressure.NO_SPLITS
        : MetadataPressure.NO_PRESSURE;
  }

  /**
   * Returns the mean number of runs per range that compaction should not exceed. It ignores the
   * current manifests unless they are too large, so that merges do not make it oscillate.
   */
  public int getRunBudget() {
    if (serverBudget.isOvercommitted()) {
      return 0;
    }
    if (getPressure() != MetadataPressure.NO_PRESSURE) {
      return 1;
    }
    double freeBytes =
        TARGET_HEAP_SHARE * heapBytes - estimateHeapBytes(recordCount, encodedBytes, 0);
    int runCount =
        (int)
            (freeBytes / Math.max(1, rangeCount) / estimateHeapBytes(0, 0, MANIFEST_BYTES_PER_RUN));
    return Math.max(1, Math.min(runCount, serverBudget.getRunBudget()));
  }

  /** Returns the number of file IDs that the audits may hold at once. */
  public long getAuditedReplicaLimit() {
    return (long) (AUDIT_HEAP_SHARE * heapBytes / Long.BYTES);
  }

  /** Fails unless {@code addedRangeCount} more ranges and {@code addedBytes} of records fit. */
  public void checkCapacity(int addedRangeCount, long addedBytes) throws RpcException {
    long requiredBytes = computeRequiredHeapBytes(addedRangeCount, addedBytes);
    if (requiredBytes > heapBytes) {
      throw new RpcException(
          Code.RESOURCE_EXHAUSTED,
          ("the metadata of %d ranges needs a coordinator's heap of %d bytes, but it has %d;"
                  + " raise the setting 'memory' on all coordinators, or drop a table")
              .formatted(rangeCount + addedRangeCount, requiredBytes, heapBytes));
    }
  }

  /** Returns the least heap that admits the records, and in which the reserve stops no write. */
  private long computeRequiredHeapBytes(int addedRangeCount, long addedBytes) {
    long newRecordCount = recordCount + addedRangeCount;
    long newEncodedBytes = encodedBytes + addedBytes;
    long reservedBytes = (rangeCount + addedRangeCount) * RESERVED_MANIFEST_BYTES_PER_RANGE;
    return (long)
        Math.max(
            estimateHeapBytes(newRecordCount, newEncodedBytes, manifestBytes)
                / MAX_ADMITTED_HEAP_SHARE,
            estimateHeapBytes(newRecordCount, newEncodedBytes, reservedBytes) / MAX_HEAP_SHARE);
  }

  private static long estimateHeapBytes(long recordCount, long encodedBytes, long manifestBytes) {
    return recordCount * HEAP_BYTES_PER_RECORD
        + (long) (encodedBytes * HEAP_BYTES_PER_ENCODED_BYTE)
        + (long) (manifestBytes * HEAP_BYTES_PER_MANIFEST_BYTE);
  }
}
