package io.rowshard.client.internal;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.RowshardException;
import io.rowshard.runtime.EventLoop;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Completes users' futures on a worker thread, so that no callback runs on the event loop. The
 * clients of one loop may share a dispatcher.
 *
 * <p>Futures become done in dispatch order, which lets a flush promise that earlier writes' futures
 * are done. One worker at a time owns the queue. If a callback blocks it, a new worker takes over,
 * so a callback may wait for another write, a flush or a close. A future for which a callback waits
 * may become done earlier; see {@link Completion}. While all workers are blocked, a second
 * dispatcher delivers the futures that callbacks have created.
 */
public final class CallbackDispatcher {
  private static final long STALL_CHECK_NANOS = MILLISECONDS.toNanos(10);
  private static final int MAX_WORKER_COUNT = 256;
  private static final int MAX_BACKLOG = 1 << 18;

  private static final Consumer<Completion<?>> DELIVERY = Completion::deliverOutcome;

  private static final ThreadLocal<Boolean> IS_CALLBACK_THREAD =
      ThreadLocal.withInitial(() -> false);

  /** The separate queue of failure listener calls. Null in that queue itself. */
  private final @Nullable CallbackDispatcher listenerDispatcher;

  /** The queue of {@link #forwardNestedCompletions}. Null in that and the listeners' queue. */
  private final @Nullable CallbackDispatcher nestedDispatcher;

  private final EventLoop loop;
  private final Executor workers;
  private final Runnable publishTask = this::publishBatch;
  private final Runnable workerTask = this::runWorker;
  private final Consumer<Thread> workerRegistration = this::registerWorker;

  // Guarded by this.
  private final Set<Thread> workerThreads = new HashSet<>();
  private @Nullable Thread owner;
  private boolean isWorkerStarting;
  private @Nullable Completion<?> head;
  private @Nullable Completion<?> tail;
  private @Nullable Completion<?> lastTaken;

  /** The last queued completion that {@link #forwardNestedCompletions} has visited. */
  private @Nullable Completion<?> lastForwarded;

  private long dispatchedCount;
  private long takenCount;

  /** Written under the lock. */
  private volatile boolean isBacklogged;

  // Confined to the loop.
  private @Nullable Completion<?> batchHead;
  private @Nullable Completion<?> batchTail;
  private int batchCount;
  private boolean isStallCheckScheduled;

  /** Creates a dispatcher; {@code workers} must start each task without waiting for another. */
  public CallbackDispatcher(EventLoop loop, Executor workers) {
    this(
        loop,
        workers,
        new CallbackDispatcher(loop, workers, null, null),
        new CallbackDispatcher(loop, workers, null, null));
  }

  private CallbackDispatcher(
      EventLoop loop,
      Executor workers,
      @Nullable CallbackDispatcher listenerDispatcher,
      @Nullable CallbackDispatcher nestedDispatcher) {
    this.nestedDispatcher = nestedDispatcher;
    this.loop = loop;
    this.workers = workers;
    this.listenerDispatcher = listenerDispatcher;
  }

  /** Returns whether the calling thread belongs to the workers of any dispatcher. */
  static boolean isCallbackThread() {
    return IS_CALLBACK_THREAD.get();
  }

  /** Queues a call of a failure listener, which delays no outcome. Must be called on the loop. */
  void dispatchNotification(Completion<Void> notification) {
    requireNonNull(listenerDispatcher).dispatch(notification, null, null);
  }

  /** Queues the outcome of {@code completion}. Must be called on the loop. */
  public <T> void dispatch(
      Completion<T> completion, @Nullable T value, @Nullable Throwable failure) {
    completion.setOutcome(value, failure);
    dispatch(completion);
  }

  /** Queues a completion that has its outcome, at most once. If this throws, it is not queued. */
  public void dispatch(Completion<?> completion) {
    if (completion.isDispatched()) {
      return;
    }
    if (batchTail == null) {
      // Deferred, so that all replies of this loop iteration cost one lock and one thread wake-up.
      loop.execute(publishTask);
      batchHead = completion;
    } else {
      batchTail.nextCompletion = completion;
    }
    batchTail = completion;
    batchCount++;
    completion.markDispatched();
  }

  /**
   * Like {@link #dispatch(Completion)}, but also delivers after the loop and the workers have shut
   * down. A call that has thrown can be repeated.
   */
  void dispatchFromAnyThread(Completion<?> completion) {
    boolean shouldStart;
    synchronized (this) {
      if (!completion.isDispatched()) {
        appendToQueue(completion, completion, 1);
        completion.markDispatched();
      }
      shouldStart = owner == null && !isWorkerStarting;
      isWorkerStarting |= shouldStart;
    }
    if (shouldStart) {
      try {
        workers.execute(workerTask);
      } catch (RejectedExecutionException e) {
        deliverAll(/* isWorkerThread= */ false); // The client's resources are closed.
      } catch (OutOfMemoryError e) {
        synchronized (this) {
          isWorkerStarting = false;
        }
        throw e;
      }
    }
    loop.execute(() -> ensureWorker(false));
  }

  /** Resumes the delivery after an exception on the loop, which may have lost a timer. */
  public void resumeDelivery() {
    isStallCheckScheduled = false;
    ensureWorker(false);
    if (listenerDispatcher != null) {
      listenerDispatcher.resumeDelivery();
    }
    if (nestedDispatcher != null) {
      nestedDispatcher.resumeDelivery();
    }
  }

  private void publishBatch() {
    if (batchHead == null) {
      return;
    }
    appendToQueue(batchHead, requireNonNull(batchTail), batchCount);
    batchHead = null;
    batchTail = null;
    batchCount = 0;
    ensureWorker(false);
  }

  private synchronized void appendToQueue(Completion<?> first, Completion<?> last, int count) {
    if (tail == null) {
      head = first;
    } else {
      tail.nextCompletion = first;
    }
    tail = last;
    dispatchedCount += count;
    if (dispatchedCount - takenCount >= MAX_BACKLOG) {
      isBacklogged = true;
    }
  }

  /** Returns whether the calling thread should wait for callbacks before it writes more. */
  public boolean isBacklogged() {
    CallbackDispatcher listeners = requireNonNull(listenerDispatcher);
    return (isBacklogged || listeners.isBacklogged)
        && !isWorkerThread()
        && !listeners.isWorkerThread();
  }

  private synchronized boolean isWorkerThread() {
    return workerThreads.contains(Thread.currentThread());
  }

  /**
   * Throws if the calling thread is the last worker, and so would wait for a completion forever.
   */
  public synchronized void checkCanAwaitCompletion() {
    if (workerThreads.size() >= MAX_WORKER_COUNT && Thread.currentThread().equals(owner)) {
      throw new RowshardException(
          ErrorCode.RESOURCE_EXHAUSTED,
          "this callback cannot wait for the client, because all %d callback threads would be blocked; use flushAsync, resolveAsync or another executor"
              .formatted(MAX_WORKER_COUNT));
    }
  }

  /** Starts a worker if the queue has no owner, or its owner has stalled. */
  private void ensureWorker(boolean isStalled) {
    boolean shouldStart;
    synchronized (this) {
      if (head == null) {
        return;
      }
      if (isStalled && nestedDispatcher != null && workerThreads.size() >= MAX_WORKER_COUNT) {
        forwardNestedCompletions(nestedDispatcher);
      }
      boolean isIdle = owner == null && !isWorkerStarting;
      shouldStart =
          (isIdle || (isStalled && !isWorkerStarting)) && workerThreads.size() < MAX_WORKER_COUNT;
      // A single completion on a new worker cannot be held up by another's callback.
      if (!isIdle || !shouldStart || head != tail) {
        scheduleStallCheck(takenCount);
      }
      isWorkerStarting |= shouldStart;
    }
    if (shouldStart) {
      startWorker();
    }
  }

  /** The completions also stay in this queue, where their second delivery has no effect. */
  @SuppressWarnings("FutureReturnValueIgnored") // The delivery throws nothing.
  private void forwardNestedCompletions(CallbackDispatcher target) {
    for (Completion<?> next;
        (next = lastForwarded == null ? head : lastForwarded.nextCompletion) != null;
        lastForwarded = next) {
      if (next.isNested) {
        Completion<?> nested = next;
        Completion<Void> trigger = new Completion<>();
        trigger.thenRun(() -> AllocationRetrier.runWithRetries(DELIVERY, nested));
        target.dispatch(trigger, null, null);
      }
    }
  }

  private void startWorker() {
    try {
      workers.execute(workerTask);
    } catch (OutOfMemoryError e) {
      // The process has no thread to spare. The next check tries again.
      synchronized (this) {
        isWorkerStarting = false;
        scheduleStallCheck(takenCount);
      }
    }
  }

  private void scheduleStallCheck(long takenCountAtStart) {
    if (!isStallCheckScheduled) {
      isStallCheckScheduled = true;
      loop.schedule(
          STALL_CHECK_NANOS,
          () -> {
            isStallCheckScheduled = false;
            ensureWorker(getTakenCount() == takenCountAtStart);
          });
    }
  }

  private synchronized long getTakenCount() {
    return takenCount;
  }

  private void runWorker() {
    deliverAll(/* isWorkerThread= */ true);
  }

  private void deliverAll(boolean isWorkerThread) {
    Thread thread = Thread.currentThread();
    AllocationRetrier.runWithRetries(workerRegistration, thread);
    Completion<?> predecessor;
    synchronized (this) {
      owner = thread;
      predecessor = lastTaken;
    }
    // A future is done before its callbacks run, so this never waits for user code.
    while (predecessor != null && !predecessor.isDone()) {
      LockSupport.parkNanos(STALL_CHECK_NANOS / 100);
    }
    synchronized (this) {
      isWorkerStarting = false;
    }
    for (Completion<?> completion; (completion = takeNext(thread)) != null; ) {
      AllocationRetrier.runWithRetries(DELIVERY, completion);
      if (isWorkerThread) {
        Thread
            .interrupted(); // A callback's interrupt status must not fail a later callback's wait.
      }
    }
  }

  private synchronized void registerWorker(Thread thread) {
    IS_CALLBACK_THREAD.set(true);
    workerThreads.add(thread);
  }

  /** Returns the next completion, or retires the worker if there is none or it was replaced. */
  private synchronized @Nullable Completion<?> takeNext(Thread thread) {
    Completion<?> completion = thread.equals(owner) ? head : null;
    if (completion == null) {
      workerThreads.remove(thread);
      if (thread.equals(owner)) {
        owner = null;
      }
      return null;
    }
    head = completion.nextCompletion;
    completion.nextCompletion = null;
    if (completion.equals(lastForwarded)) {
      lastForwarded = null;
    }
    if (head == null) {
      tail = null;
    }
    lastTaken = completion;
    if (dispatchedCount - ++takenCount == MAX_BACKLOG / 2) {
      isBacklogged = false;
    }
    return completion;
  }
}
