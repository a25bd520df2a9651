package io.rowshard.segment.context;

import io.rowshard.runtime.EventLoop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Limits the bytes of large foreground reads that are in the disk's queue, where appends would wait
 * behind them. It never leaves the disk idle. Waiting reads start in the order in which they would
 * end if they shared the disk equally, so a shorter one passes the fetches of long scans.
 */
public final class ReadWindow {
  /** A longer read is large. */
  public static final int MAX_SMALL_READ_BYTES = 64 << 10;

  private record Read(long finishTag, long sequence, Runnable starter) {}

  private final EventLoop loop;
  private final LongSupplier capacityBytes;
  private final Queue<Read> waitingReads =
      new PriorityQueue<>(
          Comparator.comparingLong(Read::finishTag).thenComparingLong(Read::sequence));
  private long virtualTime;
  private long nextSequence;
  private long runningBytes;

  ReadWindow(EventLoop loop, LongSupplier capacityBytes) {
    this.loop = loop;
    this.capacityBytes = capacityBytes;
  }

  /** Calls {@code operation} on the loop in its turn, possibly during this call. */
  <T> CompletableFuture<T> scheduleRead(int byteCount, Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Runnable starter =
        () -> {
          runningBytes += byteCount;
          loop.observe(
              operation.get().whenComplete((value, failure) -> finishRead(byteCount)),
              result::complete,
              result::completeExceptionally);
        };
    waitingReads.add(new Read(virtualTime + byteCount, nextSequence++, starter));
    startReads();
    return result;
  }

  private void finishRead(int byteCount) {
    runningBytes -= byteCount;
    startReads();
  }

  private void startReads() {
    while (runningBytes < capacityBytes.getAsLong() && !waitingReads.isEmpty()) {
      Read read = waitingReads.remove();
      virtualTime = read.finishTag;
      read.starter.run();
    }
  }
}
