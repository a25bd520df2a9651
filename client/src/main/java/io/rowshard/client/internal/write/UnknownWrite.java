package io.rowshard.client.internal.write;

import static java.util.Objects.requireNonNull;

import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.read.RowDecoder;
import io.rowshard.protocol.client.MutationType;
import io.rowshard.protocol.client.RangeEpoch;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A read-modify-write that failed with an unanswered attempt. Requests to its range list it, so
 * that the server keeps its outcome for a resolve.
 */
public final class UnknownWrite {
  /** Identifies the client that made the write. */
  public final PendingWriteTracker tracker;

  final MutationType type;
  final int tableId;
  final byte[] key;
  final long sequence;
  final long enqueueNanos;
  final long deadlineMillis;
  final long expiryNanos;
  final RangeEpoch firstEpoch;
  final boolean hasIdempotencyKey;

  /** The columns of an increment with an idempotency key, which its result needs. */
  final byte @Nullable [][] counterColumns;

  /**
   * The queue that lists this write. Once it is null, the server may have discarded the outcome,
   * and its answer that the write was not applied would prove nothing.
   */
  public @Nullable RangeQueue queue;

  volatile WriteStatus status = WriteStatus.UNKNOWN;

  /** The result of a saved write with an idempotency key, for its copies. Precedes the status. */
  volatile @Nullable WriteResult result;

  /** The resolve in progress. A second one could acknowledge the outcome that the first reads. */
  @Nullable CompletableFuture<WriteStatus> resolution;

  UnknownWrite(PendingWriteTracker tracker, PendingWrite write, long expiryNanos) {
    this.tracker = tracker;
    this.type = write.type;
    this.tableId = write.tableId;
    this.key = write.copyKey();
    this.sequence = write.sequence;
    this.enqueueNanos = write.enqueueNanos;
    this.deadlineMillis = write.deadlineMillis;
    this.expiryNanos = expiryNanos;
    this.firstEpoch = requireNonNull(write.firstEpoch);
    hasIdempotencyKey = write.getMutation().getIdempotencyKey() != null;
    counterColumns =
        hasIdempotencyKey && type == MutationType.INCREMENT
            ? RowDecoder.getColumns(write.getEncoding())
            : null;
  }

  /** Returns {@code UNKNOWN} until the final status is decided. Thread-safe. */
  public WriteStatus getStatus() {
    return status;
  }

  /** Returns null unless the write has an idempotency key and is known as saved. Thread-safe. */
  public @Nullable WriteResult getResult() {
    return result;
  }
}
