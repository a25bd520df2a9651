package io.rowshard.client.internal;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import io.rowshard.client.Delete;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.FailureOwner.Batch;
import io.rowshard.client.internal.PendingDuplicates.Duplicate;
import io.rowshard.client.internal.write.UnknownWrite;
import java.util.LinkedList;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One of the writes that count as the same one: a failed write, or a write of its {@link
 * WriteException#getMutation}. Guarded by the lock of the {@link WriteDeduplicator}.
 */
public final class Repetition {
  final Repetitions source;

  /** False if the buffer has refused the write. */
  boolean isBuffered;

  private final Object lock;

  /** Confined to the loop once there is an outcome. */
  @SuppressWarnings("JdkObsolete") // An ArrayDeque that fails to grow loses all its elements.
  private final Queue<Duplicate> duplicates = new LinkedList<>();

  private final boolean isSafeToRepeat;
  private final boolean hasIdempotencyKey;
  private final boolean hasEventTime;

  /** With a key: the earlier repetitions that have ended as unknown, oldest first. */
  private final ImmutableSet<UnknownWrite> predecessors;

  private @Nullable WriteResult duplicateResult;
  private @Nullable WriteException failure;

  Repetition(Object lock, Repetitions source, Mutation mutation, @Nullable Repetition previous) {
    this.lock = lock;
    this.source = source;
    isSafeToRepeat =
        mutation.getCondition() == null
            && (mutation instanceof Put
                || (mutation instanceof Delete delete && delete.getRanges().isEmpty()));
    hasIdempotencyKey = mutation.getIdempotencyKey() != null;
    hasEventTime = mutation.getEventTimeMillis() != Mutation.NO_TIMESTAMP;
    predecessors = previous == null ? ImmutableSet.of() : previous.listKeyedUnknownWrites();
  }

  static Repetition forFailure(Object lock, Repetitions source, WriteException failure) {
    Repetition repetition = new Repetition(lock, source, failure.getMutation(), null);
    repetition.isBuffered = true;
    repetition.failure = failure;
    return repetition;
  }

  /** Must be called before another thread can see the outcome of {@code write}. Idempotent. */
  public void recordOutcome(Completion<WriteResult> write) {
    synchronized (lock) {
      if (write.getDecidedFailure() instanceof WriteException decided) {
        failure = decided;
      } else {
        duplicateResult = requireNonNull(write.getDecidedValue()).toDuplicate();
      }
    }
  }

  /**
   * Returns the oldest predecessor that may have been applied, if only the key's retention keeps
   * this write from applying it again. The servers check that for an event time. Thread-safe.
   */
  public @Nullable UnknownWrite findUndecidedWrite() {
    return hasEventTime
        ? null
        : predecessors.stream()
            .filter(unknown -> unknown.getStatus() != WriteStatus.NOT_APPLIED)
            .findFirst()
            .orElse(null);
  }

  private ImmutableSet<UnknownWrite> listKeyedUnknownWrites() {
    return hasIdempotencyKey
            && failure != null
            && failure.getNonce() instanceof UnknownWrite unknown
        ? ImmutableSet.<UnknownWrite>builder().addAll(predecessors).add(unknown).build()
        : predecessors;
  }

  /** Must be called on the loop, after {@link #recordOutcome}. Idempotent. */
  public void finishDuplicates(CallbackDispatcher dispatcher) {
    for (Duplicate duplicate; (duplicate = duplicates.peek()) != null; duplicates.remove()) {
      duplicate.finish(dispatcher, duplicateResult, failure);
    }
  }

  /**
   * Returns the future of a further write, of {@code batch}, that takes the outcome of this one.
   * Returns null if that write must be sent.
   */
  @Nullable CompletableFuture<WriteResult> tryAddDuplicate(Batch batch) {
    for (UnknownWrite unknown : listKeyedUnknownWrites()) {
      WriteResult result = unknown.getResult();
      if (result != null) {
        return CompletableFuture.completedFuture(result.toDuplicate());
      }
    }
    if (!isBuffered) {
      return null;
    }
    if (duplicateResult != null) {
      return CompletableFuture.completedFuture(duplicateResult);
    }
    if (failure == null) {
      Duplicate duplicate = new Duplicate(batch);
      duplicates.add(duplicate); // First, so that no flush waits for a duplicate that is lost.
      batch.owner().pendingDuplicates.addDuplicate(duplicate);
      return duplicate;
    }
    WriteStatus status =
        failure.getNonce() instanceof UnknownWrite unknown
            ? unknown.getStatus()
            : failure.getStatus();
    if (status == WriteStatus.SAVED && isSafeToRepeat) {
      return CompletableFuture.completedFuture(WriteResult.EMPTY.toDuplicate());
    }
    if (status == WriteStatus.NOT_APPLIED || isSafeToRepeat || hasIdempotencyKey) {
      return null;
    }
    FailureLog.retainFailure(failure, batch);
    return CompletableFuture.failedFuture(failure);
  }
}
