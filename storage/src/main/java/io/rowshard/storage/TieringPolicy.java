package io.rowshard.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses consecutive runs to merge. A merge is due when it makes its largest input grow by most of
 * the fan-in, so a byte is rewritten about once for each power of the fan-in in the range's size.
 * Above the maximum run count, the cheapest merge is due whatever its growth.
 */
final class TieringPolicy {
  /**
   * One run.
   *
   * @param isBusy whether it belongs to another job
   * @param expiresSoon whether it will be dropped whole if it is left alone
   */
  record Candidate(long byteCount, boolean isBusy, boolean expiresSoon) {}

  /** The runs from {@code startIndex} up to {@code endIndex}. */
  record Window(int startIndex, int endIndex, long byteCount) {
    private double getCostPerRemovedRun() {
      return (double) byteCount / (endIndex - startIndex - 1);
    }
  }

  /** Bounds a compaction's memory, which is one read for each input. */
  private static final int MAX_INPUT_COUNT = 32;

  private static final double MIN_GROWTH_PER_FAN_IN = 0.75;

  private TieringPolicy() {}

  /** Returns the due merge that removes runs most cheaply, if any. {@code runs} is oldest first. */
  static @Nullable Window chooseWindow(List<Candidate> runs, StorageConfig config) {
    int fanIn = config.compactionFanIn();
    Window regular = findCheapest(runs, config, fanIn, fanIn * MIN_GROWTH_PER_FAN_IN, false);
    return regular == null && runs.size() > config.maxRunCount()
        ? findCheapest(runs, config, Math.max(2, fanIn / 2), 1, true)
        : regular;
  }

  private static @Nullable Window findCheapest(
      List<Candidate> runs,
      StorageConfig config,
      int minInputCount,
      double minGrowth,
      boolean isForced) {
    Window best = null;
    for (int start = 0; start + minInputCount <= runs.size(); start++) {
      long totalBytes = 0;
      long largestBytes = 0;
      int maxEnd = Math.min(runs.size(), start + Math.max(MAX_INPUT_COUNT, minInputCount));
      for (int end = start + 1; end <= maxEnd; end++) {
        Candidate run = runs.get(end - 1);
        if (run.isBusy || (run.expiresSoon && !isForced)) {
          break;
        }
        long byteCount = Math.max(run.byteCount, config.minRunBytes());
        totalBytes += byteCount;
        largestBytes = Math.max(largestBytes, byteCount);
        if (end - start >= minInputCount && totalBytes >= minGrowth * largestBytes) {
          Window window = new Window(start, end, totalBytes);
          if (best == null || window.getCostPerRemovedRun() < best.getCostPerRemovedRun()) {
            best = window;
          }
        }
      }
    }
    return best;
  }
}
