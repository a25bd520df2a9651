package io.rowshard.storage;

import static java.util.Comparator.comparingInt;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultimap;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.SlicedExecutor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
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
     * The copy of an intact file that spans too few racks or machines. It waits for all repairs,
     * and for the end of a catch-up. A rack's return makes one due for every recent file, on the
     * servers that still carry the rack's load, so they run one at a time and with pauses.
     */
    RACK_REPAIR,
    /** The move of an intact run that is cold but not coded, or to be trimmed. It waits too. */
    RELOCATION,
    /** The only jobs of a full cluster. They share the disks' reserve, so one runs at a time. */
    RECLAMATION
  }

  /** A job that was due when its range last called {@link #setActive}. */
  private record DueJob(CompactionJobSource range, Queue queue, int priority, long sequence) {}

  /** Among jobs of equal priority, that of the range with the lowest {@code sequence} starts. */
  private record ActiveRange(long sequence, List<DueJob> dueJobs) {}

  private static final Comparator<DueJob> START_ORDER =
      comparingInt(DueJob::priority).reversed().thenComparingLong(DueJob::sequence);

  /**
   * The pause after a rack repair, as a multiple of its duration, which grows with the load of the
   * owner and the holders. It is at most the maintenance interval, so it hardly delays large files.
   */
  private static final int RACK_REPAIR_IDLE_FACTOR = 4;

  private final StorageConfig config;
  private final EventLoop loop;
  private final SlicedExecutor maintenance;
  private final List<CompactionJobSource> ranges = new ArrayList<>();

  /** The ranges with a job due or running. Usually there is none. */
  private final Map<CompactionJobSource, ActiveRange> activeRanges = new LinkedHashMap<>();

  /** Sorted, because all ranges may have a merge due at once. */
  private final TreeMultimap<Queue, DueJob> dueJobs =
      TreeMultimap.create(Comparator.naturalOrder(), START_ORDER);

  private long nextSequence;

  private final Multiset<Queue> runningJobs = EnumMultiset.create(Queue.class);
  private EventLoop.@Nullable Timer timer;
  private int runBudget = Integer.MAX_VALUE;
  private boolean isCatchingUp;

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
    setActive(range, false);
  }

  /**
   * Records the due jobs of {@code range}. It calls this after each change of its runs or jobs, and
   * in each maintenance while it is active.
   */
  void setActive(CompactionJobSource range, boolean isActive) {
    ActiveRange previous = activeRanges.remove(range);
    if (previous != null) {
      previous.dueJobs.forEach(job -> dueJobs.remove(job.queue, job));
    }
    if (isActive) {
      long sequence = previous != null ? previous.sequence : nextSequence++;
      List<DueJob> jobs =
          Arrays.stream(Queue.values())
              .filter(range::hasDueJob)
              .map(queue -> new DueJob(range, queue, range.getJobPriority(queue), sequence))
              .toList();
      jobs.forEach(job -> dueJobs.put(job.queue, job));
      activeRanges.put(range, new ActiveRange(sequence, jobs));
    }
  }

  int getRunBudget() {
    return runBudget;
  }

  void setRunBudget(int runBudget) {
    this.runBudget = runBudget;
  }

  boolean isCatchingUp() {
    return isCatchingUp;
  }

  /** See {@link StorageEngine#setCatchingUp}. The next maintenance finds the deferred jobs. */
  void setCatchingUp(boolean isCatchingUp) {
    this.isCatchingUp = isCatchingUp;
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

  /** Returns whether a repair is running or waits for its turn. */
  boolean isRepairing() {
    return runningJobs.contains(Queue.REPAIR) || dueJobs.containsKey(Queue.REPAIR);
  }

  private boolean hasCapacity(Queue queue) {
    boolean isSerial = queue == Queue.RECLAMATION || queue == Queue.RACK_REPAIR;
    boolean isOptional = queue == Queue.RELOCATION || queue == Queue.RACK_REPAIR;
    return runningJobs.count(queue) < (isSerial ? 1 : config.compactionConcurrency())
        && !(isOptional && (isCatchingUp || runningJobs.contains(Queue.REPAIR)));
  }

  private boolean startJob(Queue queue) {
    NavigableSet<DueJob> jobs = dueJobs.get(queue);
    while (!jobs.isEmpty() && !jobs.first().range.hasDueJob(queue)) {
      jobs.pollFirst();
    }
    if (jobs.isEmpty()) {
      return false;
    }
    CompactionJobSource chosen = jobs.first().range;
    runningJobs.add(queue);
    long startNanos = loop.getMonotonicNanos();
    chosen.startJob(
        queue,
        () -> {
          if (queue == Queue.RACK_REPAIR) {
            long idleNanos = RACK_REPAIR_IDLE_FACTOR * (loop.getMonotonicNanos() - startNanos);
            loop.schedule(
                Math.min(idleNanos, config.maintenanceIntervalNanos()), () -> releaseSlot(queue));
          } else {
            releaseSlot(queue);
          }
        });
    return true;
  }

  private void releaseSlot(Queue queue) {
    runningJobs.remove(queue);
    loop.execute(this::startDueJobs);
  }

  long getBacklogBytes() {
    return activeRanges.keySet().stream().mapToLong(CompactionJobSource::getBacklogBytes).sum();
  }

  int getRepairBacklogRunCount() {
    return activeRanges.keySet().stream()
        .mapToInt(CompactionJobSource::getRepairBacklogRunCount)
        .sum();
  }
}
