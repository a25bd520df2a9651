package io.rowshard.client.internal;

import io.rowshard.client.Condition;
import io.rowshard.client.Delete;
import io.rowshard.client.Mutation;
import io.rowshard.client.RowMutations;
import io.rowshard.client.WriteException;
import io.rowshard.client.internal.FailureOwner.Batch;
import java.util.ArrayList;
import java.util.List;

/**
 * Failures of one batch that are always reported together: a group accepts failures until a flush
 * first reports it. Guarded by its {@link FailureStore}.
 */
final class FailureGroup {
  /** The depth of a report that has not happened. */
  static final int NO_DEPTH = Integer.MAX_VALUE;

  /** The exception, its message and the objects of its mutation. */
  private static final long FAILURE_OVERHEAD_BYTES = 448;

  private static final long ARRAY_OVERHEAD_BYTES = 24;

  final Batch batch;

  /** The first failures. The others are only counted. */
  List<WriteException> listed = new ArrayList<>();

  long listedBytes;
  long count;

  /** Whether a flush of any owner has reported this group; see {@link #canBeTakenBy}. */
  boolean isReported;

  /** Whether such a flush has thrown this group, or its report was dismissed. */
  boolean isAcknowledged;

  /** The least {@link Flush#depth} at which a flush of the owner has reported this group. */
  int reportedDepth = NO_DEPTH;

  /** The least {@link Flush#depth} at which the owner has acknowledged this group. */
  int acknowledgedDepth = NO_DEPTH;

  /** Whether every flush reports this group until it is dismissed, because its list is short. */
  boolean needsDismissal;

  FailureGroup(Batch batch) {
    this.batch = batch;
  }

  /** Returns whether the report of {@code flush} includes this group. */
  boolean isReportedBy(Flush flush) {
    if (needsDismissal || (flush.kind == Flush.Kind.CLOSE && !isAcknowledged)) {
      return true;
    }
    if (batch.owner() != flush.batch.owner()) {
      return !isReported && flush.listenerDepth == 0;
    }
    return batch.index() <= flush.batch.index()
        && flush.depth
            < (flush.kind == Flush.Kind.ASYNCHRONOUS ? reportedDepth : acknowledgedDepth);
  }

  /** Returns false if {@code flush} is in a listener call, and the writes were made outside it. */
  boolean canBeTakenBy(Flush flush) {
    return flush.listenerDepth <= batch.listenerDepth();
  }

  /** Returns whether no flush can report this group again. */
  boolean isReleasable() {
    return isAcknowledged
        && !needsDismissal
        && (acknowledgedDepth == 0 || !batch.owner().canReceiveReport());
  }

  /** Returns a value that is equal for groups that all later flushes treat alike. */
  List<Object> getMergeKey() {
    FailureOwner owner = batch.owner();
    Object recipient = "no owner";
    if (!owner.pendingFlushes.isEmpty()
        && owner.pendingFlushes.iterator().next().batch.index() <= batch.index()) {
      recipient = batch;
    } else if (owner.canReceiveReport()) {
      recipient = batch.index() == owner.openBatch.index() ? batch : owner;
    }
    return List.of(
        recipient,
        batch.listenerDepth(),
        isReported,
        isAcknowledged,
        reportedDepth,
        acknowledgedDepth,
        needsDismissal);
  }

  /** Returns a new group with the state of this one, and the unlisted failures of both. */
  FailureGroup mergeWith(FailureGroup other) {
    FailureGroup total = new FailureGroup(batch);
    total.count = count + other.count;
    total.isReported = isReported;
    total.isAcknowledged = isAcknowledged;
    total.reportedDepth = reportedDepth;
    total.acknowledgedDepth = acknowledgedDepth;
    total.needsDismissal = needsDismissal;
    return total;
  }

  /** Estimates the memory that a listed failure of {@code mutation} retains. */
  static long computeBytes(Mutation mutation) {
    byte[] idempotencyKey = mutation.getIdempotencyKey();
    long byteCount = FAILURE_OVERHEAD_BYTES + mutation.getRowKey().length;
    byteCount += idempotencyKey == null ? 0 : idempotencyKey.length;
    for (int i = 0; i < mutation.getColumnCount(); i++) {
      byteCount += computePairBytes(mutation.getColumn(i), mutation.getValue(i));
    }
    Condition condition = mutation.getCondition();
    if (condition != null) {
      byteCount += computePairBytes(condition.getColumn(), condition.getValue());
    }
    if (mutation instanceof Delete delete) {
      for (Delete.ColumnRange range : delete.getRanges()) {
        byteCount += computePairBytes(range.start(), range.end());
      }
    }
    if (mutation instanceof RowMutations row) {
      for (Mutation step : row.getMutations()) {
        byteCount += computeBytes(step);
      }
    }
    return byteCount;
  }

  private static long computePairBytes(byte[] first, byte[] second) {
    return 2 * ARRAY_OVERHEAD_BYTES + first.length + second.length;
  }
}
