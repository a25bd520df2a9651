package io.rowshard.server.write;

import com.google.common.math.LongMath;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.rowshard.runtime.CoalescedTask;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.runtime.StepTimer;
import io.rowshard.segment.ReplicatedLog;
import io.rowshard.server.ServerMetrics;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the records of all clients and ranges into log groups, and holds each reply until the
 * state that it reveals is committed.
 *
 * <p>A group costs nearly the same CPU whatever its size, so it stays open until the earliest time
 * that one of its requests is due, or until all requests that the transport has collected are
 * decided. It is then appended after the I/O that is ready or, if the pipeline is full, after the
 * next commit or a short delay.
 */
public final class GroupCommitter {
  private static final int MAX_GROUP_BYTES = 1 << 20;
  private static final int MAX_PARTIAL_GROUPS_IN_FLIGHT = 2;
  private static final long MAX_PIPELINE_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A reply that is held. Exactly one of its methods is called. */
  public interface Waiter {
    /** The state is committed, and this server owned its ranges after the reply was computed. */
    void onCommit();

    /** The log was closed, and the state may or may not be committed. */
    void onAbort();
  }

  private final EventLoop loop;
  private final ByteBufAllocator allocator;
  private final MemoryPool memory;
  private final ServerMetrics metrics;
  private final ReplicatedLog log;
  private final BooleanSupplier hasDueRequests;
  private final Runnable afterAppend;
  private final StepTimer dueTimer;
  private final CoalescedTask collectionCheck;
  private final CommitWindow window = new CommitWindow();
  private @Nullable ByteBuf group;
  private List<Waiter> groupWaiters = new ArrayList<>();

  /** The waiters of each group and barrier that the log has not completed, oldest first. */
  private final Deque<List<Waiter>> heldWaiters = new ArrayDeque<>();

  /** The waiters that need only a barrier, oldest first. */
  private final Deque<Waiter> barrierWaiters = new ArrayDeque<>();

  private long dueNanos = Long.MAX_VALUE;

  /** Null unless replies are suspended; then the waiters whose state is committed. */
  private @Nullable List<Waiter> suspendedWaiters;

  /** The collected requests that are not decided yet. */
  private int collectedRequestCount;

  private int lastGroupBytes;
  private long appendedLsn;
  private long committedLsn;
  private long appendedBytes;
  private long committedBytes;
  private boolean isClosed;

  /**
   * Creates a committer that calls {@code afterAppend} at each group boundary.
   *
   * @param hasDueRequests whether the transport is about to deliver further collected requests
   */
  public GroupCommitter(
      EventLoop loop,
      ByteBufAllocator allocator,
      MemoryPool memory,
      ReplicatedLog log,
      ServerMetrics metrics,
      BooleanSupplier hasDueRequests,
      Runnable afterAppend) {
    this.loop = loop;
    this.allocator = allocator;
    this.memory = memory;
    this.metrics = metrics;
    this.log = log;
    this.hasDueRequests = hasDueRequests;
    this.afterAppend = afterAppend;
    dueTimer = new StepTimer(loop, this::appendIfDue);
    collectionCheck = new CoalescedTask(loop, this::appendIfAllDecided);
  }

  /**
   * Returns whether a client with {@code demandBytes} of waiting writes may add records.
   *
   * @param retainedBytes the part of {@code demandBytes} that is not in the frame being read
   */
  boolean admits(long demandBytes, long retainedBytes) {
    return window.admits(demandBytes) && memory.admits(retainedBytes);
  }

  /** Attributes the records since {@code startLogBytes} to a client with {@code demandBytes}. */
  void chargeStep(long demandBytes, long startLogBytes) {
    window.chargeStep(demandBytes, startLogBytes, getLogBytes());
  }

  /** Returns the open group. After adding a whole record to it, call {@link #finishRecord}. */
  ByteBuf getGroup() {
    if (group == null) {
      group = allocator.ioBuffer(4096 + Math.min(lastGroupBytes, MAX_GROUP_BYTES) * 5 / 4);
    }
    return group;
  }

  void finishRecord() {
    appendIfFull();
  }

  private void appendIfFull() {
    if (getOpenBytes() >= Math.min(MAX_GROUP_BYTES, window.getBytes() / 2)) {
      appendGroup();
    }
  }

  /**
   * Holds a reply that may reveal any record so far, including those of the open group, which is
   * appended by {@code replyDueNanos}.
   */
  public void holdForAllRecords(Waiter waiter, long replyDueNanos) {
    if (getOpenBytes() == 0) {
      holdForAppendedGroups(waiter);
      return;
    }
    groupWaiters.add(waiter);
    scheduleAppend(replyDueNanos);
  }

  /** Counts a request that the transport has held, and now delivers together with others. */
  void startCollectedRequest() {
    collectedRequestCount++;
  }

  /** Once all that are due are decided, the next collected requests are a whole delay away. */
  void finishCollectedRequest() {
    if (--collectedRequestCount == 0) {
      collectionCheck.requestRun();
    }
  }

  private void appendIfAllDecided() {
    if (collectedRequestCount == 0
        && !groupWaiters.isEmpty()
        && !isClosed
        && !hasDueRequests.getAsBoolean()) {
      dueNanos = Math.min(dueNanos, loop.getMonotonicNanos());
      appendIfDue();
    }
  }

  /** Makes the open group due by {@code latestDueNanos}, unless it is empty. */
  void scheduleAppend(long latestDueNanos) {
    if (latestDueNanos >= dueNanos || getOpenBytes() == 0) {
      return;
    }
    long nowNanos = loop.getMonotonicNanos();
    if (latestDueNanos > nowNanos) {
      dueNanos = latestDueNanos;
      dueTimer.runBy(dueNanos);
    } else if (dueNanos > nowNanos) {
      dueNanos = nowNanos;
      loop.execute(this::appendIfDue);
    }
  }

  /**
   * Holds a reply that reveals no record above {@code lsn}. If that group has committed, the reply
   * waits for a barrier, but for no other group.
   */
  public void holdForLsn(Waiter waiter, long lsn) {
    if (lsn > appendedLsn) {
      holdForAllRecords(waiter, loop.getMonotonicNanos());
    } else if (lsn > committedLsn || isClosed) {
      holdForAppendedGroups(waiter);
    } else {
      barrierWaiters.add(waiter);
      log.awaitBarrier(() -> releaseWaiters(List.of(barrierWaiters.remove())));
    }
  }

  /** Holds a reply that reveals nothing of the open group. This costs a barrier, but no sync. */
  public void holdForAppendedGroups(Waiter waiter) {
    if (isClosed) {
      waiter.onAbort();
      return;
    }
    heldWaiters.add(List.of(waiter));
    log.confirmOwnership(this::releaseOldestWaiters);
  }

  /** Appends the open group now, unless it is empty. */
  public void appendGroup() {
    ByteBuf records = group;
    if (records == null || !records.isReadable()) {
      return;
    }
    int length = records.readableBytes();
    group = null;
    dueNanos = Long.MAX_VALUE;
    dueTimer.cancelRun();
    heldWaiters.add(groupWaiters);
    groupWaiters = new ArrayList<>(groupWaiters.size());
    lastGroupBytes = length;
    appendedBytes += length;
    memory.charge(length);
    long chargedBytes = window.chargeGroup(length);
    metrics.logGroups.increment();
    metrics.logBytes.increment(length);
    appendedLsn = log.append(records, () -> finishCommit(length, chargedBytes));
    afterAppend.run();
  }

  private void appendIfDue() {
    boolean isPipelineFull = appendedLsn - committedLsn >= MAX_PARTIAL_GROUPS_IN_FLIGHT;
    long appendNanos =
        LongMath.saturatedAdd(dueNanos, isPipelineFull ? MAX_PIPELINE_WAIT_NANOS : 0);
    if (loop.getMonotonicNanos() >= appendNanos) {
      appendGroup();
    } else {
      dueTimer.runBy(appendNanos);
    }
  }

  private void finishCommit(int length, long chargedBytes) {
    committedLsn++;
    committedBytes += length;
    memory.release(length);
    window.recordCommit(chargedBytes, committedBytes, loop.getMonotonicNanos());
    appendIfFull(); // The window may have shrunk below the open group.
    appendIfDue();
    releaseOldestWaiters();
  }

  private void releaseOldestWaiters() {
    releaseWaiters(heldWaiters.remove());
  }

  private void releaseWaiters(List<Waiter> waiters) {
    if (suspendedWaiters == null) {
      waiters.forEach(Waiter::onCommit);
    } else {
      suspendedWaiters.addAll(waiters);
    }
  }

  /** Holds every reply until {@link #resumeReplies}. Groups still commit. */
  public void suspendReplies() {
    suspendedWaiters = new ArrayList<>();
  }

  public void resumeReplies() {
    List<Waiter> waiters = suspendedWaiters;
    suspendedWaiters = null;
    if (waiters != null) {
      waiters.forEach(Waiter::onCommit);
    }
  }

  private int getOpenBytes() {
    return group == null ? 0 : group.readableBytes();
  }

  /** Returns the LSN that the open group will have. */
  public long getOpenLsn() {
    return appendedLsn + 1;
  }

  public long getCommittedLsn() {
    return committedLsn;
  }

  /** Returns the size of all records since the log began, including the open group. */
  long getLogBytes() {
    return appendedBytes + getOpenBytes();
  }

  /** Aborts every held reply, and every later one. The log has been closed first. */
  public void close() {
    isClosed = true;
    memory.release(appendedBytes - committedBytes);
    dueTimer.close();
    if (group != null) {
      group.release();
      group = null;
    }
    if (suspendedWaiters != null) {
      heldWaiters.addFirst(suspendedWaiters);
      suspendedWaiters = null;
    }
    heldWaiters.add(groupWaiters);
    heldWaiters.add(List.copyOf(barrierWaiters));
    barrierWaiters.clear();
    heldWaiters.forEach(waiters -> waiters.forEach(Waiter::onAbort));
    heldWaiters.clear();
  }
}
