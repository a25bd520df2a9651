package io.rowshard.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.rowshard.client.Append;
import io.rowshard.client.Delete;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.RowMutations;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Makes the rejection of an increment or append final before its record is skipped. Such a
 * rejection depends on the row's cells and leaves the idempotency key unused, so a replay could
 * apply the record after later ones. This uses the key for a mutation without effect instead.
 * Thread-safe.
 */
final class RejectionRecorder {
  private static final byte[] EMPTY_RANGE_BOUND = {0};

  private final Function<Mutation, CompletableFuture<WriteResult>> writer;

  RejectionRecorder(Function<Mutation, CompletableFuture<WriteResult>> writer) {
    this.writer = writer;
  }

  /** Writes {@code record}. If the future reports that its row rejects it, that is final. */
  CompletableFuture<WriteResult> startWrite(PendingRecord record) {
    WriteException rejection = record.unrecordedRejection;
    if (rejection != null) {
      // Only the first write of an attempt has its turn in the ThrottleQueue.
      record.unrecordedRejection = null;
      return recordRejection(record, rejection);
    }
    Mutation mutation = record.mutation;
    CompletableFuture<WriteResult> write = writer.apply(mutation);
    if (!(mutation instanceof Increment || mutation instanceof Append)) {
      return write;
    }
    return write.exceptionallyCompose(
        thrown -> {
          WriteException failure = WriteScheduler.unwrapFailure(thrown);
          return (isRejection(failure, ErrorCode.INVALID_ARGUMENT)
                      && !FailurePolicy.isPremature(failure))
                  || isRejection(failure, ErrorCode.KEY_CONFLICT)
              ? recordRejection(record, failure)
              : write;
        });
  }

  /** After {@code KEY_CONFLICT}, this only finds out whether an earlier delivery was rejected. */
  private CompletableFuture<WriteResult> recordRejection(
      PendingRecord record, WriteException rejection) {
    Mutation mutation = record.mutation;
    boolean isConflict = rejection.getCode() == ErrorCode.KEY_CONFLICT;
    return writer
        .apply(createMarker(mutation))
        .handle((result, thrown) -> Optional.ofNullable(thrown))
        .thenCompose(
            thrown -> {
              if (thrown.isEmpty()) {
                return failedFuture(isConflict ? createEarlierRejection(mutation) : rejection);
              }
              WriteException failure = WriteScheduler.unwrapFailure(thrown.get());
              if (isRejection(failure, ErrorCode.KEY_CONFLICT)) {
                // Another owner of the partition may have applied the mutation meanwhile.
                return isConflict ? failedFuture(rejection) : writer.apply(mutation);
              }
              // No marker is possible with an invalid row key, idempotency key or event time.
              if (isRejection(failure, ErrorCode.INVALID_ARGUMENT)
                  || isRejection(failure, ErrorCode.KEY_EXPIRED)) {
                return failedFuture(rejection);
              }
              record.unrecordedRejection = rejection;
              return failedFuture(failure);
            });
  }

  /** Returns a delete of no column. Its fingerprint is stored, so it must not change. */
  private static Mutation createMarker(Mutation mutation) {
    String table = mutation.getTable();
    byte[] rowKey = mutation.getRowKey();
    return new RowMutations(table, rowKey)
        .add(new Delete(table, rowKey).addRange(EMPTY_RANGE_BOUND, EMPTY_RANGE_BOUND))
        .idempotencyKey(
            requireNonNull(mutation.getIdempotencyKey()), mutation.getEventTimeMillis());
  }

  private static WriteException createEarlierRejection(Mutation mutation) {
    return new WriteException(
        WriteStatus.NOT_APPLIED,
        ErrorCode.INVALID_ARGUMENT,
        mutation,
        "an earlier delivery with this idempotency key was rejected, as for an overflow, and had no"
            + " effect; to apply the event, send it with a new key",
        null);
  }

  private static boolean isRejection(WriteException failure, ErrorCode code) {
    return failure.getStatus() == WriteStatus.NOT_APPLIED && failure.getCode() == code;
  }
}
