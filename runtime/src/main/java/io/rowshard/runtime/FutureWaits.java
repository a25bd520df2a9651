package io.rowshard.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;

/**
 * The waits of {@link CompletableFuture}, for an application's thread. On a worker of the common
 * pool, the originals run the worker's queued tasks inside the wait. A flush in such a task would
 * take the failures of the waiting one, because failures are reported by thread.
 */
public final class FutureWaits {
  private FutureWaits() {}

  /** Like {@link CompletableFuture#get()}. */
  public static <T> T get(CompletableFuture<T> future)
      throws InterruptedException, ExecutionException {
    prepareGet(future);
    return future.get();
  }

  /** Waits until {@code future.get()} would run no other task. */
  public static void prepareGet(CompletableFuture<?> future) throws InterruptedException {
    if (mayRunOtherTasks(future)) {
      new Waiter(future, Long.MAX_VALUE).awaitInPool();
    }
  }

  /** Like the timed {@code get} of {@link CompletableFuture}. */
  public static <T> T get(CompletableFuture<T> future, long timeoutNanos)
      throws InterruptedException, ExecutionException, TimeoutException {
    prepareTimedGet(future, timeoutNanos);
    return future.get(timeoutNanos, NANOSECONDS);
  }

  /** Like {@link #prepareGet}, with a timeout. */
  public static void prepareTimedGet(CompletableFuture<?> future, long timeoutNanos)
      throws InterruptedException, TimeoutException {
    // A future is done before its dependents run, and a blocking one can precede the waiter's.
    if (mayRunOtherTasks(future)
        && !new Waiter(future, timeoutNanos).awaitInPool()
        && !future.isDone()) {
      throw new TimeoutException();
    }
  }

  /** Like {@link CompletableFuture#join()}. */
  public static <T> T join(CompletableFuture<T> future) {
    prepareJoin(future);
    return future.join();
  }

  /** Like {@link #prepareGet}, but an interrupt only sets the thread's interrupt status. */
  public static void prepareJoin(CompletableFuture<?> future) {
    if (mayRunOtherTasks(future)) {
      Waiter waiter = new Waiter(future, Long.MAX_VALUE);
      try {
        waiter.awaitInPool();
      } catch (InterruptedException e) {
        // A pool that is stopping may refuse every further managed wait.
        Uninterruptibles.awaitUninterruptibly(waiter.completion);
        Thread.currentThread().interrupt();
      }
    }
  }

  private static boolean mayRunOtherTasks(CompletableFuture<?> future) {
    return ForkJoinTask.inForkJoinPool() && !future.isDone();
  }

  private static final class Waiter implements ForkJoinPool.ManagedBlocker {
    private final CountDownLatch completion = new CountDownLatch(1);
    private final long timeoutNanos;

    Waiter(CompletableFuture<?> future, long timeoutNanos) {
      this.timeoutNanos = timeoutNanos;
      var unused = future.whenComplete((value, failure) -> completion.countDown());
    }

    /** Returns whether the future has completed within the timeout. */
    boolean awaitInPool() throws InterruptedException {
      try {
        ForkJoinPool.managedBlock(this);
      } catch (RejectedExecutionException e) {
        block(); // The pool has reached its limit of spare threads.
      }
      return isReleasable();
    }

    @Override
    public boolean block() throws InterruptedException {
      var unused = completion.await(timeoutNanos, NANOSECONDS);
      return true;
    }

    @Override
    public boolean isReleasable() {
      return completion.getCount() == 0;
    }
  }
}
