package io.rowshard.hbase;

import static java.util.concurrent.CompletableFuture.allOf;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.MoreExecutors;
import io.rowshard.client.Mutation;
import io.rowshard.client.RowMutations;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Passes the writes of each row to one client in call order, although some must wait for a read or
 * take several attempts. Writes of different rows never wait for each other. Thread-safe.
 */
final class RowSequencer {
  /** How a write relates to the other writes of its row. */
  enum Mode {
    /** It is passed to the client once, which keeps the order from then on. */
    PIPELINED,
    /** It may be passed to the client again, so later writes wait for its outcome. */
    RETRYING,
    /** Like {@link #RETRYING}, but it reads the row, so it waits for the earlier outcomes. */
    READING
  }

  /**
   * The last write of a row. Neither future fails.
   *
   * @param submitted completes when all writes of the row have reached the client for the last time
   * @param finished completes when all writes of the row have their outcomes
   */
  private record Tail(CompletableFuture<Void> submitted, CompletableFuture<Void> finished) {}

  private record RowId(String table, Bytes key) {
    RowId(Mutation mutation) {
      this(mutation.getTable(), new Bytes(mutation.getRowKey()));
    }
  }

  static final CompletableFuture<Void> NO_PREREQUISITE = CompletableFuture.completedFuture(null);
  private static final long CELL_OVERHEAD_BYTES = 48;
  private static final Tail IDLE = new Tail(NO_PREREQUISITE, NO_PREREQUISITE);

  /**
   * Each starts the delayed writes of one table. Like any other writer, it blocks while the buffer
   * is full or the table is at its quota. Its tasks keep it reachable.
   */
  private final LoadingCache<String, Executor> executorsByTable =
      CacheBuilder.newBuilder()
          .weakValues()
          .build(CacheLoader.from(() -> MoreExecutors.newSequentialExecutor(AsyncCalls.EXECUTOR)));

  // Guarded by this.
  private final Map<RowId, Tail> tailsByRow = new HashMap<>();

  private final ActionBacklog backlog;

  RowSequencer(ActionBacklog backlog) {
    this.backlog = backlog;
  }

  /**
   * Runs {@code sender}, which writes {@code mutation}, in its row's order and after {@code
   * prerequisite} has succeeded or failed. If nothing delays it, it runs on this thread.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // These callbacks cannot fail.
  <T> CompletableFuture<T> startWrite(
      Mutation mutation,
      Mode mode,
      CompletableFuture<?> prerequisite,
      Supplier<CompletableFuture<T>> sender) {
    RowId row = new RowId(mutation);
    Tail tail = new Tail(new CompletableFuture<>(), new CompletableFuture<>());
    CompletableFuture<Void> ready;
    boolean isDelayed;
    Tail previous;
    synchronized (this) {
      previous = tailsByRow.getOrDefault(row, IDLE);
      ready = allOf(prerequisite, mode == Mode.READING ? previous.finished : previous.submitted);
      isDelayed = !ready.isDone();
      if (!isDelayed && mode == Mode.PIPELINED) {
        // A write that overtakes this one comes from a concurrent call, and so has no order.
        tail.submitted.complete(null);
      }
      tailsByRow.put(row, tail);
    }
    if (!tail.submitted.isDone()) {
      long byteCount = ActionBacklog.ACTION_OVERHEAD_BYTES + estimateBytes(mutation);
      backlog.addBytes(row.table(), byteCount);
      tail.submitted.thenRun(() -> backlog.releaseBytes(row.table(), byteCount));
    }
    CompletableFuture<CompletableFuture<T>> started =
        ready.handleAsync(
            (unused, failure) -> sender.get(),
            isDelayed ? executorsByTable.getUnchecked(row.table()) : Runnable::run);
    if (mode == Mode.PIPELINED) {
      started.thenRun(() -> tail.submitted.complete(null));
    }
    // The copy keeps a timeout of the caller's future from skipping the callback.
    return started
        .thenCompose(outcome -> outcome)
        .whenComplete(
            (result, failure) -> {
              tail.submitted.complete(null);
              // The executor keeps a long chain of finished writes from overflowing the stack.
              previous.finished.thenRunAsync(
                  () -> finishWrite(row, tail),
                  previous.finished.isDone()
                      ? Runnable::run
                      : executorsByTable.getUnchecked(row.table()));
            })
        .copy();
  }

  /** Returns a future that completes once a {@link Mode#PIPELINED} write would not be delayed. */
  synchronized CompletableFuture<Void> whenRowWritable(Mutation mutation) {
    return tailsByRow.getOrDefault(new RowId(mutation), IDLE).submitted;
  }

  /** Returns a future that completes when all writes so far have their outcomes. */
  synchronized CompletableFuture<Void> whenWritesFinished() {
    return allOf(
        tailsByRow.values().stream().map(Tail::finished).toArray(CompletableFuture<?>[]::new));
  }

  private static long estimateBytes(Mutation mutation) {
    if (mutation instanceof RowMutations row) {
      return row.getMutations().stream().mapToLong(RowSequencer::estimateBytes).sum();
    }
    long byteCount = mutation.getRowKey().length;
    for (int index = 0; index < mutation.getColumnCount(); index++) {
      byteCount +=
          CELL_OVERHEAD_BYTES + mutation.getColumn(index).length + mutation.getValue(index).length;
    }
    return byteCount;
  }

  private void finishWrite(RowId row, Tail tail) {
    synchronized (this) {
      tailsByRow.remove(row, tail);
    }
    tail.finished.complete(null);
  }
}
