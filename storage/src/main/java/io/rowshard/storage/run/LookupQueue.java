package io.rowshard.storage.run;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.StepTimer;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the reads in flight of all {@link BatchLookup}s of a server, in count and in bytes. The
 * lookups are served round-robin, so one with a single read does not wait for one with thousands.
 * Confined to the event loop.
 *
 * <p>Reads of unreachable runs can hold all capacity for seconds. While a running read is overdue,
 * each range may therefore also run one small read without a reservation.
 */
public final class LookupQueue {
  /** Starts a read and its decoding. The future never fails. */
  interface Starter {
    /** Unless it {@code isReserved}, it holds no buffer beyond the task that gets the response. */
    CompletableFuture<Void> startRead(boolean isReserved);
  }

  /**
   * A read with its decoding.
   *
   * @param memoryBytes what it holds until its future completes
   * @param isSmall whether it can run without a reservation
   */
  record Read(long memoryBytes, boolean isSmall, Starter starter) {}

  /** The reads of one range. */
  public final class RangeQueue {
    /** The ready groups whose next read is small. */
    private final Set<Group> smallGroups = new LinkedHashSet<>();

    private boolean hasUnreservedRead;

    private RangeQueue() {}

    /** Returns a future that completes after all of {@code reads}. */
    CompletableFuture<Void> runAll(List<Read> reads) {
      Group group = new Group(this, reads);
      updateGroup(group);
      startReads();
      return group.completion;
    }
  }

  /** The reads of one call of {@link RangeQueue#runAll}. */
  private static final class Group {
    final RangeQueue range;
    final Queue<Read> waitingReads;
    final CompletableFuture<Void> completion = new CompletableFuture<>();
    int runningCount;

    Group(RangeQueue range, List<Read> reads) {
      this.range = range;
      waitingReads = new ArrayDeque<>(reads);
    }
  }

  private static final int MAX_RUNNING_COUNT = 64;

  /** Leaves capacity to the other lookups while one waits for a slow replica. */
  private static final int MAX_RUNNING_COUNT_PER_GROUP = 16;

  private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(50);

  private final EventLoop loop;
  private final long capacityBytes;
  private final StepTimer overdueTimer;
  private final Set<Group> readyGroups = new LinkedHashSet<>();

  /** The ranges that could start a read without a reservation. */
  private final Set<RangeQueue> eligibleRanges = new LinkedHashSet<>();

  /** By read ID, when each running read with a reservation is overdue, in ascending order. */
  private final Long2LongLinkedOpenHashMap deadlinesNanos = new Long2LongLinkedOpenHashMap();

  private long nextReadId;
  private long runningBytes;
  private boolean isStartingReads;

  /** Creates a queue in which a read above {@code capacityBytes} runs alone. */
  public LookupQueue(EventLoop loop, long capacityBytes) {
    this.loop = loop;
    this.capacityBytes = capacityBytes;
    overdueTimer = new StepTimer(loop, this::startReads);
  }

  public RangeQueue createRangeQueue() {
    return new RangeQueue();
  }

  private void updateGroup(Group group) {
    Read next = group.waitingReads.peek();
    if (next != null && group.runningCount < MAX_RUNNING_COUNT_PER_GROUP) {
      readyGroups.add(group);
      if (next.isSmall) {
        group.range.smallGroups.add(group);
      }
    }
    if (group.range.hasUnreservedRead || group.range.smallGroups.isEmpty()) {
      eligibleRanges.remove(group.range);
    } else {
      eligibleRanges.add(group.range);
    }
    if (next == null && group.runningCount == 0) {
      group.completion.complete(null);
    }
  }

  private void startReads() {
    if (isStartingReads) {
      return; // A read that the cache answers completes within its start.
    }
    isStartingReads = true;
    while (!readyGroups.isEmpty() && (tryStartReservedRead() || tryStartUnreservedRead())) {}
    isStartingReads = false;
  }

  private boolean tryStartReservedRead() {
    Group group = readyGroups.iterator().next();
    if (deadlinesNanos.size() == MAX_RUNNING_COUNT
        || (!deadlinesNanos.isEmpty()
            && runningBytes + group.waitingReads.element().memoryBytes > capacityBytes)) {
      return false;
    }
    startRead(group, /* isReserved= */ true);
    return true;
  }

  /** Follows a failure of {@link #tryStartReservedRead}, so a read is running. */
  private boolean tryStartUnreservedRead() {
    if (eligibleRanges.isEmpty()) {
      return false;
    }
    long deadlineNanos = deadlinesNanos.get(deadlinesNanos.firstLongKey());
    if (loop.getMonotonicNanos() < deadlineNanos) {
      overdueTimer.runBy(deadlineNanos);
      return false;
    }
    startRead(
        eligibleRanges.iterator().next().smallGroups.iterator().next(), /* isReserved= */ false);
    return true;
  }

  private void startRead(Group group, boolean isReserved) {
    Read read = group.waitingReads.remove();
    long readId = nextReadId++;
    readyGroups.remove(group);
    group.range.smallGroups.remove(group);
    group.runningCount++;
    if (isReserved) {
      deadlinesNanos.put(readId, loop.getMonotonicNanos() + OVERDUE_NANOS);
      runningBytes += read.memoryBytes;
    } else {
      group.range.hasUnreservedRead = true;
    }
    updateGroup(group);
    loop.observe(
        read.starter.startRead(isReserved), unused -> finishRead(group, read, readId, isReserved));
  }

  private void finishRead(Group group, Read read, long readId, boolean isReserved) {
    group.runningCount--;
    if (isReserved) {
      deadlinesNanos.remove(readId);
      runningBytes -= read.memoryBytes;
    } else {
      group.range.hasUnreservedRead = false;
    }
    updateGroup(group);
    startReads();
  }
}
