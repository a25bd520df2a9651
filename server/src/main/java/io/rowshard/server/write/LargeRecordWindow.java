package io.rowshard.server.write;

import static java.util.Comparator.comparingLong;

import io.rowshard.runtime.EventLoop;
import io.rowshard.server.admission.FairScheduler;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Limits the share of the log that large records take. The log commits in order, so every write and
 * read of the server waits for the records before it, and the fair scheduler does not see that
 * time.
 *
 * <p>A large record occupies the window until its commit, and for as long again. The requests that
 * it delayed, and those that their clients held back, thus commit before the next one. See
 * journal/design/server/expensive-workloads.md.
 */
final class LargeRecordWindow {
  /** A record up to this size needs no capacity in the window. */
  static final int MAX_SMALL_RECORD_BYTES = 1 << 20;

  private static final int CAPACITY_BYTES = 4 << 20;

  /** A committed record that still occupies the window. */
  private record Pause(long endNanos, int recordBytes) {}

  private final EventLoop loop;
  private final GroupCommitter groups;
  private final Queue<Pause> pauses = new PriorityQueue<>(comparingLong(Pause::endNanos));
  private long usedBytes;

  LargeRecordWindow(EventLoop loop, GroupCommitter groups) {
    this.loop = loop;
    this.groups = groups;
  }

  /** Returns whether a record of any size may be added. */
  boolean isOpen() {
    while (!pauses.isEmpty() && pauses.element().endNanos <= loop.getMonotonicNanos()) {
      usedBytes -= pauses.remove().recordBytes;
    }
    return usedBytes < CAPACITY_BYTES;
  }

  /** Notes a record that has just been added to the open group. */
  void addRecord(int recordBytes) {
    if (recordBytes <= MAX_SMALL_RECORD_BYTES) {
      return;
    }
    usedBytes += recordBytes;
    long startNanos = loop.getMonotonicNanos();
    groups.holdForAllRecords(
        new GroupCommitter.Waiter() {
          @Override
          public void onCommit() {
            long nowNanos = loop.getMonotonicNanos();
            long pauseNanos = FairScheduler.computePauseNanos(nowNanos - startNanos);
            pauses.add(new Pause(nowNanos + pauseNanos, recordBytes));
          }

          @Override
          public void onAbort() {
            usedBytes -= recordBytes;
          }
        },
        startNanos);
  }
}
