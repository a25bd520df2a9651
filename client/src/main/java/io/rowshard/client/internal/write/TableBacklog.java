package io.rowshard.client.internal.write;

import io.rowshard.client.internal.ClientContext;
import io.rowshard.protocol.cluster.WriteQuotas;
import io.rowshard.protocol.proto.WriteQuota;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The pending writes of one table with a quota. The quota may need minutes for a full buffer, so
 * the table's writers wait once they are a few seconds ahead of its progress. Thread-safe.
 */
final class TableBacklog {
  /** The client's part of the quota may shrink by this factor more than a server may slow down. */
  private static final int SAFETY_FACTOR = 4;

  /** Until a server reports a shortage, a client may buffer this much of the whole quota. */
  private static final double UNTHROTTLED_SECONDS = 0.25;

  private final BacklogLimit progress;

  /** The table counts as throttled for this long after a server has reported a shortage. */
  private final long throttleNanos;

  private WriteQuota quota;
  private long rowCount;
  private long sizeBytes;

  /** Since the last {@link #updateLimit}. */
  private long savedBytes;

  private long limitBytes;
  private boolean isThrottled;
  private long throttleEndNanos = Long.MIN_VALUE;
  private @Nullable CompletableFuture<Void> writable;

  TableBacklog(ClientContext context, WriteQuota quota) {
    this.quota = quota;
    throttleNanos = context.deliveryTimeoutNanos() / 4;
    progress = new BacklogLimit(context, /* initialBytes= */ 0);
  }

  synchronized WriteQuota getQuota() {
    return quota;
  }

  synchronized void setQuota(WriteQuota newQuota) {
    quota = newQuota;
  }

  synchronized void recordThrottle(long nowNanos) {
    throttleEndNanos = nowNanos + throttleNanos;
    isThrottled = true;
  }

  synchronized boolean isThrottled() {
    return isThrottled;
  }

  synchronized void addWrite(PendingWrite write) {
    write.tableBacklog = this;
    rowCount++;
    sizeBytes += write.getSizeBytes();
  }

  synchronized void removeWrite(PendingWrite write, boolean isSaved) {
    write.tableBacklog = null;
    rowCount--;
    sizeBytes -= write.getSizeBytes();
    savedBytes += isSaved ? write.getSizeBytes() : 0;
  }

  synchronized boolean isFull() {
    return sizeBytes > limitBytes
        && (isThrottled
            || WriteQuotas.computeCost(quota, rowCount, sizeBytes)
                > UNTHROTTLED_SECONDS * (double) WriteQuotas.getUnitsPerSecond(quota));
  }

  /** Returns a future that {@link #updateLimit} completes, or null if the backlog is not full. */
  synchronized @Nullable CompletableFuture<Void> findWait() {
    if (!isFull()) {
      return null;
    }
    if (writable == null) {
      writable = new CompletableFuture<>();
    }
    return writable;
  }

  /** Follows the progress, and unblocks the writers if there is space. Call this on the loop. */
  void updateLimit(long maxThrottledBytes, long nowNanos) {
    synchronized (this) {
      progress.recordProgress(savedBytes, nowNanos);
      savedBytes = 0;
      isThrottled = nowNanos < throttleEndNanos;
      limitBytes =
          Math.min(
              progress.getLimitBytes(nowNanos) / SAFETY_FACTOR,
              isThrottled ? maxThrottledBytes : Long.MAX_VALUE);
      if (isFull()) {
        return;
      }
    }
    unblockWriters();
  }

  /** Removes the limit for good. */
  void close() {
    synchronized (this) {
      limitBytes = Long.MAX_VALUE;
    }
    unblockWriters();
  }

  private void unblockWriters() {
    CompletableFuture<Void> unblocked;
    synchronized (this) {
      unblocked = writable;
      writable = null;
    }
    if (unblocked != null) {
      unblocked.complete(null);
    }
  }
}
