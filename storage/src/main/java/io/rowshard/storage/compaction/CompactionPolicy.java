package io.rowshard.storage.compaction;

import static java.util.Comparator.comparingLong;

import com.google.common.hash.Hashing;
import io.rowshard.storage.StorageConfig;
import io.rowshard.storage.compaction.Action.Kind;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which runs of a range to drop or merge. Its results depend only on their arguments, so
 * the server and the benchmark's model share it.
 */
public final class CompactionPolicy {
  /** A due merge of one level, and the number of inputs at which it became due. */
  private record LevelMerge(Action action, int fanIn, double bytesPerRemovedRun) {}

  // The limits when the coordinators have no memory for more runs.
  private static final int MIN_BUDGET_FAN_IN = 4;
  private static final int MIN_BUDGET_WINDOW_COUNT = 3;

  /** A split shifts the windows, so two closed ones may fall into one. They are not rewritten. */
  private static final int MIN_WINDOW_RUN_COUNT = 3;

  /** A level's merge makes its largest input grow by at least this share of the fan-in. */
  private static final double MIN_GROWTH_PER_FAN_IN = 0.75;

  /** Bounds the stored size to twice the live size, although flushes compress less than merges. */
  private static final double MAX_GARBAGE_SHARE = 0.25;

  private static final double MAX_IDLE_GARBAGE_SHARE = 0.05;

  private final StorageConfig config;
  private final List<SortedRun> runs;
  private final RangeSummary range;
  private final boolean isIdle;
  private final int minFanIn;
  private final int maxFanIn;

  /** 0 without a time to live. */
  private final long windowMillis;

  /**
   * The first index of each time window that has runs, followed by the number of runs. Earlier runs
   * have only idempotency keys, which may outlive the rows by thousands of windows.
   */
  private final int[] windowStarts;

  /** The index of the first run that is in no closed window. */
  private final int openIndex;

  private CompactionPolicy(RangeSummary range, StorageConfig config) {
    this.config = config;
    runs = range.runs();
    this.range = range;
    long newestMillis = runs.stream().mapToLong(SortedRun::getNewestMillis).max().orElse(0);
    isIdle = !range.hasUnflushedWrites() && range.nowMillis() - newestMillis >= config.idleMillis();
    // Ranges with equal loads would otherwise all merge at once.
    double phase = Hashing.murmur3_32_fixed().hashLong(range.rangeId()).padToLong() / 0x1p32;
    int fanInLimit = Math.min(config.maxFanIn(), range.runBudget() / 2);
    minFanIn = Math.min(config.minFanIn(), Math.max(MIN_BUDGET_FAN_IN, fanInLimit));
    maxFanIn = Math.max(minFanIn, fanInLimit - (int) (phase * fanInLimit / 8));
    int windowCount =
        Math.min(config.maxWindowCount(), Math.max(MIN_BUDGET_WINDOW_COUNT, range.runBudget() / 4));
    windowMillis = (range.timeToLiveMillis() + windowCount - 1) / windowCount;
    long offsetMillis = (long) (phase * windowMillis);
    windowStarts = findWindowStarts(offsetMillis);
    boolean isLastWindowClosed =
        isIdle
            && getWindow(range.nowMillis() + offsetMillis) > getWindow(newestMillis + offsetMillis);
    openIndex = isLastWindowClosed ? runs.size() : windowStarts[windowStarts.length - 2];
  }

  /**
   * Returns the action of the first rule that applies, or null. Levels precede the rarer and larger
   * merges, so that flushes do not accumulate while one of those waits to start.
   */
  public static @Nullable Action chooseAction(RangeSummary range, StorageConfig config) {
    CompactionPolicy policy = new CompactionPolicy(range, config);
    Action action = policy.findExpiredRun();
    if (action == null) {
      LevelMerge merge = policy.findLevelMerge(policy.getBusyFlags());
      action = merge != null ? merge.action : policy.findDeferredExpiryMerge();
    }
    action = action != null ? action : policy.findClosedWindow(0);
    action = action != null ? action : policy.findGarbageMerge();
    action = action != null ? action : policy.findPartlyExpiredRun(unused -> true);
    return action != null || range.runBudget() > 0 ? action : policy.findSmallRunsMerge();
  }

  /** Returns the action that frees space in a full cluster with the least output, or null. */
  public static @Nullable Action chooseReclamation(RangeSummary range, StorageConfig config) {
    CompactionPolicy policy = new CompactionPolicy(range, config);
    Action drop = policy.findExpiredRun();
    if (drop != null) {
      return drop;
    }
    return Stream.of(
            policy.findPartlyExpiredRun(policy::mayUseReserve),
            policy.findDeferredExpiryMerge(),
            policy.findGarbageMerge())
        .filter(action -> action != null && policy.mayUseReserve(action))
        .min(comparingLong(action -> estimateOutputBytes(range, action)))
        .orElse(null);
  }

  /** Returns the size of the output of {@code action}, after compression. */
  public static long estimateOutputBytes(RangeSummary range, Action action) {
    long outputBytes = 0;
    for (SortedRun run : range.runs().subList(action.startIndex(), action.endIndex())) {
      long deletedBytes =
          run.garbage().hiddenBytes()
              + (action.startIndex() == 0 ? run.garbage().tombstoneBytes() : 0);
      long garbageBytes =
          Math.max(deletedBytes, run.rows().estimateExpiredBytes(range.rowCutoffMillis()))
              + run.keys().estimateExpiredBytes(range.keyCutoffMillis());
      double garbageShare = (double) garbageBytes / Math.max(1, run.getRawBytes());
      outputBytes += (long) (run.fileBytes() * Math.max(0, 1 - garbageShare));
    }
    return outputBytes;
  }

  /**
   * The output must be small. It is replicated, so it must also halve its inputs, which may be
   * coded, unless it removes all their rows, which lets the expired runs behind them be dropped.
   */
  private boolean mayUseReserve(Action action) {
    List<SortedRun> inputs = runs.subList(action.startIndex(), action.endIndex());
    long outputBytes = estimateOutputBytes(range, action);
    return outputBytes <= config.getLargeMergeBytes()
        && (2 * outputBytes <= inputs.stream().mapToLong(SortedRun::fileBytes).sum()
            || inputs.stream().allMatch(this::hasOnlyExpiredRows));
  }

  private boolean hasOnlyExpiredRows(SortedRun run) {
    return !run.rows().isEmpty() && !run.rows().hasLiveEntries(range.rowCutoffMillis());
  }

  /** Returns how many of the oldest sorted runs precede the open window. */
  public static int countClosedRuns(RangeSummary range, StorageConfig config) {
    return new CompactionPolicy(range, config).openIndex;
  }

  /** Returns how many sorted runs were added to merges that were already due. */
  public static int countOverdueRuns(RangeSummary range, StorageConfig config) {
    CompactionPolicy policy = new CompactionPolicy(range, config);
    int overdueCount = 0;
    boolean[] isBusy = policy.getBusyFlags();
    for (LevelMerge merge = policy.findLevelMerge(isBusy);
        merge != null;
        merge = policy.findLevelMerge(isBusy)) {
      overdueCount += merge.action.getRunCount() - merge.fanIn;
      Arrays.fill(isBusy, merge.action.startIndex(), merge.action.endIndex(), true);
    }
    Action window = policy.findClosedWindow(0);
    while (window != null && (window = policy.findClosedWindow(window.endIndex())) != null) {
      overdueCount += window.getRunCount() - 1;
    }
    return overdueCount;
  }

  private long getWindow(long millis) {
    return windowMillis == 0 ? 0 : millis / windowMillis;
  }

  private int[] findWindowStarts(long offsetMillis) {
    int[] starts = new int[runs.size() + 2];
    while (windowMillis > 0 && starts[0] < runs.size() && runs.get(starts[0]).rows().isEmpty()) {
      starts[0]++;
    }
    int windowCount = 1;
    long lastWindow = -1;
    for (int index = starts[0]; index < runs.size(); index++) {
      long window = getWindow(runs.get(index).getNewestMillis() + offsetMillis);
      if (window > lastWindow && index > starts[0]) {
        starts[windowCount++] = index;
      }
      lastWindow = Math.max(lastWindow, window);
    }
    starts[windowCount] = runs.size();
    return Arrays.copyOf(starts, windowCount + 1);
  }

  private boolean[] getBusyFlags() {
    boolean[] isBusy = new boolean[runs.size()];
    for (int index = 0; index < isBusy.length; index++) {
      isBusy[index] = runs.get(index).isBusy();
    }
    return isBusy;
  }

  /**
   * Finds an expired run that hides nothing and is not the newest, which holds the checkpoint. An
   * older run that stays must have no rows, or else it needs this one's record of the cutoff.
   */
  private @Nullable Action findExpiredRun() {
    for (int index = 0; index < runs.size() - 1; index++) {
      SortedRun run = runs.get(index);
      if (!run.isBusy()
          && !run.rows().hasLiveEntries(range.rowCutoffMillis())
          && !run.keys().hasLiveEntries(range.keyCutoffMillis())) {
        return new Action(Kind.DROP, index, index + 1);
      }
      if (!run.rows().isEmpty()) {
        break;
      }
    }
    return null;
  }

  /**
   * Finds the due merge outside the closed windows that removes runs most cheaply. The less the
   * runs' keys overlap, the fewer of them a read visits, and the higher is the fan-in. Runs that
   * span half of the window are left for its own merge, which would soon rewrite them again.
   */
  private @Nullable LevelMerge findLevelMerge(boolean[] isBusy) {
    LevelMerge best = null;
    for (int start = 0; start + minFanIn <= runs.size(); start++) {
      boolean hasWindow = start >= windowStarts[0];
      if (hasWindow && start < openIndex) {
        continue;
      }
      int maxEnd = hasWindow ? runs.size() : windowStarts[0];
      long maxSpanMillis = hasWindow && windowMillis > 0 ? windowMillis / 2 : Long.MAX_VALUE;
      long startMillis = runs.get(start).getNewestMillis();
      long totalBytes = 0;
      long largestBytes = 0;
      double overlapSum = 0;
      for (int index = start; index < maxEnd && !isBusy[index]; index++) {
        SortedRun run = runs.get(index);
        startMillis = startMillis == 0 ? run.getNewestMillis() : startMillis;
        if (run.getNewestMillis() - startMillis > maxSpanMillis) {
          break;
        }
        long byteCount = Math.max(run.fileBytes(), config.minRunBytes());
        totalBytes += byteCount;
        largestBytes = Math.max(largestBytes, byteCount);
        // A small run costs a scan one read for a few rows, whatever its keys are.
        overlapSum += run.fileBytes() < config.minRunBytes() ? 1 : run.overlap();
        int runCount = index + 1 - start;
        int fanIn = computeFanIn(overlapSum / runCount);
        if (runCount >= fanIn && totalBytes >= MIN_GROWTH_PER_FAN_IN * fanIn * largestBytes) {
          double cost = (double) totalBytes / (runCount - 1);
          if (best == null || cost < best.bytesPerRemovedRun) {
            best = new LevelMerge(new Action(Kind.LEVEL, start, index + 1), fanIn, cost);
          }
        }
      }
    }
    return best;
  }

  /**
   * Finds as many of the newest runs as one small merge can replace, whatever their levels. Memory
   * is taken by each file, and a purge, a split or a merge of ranges can leave a small sorted run
   * of several.
   */
  private @Nullable Action findSmallRunsMerge() {
    int start = runs.size();
    for (long totalBytes = 0; start > 0 && !runs.get(start - 1).isBusy(); start--) {
      totalBytes += runs.get(start - 1).fileBytes();
      if (totalBytes > config.getLargeMergeBytes()) {
        break;
      }
    }
    int fileCount = runs.subList(start, runs.size()).stream().mapToInt(SortedRun::fileCount).sum();
    return fileCount > 1 ? new Action(Kind.LEVEL, start, runs.size()) : null;
  }

  /** Returns the number of runs of which a read visits about as many as of unordered ones. */
  private int computeFanIn(double meanOverlap) {
    double fanIn = MIN_GROWTH_PER_FAN_IN * minFanIn / meanOverlap;
    return Math.max(minFanIn, (int) Math.min(fanIn, maxFanIn));
  }

  /**
   * Finds the runs that were written over a time to live ago, and that a cell with a later
   * timestamp keeps. Only a merge from the oldest run with a live row on removes their expired
   * cells. It waits until they are worth rewriting that run, or too many for reads.
   */
  private @Nullable Action findDeferredExpiryMerge() {
    int start = 0;
    while (start < runs.size() && !runs.get(start).rows().hasLiveEntries(range.rowCutoffMillis())) {
      start++;
    }
    int end = start;
    long totalBytes = 0;
    while (end < runs.size()
        && !runs.get(end).isBusy()
        && runs.get(end).getNewestMillis() < range.rowCutoffMillis()) {
      totalBytes += runs.get(end++).getRawBytes();
    }
    boolean isDue =
        end - start >= maxFanIn
            || (end > start
                && totalBytes - runs.get(start).getRawBytes() > MAX_GARBAGE_SHARE * totalBytes);
    return isDue ? new Action(Kind.GARBAGE, start, end) : null;
  }

  /** Finds the oldest closed window from {@code minIndex} on that has yet to be merged. */
  private @Nullable Action findClosedWindow(int minIndex) {
    for (int window = 0; windowStarts[window] < openIndex; window++) {
      int start = windowStarts[window];
      int end = windowStarts[window + 1];
      if (start >= minIndex
          && end - start >= MIN_WINDOW_RUN_COUNT
          && runs.subList(start, end).stream().noneMatch(SortedRun::isBusy)) {
        return new Action(Kind.WINDOW, start, end);
      }
    }
    return null;
  }

  /**
   * Finds the newest runs whose garbage exceeds the permitted share by most. Under a time to live,
   * foreign rows are left to expire.
   */
  private @Nullable Action findGarbageMerge() {
    double maxShare = isIdle ? MAX_IDLE_GARBAGE_SHARE : MAX_GARBAGE_SHARE;
    Action best = null;
    double bestExcessBytes = 0;
    long totalBytes = 0;
    SortedRun.Garbage garbage = SortedRun.Garbage.NONE;
    for (int start = runs.size() - 1; start >= 0 && !runs.get(start).isBusy(); start--) {
      totalBytes += runs.get(start).getRawBytes();
      garbage = garbage.add(runs.get(start).garbage());
      long garbageBytes =
          garbage.hiddenBytes()
              + (start == 0 ? garbage.tombstoneBytes() : 0)
              + (isIdle && windowMillis == 0 ? garbage.foreignBytes() : 0);
      double excessBytes = garbageBytes - maxShare * totalBytes;
      if (excessBytes > bestExcessBytes && (isIdle || garbageBytes >= config.minRunBytes())) {
        best = new Action(Kind.GARBAGE, start, runs.size());
        bestExcessBytes = excessBytes;
      }
    }
    return best;
  }

  /**
   * Finds a run with expired entries that will not soon be dropped: it has the checkpoint or
   * idempotency keys, or is older than the time to live because that was shortened.
   */
  private @Nullable Action findPartlyExpiredRun(Predicate<Action> isEligible) {
    for (int index = 0; index < runs.size(); index++) {
      SortedRun run = runs.get(index);
      boolean hasLiveRows = run.rows().hasLiveEntries(range.rowCutoffMillis());
      boolean hasOnlyExpiredKeys =
          !hasLiveRows
              && !run.keys().isEmpty()
              && !run.keys().hasLiveEntries(range.keyCutoffMillis());
      long expiredBytes =
          run.rows().estimateExpiredBytes(range.rowCutoffMillis() - range.timeToLiveMillis() / 2)
              + run.keys().estimateExpiredBytes(range.keyCutoffMillis());
      Action action = new Action(Kind.GARBAGE, index, index + 1);
      if (!run.isBusy()
          && isEligible.test(action)
          && (hasOnlyExpiredRows(run)
              || hasOnlyExpiredKeys
              || expiredBytes
                  >= Math.max(
                      (double) config.minRunBytes(), MAX_GARBAGE_SHARE * run.getRawBytes()))) {
        return action;
      }
    }
    return null;
  }
}
