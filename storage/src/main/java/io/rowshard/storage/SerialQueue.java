package io.rowshard.storage;

import io.rowshard.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs asynchronous tasks one after another. Its callers' own limits bound its length. */
final class SerialQueue {
  private final EventLoop loop;
  private CompletableFuture<Boolean> last = CompletableFuture.completedFuture(true);

  SerialQueue(EventLoop loop) {
    this.loop = loop;
  }

  <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> task) {
    CompletableFuture<T> result = last.thenComposeAsync(unused -> task.get(), loop);
    last = result.handle((value, failure) -> true);
    return result;
  }
}
