package io.rowshard.client.internal;

import io.rowshard.client.FlushException;
import io.rowshard.client.Mutation;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports failed writes: each to the failure listener, to the first flush of any thread, and to the
 * first flush of the thread that made the write. Thread-safe.
 */
public final class FailureLog {
  private static final int MAX_LISTED_COUNT = 1_000;

  private static final CompletableFuture<Void> NONE_PENDING =
      CompletableFuture.completedFuture(null);

  // A listed failure retains its mutation, so the lists are bounded in bytes too.
  private static final long MAX_SHARED_LIST_BYTES = 64 << 20;
  private static final long MAX_WRITER_LIST_BYTES = 1 << 20;

  /** A count of failures, and the first of them. */
  private static final class Failures {
    final List<WriteException> listed = new ArrayList<>();
    long count;
    long remainingBytes;

    Failures(long maxListedBytes) {
      remainingBytes = maxListedBytes;
    }

    /** Never throws: the count decides whether a flush fails, and the list may be incomplete. */
    void add(WriteException failure) {
      count++;
      if (listed.size() < MAX_LISTED_COUNT && remainingBytes > 0) {
        try {
          Mutation mutation = failure.getMutation();
          for (int i = 0; i < mutation.getColumnCount(); i++) {
            remainingBytes -= mutation.getColumn(i).length + (long) mutation.getValue(i).length;
          }
          listed.add(failure);
        } catch (OutOfMemoryError e) {
          remainingBytes = 0;
        }
      }
    }

    void addAll(Failures other) {
      addAll(other.listed, other.count);
    }

    void addAll(List<WriteException> firstFailures, long totalCount) {
      for (int i = 0; i < firstFailures.size(); i++) { // An iterator would allocate.
        add(firstFailures.get(i));
      }
      count += totalCount - firstFailures.size();
    }
  }

  /** The failures of one thread's writes that were not thrown to that thread. */
  private static final class WriterFailures {
    final Failures thrownToOthers = new Failures(MAX_WRITER_LIST_BYTES);
    Failures unthrown = new Failures(MAX_WRITER_LIST_BYTES);
    long reportCount;

    /** Applies the reports since the last call, so that a flush need not visit every thread. */
    void advanceTo(long currentReportCount) {
      if (reportCount != currentReportCount) {
        Failures thrown = unthrown;
        unthrown = new Failures(MAX_WRITER_LIST_BYTES);
        reportCount = currentReportCount;
        thrownToOthers.addAll(thrown);
      }
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(FailureLog.class);
  private static final Consumer<Throwable> LISTENER_ERROR_LOGGER = FailureLog::logListenerError;

  private final MetricCounters counters;
  private final CallbackDispatcher dispatcher;
  private final @Nullable Consumer<WriteException> listener;
  private final Set<Thread> listenerThreads = ConcurrentHashMap.newKeySet();

  // Guarded by this. The keys are weak, so a thread's entry ends with the thread.
  private final Map<Object, WriterFailures> failuresByWriter = new WeakHashMap<>();
  private Failures unthrown = new Failures(MAX_SHARED_LIST_BYTES);
  private long reportCount;

  /** Written only on the loop. */
  private volatile CompletableFuture<Void> allRecorded = NONE_PENDING;

  public FailureLog(
      MetricCounters counters,
      CallbackDispatcher dispatcher,
      @Nullable Consumer<WriteException> listener) {
    this.counters = counters;
    this.dispatcher = dispatcher;
    this.listener = listener;
  }

  /**
   * Adds the failure of a write that the thread {@code writer} made. Must be called on the loop. If
   * this throws, nothing was added.
   */
  public void add(WriteException failure, Object writer) {
    if (listener == null) {
      recordFailure(failure, writer);
    } else {
      Completion<Void> notification = new Completion<>();
      CompletableFuture<Void> recorded =
          CompletableFuture.allOf(
              allRecorded, notification.thenRun(prepareNotification(failure, writer)));
      dispatcher.dispatch(notification, null, null);
      allRecorded = recorded;
    }
    countFailure(failure);
  }

  /** Adds the failure of a write that never reached the loop, which may have stopped already. */
  void addOnCallingThread(WriteException failure) {
    countFailure(failure);
    prepareNotification(failure, Thread.currentThread()).run();
  }

  /**
   * Returns a source of futures that complete once the listener has returned for the failures so
   * far. A listener that flushes would wait for itself, so it waits for none.
   */
  Supplier<CompletableFuture<Void>> prepareListenerWait() {
    return listenerThreads.contains(Thread.currentThread())
        ? () -> NONE_PENDING
        : () -> allRecorded;
  }

  /** Removes and returns what a flush of the thread {@code writer} must throw, if anything. */
  synchronized @Nullable FlushException takeReport(Object writer) {
    Failures report = new Failures(Long.MAX_VALUE);
    WriterFailures own = failuresByWriter.get(writer);
    if (own != null) {
      own.advanceTo(reportCount);
      report.addAll(own.thrownToOthers);
    }
    report.addAll(unthrown);
    FlushException thrown =
        report.count == 0 ? null : new FlushException(report.count, report.listed);

    unthrown = new Failures(MAX_SHARED_LIST_BYTES); // The last statement that can throw.
    failuresByWriter.remove(writer);
    reportCount++;
    return thrown;
  }

  /** Keeps a report that may not have reached the thread {@code writer} for its next flush. */
  synchronized void restoreReport(Object writer, FlushException report) {
    failuresByWriter
        .computeIfAbsent(writer, key -> new WriterFailures())
        .thrownToOthers
        .addAll(report.getFailures(), report.getFailureCount());
  }

  private void countFailure(WriteException failure) {
    boolean isUnknown = failure.getStatus() == WriteStatus.UNKNOWN;
    (isUnknown ? counters.unknownRowCount : counters.notAppliedRowCount).incrementAndGet();
  }

  /** The listener runs first, so no flush throws a failure that the listener has not seen. */
  private Runnable prepareNotification(WriteException failure, Object writer) {
    Consumer<Thread> threadRegistration = listenerThreads::add;
    Consumer<WriteException> recording = recorded -> recordFailure(recorded, writer);
    return () -> {
      Thread thread = Thread.currentThread();
      boolean isOutermostCall = !listenerThreads.contains(thread);
      AllocationRetrier.runWithRetries(threadRegistration, thread);
      notifyListener(failure);
      if (isOutermostCall) {
        listenerThreads.remove(thread);
      }
      AllocationRetrier.runWithRetries(recording, failure);
    };
  }

  private void notifyListener(WriteException failure) {
    try {
      if (listener != null) {
        listener.accept(failure);
      }
    } catch (RuntimeException | Error e) {
      AllocationRetrier.runWithRetries(LISTENER_ERROR_LOGGER, e);
    }
  }

  private static void logListenerError(Throwable error) {
    LOG.error("The failureListener threw an exception", error);
  }

  /** If this throws, nothing was recorded. */
  private synchronized void recordFailure(WriteException failure, Object writer) {
    WriterFailures own = failuresByWriter.computeIfAbsent(writer, key -> new WriterFailures());
    own.advanceTo(reportCount);
    own.unthrown.add(failure);
    unthrown.add(failure);
  }
}
