package io.rowshard.benchmark.hbase;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import io.rowshard.benchmark.backend.BackendClient;
import io.rowshard.benchmark.backend.ClientSettings;
import io.rowshard.benchmark.backend.Outcome;
import io.rowshard.benchmark.backend.WriteFailure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import org.apache.hadoop.hbase.client.AsyncTable;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * One client's buffer, with the policy of Rowshard's: each server has a queue that is sent when its
 * oldest row has lingered or it is full. HBase's own BufferedMutator gives no outcome for a row and
 * no order between flushes. Here each queue has one batch in flight, which keeps a row's order.
 * Thread-safe.
 */
final class WriteBuffer {
  /** HBase's default write buffer size. */
  private static final long MAX_BATCH_BYTES = 2 << 20;

  /** HBase warns about larger requests. */
  private static final int MAX_BATCH_ROWS = 5_000;

  private record BufferedWrite(
      AsyncTable<?> table,
      Mutation mutation,
      int sizeBytes,
      long enqueuedNanos,
      BackendClient.WriteCallback callback) {}

  private final ClientSettings settings;
  private final ScheduledExecutorService timer;
  private final LongAdder requestCount;
  private final Semaphore freeBytes;
  private final Map<String, ServerQueue> queues = new ConcurrentHashMap<>();

  WriteBuffer(ClientSettings settings, ScheduledExecutorService timer, LongAdder requestCount) {
    this.settings = settings;
    this.timer = timer;
    this.requestCount = requestCount;
    freeBytes = new Semaphore((int) settings.bufferBytes());
  }

  /** Blocks while the buffer is full. */
  void add(
      String server,
      AsyncTable<?> table,
      Mutation mutation,
      int payloadBytes,
      BackendClient.WriteCallback callback) {
    int sizeBytes = (int) Math.min(payloadBytes, settings.bufferBytes());
    freeBytes.acquireUninterruptibly(sizeBytes);
    queues
        .computeIfAbsent(server, unused -> new ServerQueue())
        .add(new BufferedWrite(table, mutation, sizeBytes, System.nanoTime(), callback));
  }

  private CompletableFuture<Void> sendBatch(List<BufferedWrite> batch) {
    long oldestAllowedNanos =
        System.nanoTime() - SECONDS.toNanos(settings.deliveryTimeoutSeconds());
    Map<AsyncTable<?>, List<BufferedWrite>> writesByTable = new HashMap<>();
    for (BufferedWrite write : batch) {
      if (write.enqueuedNanos() - oldestAllowedNanos < 0) {
        fail(
            write,
            Outcome.NOT_APPLIED,
            new TimeoutException("the delivery timeout expired in the buffer"));
      } else {
        writesByTable.computeIfAbsent(write.table(), unused -> new ArrayList<>()).add(write);
      }
    }
    List<CompletableFuture<?>> outcomes = new ArrayList<>(batch.size());
    writesByTable.forEach(
        (table, writes) -> {
          requestCount.increment();
          List<CompletableFuture<Result>> results =
              table.batch(Lists.transform(writes, BufferedWrite::mutation));
          for (int index = 0; index < writes.size(); index++) {
            BufferedWrite write = writes.get(index);
            outcomes.add(
                results
                    .get(index)
                    .whenComplete((result, failure) -> complete(write, result, failure)));
          }
        });
    return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new));
  }

  private void complete(BufferedWrite write, Result result, @Nullable Throwable failure) {
    if (failure != null) {
      fail(write, Outcome.UNKNOWN, failure);
      return;
    }
    freeBytes.release(write.sizeBytes());
    write
        .callback()
        .onSaved(write.mutation() instanceof Increment ? Bytes.toLong(result.value()) : 0);
  }

  private void fail(BufferedWrite write, Outcome outcome, Throwable cause) {
    freeBytes.release(write.sizeBytes());
    write.callback().onFailed(new WriteFailure(outcome, cause, () -> outcome));
  }

  private final class ServerQueue {
    private final ArrayDeque<BufferedWrite> writes = new ArrayDeque<>();
    private long queuedBytes;
    private boolean inFlight;
    private boolean timerPending;

    void add(BufferedWrite write) {
      synchronized (this) {
        writes.add(write);
        queuedBytes += write.sizeBytes();
      }
      sendIfDue();
    }

    private void sendIfDue() {
      List<BufferedWrite> batch = takeDueBatch();
      if (!batch.isEmpty()) {
        var unused = sendBatch(batch).whenComplete((ignored, failure) -> handleBatchCompleted());
      }
    }

    private synchronized List<BufferedWrite> takeDueBatch() {
      if (inFlight || writes.isEmpty()) {
        return List.of();
      }
      long delayNanos =
          writes.element().enqueuedNanos() + settings.getLingerNanos() - System.nanoTime();
      if (delayNanos > 0 && queuedBytes < MAX_BATCH_BYTES) {
        if (!timerPending) {
          timerPending = true;
          var unused = timer.schedule(this::handleTimer, delayNanos, NANOSECONDS);
        }
        return List.of();
      }
      List<BufferedWrite> batch = new ArrayList<>();
      long batchBytes = 0;
      while (!writes.isEmpty() && batchBytes < MAX_BATCH_BYTES && batch.size() < MAX_BATCH_ROWS) {
        batchBytes += writes.element().sizeBytes();
        batch.add(writes.remove());
      }
      queuedBytes -= batchBytes;
      inFlight = true;
      return batch;
    }

    private void handleTimer() {
      synchronized (this) {
        timerPending = false;
      }
      sendIfDue();
    }

    private void handleBatchCompleted() {
      synchronized (this) {
        inFlight = false;
      }
      sendIfDue();
    }
  }
}
