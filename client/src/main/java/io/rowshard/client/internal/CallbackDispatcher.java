package io.rowshard.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.RowshardException;
import io.rowshard.runtime.EventLoop;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Completes users' futures on a worker thread, so that no callback runs on the event loop. The
 * clients of one loop may share a dispatcher.
 *
 * <p>Futures become done in dispatch order, which lets a flush promise that earlier writes' futures
 * are done. One worker at a time owns the queue. If a callback blocks it, a new worker takes over,
 * so a callback may wait for another write, a flush or a close.
 */
public final class CallbackDispatcher {
  private static final long STALL_CHECK_NANOS = MILLISECONDS.toNanos(10);
  private static final int MAX_WORKER_COUNT = 256;
  private static final int MAX_BACKLOG = 1 << 18;

  private final EventLoop loop;
  private final Executor workers;

  // Guarded by this.
  private final Set<Thread> workerThreads = new HashSet<>();
  private @Nullable Thread owner;
  private boolean isWorkerStarting;
  private @Nullable Completion<?> head;
  private @Nullable Completion<?> tail;
  private @Nullable Completion<?> lastTaken;
  private long dispatchedCount;
  private long takenCount;

  /** Written under the lock. */
  private volatile boolean isBacklogged;

  // Confined to the loop.
  private @Nullable Completion<?> batchTail;
  private int batchCount;
  private boolean isStallCheckScheduled;

  /** Creates a dispatcher; {@code workers} must start each task without waiting for another. */
  public CallbackDispatcher(EventLoop loop, Executor workers) {
    this.loop = loop;
    this.workers = workers;
  }

  /** Queues the outcome of {@code completion}. Must be called on the loop. */
  public <T> void dispatch(
      Completion<T> completion, @Nullable T value, @Nullable Throwable failure) {
    completion.setOutcome(value, failure);
    if (batchTail == null) {
      // Deferred, so that all replies of this loop iteration cost one lock and one thread wake-up.
      loop.execute(() -> publishBatch(completion));
    } else {
      batchTail.nextCompletion = completion;
    }
    batchTail = completion;
    batchCount++;
  }

  private void publishBatch(Completion<?> batchHead) {
    synchronized (this) {
      if (tail == null) {
        head = batchHead;
      } else {
        tail.nextCompletion = batchHead;
      }
      tail = batchTail;
      dispatchedCount += batchCount;
      if (dispatchedCount - takenCount >= MAX_BACKLOG) {
        isBacklogged = true;
      }
    }
    batchTail = null;
    batchCount = 0;
    ensureWorker(false);
  }

  /** Returns whether the calling thread should wait for callbacks before it writes more. */
  public boolean isBacklogged() {
    if (!isBacklogged) {
      return false;
    }
    synchronized (this) {
      return !workerThreads.contains(Thread.currentThread());
    }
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
      boolean isIdle = owner == null && !isWorkerStarting;
      shouldStart =
          (isIdle || (isStalled && !isWorkerStarting)) && workerThreads.size() < MAX_WORKER_COUNT;
      isWorkerStarting |= shouldStart;
      // A single completion on a new worker cannot be held up by another's callback.
      if (!isIdle || !shouldStart || head != tail) {
        scheduleStallCheck(takenCount);
      }
    }
    if (shouldStart) {
      workers.execute(this::deliverAll);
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

  private void deliverAll() {
    Thread thread = Thread.currentThread();
    Completion<?> predecessor;
    synchronized (this) {
      workerThreads.add(thread);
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
      completion.deliverOutcome();
    }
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
