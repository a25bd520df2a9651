package io.rowshard.hbase;

import com.google.common.util.concurrent.MoreExecutors;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Queues the asynchronous reads that one client would refuse as too many. Thread-safe. */
final class ReadLimiter {
  /** Leaves most of the client's 65,536 calls to scans, blocking gets and schema reads. */
  private static final int MAX_RUNNING_COUNT = 1 << 13;

  private final Semaphore permits = new Semaphore(MAX_RUNNING_COUNT);
  private final Executor executor = MoreExecutors.newSequentialExecutor(AsyncCalls.EXECUTOR);
  private final ActionBacklog backlog;

  ReadLimiter(ActionBacklog backlog) {
    this.backlog = backlog;
  }

  /**
   * Runs a {@code read} of {@code table}, which must not throw, now or after other reads end. Never
   * blocks.
   */
  <T> CompletableFuture<T> startRead(String table, Supplier<CompletableFuture<T>> read) {
    if (!permits.hasQueuedThreads() && permits.tryAcquire()) {
      return startPermittedRead(read);
    }
    backlog.addBytes(table, ActionBacklog.ACTION_OVERHEAD_BYTES);
    return CompletableFuture.runAsync(permits::acquireUninterruptibly, executor)
        .thenRun(() -> backlog.releaseBytes(table, ActionBacklog.ACTION_OVERHEAD_BYTES))
        .thenCompose(unused -> startPermittedRead(read))
        .copy();
  }

  private <T> CompletableFuture<T> startPermittedRead(Supplier<CompletableFuture<T>> read) {
    return read.get().whenComplete((result, failure) -> permits.release()).copy();
  }
}
