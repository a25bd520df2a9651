package io.rowshard.client.internal;

import static java.util.Objects.requireNonNull;

import io.rowshard.client.FlushException;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.FlushReports.Batch;
import io.rowshard.client.internal.FlushReports.Writer;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports failed writes: each to the failure listener, to the flush that follows the write on its
 * thread, and to the first flush of another thread if that is earlier. Thread-safe.
 */
public final class FailureLog {
  private static final CompletableFuture<Void> NONE_PENDING =
      CompletableFuture.completedFuture(null);

  /**
   * A listener may run within a write of the application or of another listener call. It is a
   * separate writer, so that its flush does not end the caller's batch.
   */
  private static final class ThreadState {
    private final List<Writer> writersByDepth = new ArrayList<>();
    int listenerDepth;

    Writer getWriter() {
      while (writersByDepth.size() <= listenerDepth) {
        writersByDepth.add(new Writer());
      }
      return writersByDepth.get(listenerDepth);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(FailureLog.class);
  private static final Consumer<Throwable> LISTENER_ERROR_LOGGER = FailureLog::logListenerError;

  private final MetricCounters counters;
  private final CallbackDispatcher dispatcher;
  private final @Nullable Consumer<WriteException> listener;

  final FlushReports reports = new FlushReports();

  /** The keys are weak, so a thread's entry ends with the thread. Guarded by this. */
  private final Map<Thread, ThreadState> statesByThread = new WeakHashMap<>();

  /** Saves each write a lock. Weak, so that no thread retains the failures of a closed client. */
  @SuppressWarnings("ThreadLocalUsage") // The state is per client.
  private final ThreadLocal<WeakReference<ThreadState>> threadState =
      ThreadLocal.withInitial(() -> new WeakReference<>(registerThread()));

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

  /** Returns the batch of a write that the calling thread makes now. */
  public Batch getOpenBatch() {
    return getThreadState().getWriter().openBatch;
  }

  /**
   * Adds the failure of a write of {@code batch}. Must be called on the loop. If this throws,
   * nothing was added.
   */
  public void add(WriteException failure, Batch batch) {
    if (listener == null) {
      reports.addAndShare(failure, batch);
    } else {
      Completion<Void> notification = new Completion<>();
      CompletableFuture<Void> recorded =
          CompletableFuture.allOf(
              allRecorded, notification.thenRun(prepareNotification(failure, batch)));
      dispatcher.dispatchNotification(notification);
      allRecorded = recorded;
      // Before the listener runs, because a flush in a listener does not wait for it.
      reports.addToBatch(failure, batch);
    }
    countFailure(failure);
  }

  /** Adds the failure of a write that never reached the loop, which may have stopped already. */
  void addOnCallingThread(WriteException failure) {
    Batch batch = getOpenBatch();
    Runnable notification = prepareNotification(failure, batch);
    reports.addToBatch(failure, batch);
    countFailure(failure);
    notification.run();
  }

  /**
   * Returns a source of futures that complete once the listener has returned for the failures so
   * far. A listener that flushes would wait for itself, so it waits for none.
   */
  Supplier<CompletableFuture<Void>> prepareListenerWait() {
    return getThreadState().listenerDepth > 0 ? () -> NONE_PENDING : () -> allRecorded;
  }

  /** Ends the calling thread's batch, and reports its failures after {@code outcomes}. */
  CompletableFuture<Void> reportAfter(CompletableFuture<Void> outcomes, boolean isClose) {
    Batch batch = endBatch();
    try {
      return new FlushFuture(this, dispatcher, batch, isClose).completeAfter(outcomes);
    } catch (OutOfMemoryError e) {
      reports.abandonReport(batch);
      throw e;
    }
  }

  /** Ends the calling thread's batch, whose writes have their outcomes, and returns its report. */
  @Nullable FlushException takeReport(boolean isClose) {
    Batch batch = endBatch();
    try {
      reports.markRetrieved(batch);
      return reports.takeReport(batch, isClose);
    } catch (OutOfMemoryError e) {
      reports.abandonReport(batch);
      throw e;
    }
  }

  /** Bypasses {@link #threadState}, because an access of the map removes terminated threads. */
  private Batch endBatch() {
    return reports.endBatch(registerThread().getWriter());
  }

  private ThreadState getThreadState() {
    return requireNonNull(threadState.get().get());
  }

  private synchronized ThreadState registerThread() {
    return statesByThread.computeIfAbsent(Thread.currentThread(), thread -> new ThreadState());
  }

  private void countFailure(WriteException failure) {
    boolean isUnknown = failure.getStatus() == WriteStatus.UNKNOWN;
    (isUnknown ? counters.unknownRowCount : counters.notAppliedRowCount).incrementAndGet();
  }

  /** The listener runs first, so no other writer's flush throws a failure that it has not seen. */
  private Runnable prepareNotification(WriteException failure, Batch batch) {
    Consumer<Integer> depthChange = delta -> getThreadState().listenerDepth += delta;
    Consumer<WriteException> sharing = shared -> reports.shareFailure(shared, batch);
    return () -> {
      AllocationRetrier.runWithRetries(depthChange, 1);
      notifyListener(failure);
      AllocationRetrier.runWithRetries(depthChange, -1);
      AllocationRetrier.runWithRetries(sharing, failure);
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
}
