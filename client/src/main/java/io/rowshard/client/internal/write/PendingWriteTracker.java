package io.rowshard.client.internal.write;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.KeyHistory;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.CallbackDispatcher;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.FailureLog;
import io.rowshard.client.internal.Repetition;
import io.rowshard.client.internal.Repetitions;
import io.rowshard.client.internal.routing.ClusterClock;
import io.rowshard.protocol.Limits;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tracks every accepted write until it has its one outcome, and decides what a failure may claim: a
 * write is {@code NOT_APPLIED} only if a server rejected it or none of its attempts is unanswered.
 *
 * <p>The tracker survives an {@link OutOfMemoryError} at any allocation. A write's outcome is
 * decided by one call that allocates nothing, and {@link #recover} repeats the steps that follow
 * it.
 */
final class PendingWriteTracker {
  /**
   * Runs {@code listener} when no write up to {@code sequence}, of {@code writer} if set, is
   * pending.
   */
  record FlushWait(long sequence, @Nullable WriterQueue writer, Runnable listener) {}

  private final ClientContext context;
  private final CallbackDispatcher dispatcher;
  private final FailureLog failureLog;
  private final ClusterClock clock;

  /** The flushes whose writes may still be in the buffer. */
  private ArrayDeque<FlushWait> newFlushes = new ArrayDeque<>(1);

  /** The flushes that wait for all writes. */
  private ArrayDeque<FlushWait> flushes = new ArrayDeque<>(1);

  /** The flushes that also wait for resolves. */
  private ArrayDeque<FlushWait> closeFlushes = new ArrayDeque<>(1);

  /** In order of expiry. */
  @SuppressWarnings("JdkObsolete") // An ArrayDeque that fails to grow loses all its elements.
  private final Queue<UnknownWrite> unknownWrites = new LinkedList<>();

  /** The pending writes that have a {@link PendingWrite#callerExpiryNanos}, in that order. */
  private final NavigableSet<PendingWrite> writesByCallerExpiry =
      new TreeSet<>(
          Comparator.<PendingWrite>comparingLong(write -> write.callerExpiryNanos)
              .thenComparingLong(write -> write.sequence));

  // The pending writes in sequence order, in which their delivery timeouts also end.
  private @Nullable PendingWrite oldest;
  private @Nullable PendingWrite newest;

  /** The oldest of them that is not a resolve. */
  private @Nullable PendingWrite oldestMutation;

  private long releasedBytes;
  private boolean hasUnansweredAttempt;

  PendingWriteTracker(
      ClientContext context,
      CallbackDispatcher dispatcher,
      FailureLog failureLog,
      ClusterClock clock) {
    this.context = context;
    this.dispatcher = dispatcher;
    this.failureLog = failureLog;
    this.clock = clock;
  }

  @Nullable PendingWrite getOldest() {
    return oldest;
  }

  boolean hasPendingMutation() {
    return oldestMutation != null;
  }

  @Nullable PendingWrite getNewest() {
    return newest;
  }

  /** Returns the unknown writes. Those without a queue can no longer be resolved. */
  Iterable<UnknownWrite> getUnknownWrites() {
    return unknownWrites;
  }

  /** Detaches the pending writes from their queues, and drops the flushes and the resolves. */
  void recover() {
    newFlushes = new ArrayDeque<>(1);
    flushes = new ArrayDeque<>(1);
    closeFlushes = new ArrayDeque<>(1);
    writesByCallerExpiry.clear();
    for (PendingWrite write = oldest, next; write != null; write = next) {
      next = write.next;
      write.queue = null;
      write.previousInRange = null;
      write.nextInRange = null;
      if (write.resolveTarget != null) {
        write.resolveTarget.resolution = null;
        recordUnanswered(write);
        remove(write);
      } else if (write.hasOutcome()) {
        publishOutcome(write);
      } else {
        indexCallerExpiry(write);
      }
    }
  }

  /** Follows {@link #add}, which must not allocate. */
  void indexCallerExpiry(PendingWrite write) {
    if (write.callerExpiryNanos != PendingWrite.NO_EXPIRY) {
      writesByCallerExpiry.add(write);
    }
  }

  /** Ends the attempts of a copy before its table can have lost the key of {@code unknown}. */
  void limitCopy(PendingWrite copy, UnknownWrite unknown, KeyHistory history) {
    long nowNanos = context.getNowNanos();
    long ageMillis = NANOSECONDS.toMillis(nowNanos - unknown.enqueueNanos);
    long remainingNanos =
        history.tableId() == unknown.tableId
            ? MILLISECONDS.toNanos(history.computeRemainingMillis(ageMillis))
            : 0;
    if (remainingNanos < copy.getExpiryNanos(context.deliveryTimeoutNanos()) - nowNanos) {
      writesByCallerExpiry.remove(copy);
      copy.callerExpiryNanos = nowNanos + remainingNanos;
      copy.limitingWrite = unknown;
      indexCallerExpiry(copy);
    }
  }

  /** Returns the pending write that times out first. */
  @Nullable PendingWrite findFirstExpiringWrite() {
    if (oldest == null || writesByCallerExpiry.isEmpty()) {
      return oldest;
    }
    PendingWrite first = writesByCallerExpiry.first();
    return first.callerExpiryNanos < oldest.getExpiryNanos(context.deliveryTimeoutNanos())
        ? first
        : oldest;
  }

  void add(PendingWrite write) {
    write.previous = newest;
    write.next = null;
    if (newest == null) {
      oldest = write;
    } else {
      newest.next = write;
    }
    newest = write;
    if (oldestMutation == null && write.resolveTarget == null) {
      oldestMutation = write;
    }
    WriterQueue writerQueue = write.getWriterQueue();
    if (writerQueue != null) {
      writerQueue.addWrite(write);
    }
  }

  /** Finishes a write that a server reported as saved. */
  void completeAsSaved(PendingWrite write, WriteResult result) {
    if (write.resolveTarget != null) {
      if (write.resolveTarget.hasIdempotencyKey && result.isApplied()) {
        write.resolveTarget.result = result;
      }
      finishResolve(
          write,
          write.resolveTarget,
          result.isApplied() ? WriteStatus.SAVED : WriteStatus.NOT_APPLIED);
    } else {
      write.setOutcome(result, null);
      context.counters().savedRowCount.incrementAndGet();
      publishOutcome(write);
    }
  }

  /** Finishes a write that a server has guaranteed never to apply. */
  void completeAsRejected(PendingWrite write, ErrorCode code, String reason) {
    if (write.resolveTarget != null) {
      finishResolve(write, write.resolveTarget, WriteStatus.NOT_APPLIED);
    } else {
      finishFailure(write, WriteStatus.NOT_APPLIED, code, reason, null);
    }
  }

  /** Fails a write without further attempts. */
  void fail(PendingWrite write, ErrorCode code, String reason) {
    recordUnanswered(write);
    if (write.resolveTarget != null) {
      finishResolve(write, write.resolveTarget, WriteStatus.UNKNOWN);
    } else if (write.unansweredCount == 0
        && write.limitingWrite != null
        && write.callerExpiryNanos <= context.getNowNanos()) {
      finishFailure(
          write,
          WriteStatus.UNKNOWN,
          ErrorCode.KEY_EXPIRED,
          "an earlier write of this mutation may have been applied, and its table may have lost the"
              + " idempotency key since; only resolve can decide it",
          write.limitingWrite);
    } else if (write.unansweredCount == 0) {
      finishFailure(write, WriteStatus.NOT_APPLIED, code, reason, null);
    } else if (write.type.isReadModifyWrite() && write.queue != null) {
      long retentionNanos =
          MILLISECONDS.toNanos(Limits.OUTCOME_RETENTION_MILLIS) + context.deliveryTimeoutNanos();
      UnknownWrite unknown = new UnknownWrite(this, write, context.getNowNanos() + retentionNanos);
      unknownWrites.add(unknown);
      String advice = "; it may have been applied, so call resolve before writing it again";
      finishFailure(write, WriteStatus.UNKNOWN, code, reason + advice, unknown);
    } else {
      finishFailure(write, WriteStatus.UNKNOWN, code, reason + "; it may have been applied", null);
    }
  }

  /** Stops listing the unknown writes that servers no longer keep, or that exceed the bound. */
  void expireUnknownWrites(long nowNanos) {
    while (!unknownWrites.isEmpty()
        && (unknownWrites.element().expiryNanos <= nowNanos
            || unknownWrites.size() > context.tuning().maxUnknownWrites())) {
      removeFromQueue(unknownWrites.remove());
    }
  }

  /** Returns the sequences of the writes that can still be resolved, in ascending order. */
  List<Long> listUnknownSequences() {
    return unknownWrites.stream()
        .filter(unknown -> unknown.queue != null)
        .map(unknown -> unknown.sequence)
        .sorted()
        .toList();
  }

  /** Returns whether an attempt of any finished write, even a saved one, may still arrive. */
  boolean hasUnansweredAttempt() {
    return hasUnansweredAttempt;
  }

  void addFlush(long sequence, @Nullable WriterQueue writer, Runnable listener) {
    newFlushes.add(new FlushWait(sequence, writer, listener));
  }

  void addCloseFlush(long sequence, Runnable listener) {
    closeFlushes.add(new FlushWait(sequence, /* writer= */ null, listener));
  }

  /** The buffer must have been drained since the last flush was added. */
  void finishFlushes() {
    for (FlushWait flush; (flush = newFlushes.poll()) != null; ) {
      WriterQueue writer = flush.writer();
      if (writer == null) {
        flushes.add(flush);
      } else {
        writer.addFlush(flush);
      }
    }
    finishFlushes(flushes, oldestMutation);
    finishFlushes(closeFlushes, oldest);
  }

  /** Finishes the flushes that precede {@code oldest}, the first write that they could wait for. */
  static void finishFlushes(Queue<FlushWait> flushes, @Nullable PendingWrite oldest) {
    while (!flushes.isEmpty()
        && (oldest == null || oldest.sequence > flushes.element().sequence())) {
      flushes.remove().listener().run();
    }
  }

  /** Returns the buffer bytes of the writes finished since the last call. */
  long takeReleasedBytes() {
    long sizeBytes = releasedBytes;
    releasedBytes = 0;
    return sizeBytes;
  }

  private void recordUnanswered(PendingWrite write) {
    if (write.unansweredCount > 0) {
      clock.recordUnanswered(
          write.enqueueNanos + context.deliveryTimeoutNanos(), write.deadlineMillis);
    }
  }

  private void finishFailure(
      PendingWrite write,
      WriteStatus status,
      ErrorCode code,
      String reason,
      @Nullable UnknownWrite unknown) {
    WriteException failure =
        new WriteException(
            status, code, write.getMutation(), write.getMutationIdentity(), reason, unknown);
    Repetitions.trackRepetitions(failure, write.repetition, failureLog);
    write.setOutcome(null, failure);
    if (unknown != null && unknown != write.limitingWrite) {
      requireNonNull(write.queue).addUnknownWrite(unknown);
    }
    publishOutcome(write);
  }

  /** Idempotent. The write stays in the tracker until nothing that can throw remains. */
  private void publishOutcome(PendingWrite write) {
    Repetition repetition = write.repetition;
    if (repetition != null) {
      repetition.recordOutcome(write);
    }
    if (write.getDecidedFailure() instanceof WriteException failure && !write.isFailureRetained) {
      if (!write.isFailureAnnounced) {
        failureLog.announceFailure(failure);
        write.isFailureAnnounced = true;
      }
      FailureLog.retainFailure(failure, requireNonNull(write.batch));
      write.isFailureRetained = true;
    }
    dispatcher.dispatch(write);
    if (repetition != null) {
      repetition.finishDuplicates(dispatcher);
    }
    remove(write);
  }

  private void finishResolve(PendingWrite resolve, UnknownWrite target, WriteStatus answer) {
    CompletableFuture<WriteStatus> resolution = requireNonNull(target.resolution);
    target.resolution = null;
    remove(resolve);
    if (answer == WriteStatus.SAVED
        || (answer == WriteStatus.NOT_APPLIED && target.queue != null)) {
      target.status = answer;
      removeFromQueue(target);
    }
    resolution.complete(target.status);
  }

  private void removeFromQueue(UnknownWrite unknown) {
    RangeQueue queue = unknown.queue;
    if (queue != null) {
      queue.removeUnknownWrite(unknown);
    }
  }

  private void remove(PendingWrite write) {
    if (write.callerExpiryNanos != PendingWrite.NO_EXPIRY) {
      writesByCallerExpiry.remove(write);
    }
    RangeQueue queue = write.queue;
    if (queue != null) {
      queue.remove(write);
    }
    if (write == oldestMutation) {
      do {
        oldestMutation = oldestMutation.next;
      } while (oldestMutation != null && oldestMutation.resolveTarget != null);
    }
    if (write.previous == null) {
      oldest = write.next;
    } else {
      write.previous.next = write.next;
    }
    if (write.next == null) {
      newest = write.previous;
    } else {
      write.next.previous = write.previous;
    }
    write.previous = null;
    write.next = null;
    hasUnansweredAttempt |= write.unansweredCount > 0;
    releasedBytes += write.getSizeBytes();
    if (write.tableBacklog != null) {
      write.tableBacklog.removeWrite(write, /* isSaved= */ write.getDecidedFailure() == null);
    }
    WriterQueue writerQueue = write.getWriterQueue();
    write.markFinished();
    if (writerQueue != null) {
      writerQueue.removeWrite(write);
      writerQueue.finishFlushes();
    }
  }
}
