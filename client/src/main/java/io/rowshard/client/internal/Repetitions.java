package io.rowshard.client.internal;

import static java.util.Objects.requireNonNull;

import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.FlushReports.Batch;
import io.rowshard.client.internal.write.PendingWrite;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The writes of one failure's {@link WriteException#getMutation}. Several flushes may list a
 * failure, and each caller may repeat it. So for each report after the first, one write joins the
 * first repetition instead of being applied. If that repetition fails, the next write of this copy
 * or of the new failure's replaces it, and the count starts again. Any other write is independent.
 * Thread-safe.
 */
public final class Repetitions {
  /** Shared by a failure and those of its successive repetitions. Guards all their state. */
  private static final class Chain {
    @Nullable Repetition latest;

    /** Whether several callers have received one of the failures. */
    boolean isShared;

    /** The number of repetitions so far, which identifies {@link #latest}. */
    long generation;
  }

  /** A write of a failure's mutation that other writes may join. */
  public static final class Repetition {
    private final Chain chain;
    private final PendingWrite write;
    private final byte[] encoding;

    /** Identifies the client. Weak, so that a failure does not retain a closed client's others. */
    private final WeakReference<FailureLog> failureLog;

    private final Queue<Batch> joinedBatches = new ArrayDeque<>(0);
    private @Nullable WriteException failure;

    private Repetition(Chain chain, PendingWrite write, FailureLog failureLog) {
      this.chain = chain;
      this.write = write;
      this.failureLog = new WeakReference<>(failureLog);
      encoding = write.getEncoding();
    }

    /** Must be called before any other thread can see {@code newFailure}. Idempotent. */
    public void recordFailure(WriteException newFailure, FailureLog log) {
      synchronized (chain) {
        failure = newFailure;
        Repetitions next = getRepetitions(newFailure);
        next.chain = chain;
        for (Batch batch; (batch = joinedBatches.poll()) != null; ) {
          next.failedWriteCount++;
          log.reports.addToBatch(newFailure, batch);
        }
      }
    }
  }

  private volatile Chain chain = new Chain();

  /** Atomic, because {@link FlushReports} counts under its lock, which follows the chain's. */
  private final AtomicLong listingCount = new AtomicLong();

  /** The calls of {@code write} whose future has this failure. */
  private long failedWriteCount = 1;

  /**
   * The writes of this copy that started or joined the repetition of {@link #countedGeneration}.
   */
  private long repetitionCount;

  private long countedGeneration;

  /** Records that one more exception lists {@code failure}. */
  static void countListing(WriteException failure) {
    getRepetitions(failure).listingCount.incrementAndGet();
  }

  /**
   * Returns {@code write} after submitting it, or the earlier write that it joins.
   *
   * @param admission adds {@code write} to the buffer and returns null, or returns its refusal
   */
  PendingWrite submitWrite(
      PendingWrite write, FailureLog log, Supplier<@Nullable WriteException> admission) {
    WriteException refusal;
    Chain lock = chain;
    synchronized (lock) {
      chain.isShared |= getRecipientCount() > 1;
      Repetition shared = findSharedRepetition(write, log);
      if (shared != null && canJoin(shared)) {
        shared.joinedBatches.add(requireNonNull(write.batch));
        countRepetition();
        if (shared.failure != null) {
          shared.recordFailure(shared.failure, log);
        }
        return shared.write;
      }
      boolean isFirst = repetitionCount == 0 || (shared != null && shared.failure != null);
      Repetition first = isFirst ? new Repetition(chain, write, log) : null;
      write.repetition = first;
      refusal = admission.get();
      if (first != null) {
        chain.latest = first;
        chain.generation++;
        countRepetition();
        if (refusal != null) {
          first.recordFailure(refusal, log);
        }
      }
      if (refusal != null) {
        write.completeExceptionally(refusal); // It has no callback yet.
      }
    }
    if (refusal != null) {
      log.addOnCallingThread(refusal); // Runs the listener, so the lock must not be held.
    }
    return write;
  }

  /**
   * Returns the latest repetition of a shared chain, if it has the client and content of {@code
   * write}.
   */
  private @Nullable Repetition findSharedRepetition(PendingWrite write, FailureLog log) {
    Repetition latest = chain.latest;
    boolean isMatch =
        chain.isShared
            && latest != null
            && latest.failureLog.refersTo(log)
            && Arrays.equals(latest.encoding, write.getEncoding());
    return isMatch ? latest : null;
  }

  /**
   * A failed repetition is joined only to report {@code UNKNOWN} to a caller that may not have it.
   */
  private boolean canJoin(Repetition latest) {
    WriteException failure = latest.failure;
    if (failure != null
        && (failure.getStatus() == WriteStatus.NOT_APPLIED || equals(getRepetitions(failure)))) {
      return false;
    }
    return countedGeneration != chain.generation || repetitionCount < getRecipientCount();
  }

  private long getRecipientCount() {
    return Math.max(listingCount.get(), failedWriteCount);
  }

  private void countRepetition() {
    repetitionCount = countedGeneration == chain.generation ? repetitionCount + 1 : 1;
    countedGeneration = chain.generation;
  }

  private static Repetitions getRepetitions(WriteException failure) {
    return (Repetitions) requireNonNull(failure.getMutation().getRepetitions());
  }
}
