package io.rowshard.storage;

import static java.util.Comparator.comparingInt;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.SlicedExecutor;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the concurrent compactions and repairs of all ranges, and has the one timer for their
 * periodic checks. Holders of the files pace the I/O.
 */
final class CompactionScheduler {
  /** Each has its own concurrency limit, so that long jobs do not delay short or urgent ones. */
  enum Queue {
    REPAIR,
    /** It precedes the merges, which could otherwise keep its inputs busy forever. */
    PURGE,
    SMALL_MERGE,
    LARGE_MERGE,
    /**
     * The move of an intact run that is misplaced, cold but not coded, or to be trimmed. It waits
     * for all repairs.
     */
    RELOCATION,
    /** The only jobs of a full cluster. They share the disks' reserve, so one runs at a time. */
    RECLAMATION
  }

  private final StorageConfig config;
  private final EventLoop loop;
  private final SlicedExecutor maintenance;
  private final List<CompactionJobSource> ranges = new ArrayList<>();

  /** The ranges with a job due or running. Usually there is none. */
  private final Set<CompactionJobSource> activeRanges = new LinkedHashSet<>();

  private final Multiset<Queue> runningJobs = EnumMultiset.create(Queue.class);
  private EventLoop.@Nullable Timer timer;
  private int runBudget = Integer.MAX_VALUE;

  CompactionScheduler(StorageConfig config, EventLoop loop) {
    this.config = config;
    this.loop = loop;
    maintenance = new SlicedExecutor(loop);
  }

  void add(CompactionJobSource range) {
    ranges.add(range);
    scheduleMaintenance();
  }

  void remove(CompactionJobSource range) {
    ranges.remove(range);
    activeRanges.remove(range);
  }

  void setActive(CompactionJobSource range, boolean isActive) {
    if (isActive) {
      activeRanges.add(range);
    } else {
      activeRanges.remove(range);
    }
  }

  int getRunBudget() {
    return runBudget;
  }

  void setRunBudget(int runBudget) {
    this.runBudget = runBudget;
  }

  private void scheduleMaintenance() {
    if (timer == null && !ranges.isEmpty()) {
      timer = loop.schedule(config.maintenanceIntervalNanos(), this::maintainRanges);
    }
  }

  private void maintainRanges() {
    ranges.forEach(range -> maintenance.execute(range::maintainRuns));
    maintenance.execute(
        () -> {
          timer = null;
          startDueJobs();
          scheduleMaintenance();
        });
  }

  void startDueJobs() {
    for (Queue queue : Queue.values()) {
      while (hasCapacity(queue) && startJob(queue)) {}
    }
  }

  private boolean hasCapacity(Queue queue) {
    return runningJobs.count(queue)
            < (queue == Queue.RECLAMATION ? 1 : config.compactionConcurrency())
        && !(queue == Queue.RELOCATION && runningJobs.contains(Queue.REPAIR));
  }

  private boolean startJob(Queue queue) {
    CompactionJobSource chosen =
        activeRanges.stream()
            .filter(range -> range.hasDueJob(queue))
            .max(comparingInt(range -> range.getJobPriority(queue)))
            .orElse(null);
    if (chosen == null) {
      return false;
    }
    runningJobs.add(queue);
    chosen.startJob(
        queue,
        () -> {
          runningJobs.remove(queue);
          loop.execute(this::startDueJobs);
        });
    return true;
  }

  long getBacklogBytes() {
    return activeRanges.stream().mapToLong(CompactionJobSource::getBacklogBytes).sum();
  }

  int getRepairBacklogRunCount() {
    return activeRanges.stream().mapToInt(CompactionJobSource::getRepairBacklogRunCount).sum();
  }
}
