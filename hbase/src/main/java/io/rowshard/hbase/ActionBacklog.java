package io.rowshard.hbase;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.HashMap;
import java.util.Map;

/**
 * Counts the memory of the actions that wait outside the client, where its buffer does not limit
 * them. Each table has its own limit, so that one at its quota delays no other. Thread-safe.
 */
final class ActionBacklog {
  /** The estimated size of an action's objects and futures. */
  static final int ACTION_OVERHEAD_BYTES = 1 << 10;

  static final long MAX_BYTES = 16 << 20;

  // Guarded by this.
  private final Map<String, Long> usedBytesByTable = new HashMap<>();

  synchronized void addBytes(String table, long byteCount) {
    usedBytesByTable.merge(table, byteCount, Long::sum);
  }

  synchronized void releaseBytes(String table, long byteCount) {
    addBytes(table, -byteCount);
    usedBytesByTable.remove(table, 0L);
    if (!isFull(table)) {
      notifyAll();
    }
  }

  private boolean isFull(String table) {
    return usedBytesByTable.getOrDefault(table, 0L) > MAX_BYTES;
  }

  /**
   * Blocks while the backlog of {@code table} is above its limit, unless this thread is
   * interrupted.
   */
  synchronized void awaitCapacity(String table, long timeoutNanos) {
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    try {
      while (isFull(table) && deadlineNanos - System.nanoTime() > 0) {
        NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
