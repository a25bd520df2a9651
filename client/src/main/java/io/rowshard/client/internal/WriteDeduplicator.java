package io.rowshard.client.internal;

import static io.rowshard.client.internal.Repetitions.getRepetitions;
import static java.util.Objects.requireNonNull;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.Mutation;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.FailureOwner.Batch;
import io.rowshard.client.internal.write.PendingWrite;
import io.rowshard.client.internal.write.WriteBuffer;
import io.rowshard.client.internal.write.WriterQueue;
import java.nio.ByteBuffer;
import java.util.LinkedList;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Adds a client's writes to its buffer, so that a failure's {@link WriteException#getMutation} is
 * saved at most once. A failure reaches its future, the listener and several flushes, and each
 * recipient may repeat it.
 *
 * <p>The first write of that mutation is its {@link Repetition}. Until that fails without effect,
 * each further write is a {@link Duplicate}, which is not sent. Thread-safe. No user code runs
 * under the lock.
 */
public final class WriteDeduplicator {
  /** Separates the writes of a mutation on another client, or after a modification. */
  record RepetitionKey(Object clientId, ByteBuffer encoding) {}

  /** The future of a write that takes its outcome from a {@link Repetition}. */
  private static final class Duplicate extends Completion<WriteResult> {
    /** Null once a failure is recorded. */
    @Nullable Batch batch;

    Duplicate(Batch batch) {
      this.batch = batch;
    }
  }

  /** The buffered write of a failure's mutation. */
  public static final class Repetition {
    private final Object lock;
    private final Map<RepetitionKey, Repetition> latestByKey;
    private final PendingWrite write;
    private final boolean isIdempotent;

    @SuppressWarnings("JdkObsolete") // An ArrayDeque that fails to grow loses all its elements.
    private final Queue<Duplicate> duplicates = new LinkedList<>();

    private boolean isBuffered;
    private @Nullable WriteResult duplicateResult;
    private @Nullable WriteException failure;

    private Repetition(Object lock, Repetitions source, PendingWrite write, Mutation mutation) {
      this.lock = lock;
      this.write = write;
      latestByKey = source.latestByKey;
      isIdempotent = mutation.getIdempotencyKey() != null || !write.isReadModifyWrite();
    }

    /** Must be called on the loop, before another thread can see the outcome. Idempotent. */
    public void publishOutcome(CallbackDispatcher dispatcher) {
      synchronized (lock) {
        if (write.getDecidedFailure() instanceof WriteException decided) {
          getRepetitions(decided).latestByKey = latestByKey;
          failure = decided;
        } else {
          duplicateResult = requireNonNull(write.getDecidedValue()).toDuplicate();
        }
        for (Duplicate duplicate; (duplicate = duplicates.peek()) != null; duplicates.remove()) {
          if (duplicate.batch != null && failure != null) {
            FailureLog.retainFailure(failure, duplicate.batch);
          }
          duplicate.batch = null;
          dispatcher.dispatch(duplicate, duplicateResult, failure);
        }
      }
    }

    /** Returns the future of a write of {@code batch} that duplicates this one. */
    private CompletableFuture<WriteResult> addDuplicate(Batch batch) {
      if (failure != null) {
        FailureLog.retainFailure(failure, batch);
        return CompletableFuture.failedFuture(failure);
      }
      if (duplicateResult != null) {
        return CompletableFuture.completedFuture(duplicateResult);
      }
      WriterQueue writerQueue = batch.owner().pendingWrites;
      if (writerQueue != null) {
        writerQueue.addDuplicatedWrite(write);
      }
      Duplicate duplicate = new Duplicate(batch);
      duplicates.add(duplicate);
      return duplicate;
    }

    /** A caller that writes the mutation of an {@code UNKNOWN} failure itself knows that status. */
    private boolean isReplaceableBy(Repetitions source) {
      return !isBuffered
          || (failure != null
              && (failure.getStatus() == WriteStatus.NOT_APPLIED
                  || isIdempotent
                  || getRepetitions(failure).isResolvedAsNotApplied
                  || getRepetitions(failure).equals(source)));
    }
  }

  /** Also identifies the client, without retaining it. */
  private final Object lock = new Object();

  private final WriteBuffer buffer;
  private final long bufferBytes;
  private final FailureLog failureLog;

  WriteDeduplicator(WriteBuffer buffer, long bufferBytes, FailureLog failureLog) {
    this.buffer = buffer;
    this.bufferBytes = bufferBytes;
    this.failureLog = failureLog;
  }

  /** Returns the future of {@code write}. If this throws, the write has no effect. */
  CompletableFuture<WriteResult> submitWrite(
      PendingWrite write, Batch batch, Mutation mutation, boolean mayExceedCapacity) {
    WriteBuffer.Admission admission;
    if (mutation.getRepetitions() instanceof Repetitions source) {
      RepetitionKey key = new RepetitionKey(lock, ByteBuffer.wrap(write.getEncoding()));
      synchronized (lock) {
        Repetition latest = source.latestByKey.get(key);
        if (latest != null && !latest.isReplaceableBy(source)) {
          return latest.addDuplicate(batch);
        }
        Repetition repetition = new Repetition(lock, source, write, mutation);
        write.repetition = repetition;
        source.latestByKey.put(key, repetition);
        admission = buffer.add(write, mayExceedCapacity);
        repetition.isBuffered = admission == WriteBuffer.Admission.ACCEPTED;
      }
    } else {
      admission = buffer.add(write, mayExceedCapacity);
    }
    // Nothing may throw for an accepted write, as a switch could when it loads its class.
    if (admission == WriteBuffer.Admission.ACCEPTED) {
      return write;
    }
    return admission == WriteBuffer.Admission.FULL
        ? refuseWrite(mutation, batch, ErrorCode.BUFFER_FULL, describeFullBuffer(mutation))
        : refuseWrite(mutation, batch, ErrorCode.CLIENT_CLOSED, "the client is closed");
  }

  private String describeFullBuffer(Mutation mutation) {
    String limit = buffer.getTableBacklogs().describeLimit(mutation.getTable());
    return limit != null ? limit : "buffer_bytes=" + bufferBytes + " is full";
  }

  /** Fails a write that is not buffered, and runs the failure listener on this thread. */
  CompletableFuture<WriteResult> refuseWrite(
      Mutation mutation, Batch batch, ErrorCode code, String reason) {
    WriteException refusal =
        Repetitions.trackRepetitions(
            new WriteException(WriteStatus.NOT_APPLIED, code, mutation.createCopy(), reason, null));
    if (mutation.getRepetitions() instanceof Repetitions source) {
      getRepetitions(refusal).latestByKey = source.latestByKey;
    }
    failureLog.addOnCallingThread(refusal, batch);
    return CompletableFuture.failedFuture(refusal);
  }
}
