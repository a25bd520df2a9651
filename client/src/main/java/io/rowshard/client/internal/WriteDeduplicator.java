package io.rowshard.client.internal;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.Mutation;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.FailureOwner.Batch;
import io.rowshard.client.internal.write.PendingWrite;
import io.rowshard.client.internal.write.WriteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * Adds a client's writes to its buffer, so that a failed write and all unchanged copies of its
 * {@link WriteException#getMutation} are one write. A failure reaches its future, the listener and
 * several flushes, and each recipient may repeat it.
 *
 * <p>The latest {@link Repetition} decides whether a copy is sent or takes its outcome.
 * Thread-safe. No user code runs under the lock, which is {@link FailureLog#clientId}.
 */
final class WriteDeduplicator {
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
    Repetitions source = Repetitions.findRepetitions(mutation);
    if (source == null) {
      admission = buffer.add(write, mayExceedCapacity);
    } else {
      Object clientId = failureLog.clientId;
      synchronized (clientId) {
        Repetition latest = source.latestByClient.get(clientId);
        CompletableFuture<WriteResult> duplicate =
            latest == null ? null : latest.tryAddDuplicate(batch);
        if (duplicate != null) {
          return duplicate;
        }
        Repetition repetition = new Repetition(clientId, source, mutation, latest);
        write.repetition = repetition;
        source.latestByClient.put(clientId, repetition);
        admission = buffer.add(write, mayExceedCapacity);
        repetition.isBuffered = admission == WriteBuffer.Admission.ACCEPTED;
      }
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
        new WriteException(WriteStatus.NOT_APPLIED, code, mutation.createCopy(), reason, null);
    // An invalid mutation can have any size, and no unchanged copy of it is saved.
    if (code != ErrorCode.INVALID_ARGUMENT) {
      Repetitions.markMutation(refusal, Repetitions.findRepetitions(mutation));
    }
    failureLog.addOnCallingThread(refusal, batch);
    return CompletableFuture.failedFuture(refusal);
  }
}
