package io.rowshard.hbase;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * Counts the memory of the actions that wait outside the client, where its buffer does not limit
 * them. Thread-safe.
 */
final class ActionBacklog {
  /** The estimated size of an action's objects and futures. */
  static final int ACTION_OVERHEAD_BYTES = 1 << 10;

  static final long MAX_BYTES = 16 << 20;

  // Guarded by this.
  private long usedBytes;

  synchronized void addBytes(long byteCount) {
    usedBytes += byteCount;
  }

  synchronized void releaseBytes(long byteCount) {
    usedBytes -= byteCount;
    if (usedBytes <= MAX_BYTES) {
      notifyAll();
    }
  }

  /** Blocks while the backlog is above its limit, unless this thread is interrupted. */
  synchronized void awaitCapacity(long timeoutNanos) {
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    try {
      while (usedBytes > MAX_BYTES && deadlineNanos - System.nanoTime() > 0) {
        NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
