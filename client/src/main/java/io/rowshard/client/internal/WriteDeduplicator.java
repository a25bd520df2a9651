package io.rowshard.client.internal;

import static io.rowshard.client.internal.Repetitions.getRepetitions;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.MapMaker;
import com.google.protobuf.ByteString;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Mutation;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.FlushReports.Batch;
import io.rowshard.client.internal.write.PendingWrite;
import io.rowshard.client.internal.write.WriteBuffer;
import java.nio.ByteBuffer;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Adds a client's writes to its buffer, so that a failure's {@link WriteException#getMutation} is
 * saved at most once if it increments or appends. A failure reaches its future, the listener and
 * several flushes, and each recipient may repeat it.
 *
 * <p>The first write of that mutation is its {@link Repetition}. Until that fails without effect or
 * is overwritten, each further write is a {@link Duplicate}, which is not sent. Thread-safe. No
 * user code runs under the lock.
 */
public final class WriteDeduplicator {
  /** Separates the writes of a mutation on another client, or after a modification. */
  record RepetitionKey(Object clientId, ByteBuffer encoding) {}

  private record RowId(String table, ByteString key) {}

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
    private final RowHistory row;

    @SuppressWarnings("JdkObsolete") // An ArrayDeque that fails to grow loses all its elements.
    private final Queue<Duplicate> duplicates = new LinkedList<>();

    private boolean isBuffered;
    private @Nullable WriteResult duplicateResult;
    private @Nullable WriteException failure;

    private Repetition(
        Object lock, Repetitions source, PendingWrite write, Mutation mutation, RowHistory row) {
      this.lock = lock;
      this.write = write;
      this.row = row;
      latestByKey = source.latestByKey;
      isIdempotent = mutation.getIdempotencyKey() != null;
    }

    /** Must be called on the loop, before another thread can see the outcome. Idempotent. */
    public void publishOutcome(FailureLog failureLog, CallbackDispatcher dispatcher) {
      synchronized (lock) {
        if (write.getDecidedFailure() instanceof WriteException decided) {
          getRepetitions(decided).latestByKey = latestByKey;
          failure = decided;
        } else {
          duplicateResult = requireNonNull(write.getDecidedValue()).toDuplicate();
        }
        for (Duplicate duplicate; (duplicate = duplicates.peek()) != null; duplicates.remove()) {
          if (duplicate.batch != null && failure != null) {
            failureLog.reports.addToBatch(failure, duplicate.batch);
          }
          duplicate.batch = null;
          dispatcher.dispatch(duplicate, duplicateResult, failure);
        }
      }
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

  /** An entry lasts as long as the application can write the mutation of a repetition again. */
  private final Map<RowId, RowHistory> rows =
      new MapMaker().concurrencyLevel(1).weakValues().makeMap();

  private final WriteBuffer buffer;
  private final long bufferBytes;
  private final FailureLog failureLog;
  private long callCount;

  WriteDeduplicator(WriteBuffer buffer, long bufferBytes, FailureLog failureLog) {
    this.buffer = buffer;
    this.bufferBytes = bufferBytes;
    this.failureLog = failureLog;
  }

  /** Returns the future of {@code write}. If this throws, the write has no effect. */
  CompletableFuture<WriteResult> submitWrite(
      PendingWrite write, Mutation mutation, boolean mayExceedCapacity) {
    WriteException refusal;
    synchronized (lock) {
      write.callIndex =
          mutation.getRepetitions() instanceof Repetitions source ? source.callIndex : callCount++;
      Repetition earlier = findOrStartRepetition(write, mutation);
      if (earlier == null) {
        refusal = bufferWrite(write, mutation, mayExceedCapacity);
        if (refusal == null) {
          return write;
        }
      } else {
        Batch batch = requireNonNull(write.batch);
        if (earlier.failure != null) {
          failureLog.reports.addToBatch(earlier.failure, batch);
          return CompletableFuture.failedFuture(earlier.failure);
        }
        if (earlier.duplicateResult != null) {
          return CompletableFuture.completedFuture(earlier.duplicateResult);
        }
        Duplicate duplicate = new Duplicate(batch);
        earlier.duplicates.add(duplicate);
        return duplicate;
      }
    }
    Repetitions.copyCallIndex(write, refusal);
    return refuseWrite(refusal);
  }

  /** Reports {@code refusal}, which runs the failure listener on this thread. */
  CompletableFuture<WriteResult> refuseWrite(WriteException refusal) {
    failureLog.addOnCallingThread(refusal);
    return CompletableFuture.failedFuture(refusal);
  }

  static WriteException createRefusal(Mutation mutation, ErrorCode code, String reason) {
    WriteException refusal =
        new WriteException(WriteStatus.NOT_APPLIED, code, mutation.createCopy(), reason, null);
    if (mutation.getRepetitions() instanceof Repetitions source) {
      getRepetitions(refusal).latestByKey = source.latestByKey;
    }
    return refusal;
  }

  /** Returns the repetition that {@code write} duplicates, or null if it must be buffered. */
  private @Nullable Repetition findOrStartRepetition(PendingWrite write, Mutation mutation) {
    if (!(mutation.getRepetitions() instanceof Repetitions source)
        || !RowHistory.isAccumulation(mutation)) {
      return null;
    }
    RepetitionKey key = new RepetitionKey(lock, ByteBuffer.wrap(write.getEncoding()));
    Repetition latest = source.latestByKey.get(key);
    if (latest != null
        && !latest.isReplaceableBy(source)
        && !latest.row.isOverwrittenAfter(latest.write, mutation)) {
      return latest;
    }
    RowHistory row = rows.computeIfAbsent(createRowId(mutation), id -> new RowHistory());
    row.trackColumns(mutation);
    write.repetition = new Repetition(lock, source, write, mutation, row);
    source.latestByKey.put(key, write.repetition);
    return null;
  }

  /** Adds {@code write} to the buffer and returns null, or returns its refusal. */
  private @Nullable WriteException bufferWrite(
      PendingWrite write, Mutation mutation, boolean mayExceedCapacity) {
    RowHistory row = rows.isEmpty() ? null : rows.get(createRowId(mutation));
    List<RowHistory.Overwrite> overwrites = row == null ? List.of() : row.findOverwrites(mutation);
    Repetition repetition = write.repetition;
    WriteBuffer.Admission admission = buffer.add(write, mayExceedCapacity);
    if (admission == WriteBuffer.Admission.FULL) {
      return createRefusal(
          mutation, ErrorCode.BUFFER_FULL, "buffer_bytes=" + bufferBytes + " is full");
    }
    if (admission == WriteBuffer.Admission.CLOSED) {
      return createRefusal(mutation, ErrorCode.CLIENT_CLOSED, "the client is closed");
    }
    // Nothing may throw now, as a switch could when it loads its class.
    if (repetition != null) {
      repetition.isBuffered = true;
    }
    if (row != null) {
      row.recordWrite(overwrites, write, /* isDeduplicated= */ repetition != null);
    }
    return null;
  }

  private static RowId createRowId(Mutation mutation) {
    return new RowId(mutation.getTable(), ByteString.copyFrom(mutation.getRowKey()));
  }
}
