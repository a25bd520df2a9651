package io.rowshard.storage;

import io.rowshard.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Shares threads and I/O budgets among the compactions and repairs of all ranges, and has the one
 * timer for their periodic checks. The range with the most runs goes first.
 */
final class CompactionScheduler {
  private static final int REPAIR_CONCURRENCY = 2;

  private final StorageConfig config;
  private final EventLoop loop;
  private final RateLimiter compactionBudget;
  private final RateLimiter repairBudget;
  private final List<RangeCompactor> ranges = new ArrayList<>();

  /** The ranges with a job due or running, or with too many runs. Usually there is none. */
  private final Set<RangeCompactor> activeRanges = new LinkedHashSet<>();

  private EventLoop.@Nullable Timer timer;
  private int compactionCount;
  private int repairCount;

  /** Whether any range slows its writes. All merges then run unthrottled, to free their threads. */
  private boolean hasPressure;

  CompactionScheduler(StorageConfig config, EventLoop loop) {
    this.config = config;
    this.loop = loop;
    compactionBudget = new RateLimiter(loop, config.compactionBytesPerSecond());
    repairBudget = new RateLimiter(loop, config.repairBytesPerSecond());
  }

  void add(RangeCompactor range) {
    ranges.add(range);
    scheduleMaintenance();
  }

  void remove(RangeCompactor range) {
    ranges.remove(range);
    activeRanges.remove(range);
    updatePressure();
  }

  void setActive(RangeCompactor range, boolean isActive) {
    if (isActive) {
      activeRanges.add(range);
    } else {
      activeRanges.remove(range);
    }
  }

  private void scheduleMaintenance() {
    if (timer == null && !ranges.isEmpty()) {
      timer = loop.schedule(config.maintenanceIntervalNanos(), this::maintainRanges);
    }
  }

  private void maintainRanges() {
    timer = null;
    List.copyOf(ranges).forEach(RangeCompactor::maintainRuns); // A callback may close a range.
    startDueJobs();
    scheduleMaintenance();
  }

  void startDueJobs() {
    updatePressure();
    while (compactionCount < config.compactionConcurrency() && startCompaction()) {}
    while (repairCount < REPAIR_CONCURRENCY && startRepair()) {}
  }

  private boolean startCompaction() {
    RangeCompactor chosen = null;
    for (RangeCompactor range : activeRanges) {
      if (range.hasDueCompaction()
          && (chosen == null || range.getRunCount() > chosen.getRunCount())) {
        chosen = range;
      }
    }
    if (chosen == null) {
      return false;
    }
    compactionCount++;
    chosen.startCompaction(
        byteCount -> hasPressure ? 0 : compactionBudget.reserve(byteCount),
        () -> {
          compactionCount--;
          loop.execute(this::startDueJobs);
        });
    return true;
  }

  private boolean startRepair() {
    for (RangeCompactor range : activeRanges) {
      if (range.hasDueRepair()) {
        repairCount++;
        range.startRepair(
            repairBudget::reserve,
            () -> {
              repairCount--;
              loop.execute(this::startDueJobs);
            });
        return true;
      }
    }
    return false;
  }

  private void updatePressure() {
    hasPressure = activeRanges.stream().anyMatch(range -> range.getPressure() > 0);
  }

  long getBacklogBytes() {
    return activeRanges.stream().mapToLong(RangeCompactor::getBacklogBytes).sum();
  }

  int getRepairBacklogRunCount() {
    return activeRanges.stream().mapToInt(RangeCompactor::getDamagedRunCount).sum();
  }
}
