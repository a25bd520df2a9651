package io.rowshard.runtime;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The single thread that owns a group of state machines, with their clocks and random source.
 *
 * <p>{@link #execute} and the clocks are thread-safe; every other method must be called on the
 * loop. An exception that escapes a task, timer or connection handler is passed to {@link #abort}.
 */
public interface EventLoop extends Executor {
  /** Independent thread pools, so that slow work of one kind never queues ahead of another. */
  enum Pool {
    /** Log writes and syncs. */
    LOG,
    /** Disk reads that a client waits for. */
    DISK_READ,
    /** Computation that a client waits for. It never blocks, so a hung disk cannot stop it. */
    READ,
    /** Other blocking I/O on replicas: run writes and syncs, background reads and scrubbing. */
    REPLICA,
    /** File deletions, which can block for seconds and which nothing waits for. */
    DELETE,
    /** The computation of flushes and recoveries. It never blocks. */
    FLUSH,
    /** The computation of compactions and repairs. It never blocks. */
    COMPACTION,
    /** Blocking I/O on the files of backups. */
    BACKUP
  }

  /** A scheduled task. */
  interface Timer {
    /** Prevents the task from running; has no effect if it already ran. */
    void cancel();
  }

  /** Returns nanoseconds since an arbitrary origin. The value is positive and never decreases. */
  long getMonotonicNanos();

  /** Returns milliseconds since the Unix epoch. The value may jump in either direction. */
  long getWallClockMillis();

  RandomGenerator getRandom();

  /** Runs {@code task} after the I/O events that are ready now, in submission order. */
  @Override
  void execute(Runnable task);

  /**
   * As {@link #execute}, but the task may wait up to {@code maxDelayNanos} for the loop's next
   * timer, which saves a wake-up. Thread-safe.
   */
  default void executeWithin(long maxDelayNanos, Runnable task) {
    execute(task);
  }

  /**
   * As {@link #execute} for each of {@code tasks}, with one wake-up. The caller must not change the
   * list afterward. Thread-safe.
   */
  default void executeAll(List<Runnable> tasks) {
    execute(() -> tasks.forEach(Runnable::run));
  }

  Timer schedule(long delayNanos, Runnable task);

  /**
   * Runs {@code task} on a thread of {@code pool}, and completes the future on this loop with its
   * result or its exception. Tasks may run concurrently and complete in any order, also before a
   * task of an earlier {@link #execute}.
   */
  <T> CompletableFuture<T> submit(Pool pool, Callable<T> task);

  /** Reports a violated invariant. A node stops, because its state can no longer be trusted. */
  void abort(Throwable cause);

  /**
   * Ends a chain of futures. An {@link IOException}, the type of all expected failures, goes to
   * {@code onFailure}. Any other exception, including one from either callback, aborts.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The last stage catches everything.
  default <T> void observe(
      CompletableFuture<T> future, Consumer<? super T> onSuccess, Consumer<IOException> onFailure) {
    // Unlike whenComplete, handle wraps no failure in a CompletionException with a stack trace.
    future.handle(
        (value, failure) -> {
          try {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            if (cause == null) {
              onSuccess.accept(value);
            } else if (cause instanceof IOException expected) {
              onFailure.accept(expected);
            } else {
              abort(cause);
            }
          } catch (Throwable unexpected) {
            abort(unexpected);
          }
          return null;
        });
  }

  /** Ends a chain of futures that has no expected failure. */
  default <T> void observe(CompletableFuture<T> future, Consumer<? super T> onSuccess) {
    observe(future, onSuccess, this::abort);
  }
}
