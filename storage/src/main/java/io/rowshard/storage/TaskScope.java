package io.rowshard.storage;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The asynchronous tasks of one range's store. The store's memory is freed when the scope is closed
 * and its last task has ended, so no step of a task has to check for the closure. Confined to the
 * event loop. See journal/design/storage/task-lifetime.md.
 */
final class TaskScope {
  private final long rangeId;
  private final Runnable freeMemory;

  /** One for each running task, and one until {@link #close}. */
  private int referenceCount = 1;

  private boolean isClosed;

  TaskScope(long rangeId, Runnable freeMemory) {
    this.rangeId = rangeId;
    this.freeMemory = freeMemory;
  }

  /**
   * Starts {@code task}, which may use the store until its future completes. If the scope is
   * closed, the task does not start and the result fails.
   */
  <T extends @Nullable Object> CompletableFuture<T> runTask(Supplier<CompletableFuture<T>> task) {
    if (isClosed) {
      return CompletableFuture.failedFuture(describeClosure());
    }
    referenceCount++;
    return task.get().whenComplete((value, failure) -> releaseReference());
  }

  boolean isClosed() {
    return isClosed;
  }

  IOException describeClosure() {
    return new IOException("range " + rangeId + " is closed");
  }

  /** Admits no further task. Must be called once. */
  void close() {
    isClosed = true;
    releaseReference();
  }

  private void releaseReference() {
    if (--referenceCount == 0) {
      freeMemory.run();
    }
  }
}
