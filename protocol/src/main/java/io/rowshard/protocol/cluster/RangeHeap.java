package io.rowshard.protocol.cluster;

import io.rowshard.protocol.proto.RangeRecord;

/** Estimates the heap of a range's objects on its owner. */
public final class RangeHeap {
  /** A table's range has a store, a memtable and sessions. */
  public static final long BYTES_PER_TABLE_RANGE = 5 << 10;

  /** A snapshot's range keeps its runs packed. */
  private static final int BYTES_PER_SNAPSHOT_RANGE = 2 << 10;

  /** An open run has a summary, a footer and a garbage estimate of about 2 KiB. */
  public static final long BYTES_PER_RUN = 4 << 10;

  /** An owner holds a range's bounds once. The other copy is for assignments in transit. */
  private static final int BOUND_COPY_COUNT = 2;

  /** The copies of a packed manifest or its file IDs. */
  private static final int COPY_COUNT = 3;

  private RangeHeap() {}

  /** Returns the heap of {@code rangeCount} empty ranges, whose bounds total {@code keyBytes}. */
  public static long estimateEmptyRangeBytes(int rangeCount, long keyBytes) {
    return rangeCount * BYTES_PER_TABLE_RANGE + BOUND_COPY_COUNT * keyBytes;
  }

  public static long estimateTableRangeBytes(RangeRecord record) {
    return estimateTableRangeBytes(record, Manifests.countRuns(record.getManifest()));
  }

  public static long estimateTableRangeBytes(RangeRecord record, int runCount) {
    int keyBytes = record.getStartKey().size() + record.getEndKey().size();
    return estimateEmptyRangeBytes(1, keyBytes) + runCount * BYTES_PER_RUN;
  }

  public static long estimateSnapshotRangeBytes(RangeRecord record) {
    return BYTES_PER_SNAPSHOT_RANGE + (long) COPY_COUNT * record.getSerializedSize();
  }
}
