package io.rowshard.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.rowshard.runtime.EventLoop;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Completes users' futures on worker threads, so that no callback runs on the event loop. The
 * clients of one loop may share a dispatcher.
 *
 * <p>Futures become done in dispatch order, which lets a flush promise that earlier writes' futures
 * are done. One worker normally serves the whole queue. If callbacks hold it up, more workers
 * start, so a callback may wait for another write, a flush or a close.
 */
public final class CallbackDispatcher {
  private static final long STALL_CHECK_NANOS = MILLISECONDS.toNanos(10);
  private static final int MAX_WORKER_COUNT = 256;

  /** Fewer completions than this per stall check mean that callbacks block. */
  private static final int MIN_DELIVERIES_PER_CHECK = 16;

  private static final int MAX_BACKLOG = 1 << 18;

  private final EventLoop loop;
  private final Executor workers;

  // Guarded by this.
  private final Set<Thread> workerThreads = new HashSet<>();
  private @Nullable Completion<?> head;
  private @Nullable Completion<?> tail;
  private @Nullable Completion<?> lastTaken;
  private int workerCount;
  private long takenCount;
  private volatile int backlog;

  // Confined to the loop.
  private boolean isStartScheduled;
  private boolean isStallCheckScheduled;

  /** Creates a dispatcher; {@code workers} must start each task without waiting for another. */
  public CallbackDispatcher(EventLoop loop, Executor workers) {
    this.loop = loop;
    this.workers = workers;
  }

  /** Queues the outcome of {@code completion}. Must be called on the loop. */
  <T> void dispatch(Completion<T> completion, @Nullable T value, @Nullable Throwable failure) {
    completion.setOutcome(value, failure);
    synchronized (this) {
      if (tail == null) {
        head = completion;
      } else {
        tail.nextCompletion = completion;
      }
      tail = completion;
      backlog = backlog + 1;
    }
    if (!isStartScheduled) {
      // Deferred, so that all replies of this loop iteration cost one thread wake-up.
      isStartScheduled = true;
      loop.execute(this::startFirstWorker);
    }
  }

  /** Returns whether the calling thread should wait for callbacks before it writes more. */
  public boolean isBacklogged() {
    if (backlog < MAX_BACKLOG) {
      return false;
    }
    synchronized (this) {
      return !workerThreads.contains(Thread.currentThread());
    }
  }

  private void startFirstWorker() {
    isStartScheduled = false;
    boolean isIdle;
    synchronized (this) {
      if (head == null) {
        return;
      }
      isIdle = workerCount == 0;
      if (isIdle) {
        workerCount++;
      }
      if (!isIdle || head != tail) {
        scheduleStallCheck();
      }
    }
    if (isIdle) {
      workers.execute(this::deliverAll);
    }
  }

  private synchronized void scheduleStallCheck() {
    if (!isStallCheckScheduled) {
      isStallCheckScheduled = true;
      long takenCountAtStart = takenCount;
      long dispatchedCountAtStart = takenCount + backlog;
      loop.schedule(STALL_CHECK_NANOS, () -> checkStall(takenCountAtStart, dispatchedCountAtStart));
    }
  }

  private void checkStall(long takenCountAtStart, long dispatchedCountAtStart) {
    isStallCheckScheduled = false;
    synchronized (this) {
      if (head == null) {
        return;
      }
      scheduleStallCheck();
      boolean isStalled =
          takenCount < dispatchedCountAtStart
              && takenCount - takenCountAtStart < MIN_DELIVERIES_PER_CHECK;
      if (!isStalled || workerCount == MAX_WORKER_COUNT) {
        return;
      }
      workerCount++;
    }
    workers.execute(this::deliverAll);
  }

  private void deliverAll() {
    synchronized (this) {
      workerThreads.add(Thread.currentThread());
    }
    while (true) {
      Completion<?> completion;
      Completion<?> predecessor;
      synchronized (this) {
        completion = head;
        if (completion == null) {
          workerCount--;
          workerThreads.remove(Thread.currentThread());
          return;
        }
        head = completion.nextCompletion;
        completion.nextCompletion = null;
        if (head == null) {
          tail = null;
        }
        predecessor = lastTaken;
        lastTaken = completion;
        takenCount++;
        backlog = backlog - 1;
      }
      // A future is done before its callbacks run, so this never waits for user code.
      while (predecessor != null && !predecessor.isDone()) {
        LockSupport.parkNanos(1_000);
      }
      completion.deliverOutcome();
    }
  }
}
