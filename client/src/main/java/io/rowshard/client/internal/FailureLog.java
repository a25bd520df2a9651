package io.rowshard.client.internal;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.rowshard.client.FlushException;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.FailureOwner.Batch;
import io.rowshard.client.internal.write.WriterQueue;
import io.rowshard.runtime.TaskNesting;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The failed writes of one client. Gives each to the failure listener, and to the {@link
 * FailureStore} of its {@link FailureOwner}. Thread-safe.
 */
public final class FailureLog {
  /**
   * A listener may run within a write of the application or of another listener call. It is a
   * separate owner, so that its flush does not end the caller's batch.
   */
  private final class ThreadState {
    private final WeakReference<Thread> thread = new WeakReference<>(Thread.currentThread());
    private final List<FailureOwner> ownersByListenerDepth = new ArrayList<>();
    int listenerDepth;

    FailureOwner getOwner() {
      while (ownersByListenerDepth.size() <= listenerDepth) {
        ownersByListenerDepth.add(new FailureOwner(threadStore, null, this::isAlive));
      }
      return ownersByListenerDepth.get(listenerDepth);
    }

    private boolean isAlive() {
      Thread referent = thread.get();
      return referent != null && referent.isAlive();
    }
  }

  private static final CompletableFuture<Void> NONE_PENDING =
      CompletableFuture.completedFuture(null);
  private static final Logger LOG = LoggerFactory.getLogger(FailureLog.class);
  private static final Consumer<Throwable> LISTENER_ERROR_LOGGER = FailureLog::logListenerError;

  /** Identifies the client without retaining it, and is the lock of its repetitions. */
  final Object clientId = new Object();

  private final MetricCounters counters;
  private final CallbackDispatcher dispatcher;
  private final @Nullable Consumer<WriteException> listener;
  private final Consumer<WriteException> listenerCall = this::callListener;

  /** Saves each write the lookup of its thread's state while no listener runs. */
  private final AtomicInteger runningListenerCount = new AtomicInteger();

  private final StoreRegistry registry = new StoreRegistry();
  private final FailureStore threadStore;

  /** The keys are weak, so a thread's entry ends with the thread. Guarded by this. */
  private final Map<Thread, ThreadState> statesByThread = new WeakHashMap<>();

  /** Saves each write a lock. Weak, so that no thread retains the failures of a closed client. */
  @SuppressWarnings("ThreadLocalUsage") // The state is per client.
  private final ThreadLocal<WeakReference<ThreadState>> threadState =
      ThreadLocal.withInitial(() -> new WeakReference<>(registerThread()));

  /** Written only on the loop. */
  private volatile CompletableFuture<Void> allNotified = NONE_PENDING;

  public FailureLog(
      MetricCounters counters,
      CallbackDispatcher dispatcher,
      @Nullable Consumer<WriteException> listener) {
    this.counters = counters;
    this.dispatcher = dispatcher;
    this.listener = listener;
    threadStore = new FailureStore(registry, listener != null);
  }

  /** Returns the owner of the writes that the calling thread makes on the client itself. */
  public FailureOwner getThreadOwner() {
    return getThreadState().getOwner();
  }

  /**
   * Returns the owner of a new writer. It may start a flush only while {@code writer} is strongly
   * reachable.
   */
  public FailureOwner createWriterOwner(Object writer) {
    registry.limitUnreachableWriters();
    WeakReference<Object> reference = new WeakReference<>(writer);
    return new FailureOwner(
        new FailureStore(registry, listener != null),
        new WriterQueue(),
        () -> !reference.refersTo(null));
  }

  /** Returns the batch of a write that the calling thread makes now for {@code owner}. */
  Batch getOpenBatch(FailureOwner owner) {
    Batch batch = owner.getOpenBatch();
    int listenerDepth = runningListenerCount.get() == 0 ? 0 : getThreadState().listenerDepth;
    return listenerDepth == 0 ? batch : new Batch(owner, batch.index(), listenerDepth);
  }

  /**
   * Counts {@code failure} and queues its listener call. Must be called on the loop, before {@link
   * #retainFailure}. If this throws, it had no effect.
   */
  public void announceFailure(WriteException failure) {
    if (listener != null) {
      Completion<Void> notification = new Completion<>();
      CompletableFuture<Void> notified =
          CompletableFuture.allOf(allNotified, notification.thenRun(() -> notifyListener(failure)));
      dispatcher.dispatchNotification(notification);
      allNotified = notified;
    }
    countFailure(failure);
  }

  /** Retains the failure of a write of {@code batch}. If this throws, it had no effect. */
  public static void retainFailure(WriteException failure, Batch batch) {
    batch.owner().store.addFailure(failure, batch);
  }

  /** Adds the failure of a write that never reached the loop, which may have stopped already. */
  void addOnCallingThread(WriteException failure, Batch batch) {
    retainFailure(failure, batch);
    countFailure(failure);
    notifyListener(failure);
  }

  /** Returns a future that completes once the listener has returned for the failures so far. */
  public CompletableFuture<Void> whenListenerNotified() {
    return getThreadState().listenerDepth > 0 ? NONE_PENDING : allNotified;
  }

  /** Like {@link #whenListenerNotified()}, for the caller of {@code flush}. */
  CompletableFuture<Void> whenListenerNotified(Flush flush) {
    return flush.listenerDepth > 0 ? NONE_PENDING : allNotified;
  }

  /** Ends the open batch of {@code owner}, and returns the flush that reports it. */
  public Flush startFlush(FailureOwner owner, Flush.Kind kind) {
    int listenerDepth = getThreadState().listenerDepth;
    // A thread is shared with nested tasks, and a writer possibly with the listener.
    int depth = owner.store == threadStore ? TaskNesting.countNestedTasks() : listenerDepth;
    return owner.store.startFlush(owner, kind, depth, listenerDepth);
  }

  /**
   * Starts the flushes of a client's close, all of whose writes have their outcomes. They take no
   * failure from a writer, whose own flush must not succeed because another thread has closed.
   */
  public List<Flush> startCloseFlushes() {
    List<Flush> flushes = new ArrayList<>(List.of(startFlush(getThreadOwner(), Flush.Kind.CLOSE)));
    for (FailureStore store : registry.listStores()) {
      if (store != threadStore && store != registry.overflowOwner.store) {
        flushes.add(startFlush(new FailureOwner(store, null, () -> false), Flush.Kind.CLOSE));
      }
    }
    // Last, because another thread can move a count here until the earlier reports are prepared.
    flushes.add(startFlush(registry.overflowOwner, Flush.Kind.CLOSE));
    return flushes;
  }

  /** Dismisses {@code report}, which must be from a flush of this client or of its writers. */
  public void dismissFailures(FlushException report) {
    dismissFailures(report, threadStore::hasSameClient);
  }

  /** Dismisses {@code report}, which must be from a flush of the writer {@code owner}. */
  public static void dismissFailures(FlushException report, FailureOwner owner) {
    dismissFailures(report, owner.store::equals);
  }

  private static void dismissFailures(FlushException report, Predicate<FailureStore> isOwnStore) {
    if (report.getSource() instanceof Flush flush) { // A client's close leaves nothing to dismiss.
      checkArgument(
          isOwnStore.test(flush.getStore()),
          "dismissFailures needs the writer or client whose flush reported %s",
          report.getMessage());
      flush.getStore().acknowledgeReport(flush, /* isDismissal= */ true);
    }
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

  private void notifyListener(WriteException failure) {
    if (listener != null) {
      AllocationRetrier.runWithRetries(listenerCall, failure);
    }
  }

  /** Throws an {@link OutOfMemoryError} only before it has called the listener. */
  private void callListener(WriteException failure) {
    ThreadState state = getThreadState();
    runningListenerCount.incrementAndGet();
    state.listenerDepth++;
    try {
      requireNonNull(listener).accept(failure);
    } catch (RuntimeException | Error e) {
      if (e instanceof StackOverflowError && state.listenerDepth > 1) {
        throw e; // The outermost call logs it, because a class could fail to initialize here.
      }
      AllocationRetrier.runWithRetries(LISTENER_ERROR_LOGGER, e);
    } finally {
      state.listenerDepth--;
      runningListenerCount.decrementAndGet();
    }
  }

  private static void logListenerError(Throwable error) {
    LOG.error("The failureListener threw an exception", error);
  }
}
