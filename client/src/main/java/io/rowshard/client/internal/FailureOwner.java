package io.rowshard.client.internal;

import io.rowshard.client.internal.write.WriterQueue;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of writes and flushes, whose flushes report the failures of its writes. It is a {@code
 * RowWriter}, or the calls of one thread on the client itself.
 */
public final class FailureOwner {
  /**
   * The writes of one owner between two of its flush calls.
   *
   * @param listenerDepth the number of listener calls on the stack of the writes
   */
  public record Batch(FailureOwner owner, long index, int listenerDepth) {}

  /** The pending writes of a {@code RowWriter}. Null for a thread, whose flushes wait for all. */
  public final @Nullable WriterQueue pendingWrites;

  final PendingDuplicates pendingDuplicates = new PendingDuplicates();
  final FailureStore store;

  /** Whether the owner can still call flush. */
  final BooleanSupplier isAlive;

  /** The flushes that have no report yet, in call order. Guarded by {@link #store}. */
  final Set<Flush> pendingFlushes = new LinkedHashSet<>();

  /** Written under the lock of {@link #store}. */
  volatile Batch openBatch = new Batch(this, 0, /* listenerDepth= */ 0);

  volatile boolean isClosed;

  FailureOwner(FailureStore store, @Nullable WriterQueue pendingWrites, BooleanSupplier isAlive) {
    this.store = store;
    this.pendingWrites = pendingWrites;
    this.isAlive = isAlive;
  }

  /** Returns the batch of a write that is made now, outside the failure listener. */
  public Batch getOpenBatch() {
    return openBatch;
  }

  /** Returns whether a flush of this owner is pending or can start. Needs the store's lock. */
  boolean canReceiveReport() {
    return !pendingFlushes.isEmpty() || isAlive.getAsBoolean();
  }

  /** Refuses all later writes of this owner. */
  public void close() {
    isClosed = true;
  }
}
