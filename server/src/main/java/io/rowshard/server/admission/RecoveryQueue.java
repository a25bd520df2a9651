package io.rowshard.server.admission;

import io.rowshard.server.range.Range;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Limits the log records that recoveries hold in memory at once. Their size is unknown until they
 * are read, so it is estimated as a share of one server's log.
 */
public final class RecoveryQueue {
  /** A whole log may be twice {@code maxLogBytes}, which is most of the heap. */
  public static final double MAX_LOG_SHARE = 0.35;

  private record Batch(List<Range> ranges, double logSharePerRange, Runnable start) {}

  private final Deque<Batch> batches = new ArrayDeque<>();
  private final Map<Range, Double> activeLogShares = new LinkedHashMap<>();

  /** Runs {@code start}, possibly at once, when there is memory for {@code ranges}. */
  public void add(List<Range> ranges, double logSharePerRange, Runnable start) {
    batches.add(new Batch(ranges, logSharePerRange, start));
    startBatches();
  }

  /** Frees the reservation of a range that has recovered, failed or gone. */
  public void release(Range range) {
    if (activeLogShares.remove(range) != null) {
      startBatches();
    }
  }

  int getActiveRangeCount() {
    return activeLogShares.size();
  }

  private void startBatches() {
    while (!batches.isEmpty() && hasCapacity(batches.element())) {
      Batch batch = batches.remove();
      batch.ranges().stream()
          .filter(Range::isRecovering)
          .forEach(range -> activeLogShares.put(range, batch.logSharePerRange()));
      batch.start().run();
    }
  }

  private boolean hasCapacity(Batch batch) {
    double activeShare = activeLogShares.values().stream().mapToDouble(Double::doubleValue).sum();
    return activeLogShares.isEmpty()
        || activeShare + batch.ranges().size() * batch.logSharePerRange() <= MAX_LOG_SHARE;
  }
}
