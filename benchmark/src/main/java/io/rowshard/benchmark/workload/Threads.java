package io.rowshard.benchmark.workload;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.IntConsumer;

/** Daemon thread pools for blocking calls. */
public final class Threads {
  private Threads() {}

  public static ScheduledExecutorService createScheduler(String name) {
    return Executors.newSingleThreadScheduledExecutor(createFactory(name));
  }

  /** Returns a pool that rejects a task when {@code queueCapacity} tasks are waiting. */
  public static ExecutorService createPool(String name, int threadCount, int queueCapacity) {
    return new ThreadPoolExecutor(
        threadCount,
        threadCount,
        0,
        SECONDS,
        new LinkedBlockingQueue<>(queueCapacity),
        createFactory(name));
  }

  /** Runs {@code task} for each index in [0, taskCount), and throws the first failure. */
  public static void runInParallel(String name, int threadCount, int taskCount, IntConsumer task) {
    ExecutorService pool = createPool(name, threadCount, Math.max(1, taskCount));
    try {
      CompletableFuture<Void> firstFailure = new CompletableFuture<>();
      CompletableFuture<?>[] results = new CompletableFuture<?>[taskCount];
      Arrays.setAll(
          results,
          index ->
              CompletableFuture.runAsync(() -> task.accept(index), pool)
                  .exceptionally(
                      failure -> {
                        firstFailure.completeExceptionally(failure);
                        return null;
                      }));
      CompletableFuture.anyOf(firstFailure, CompletableFuture.allOf(results)).join();
      firstFailure.getNow(null);
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(requireNonNullElse(e.getCause(), e));
      throw e;
    } finally {
      pool.shutdownNow();
    }
  }

  private static ThreadFactory createFactory(String name) {
    return new ThreadFactoryBuilder()
        .setDaemon(true)
        .setNameFormat("bench-" + name + "-%d")
        .build();
  }
}
