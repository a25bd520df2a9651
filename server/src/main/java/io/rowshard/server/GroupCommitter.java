package io.rowshard.server;

import io.netty.buffer.ByteBuf;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.ReplicatedLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the records of all clients and ranges into log groups, and holds each reply until the
 * state that it reveals is committed.
 *
 * <p>A group costs nearly the same CPU whatever its size. Requests that have already lingered in a
 * client therefore share one group for each interval. An urgent request is appended at the end of
 * the event loop's iteration, or, if the pipeline is full, after the next commit.
 */
final class GroupCommitter {
  private static final int MAX_GROUP_BYTES = 1 << 20;
  private static final int MAX_URGENT_GROUPS_IN_FLIGHT = 2;

  /** A reply that is held. Exactly one of its methods is called. */
  interface Waiter {
    /** The state is committed, and this server owned its ranges after the reply was computed. */
    void onCommit();

    /** The log was closed, and the state may or may not be committed. */
    void onAbort();
  }

  private final ServerContext context;
  private final ReplicatedLog log;
  private final Runnable afterAppend;
  private @Nullable ByteBuf group;
  private List<Waiter> groupWaiters = new ArrayList<>();

  /** The waiters of each group and barrier that the log has not completed, oldest first. */
  private final Deque<List<Waiter>> heldWaiters = new ArrayDeque<>();

  private boolean urgent;
  private EventLoop.@Nullable Timer intervalTimer;
  private long lastAppendNanos;
  private int lastGroupBytes;
  private long appendedLsn;
  private long committedLsn;
  private long appendedBytes;
  private long committedBytes;

  /** Calls {@code afterAppend} at each group boundary. */
  GroupCommitter(ServerContext context, ReplicatedLog log, Runnable afterAppend) {
    this.context = context;
    this.log = log;
    this.afterAppend = afterAppend;
  }

  /** Returns the open group. After adding a whole record to it, call {@link #finishRecord}. */
  ByteBuf getGroup() {
    if (group == null) {
      group =
          context.allocator().ioBuffer(4096 + Math.min(lastGroupBytes, MAX_GROUP_BYTES) * 5 / 4);
    }
    return group;
  }

  void finishRecord() {
    if (getOpenBytes() >= MAX_GROUP_BYTES) {
      appendGroup();
    } else if (intervalTimer == null) {
      EventLoop loop = context.loop();
      long dueNanos = lastAppendNanos + context.config().groupIntervalNanos();
      intervalTimer =
          loop.schedule(Math.max(0, dueNanos - loop.getMonotonicNanos()), this::appendGroup);
    }
  }

  /** Holds a reply that may reveal any record so far, including those of the open group. */
  void holdForAllRecords(Waiter waiter, boolean urgentReply) {
    if (getOpenBytes() == 0) {
      holdForAppendedGroups(waiter);
      return;
    }
    groupWaiters.add(waiter);
    if (urgentReply && !urgent) {
      urgent = true;
      context.loop().execute(this::appendIfUrgent);
    }
  }

  /** Holds a reply that reveals nothing of the open group. This costs a barrier, but no sync. */
  void holdForAppendedGroups(Waiter waiter) {
    heldWaiters.add(List.of(waiter));
    log.confirmOwnership(this::releaseOldestWaiters);
  }

  /** Appends the open group now, unless it is empty. */
  void appendGroup() {
    ByteBuf records = group;
    if (records == null || !records.isReadable()) {
      return;
    }
    int length = records.readableBytes();
    group = null;
    urgent = false;
    cancelIntervalTimer();
    heldWaiters.add(groupWaiters);
    groupWaiters = new ArrayList<>(groupWaiters.size());
    lastAppendNanos = context.loop().getMonotonicNanos();
    lastGroupBytes = length;
    appendedBytes += length;
    context.metrics().logGroups.increment();
    context.metrics().logBytes.increment(length);
    appendedLsn = log.append(records, () -> finishCommit(length));
    afterAppend.run();
  }

  private void appendIfUrgent() {
    if (urgent && appendedLsn - committedLsn < MAX_URGENT_GROUPS_IN_FLIGHT) {
      appendGroup();
    }
  }

  private void finishCommit(int length) {
    committedLsn++;
    committedBytes += length;
    appendIfUrgent();
    releaseOldestWaiters();
  }

  private void releaseOldestWaiters() {
    heldWaiters.remove().forEach(Waiter::onCommit);
  }

  private void cancelIntervalTimer() {
    if (intervalTimer != null) {
      intervalTimer.cancel();
      intervalTimer = null;
    }
  }

  private int getOpenBytes() {
    return group == null ? 0 : group.readableBytes();
  }

  /** Returns the LSN that the open group will have. */
  long getOpenLsn() {
    return appendedLsn + 1;
  }

  long getCommittedLsn() {
    return committedLsn;
  }

  /** Returns the size of all records since the log began, including the open group. */
  long getLogBytes() {
    return appendedBytes + getOpenBytes();
  }

  long getUncommittedBytes() {
    return getLogBytes() - committedBytes;
  }

  /** Aborts every held reply. The log has been closed first. */
  void close() {
    cancelIntervalTimer();
    if (group != null) {
      group.release();
      group = null;
    }
    heldWaiters.add(groupWaiters);
    heldWaiters.forEach(waiters -> waiters.forEach(Waiter::onAbort));
    heldWaiters.clear();
  }
}
