package io.rowshard.storage.run;

import io.rowshard.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the reads in flight of all {@link BatchLookup}s of a server, in count and in bytes. The
 * lookups are served round-robin, so one with a single read does not wait for one with thousands.
 * Confined to the event loop.
 */
public final class LookupQueue {
  /**
   * A read with its decoding.
   *
   * @param memoryBytes what it holds until its future completes, which never fails
   */
  record Read(long memoryBytes, Supplier<CompletableFuture<Void>> starter) {}

  /** The reads of one call of {@link #runAll}. */
  private static final class Group {
    final Queue<Read> waitingReads;
    final CompletableFuture<Void> completion = new CompletableFuture<>();
    int runningCount;

    Group(List<Read> reads) {
      waitingReads = new ArrayDeque<>(reads);
    }
  }

  private static final int MAX_RUNNING_COUNT = 64;

  /** Leaves capacity to the other lookups while one waits for a slow replica. */
  private static final int MAX_RUNNING_COUNT_PER_GROUP = 16;

  private final EventLoop loop;
  private final long capacityBytes;
  private final Set<Group> readyGroups = new LinkedHashSet<>();
  private int runningCount;
  private long runningBytes;
  private boolean isStartingReads;

  /** Creates a queue in which a read above {@code capacityBytes} runs alone. */
  public LookupQueue(EventLoop loop, long capacityBytes) {
    this.loop = loop;
    this.capacityBytes = capacityBytes;
  }

  /** Returns a future that completes after all of {@code reads}. */
  CompletableFuture<Void> runAll(List<Read> reads) {
    Group group = new Group(reads);
    updateGroup(group);
    startReads();
    return group.completion;
  }

  private void updateGroup(Group group) {
    if (!group.waitingReads.isEmpty() && group.runningCount < MAX_RUNNING_COUNT_PER_GROUP) {
      readyGroups.add(group);
    } else if (group.runningCount == 0) {
      group.completion.complete(null);
    }
  }

  private void startReads() {
    if (isStartingReads) {
      return; // A read that the cache answers completes within its start.
    }
    isStartingReads = true;
    while (!readyGroups.isEmpty() && tryStartRead(readyGroups.iterator().next())) {}
    isStartingReads = false;
  }

  private boolean tryStartRead(Group group) {
    Read read = group.waitingReads.element();
    if (runningCount == MAX_RUNNING_COUNT
        || (runningCount > 0 && runningBytes + read.memoryBytes > capacityBytes)) {
      return false;
    }
    group.waitingReads.remove();
    readyGroups.remove(group);
    addRunning(group, read, 1);
    loop.observe(
        read.starter.get(),
        unused -> {
          addRunning(group, read, -1);
          startReads();
        });
    return true;
  }

  private void addRunning(Group group, Read read, int delta) {
    group.runningCount += delta;
    runningCount += delta;
    runningBytes += delta * read.memoryBytes;
    updateGroup(group);
  }
}
