package io.rowshard.storage;

import static io.rowshard.segment.RunFiles.Priority.BACKGROUND;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rowshard.protocol.proto.NamespaceStatistics;
import io.rowshard.protocol.proto.RunFooter;
import io.rowshard.protocol.proto.RunSample;
import io.rowshard.storage.compaction.GarbageEstimate;
import io.rowshard.storage.compaction.RowSample;
import io.rowshard.storage.compaction.SortedRun;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.run.KeyIntervals;
import io.rowshard.storage.run.Run;
import io.rowshard.storage.run.RunSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Describes one range's runs to the compaction policy, from their footers and samples. A run whose
 * footer it has not read counts as having neither garbage nor overlap, so it causes no merge.
 */
final class RunEstimator {
  private static final class Estimate {
    /** Null for a run before format version 4. */
    final @Nullable GarbageEstimate garbage;

    final double tombstoneShare;
    final double overlap;

    /** Null once the range has no run before format version 4. */
    @Nullable RowSample rows;

    Estimate(RunSample sample, NamespaceStatistics statistics, double overlap) {
      this.overlap = overlap;
      rows = new RowSample(sample, statistics.getEntryCount());
      garbage =
          sample.hasGarbage()
              ? new GarbageEstimate(sample.getGarbage(), statistics.getRawBytes())
              : null;
      tombstoneShare = garbage != null ? garbage.getTombstoneShare() : rows.getTombstoneShare();
    }

    void hideItemsOf(List<Estimate> olderEstimates) {
      List<GarbageEstimate> olderGarbage = new ArrayList<>(olderEstimates.size());
      for (Estimate older : olderEstimates) {
        if (garbage != null && older.garbage != null) {
          olderGarbage.add(older.garbage);
        } else if (rows != null && older.rows != null) {
          older.rows.compareWith(rows);
        }
      }
      if (garbage != null) {
        garbage.hideItemsOf(olderGarbage);
      }
    }

    double getHiddenShare() {
      return Math.max(
          garbage == null ? 0 : garbage.getHiddenShare(), rows == null ? 0 : rows.getHiddenShare());
    }
  }

  private final RangeState state;
  private final Runnable onChange;

  // No result depends on their iteration order.
  private final Map<Run, Estimate> estimates = new HashMap<>();
  private final Set<Run> loadingRuns = new HashSet<>();
  private final Set<Run> failedRuns = new HashSet<>();

  RunEstimator(RangeState state, Runnable onChange) {
    this.state = state;
    this.onChange = onChange;
  }

  boolean isComplete() {
    return estimates.size() == state.getRuns().size();
  }

  boolean isLoading() {
    return !loadingRuns.isEmpty();
  }

  /**
   * Starts to estimate up to {@code maxCount} further runs, newest first. Those that could not be
   * read are tried again after all others.
   */
  void loadEstimates(int maxCount) {
    List<Run> missingRuns =
        state.getRuns().reverse().stream()
            .filter(run -> !estimates.containsKey(run) && !loadingRuns.contains(run))
            .toList();
    if (failedRuns.containsAll(missingRuns)) {
      failedRuns.clear();
    }
    missingRuns.stream()
        .filter(run -> !failedRuns.contains(run))
        .limit(maxCount)
        .toList()
        .forEach(this::loadEstimate);
  }

  void loadEstimate(Run run) {
    if (estimates.containsKey(run) || !state.getRuns().contains(run) || !loadingRuns.add(run)) {
      return;
    }
    CompletableFuture<RunFooter> footerRead = run.loadFooter(BACKGROUND);
    CompletableFuture<Double> overlapRead = measureOverlap(run);
    CompletableFuture<Estimate> estimateRead =
        footerRead.thenCompose(
            footer ->
                run.loadSample(BACKGROUND)
                    .thenCombine(
                        overlapRead,
                        (sample, overlap) -> new Estimate(sample, footer.getRows(), overlap)));
    state
        .engine
        .loop()
        .observe(
            estimateRead,
            estimate -> {
              loadingRuns.remove(run);
              addEstimate(run, estimate);
              onChange.run();
            },
            failure -> {
              loadingRuns.remove(run);
              failedRuns.add(run);
              onChange.run();
            });
  }

  /** Skips the preceding sorted run if it can, because late rows overlap only that one. */
  private CompletableFuture<Double> measureOverlap(Run run) {
    List<List<Run>> sortedRuns = state.getSortedRuns();
    int index = 0;
    while (!sortedRuns.get(index).contains(run)) {
      index++;
    }
    if (index == 0) {
      return completedFuture(0.0);
    }
    List<Run> olderRuns = sortedRuns.get(Math.max(0, index - 2));
    // The files at equal positions of two sorted runs cover about the same keys.
    List<Run> ownRuns = sortedRuns.get(index);
    Run olderRun = olderRuns.get(ownRuns.indexOf(run) * olderRuns.size() / ownRuns.size());
    return run.loadIntervals(BACKGROUND)
        .thenCombine(olderRun.loadIntervals(BACKGROUND), KeyIntervals::measureOverlap)
        .exceptionally(failure -> 1.0);
  }

  private void addEstimate(Run run, Estimate estimate) {
    List<Run> runs = state.getRuns();
    int runIndex = runs.indexOf(run);
    if (runIndex < 0) {
      return;
    }
    List<Estimate> olderEstimates = new ArrayList<>();
    for (int index = 0; index < runs.size(); index++) {
      Estimate other = estimates.get(runs.get(index));
      if (other != null && index < runIndex) {
        olderEstimates.add(other);
      } else if (other != null) {
        other.hideItemsOf(List.of(estimate));
      }
    }
    estimate.hideItemsOf(olderEstimates);
    estimates.put(run, estimate);
    if (isComplete() && estimates.values().stream().allMatch(each -> each.garbage != null)) {
      estimates.values().forEach(each -> each.rows = null);
    }
  }

  void removeEstimates(List<Run> runs) {
    runs.forEach(estimates::remove);
    runs.forEach(failedRuns::remove);
  }

  /** Returns {@code run} as a sorted run of one file. */
  SortedRun describeRun(Run run, boolean isBusy) {
    long length = run.getInfo().getFile().getLength();
    long fileBytes = state.isMeasured(run) ? state.getStoredBytes(run) : length;
    RunFooter footer = run.peekFooter();
    RunSummary summary = run.getSummary();
    long maxRowMillis = summary.getMaxCellMillis(Namespace.ROW);
    long maxKeyMillis = summary.getMaxCellMillis(Namespace.IDEMPOTENCY_KEY);
    if (footer == null) {
      long rowMillis = summary.newestRowMillis();
      long keyMillis = summary.newestIdempotencyKeyMillis();
      return new SortedRun(
          /* fileCount= */ 1,
          fileBytes,
          new SortedRun.Entries(
              summary.hasRows() ? fileBytes : 0, maxRowMillis, rowMillis, maxRowMillis),
          new SortedRun.Entries(0, maxKeyMillis, keyMillis, maxKeyMillis),
          SortedRun.Garbage.NONE,
          0,
          isBusy);
    }
    double ownShare = Math.min(1, (double) fileBytes / length);
    SortedRun.Entries rows = describeEntries(footer.getRows(), maxRowMillis, ownShare);
    long allRowBytes = footer.getRows().getRawBytes();
    Estimate estimate = estimates.get(run);
    double hiddenShare = estimate == null ? 0 : estimate.getHiddenShare();
    double tombstoneShare = estimate == null ? 0 : estimate.tombstoneShare;
    return new SortedRun(
        /* fileCount= */ 1,
        fileBytes,
        rows,
        describeEntries(footer.getIdempotencyKeys(), maxKeyMillis, ownShare),
        new SortedRun.Garbage(
            (long) (Math.min(hiddenShare, ownShare) * allRowBytes),
            (long) (tombstoneShare * rows.rawBytes()),
            allRowBytes - rows.rawBytes()),
        estimate == null ? 0 : estimate.overlap,
        isBusy);
  }

  /** Format versions 1 and 2 have no oldest timestamp, so their entries expire all at once. */
  private static SortedRun.Entries describeEntries(
      NamespaceStatistics entries, long maxCellMillis, double share) {
    long oldestMillis = entries.getOldestTimestampMillis();
    long newestMillis = entries.getNewestTimestampMillis();
    return new SortedRun.Entries(
        (long) (share * entries.getRawBytes()),
        oldestMillis == RunSummary.NO_TIMESTAMP ? newestMillis : oldestMillis,
        newestMillis,
        maxCellMillis);
  }
}
