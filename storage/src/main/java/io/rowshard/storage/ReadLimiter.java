package io.rowshard.storage;

import java.util.concurrent.CompletableFuture;

/** Counts the memory of an engine's reads in progress. */
final class ReadLimiter {
  private long usedBytes;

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
}
