package io.rowshard.client.internal;

import static java.util.Objects.requireNonNull;

import io.rowshard.client.WriteException;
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
 * first repetition instead of being applied. Any other write is independent. Thread-safe.
 */
public final class Repetitions {
  /** Shared by a failure and those of its successive repetitions. Guards all their state. */
  private static final class Chain {
    @Nullable Repetition latest;
  }

  /** The first write of a failure's mutation. */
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

  private long repetitionCount;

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
      Repetition joined = findJoinableRepetition(write, log);
      if (joined != null) {
        joined.joinedBatches.add(requireNonNull(write.batch));
        repetitionCount++;
        if (joined.failure != null) {
          joined.recordFailure(joined.failure, log);
        }
        return joined.write;
      }
      Repetition first = repetitionCount == 0 ? new Repetition(chain, write, log) : null;
      write.repetition = first;
      refusal = admission.get();
      if (first != null) {
        chain.latest = first;
        repetitionCount++;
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

  private @Nullable Repetition findJoinableRepetition(PendingWrite write, FailureLog log) {
    Repetition latest = chain.latest;
    boolean isJoinable =
        repetitionCount > 0
            && repetitionCount < Math.max(listingCount.get(), failedWriteCount)
            && latest != null
            && latest.failureLog.refersTo(log)
            && Arrays.equals(latest.encoding, write.getEncoding());
    return isJoinable ? latest : null;
  }

  private static Repetitions getRepetitions(WriteException failure) {
    return (Repetitions) requireNonNull(failure.getMutation().getRepetitions());
  }
}
