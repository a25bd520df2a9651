package io.rowshard.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.rowshard.client.Mutation;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * Writes records in each row's order, and repeats them until they are saved or skipped. Confined to
 * the task's thread.
 *
 * <p>A row's records finish in their order. If the oldest fails temporarily, all that were sent are
 * sent again. A record that {@linkplain PendingRecord#canPipeline cannot be pipelined} is its row's
 * only one in flight. Every task that reads the partition obeys this, so each idempotency key is
 * first used after those before it, even if a former owner of the partition still writes.
 */
final class WriteScheduler {
  /** Decides on a failed write. */
  interface FailureHandler {
    /** Returns true to repeat {@code record} and false to skip it, or throws to stop the task. */
    boolean handleFailure(SinkRecord record, WriteException failure);
  }

  private static final long INITIAL_BACKOFF_NANOS = MILLISECONDS.toNanos(100);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(10_000);

  /** Computes its hash once. */
  private static final class RowId {
    private final String table;
    private final byte[] key;
    private final int hash;

    RowId(Mutation mutation) {
      table = mutation.getTable();
      key = mutation.getRowKey();
      hash = Hashing.murmur3_32_fixed().hashBytes(key).asInt() ^ table.hashCode();
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof RowId id && Arrays.equals(key, id.key) && table.equals(id.table);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  private static final class RowQueue {
    final RowId id;
    final ArrayDeque<PendingRecord> sent = new ArrayDeque<>(1);
    final ArrayDeque<PendingRecord> unsent = new ArrayDeque<>(1);
    boolean isInBackoff;
    boolean isThrottled;
    long backoffNanos = INITIAL_BACKOFF_NANOS;
    long retryNanos;

    RowQueue(RowId id) {
      this.id = id;
    }
  }

  private final Function<PendingRecord, CompletableFuture<WriteResult>> writer;
  private final FailureHandler failureHandler;
  private final ThrottleQueue throttleQueue;
  private final LongSupplier nanoClock;
  private final Map<RowId, RowQueue> rows = new HashMap<>();
  private final PriorityQueue<RowQueue> retries =
      new PriorityQueue<>(Comparator.comparingLong(row -> row.retryNanos));

  /** Rows with a new outcome. The client's callback threads add to it. */
  private final BlockingQueue<RowQueue> completions = new LinkedBlockingQueue<>();

  private long pendingBytes;
  private long nextSequence;

  /** Creates a scheduler whose {@code writer} applies the writes of a row in the calls' order. */
  WriteScheduler(
      Function<PendingRecord, CompletableFuture<WriteResult>> writer,
      Predicate<String> isThrottled,
      FailureHandler failureHandler,
      LongSupplier nanoClock) {
    this.writer = writer;
    throttleQueue = new ThrottleQueue(isThrottled);
    this.failureHandler = failureHandler;
    this.nanoClock = nanoClock;
  }

  void addRecord(PendingRecord pending) {
    RowQueue row = rows.computeIfAbsent(new RowId(pending.mutation), RowQueue::new);
    pending.sequence = nextSequence++;
    pendingBytes += pending.sizeBytes;
    row.unsent.add(pending);
    sendRecords(row);
  }

  long getPendingBytes() {
    return pendingBytes;
  }

  /** Returns a view of the partitions with a record that waits for a quota. */
  Set<TopicPartition> getThrottledPartitions() {
    return throttleQueue.getPartitions();
  }

  /** Handles the available outcomes and the due retries, without blocking. */
  void processOutcomes() {
    List<RowQueue> completedRows = new ArrayList<>();
    completions.drainTo(completedRows);
    completedRows.forEach(this::advanceRow);
    long nowNanos = nanoClock.getAsLong();
    while (!retries.isEmpty() && retries.element().retryNanos - nowNanos <= 0) {
      RowQueue row = retries.remove();
      row.isInBackoff = false;
      sendRecords(row);
    }
    throttleQueue.releaseWaiters();
  }

  /** Returns whether the pending bytes fell to {@code maxBytes} within {@code timeoutNanos}. */
  boolean awaitPendingBytes(long maxBytes, long timeoutNanos) {
    long deadlineNanos = nanoClock.getAsLong() + timeoutNanos;
    for (processOutcomes(); pendingBytes > maxBytes; processOutcomes()) {
      long remainingNanos = deadlineNanos - nanoClock.getAsLong();
      if (remainingNanos <= 0) {
        return false;
      }
      try {
        RowQueue row =
            completions.poll(Math.min(remainingNanos, INITIAL_BACKOFF_NANOS), NANOSECONDS);
        if (row != null) {
          advanceRow(row);
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new ConnectException("interrupted while waiting for writes", e);
      }
    }
    return true;
  }

  /** Returns the lowest offset of a pending record, for each partition that has one. */
  Map<TopicPartition, Long> findFirstPendingOffsets() {
    Map<TopicPartition, Long> offsets = new HashMap<>();
    for (RowQueue row : rows.values()) {
      for (PendingRecord pending : Iterables.concat(row.sent, row.unsent)) {
        offsets.merge(pending.getPartition(), pending.record.originalKafkaOffset(), Math::min);
      }
    }
    return offsets;
  }

  /** Discards the pending records of {@code partitions}, which their next owner reads again. */
  void removePartitions(Collection<TopicPartition> partitions) {
    Predicate<PendingRecord> isRevoked = pending -> partitions.contains(pending.getPartition());
    for (RowQueue row : rows.values()) {
      for (PendingRecord pending : Iterables.concat(row.sent, row.unsent)) {
        pendingBytes -= isRevoked.test(pending) ? pending.sizeBytes : 0;
      }
      row.sent.removeIf(isRevoked);
      row.unsent.removeIf(isRevoked);
      completions.add(row);
    }
  }

  private void advanceRow(RowQueue row) {
    while (!row.sent.isEmpty()) {
      PendingRecord oldest = row.sent.element();
      CompletableFuture<WriteResult> attempt = requireNonNull(oldest.attempt);
      if (!attempt.isDone()) {
        break;
      }
      if (attempt.isCompletedExceptionally()
          && failureHandler.handleFailure(oldest.record, getFailure(attempt))) {
        scheduleRetry(row);
        return;
      }
      row.sent.remove();
      row.backoffNanos = INITIAL_BACKOFF_NANOS;
      pendingBytes -= oldest.sizeBytes;
    }
    sendRecords(row);
    if (row.sent.isEmpty() && row.unsent.isEmpty()) {
      rows.remove(row.id, row);
    }
  }

  private void scheduleRetry(RowQueue row) {
    while (!row.sent.isEmpty()) {
      row.unsent.addFirst(row.sent.removeLast());
    }
    row.isInBackoff = true;
    row.retryNanos =
        nanoClock.getAsLong()
            + ThreadLocalRandom.current().nextLong(row.backoffNanos / 2, row.backoffNanos);
    row.backoffNanos = Math.min(2 * row.backoffNanos, MAX_BACKOFF_NANOS);
    retries.add(row);
  }

  private void sendRecords(RowQueue row) {
    while (!row.isInBackoff
        && !row.isThrottled
        && !row.unsent.isEmpty()
        && (row.sent.isEmpty()
            || (row.sent.getLast().canPipeline() && row.unsent.element().canPipeline()))) {
      PendingRecord pending = row.unsent.element();
      if (throttleQueue.mustWait(pending)) {
        row.isThrottled = true;
        throttleQueue.addWaiter(
            pending,
            () -> {
              row.isThrottled = false;
              sendRecords(row);
            });
        return;
      }
      CompletableFuture<WriteResult> attempt = writer.apply(pending);
      pending.attempt = attempt;
      row.sent.add(row.unsent.remove());
      var unused = attempt.handle((result, thrown) -> completions.add(row));
    }
  }

  private static WriteException getFailure(CompletableFuture<WriteResult> failedAttempt) {
    return unwrapFailure(failedAttempt.handle((result, failure) -> failure).join());
  }

  /** Returns the failure with which a write's future, or a stage of it, has completed. */
  static WriteException unwrapFailure(Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    if (cause instanceof WriteException failure) {
      return failure;
    }
    throw new ConnectException("a write failed with an unexpected exception", cause);
  }
}
