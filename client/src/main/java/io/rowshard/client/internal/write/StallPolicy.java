package io.rowshard.client.internal.write;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.OverflowPolicy;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.protocol.proto.WriteQuota;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Implements {@link OverflowPolicy#FAIL_STALLED}: decides which ranges are stalled, and limits them
 * to half of the buffer. With {@link OverflowPolicy#BLOCK} no range is ever stalled, and writers
 * block once any server has reached its {@link BacklogLimit}.
 *
 * <p>A range is stalled if its server is unavailable. It is also stalled if the buffer is full, its
 * oldest row has waited for the stall timeout, and its server has made too little progress in that
 * time. It stays so, also after a move, until it saves a row on time or its server makes progress.
 */
final class StallPolicy {
  /**
   * A server that finishes this many bytes of this client within the stall timeout is only busy.
   */
  private static final long MIN_PROGRESS_BYTES = 1 << 20;

  /** When one server last finished {@link #MIN_PROGRESS_BYTES} within the stall timeout. */
  static final class Progress {
    private long windowStartNanos;
    private long windowBytes;
    private long lastNanos = Long.MIN_VALUE;
  }

  /** The rows of one server's stalled ranges. */
  final class Share {
    private final ServerQueue server;
    private long oldestRowNanos = Long.MAX_VALUE;

    /** In order of addition. An entry is outdated if its write has finished or left the share. */
    private final ArrayDeque<PendingWrite> writes = new ArrayDeque<>();

    private long sizeBytes;

    /** Whether the rows no longer count in their {@link TableBacklog}. */
    private boolean isLasting;

    private Share(ServerQueue server) {
      this.server = server;
    }

    void addWrite(PendingWrite write) {
      while (!writes.isEmpty() && !contains(writes.element())) {
        writes.remove();
      }
      writes.add(write);
      oldestRowNanos = Math.min(oldestRowNanos, write.enqueueNanos);
      exemptIfLasting(write);
      sizeBytes += write.getSizeBytes();
      stalledBytes += write.getSizeBytes();
    }

    private void exemptIfLasting(PendingWrite write) {
      if (isLasting && write.tableBacklog != null && contains(write)) {
        write.tableBacklog.removeWrite(write, /* isSaved= */ false);
      }
    }

    void releaseBytes(long releasedBytes) {
      sizeBytes -= releasedBytes;
      stalledBytes -= releasedBytes;
      if (sizeBytes == 0) {
        shares.remove(server);
      }
    }

    private boolean contains(PendingWrite write) {
      return write.queue != null && write.queue.share == this;
    }
  }

  private final ClientContext context;
  private final WriteBuffer buffer;
  private final PendingWriteTracker tracker;
  private final boolean isEnabled;
  private final long stallTimeoutNanos;

  /** The timeout at the moment when the buffer fills, which a small buffer does sooner. */
  private final long fillTimeoutNanos;

  /** Holds no empty share. */
  private final Map<ServerQueue, Share> shares = new LinkedHashMap<>();

  private long stalledBytes;
  private long backpressureStartNanos;
  private long lastFullNanos = Long.MIN_VALUE;
  private long nextScanNanos;

  StallPolicy(ClientContext context, WriteBuffer buffer, PendingWriteTracker tracker) {
    this.context = context;
    this.buffer = buffer;
    this.tracker = tracker;
    isEnabled = context.overflowPolicy() == OverflowPolicy.FAIL_STALLED;
    stallTimeoutNanos = context.stallTimeoutNanos();
    long drainNanos = SECONDS.toNanos(context.bufferBytes()) / MIN_PROGRESS_BYTES;
    fillTimeoutNanos =
        Math.min(stallTimeoutNanos, Math.max(context.tuning().lateNanos(), drainNanos));
  }

  /** Returns whether new rows may have to fail, and so must reach the loop at once. */
  boolean isNearLimit() {
    return stalledBytes + context.getBatchBytes() > context.bufferBytes() / 2;
  }

  void markStalled(RangeQueue range) {
    if (isEnabled && range.share == null && range.getHead() != null) {
      Share share = shares.computeIfAbsent(range.server, Share::new);
      range.share = share;
      for (PendingWrite write = range.getHead(); write != null; write = write.nextInRange) {
        share.addWrite(write);
      }
    }
  }

  /**
   * Records that {@code range} finished rows, of which the last was buffered at {@code
   * enqueueNanos}.
   */
  void recordProgress(RangeQueue range, long sizeBytes, long enqueueNanos, long nowNanos) {
    if (!isEnabled) {
      range.server.backlogLimit.recordProgress(sizeBytes, nowNanos);
      return;
    }
    Progress progress = range.server.progress;
    if (nowNanos - progress.windowStartNanos > stallTimeoutNanos) {
      progress.windowStartNanos = nowNanos;
      progress.windowBytes = 0;
    }
    progress.windowBytes += sizeBytes;
    if (progress.windowBytes >= MIN_PROGRESS_BYTES) {
      progress.lastNanos = nowNanos;
    }
    if (range.share != null
        && (progress.lastNanos == nowNanos
            || range.server.findAllowance(range) != null
            || nowNanos - context.getSendNanos(enqueueNanos) < context.tuning().lateNanos())) {
      range.share.releaseBytes(range.getSizeBytes());
      range.share = null;
    }
  }

  /** Records that {@code range} waits for {@code quota}, which is backpressure and no stall. */
  void recordThrottle(RangeQueue range, WriteQuota quota, long nowNanos) {
    buffer.getTableBacklogs().recordThrottle(range.table, quota, tracker, nowNanos);
  }

  /**
   * Lets stalled ranges block the writers of a table with a quota only for about a failover. More
   * rows than its {@link TableBacklog} admits would miss their deadline behind the quota.
   *
   * @return when to call again if a table's backlog stays full
   */
  long exemptLastingStalls(long nowNanos) {
    long nextNanos = Long.MAX_VALUE;
    for (Share share : shares.values()) {
      long dueNanos = share.oldestRowNanos + context.deliveryTimeoutNanos() / 4;
      if (nowNanos < dueNanos) {
        nextNanos = Math.min(nextNanos, dueNanos);
      } else if (!share.isLasting) {
        share.isLasting = true;
        share.writes.forEach(share::exemptIfLasting);
      }
    }
    return nextNanos;
  }

  /** For {@link OverflowPolicy#BLOCK}, admits only what fits whichever server the rows are for. */
  void limitBacklogs(Collection<ServerQueue> servers, long nowNanos) {
    if (isEnabled) {
      return;
    }
    long initialBytes = context.getInitialBacklogBytes();
    long routedBytes = 0;
    long freeBytes = initialBytes;
    // A light load is far from every limit, and need not visit the servers.
    if (context.counters().getBufferedBytes() > initialBytes / 4 && !servers.isEmpty()) {
      freeBytes = Long.MAX_VALUE;
      for (ServerQueue server : servers) {
        routedBytes += server.sizeBytes;
        freeBytes =
            Math.min(freeBytes, server.backlogLimit.getLimitBytes(nowNanos) - server.sizeBytes);
      }
    }
    buffer.setCapacityBytes(Math.min(context.bufferBytes(), routedBytes + freeBytes));
  }

  /** Marks the stalled ranges of a full buffer. Returns when to call again if it stays full. */
  long handleFullBuffer(Collection<ServerQueue> servers, long lastPauseEndNanos, long nowNanos) {
    PendingWrite oldest = tracker.getOldest();
    if (!isEnabled || oldest == null) {
      return Long.MAX_VALUE;
    }
    // Rows that are old when the buffer first fills did not wait because of backpressure.
    boolean hasJustFilled = lastFullNanos < nowNanos - fillTimeoutNanos;
    lastFullNanos = nowNanos;
    if (hasJustFilled) {
      backpressureStartNanos = nowNanos;
    } else if (nowNanos < nextScanNanos) {
      return nextScanNanos;
    }
    nextScanNanos = nowNanos + context.getHealthCheckIntervalNanos();
    long cutoffNanos = nowNanos - (hasJustFilled ? fillTimeoutNanos : stallTimeoutNanos);
    if (Math.max(oldest.enqueueNanos, lastPauseEndNanos) <= cutoffNanos) {
      for (ServerQueue server : servers) {
        Share share = shares.get(server);
        if (server.progress.lastNanos <= cutoffNanos
            && server.sizeBytes > (share == null ? 0 : share.sizeBytes)) {
          server.forEachRange(range -> markIfDueBefore(range, cutoffNanos));
        }
      }
    }
    return nextScanNanos;
  }

  private void markIfDueBefore(RangeQueue range, long cutoffNanos) {
    PendingWrite head = range.getHead();
    // A full buffer ends the linger.
    if (head != null
        && range.server.findAllowance(range) == null
        && (context.getSendNanos(head.enqueueNanos) <= cutoffNanos
            || Math.max(head.enqueueNanos, backpressureStartNanos) <= cutoffNanos)) {
      markStalled(range);
    }
  }

  /**
   * While stalled ranges hold over half of the buffer, fails their newest rows, first those of the
   * servers that hold more than an equal part of that half.
   *
   * <p>A row with an unanswered attempt cannot fail as {@code NOT_APPLIED}. If such rows alone
   * exceed the half, the buffer is extended by the excess, so that other ranges keep their half.
   * Servers that fail in turn can hold more than the whole buffer. Other ranges then get half of
   * what remains of twice the buffer, which bounds the extension, apart from the rows of blocked
   * threads.
   *
   * @return false if the work stopped after {@code maxRowCount} rows
   */
  boolean failExcessRows(int maxRowCount) {
    long limitBytes = context.bufferBytes() / 2;
    if (stalledBytes > limitBytes) {
      int rowCount = trimShares(limitBytes / shares.size(), maxRowCount);
      rowCount += trimShares(0, maxRowCount - rowCount);
      if (rowCount == maxRowCount) {
        return false;
      }
    }
    if (isEnabled) {
      long freeBytes =
          Longs.constrainToRange(context.bufferBytes() - stalledBytes / 2, 0, limitBytes);
      buffer.setCapacityBytes(Math.max(context.bufferBytes(), stalledBytes + freeBytes));
    }
    return true;
  }

  /** Returns the number of rows visited, at most {@code maxRowCount}. */
  private int trimShares(long shareLimitBytes, int maxRowCount) {
    int rowCount = 0;
    for (Share share : List.copyOf(shares.values())) {
      while (stalledBytes > context.bufferBytes() / 2
          && share.sizeBytes > shareLimitBytes
          && !share.writes.isEmpty()
          && rowCount < maxRowCount) {
        rowCount++;
        PendingWrite write = share.writes.removeLast();
        if (share.contains(write) && write.unansweredCount == 0 && write.resolveTarget == null) {
          tracker.fail(
              write,
              ErrorCode.BUFFER_FULL,
              "the range is stalled on server="
                  + share.server
                  + ", whose share of buffer_bytes="
                  + context.bufferBytes()
                  + " is full");
        }
      }
    }
    return rowCount;
  }
}
