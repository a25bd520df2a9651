package io.rowshard.client;

import io.rowshard.client.internal.FailureLog;
import io.rowshard.client.internal.FailureOwner;
import io.rowshard.client.internal.Flush;
import io.rowshard.client.internal.write.PendingWrite;
import java.lang.ref.Reference;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Writes rows and owns their failures: its flushes wait for its own writes and report only their
 * failures, whichever thread made them. Thread-safe.
 *
 * <pre>{@code
 * try (RowWriter writer = client.createWriter()) {
 *   writer.write(new Put("telemetry", key).add("speed", value));
 *   writer.write(new Increment("billing", key).add("events", 1));
 *   writer.flush(); // Throws unless both are saved.
 * }
 * }</pre>
 *
 * <p>A writer is a few small objects. It shares its client's buffer, connections, session and write
 * order. Give each task that needs its own answer a separate writer: if several threads flush one
 * writer, the first of them takes a failure.
 *
 * <p>A writer retains a failure until {@link #flush} or {@link #close} throws it, or {@link
 * #dismissFailures} takes it. Looking at a future does not release it.
 */
public final class RowWriter implements AutoCloseable {
  private final BlockingWrites writes;
  private final FailureOwner owner;

  RowWriter(BlockingWrites writes, FailureLog failureLog) {
    this.writes = writes;
    owner = failureLog.createWriterOwner(this);
  }

  /**
   * Buffers a copy of {@code mutation}. A client's writes to one row are applied in the order of
   * these calls, each at most once, also across its writers.
   *
   * <p>Blocks while the buffer is full and this write has no outcome, at most for {@code
   * deliveryTimeout}. The {@link OverflowPolicy} determines whether stalled ranges may fill it. An
   * interrupted thread does not block; it behaves as in {@link #tryWrite}.
   *
   * @return a future that completes when the mutation is synced on three machines and visible to
   *     every later read, or fails with a {@link WriteException} by {@code deliveryTimeout}
   */
  public CompletableFuture<WriteResult> write(Mutation mutation) {
    return writes.write(owner, mutation, PendingWrite.NO_EXPIRY);
  }

  /**
   * For the gateway: like {@link RowshardClient#writeWithDeadline}. Unless it {@code
   * waitsForQuota}, the caller must write nothing while {@link RowshardClient#isThrottled}.
   */
  public CompletableFuture<WriteResult> writeWithDeadline(
      Mutation mutation, OptionalLong deadlineNanos, boolean waitsForQuota) {
    long expiryNanos =
        deadlineNanos.isPresent()
            ? writes.convertDeadline(deadlineNanos.getAsLong())
            : PendingWrite.NO_EXPIRY;
    return writes.write(owner, mutation, expiryNanos, waitsForQuota);
  }

  /** Like {@link #write}, but never blocks: with a full buffer the write fails as not applied. */
  public CompletableFuture<WriteResult> tryWrite(Mutation mutation) {
    return writes.tryWrite(owner, mutation);
  }

  /**
   * Sends the earlier writes at once, and waits until their futures are done. An interrupted flush
   * releases no failure.
   *
   * @throws FlushException for the failures of earlier writes that this writer still retains
   */
  public void flush() {
    flushAndWait(Flush.Kind.BLOCKING);
  }

  /**
   * Like {@link #flush}, without waiting. The future fails for the writes since the previous flush
   * call, so batches can be pipelined. If it or a derived stage is cancelled or times out, or its
   * {@code get} is interrupted, the next {@code flushAsync} also reports its failures.
   *
   * <p>This releases no failure. After handling the exception, pass it to {@link #dismissFailures}.
   */
  public CompletableFuture<Void> flushAsync() {
    try {
      return writes.flushAsync(owner);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  /**
   * Releases the failures of {@code handled}, also the unlisted ones, so that no later flush or
   * close reports them.
   *
   * @throws IllegalArgumentException if {@code handled} is from a flush of another writer
   */
  public void dismissFailures(FlushException handled) {
    FailureLog.dismissFailures(handled, owner);
  }

  /**
   * Flushes, also on an interrupted thread, and releases all failures. Later writes fail with
   * {@link ErrorCode#CLIENT_CLOSED}. The client stays open.
   *
   * @throws FlushException like {@link #flush}
   */
  @Override
  public void close() {
    owner.close();
    flushAndWait(Flush.Kind.CLOSE);
  }

  private void flushAndWait(Flush.Kind kind) {
    try {
      writes.flush(owner, kind);
    } finally {
      Reference.reachabilityFence(this); // The client may release an unreachable writer's failures.
    }
  }
}
