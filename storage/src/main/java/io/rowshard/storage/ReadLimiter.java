package io.rowshard.storage;

import io.rowshard.runtime.EventLoop;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the memory of an engine's reads in progress. Reading a large entry takes several times its
 * size, which is not known in advance, so one such read runs at a time.
 */
final class ReadLimiter {
  private static final int MAX_LOAD_COUNT = 2;

  private final EventLoop loop;
  private CompletableFuture<Boolean> lastRead = CompletableFuture.completedFuture(true);
  private int loadCount;
  private long usedBytes;

  ReadLimiter(EventLoop loop) {
    this.loop = loop;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  /** Counts {@code byteCount} bytes as used until {@code read} completes. */
  <T> CompletableFuture<T> trackMemory(long byteCount, CompletableFuture<T> read) {
    if (byteCount == 0 || read.isDone()) {
      return read;
    }
    usedBytes += byteCount;
    return read.whenComplete((value, failure) -> usedBytes -= byteCount);
  }

  /**
   * Runs a load of a large row after the earlier ones. Few may wait, as a batch cannot wait long.
   */
  <T> CompletableFuture<T> submitLargeLoad(Supplier<CompletableFuture<T>> load) {
    if (loadCount == MAX_LOAD_COUNT) {
      return refuseRead(loadCount);
    }
    loadCount++;
    return enqueue(load).whenComplete((value, failure) -> loadCount--);
  }

  /** Runs {@code read} after the earlier ones. The caller bounds how many it has waiting. */
  <T> CompletableFuture<T> enqueue(Supplier<CompletableFuture<T>> read) {
    CompletableFuture<T> result = lastRead.thenComposeAsync(unused -> read.get(), loop);
    lastRead = result.handle((value, failure) -> true);
    return result;
  }

  private static <T> CompletableFuture<T> refuseRead(int readCount) {
    return CompletableFuture.failedFuture(
        new IOException("the server is overloaded: " + readCount + " large rows are being read"));
  }
}
