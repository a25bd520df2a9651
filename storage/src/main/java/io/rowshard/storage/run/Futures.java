package io.rowshard.storage.run;

import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** Combinators that {@link CompletableFuture} lacks. */
public final class Futures {
  private Futures() {}

  /** Runs {@code task} on this thread, and returns its result or its exception. */
  public static <T> CompletableFuture<T> callNow(Callable<T> task) {
    try {
      return CompletableFuture.completedFuture(task.call());
    } catch (Exception e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Returns the results in order once all futures are complete, or else a failure. */
  public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> futures.stream().map(CompletableFuture::join).toList());
  }
}
