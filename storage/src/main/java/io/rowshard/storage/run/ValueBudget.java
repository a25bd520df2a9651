package io.rowshard.storage.run;

import io.rowshard.storage.entry.EntryKey.Namespace;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that was reserved for the values of one {@link BatchLookup}, whose sizes are unknown
 * until they are read. Each namespace has its own, so that the cells of an oversized append cannot
 * displace its idempotency key. Thread-safe.
 */
public final class ValueBudget {
  private final AtomicLong rowBytes;
  private final AtomicLong idempotencyKeyBytes;
  private volatile boolean isExhausted;

  public ValueBudget(long rowBytes, long idempotencyKeyBytes) {
    this.rowBytes = new AtomicLong(rowBytes);
    this.idempotencyKeyBytes = new AtomicLong(idempotencyKeyBytes);
  }

  /** Returns whether {@code byteCount} more bytes fit. After one failure, all later calls fail. */
  boolean tryAcquire(Namespace namespace, int byteCount) {
    AtomicLong remainingBytes = namespace == Namespace.ROW ? rowBytes : idempotencyKeyBytes;
    if (remainingBytes.addAndGet(-byteCount) >= 0) {
      return true;
    }
    markExhausted();
    return false;
  }

  void releaseRowBytes(int byteCount) {
    rowBytes.addAndGet(byteCount);
  }

  /** Ends the read-ahead of the lookup. */
  void markExhausted() {
    isExhausted = true;
  }

  public boolean isExhausted() {
    return isExhausted;
  }
}
