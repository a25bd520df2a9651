package io.rowshard.server;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Limits how many ranges hold log records in memory at once. A server that inherits a few ranges
 * from each of many logs recovers them together, and one that inherits whole logs recovers them in
 * parts.
 */
final class RecoveryQueue {
  static final int MAX_RANGE_COUNT = 64;

  private record Batch(List<Range> ranges, Runnable start) {}

  private final Deque<Batch> batches = new ArrayDeque<>();
  private final Set<Range> activeRanges = new HashSet<>();

  /** Runs {@code start}, possibly at once, when there is room for {@code ranges}. */
  void add(List<Range> ranges, Runnable start) {
    batches.add(new Batch(ranges, start));
    startBatches();
  }

  /** Frees the room of a range that has recovered, failed or gone. */
  void release(Range range) {
    if (activeRanges.remove(range)) {
      startBatches();
    }
  }

  private void startBatches() {
    while (!batches.isEmpty()
        && activeRanges.size() + batches.element().ranges().size() <= MAX_RANGE_COUNT) {
      Batch batch = batches.remove();
      batch.ranges().stream().filter(Range::isRecovering).forEach(activeRanges::add);
      batch.start().run();
    }
  }
}
