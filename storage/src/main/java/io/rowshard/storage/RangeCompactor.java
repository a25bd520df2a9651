package io.rowshard.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Doubles;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.ExponentialBackoff;
import io.rowshard.segment.RunFiles;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.EntrySource;
import io.rowshard.storage.entry.VersionMerger;
import io.rowshard.storage.run.Run;
import io.rowshard.storage.run.RunSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one range's runs few, unexpired and fully replicated. It works out what is due, and the
 * {@link CompactionScheduler} decides when it starts. A repair is a compaction of one run, which
 * also verifies it and trims it to the range's bounds.
 */
final class RangeCompactor {
  /** The failed jobs that had one run as an input. */
  private record Failures(int count, long retryAtNanos) {}

  private static final Logger LOG = LoggerFactory.getLogger(RangeCompactor.class);
  private static final int MAX_BACKOFF_DOUBLINGS = 5;

  private final RangeState state;
  private final CompactionScheduler scheduler;
  private final Runnable onRunsChanged;
  private final List<Compaction> running = new ArrayList<>();

  /** Backoff is by run, so that an unreadable one does not hold up the rest of its range. */
  private final Map<Run, Failures> failures = new LinkedHashMap<>();

  /** The inputs of the next compaction, or none. */
  private List<Run> dueInputs = List.of();

  private final List<Run> damagedRuns = new ArrayList<>();
  private @Nullable CompletableFuture<Void> idle;
  private int measurementCount;
  private boolean isClosed;

  RangeCompactor(RangeState state, CompactionScheduler scheduler, Runnable onRunsChanged) {
    this.state = state;
    this.scheduler = scheduler;
    this.onRunsChanged = onRunsChanged;
  }

  /** Does the periodic checks, which depend on time or on other servers. */
  void maintainRuns() {
    dropExpiredRuns();
    if (isClosed) {
      return;
    }
    RunFiles files = state.runContext.files();
    damagedRuns.clear();
    for (Run run : state.getRuns()) {
      if (files.needsRepair(run.getInfo().getFile())) {
        damagedRuns.add(run);
      }
    }
    measureInheritedRuns();
    updateDueInputs();
  }

  /**
   * Drops each expired run that hides nothing, except the newest, which holds the checkpoint. An
   * older run that stays must have no rows, or else it needs this one's record of the cutoff.
   */
  private void dropExpiredRuns() {
    Cutoffs cutoffs = state.clock.readCutoffs();
    List<Run> runs = state.getRuns();
    for (int index = 0; index < runs.size() - 1; index++) {
      Run run = runs.get(index);
      RunSummary summary = run.getSummary();
      if (!isInput(run)
          && !summary.hasLiveEntries(Namespace.ROW, cutoffs)
          && !summary.hasLiveEntries(Namespace.IDEMPOTENCY_KEY, cutoffs)) {
        state.replaceRuns(List.of(run), List.of());
        state.engine.metrics().expiredRuns.increment();
      } else if (summary.hasRows()) {
        break;
      }
    }
    if (state.getRuns().size() < runs.size()) {
      dueInputs = List.of();
      onRunsChanged.run();
    }
  }

  void measureInheritedRuns() {
    if (measurementCount > 0) {
      return;
    }
    for (Run run : state.getRuns()) {
      if (state.isMeasured(run)) {
        continue;
      }
      measurementCount++;
      state
          .engine
          .loop()
          .observe(
              KeyDistribution.measureBytes(state, run),
              byteCount -> {
                measurementCount--;
                state.setInheritedBytes(run, byteCount);
              },
              failure -> measurementCount--); // The next maintenance tries again.
    }
  }

  void updateDueInputs() {
    failures.keySet().retainAll(state.getRuns());
    damagedRuns.retainAll(state.getRuns());
    dueInputs = isClosed ? List.of() : findDueInputs();
    boolean hasWork =
        !dueInputs.isEmpty()
            || !running.isEmpty()
            || !damagedRuns.isEmpty()
            || getRunCount() > state.engine.config().maxRunCount();
    scheduler.setActive(this, hasWork && !isClosed);
    if (idle != null
        && (isClosed
            || (dueInputs.isEmpty() && state.getRuns().stream().noneMatch(this::isBusy)))) {
      CompletableFuture<Void> completed = idle;
      idle = null;
      completed.complete(null);
    }
  }

  private List<Run> findDueInputs() {
    Cutoffs cutoffs = state.clock.readCutoffs();
    long halfTimeToLiveMillis = state.clock.getTimeToLiveMillis() / 2;
    List<Run> runs = state.getRuns();
    List<TieringPolicy.Candidate> candidates = new ArrayList<>(runs.size());
    for (Run run : runs) {
      RunSummary summary = run.getSummary();
      if (!isBusy(run) && holdsOnlyExpiredRows(run, cutoffs)) {
        return List.of(run);
      }
      boolean expiresSoon =
          halfTimeToLiveMillis > 0
              && summary.hasRows()
              && summary.newestRowMillis() < cutoffs.nowMillis() - halfTimeToLiveMillis;
      long byteCount =
          state.isMeasured(run) ? state.getStoredBytes(run) : run.getInfo().getFile().getLength();
      candidates.add(new TieringPolicy.Candidate(byteCount, isBusy(run), expiresSoon));
    }
    TieringPolicy.Window window = TieringPolicy.chooseWindow(candidates, state.engine.config());
    return window == null ? List.of() : runs.subList(window.startIndex(), window.endIndex());
  }

  /**
   * Returns whether expired entries waste space in a run that cannot be dropped, because it has the
   * checkpoint or idempotency keys. Rewriting it reads only those.
   */
  private boolean holdsOnlyExpiredRows(Run run, Cutoffs cutoffs) {
    RunSummary summary = run.getSummary();
    if (summary.hasLiveEntries(Namespace.ROW, cutoffs)) {
      return false;
    }
    return summary.hasLiveEntries(Namespace.IDEMPOTENCY_KEY, cutoffs)
        ? summary.hasRows()
        : isNewest(run) && summary.hasEntries();
  }

  private boolean isNewest(Run run) {
    return state.getRuns().reverse().get(0).equals(run);
  }

  /** Returns whether a job is rewriting {@code run}, or will try again later. */
  private boolean isBusy(Run run) {
    Failures failed = failures.get(run);
    return isInput(run)
        || (failed != null && state.engine.loop().getMonotonicNanos() < failed.retryAtNanos);
  }

  private boolean isInput(Run run) {
    for (Compaction compaction : running) {
      if (compaction.inputs.contains(run)) {
        return true;
      }
    }
    return false;
  }

  private boolean canStart() {
    return !isClosed && !state.runContext.files().isClusterFull();
  }

  boolean hasDueCompaction() {
    return !dueInputs.isEmpty() && canStart();
  }

  boolean hasDueRepair() {
    return !damagedRuns.isEmpty() && !findRepairableRuns().isEmpty() && canStart();
  }

  private List<Run> findRepairableRuns() {
    return damagedRuns.stream()
        .filter(run -> !isBusy(run) && state.getRuns().contains(run))
        .toList();
  }

  /** Returns the number of runs, less those that slowing writes would not help to compact. */
  int getRunCount() {
    return state.getRuns().size() - failures.size();
  }

  /** Returns 0 up to the maximum run count, rising to 1 at three times as many. */
  double getPressure() {
    int maxRunCount = state.engine.config().maxRunCount();
    return Doubles.constrainToRange((getRunCount() - maxRunCount) / (2.0 * maxRunCount), 0, 1);
  }

  int getDamagedRunCount() {
    return damagedRuns.size();
  }

  long getBacklogBytes() {
    long byteCount = state.getStoredBytes(dueInputs);
    for (Compaction compaction : running) {
      byteCount += state.getStoredBytes(compaction.inputs);
    }
    return byteCount;
  }

  void startCompaction(LongUnaryOperator throttle, Runnable onEnd) {
    // A merge that waited for many more flushes shows that ingest exceeds the budget.
    boolean isOverdue = dueInputs.size() > state.engine.config().compactionFanIn() * 3 / 2;
    start(
        new Compaction(
            dueInputs,
            state.engine.metrics().compaction,
            isOverdue ? byteCount -> 0 : throttle,
            onEnd));
  }

  void startRepair(LongUnaryOperator throttle, Runnable onEnd) {
    Run run = findRepairableRuns().get(0);
    start(new Compaction(List.of(run), state.engine.metrics().repair, throttle, onEnd));
  }

  private void start(Compaction compaction) {
    running.add(compaction);
    updateDueInputs();
    Run newestInput = compaction.inputs.get(compaction.inputs.size() - 1);
    compaction.job.start(
        isNewest(newestInput)
            ? newestInput.readCheckpoint(RunFiles.Priority.BACKGROUND)
            : completedFuture(Bytes.EMPTY));
  }

  private void recordFailure(Run run) {
    int count = failures.getOrDefault(run, new Failures(0, 0)).count;
    long baseNanos = state.engine.config().maintenanceIntervalNanos() / 2;
    long delayNanos =
        ExponentialBackoff.withMaxDoublings(baseNanos, MAX_BACKOFF_DOUBLINGS).getDelayNanos(count);
    failures.put(
        run, new Failures(count + 1, state.engine.loop().getMonotonicNanos() + delayNanos));
  }

  CompletableFuture<Void> awaitIdle() {
    if (idle == null) {
      idle = new CompletableFuture<>();
    }
    CompletableFuture<Void> result = idle.copy();
    if (!isClosed) {
      dropExpiredRuns();
    }
    updateDueInputs();
    scheduler.startDueJobs();
    return result;
  }

  void close() {
    isClosed = true;
    running.forEach(compaction -> compaction.job.cancel());
    updateDueInputs();
  }

  /** One job that replaces consecutive runs with one. */
  private final class Compaction implements RunWriteJob.Plan {
    private final List<Run> inputs;
    private final LongUnaryOperator throttle;
    private final Runnable onEnd;
    private final RunWriteJob job;

    Compaction(
        List<Run> inputs,
        StorageMetrics.JobCounters counters,
        LongUnaryOperator throttle,
        Runnable onEnd) {
      this.inputs = inputs;
      this.throttle = throttle;
      this.onEnd = onEnd;
      boolean includesOldest = inputs.get(0).equals(state.getRuns().get(0));
      job =
          new RunWriteJob(
              state,
              this,
              EventLoop.Pool.COMPACTION,
              includesOldest ? VersionMerger.Mode.COMPLETE : VersionMerger.Mode.PARTIAL,
              counters,
              this::installOutput,
              this::handleFailure);
    }

    private void installOutput(Run output) {
      state.replaceRuns(inputs, List.of(output));
      running.remove(this);
      dueInputs = List.of();
      onRunsChanged.run();
      finishCompaction();
    }

    private void handleFailure(IOException failure) {
      if (!isClosed) {
        LOG.info("Rewriting runs of range {} failed: {}", state.rangeId, failure.toString());
        inputs.forEach(RangeCompactor.this::recordFailure);
      }
      running.remove(this);
      finishCompaction();
    }

    private void finishCompaction() {
      updateDueInputs();
      onEnd.run();
    }

    @Override
    public List<EntrySource> openSources(Namespace namespace, Cutoffs cutoffs) {
      byte[] start = namespace.getLowerBound(state.startKey);
      byte[] end = namespace.getUpperBound(namespace == Namespace.ROW ? state.endKey : Bytes.EMPTY);
      int fetchBytes = state.engine.config().ioBytes() / 2;
      return RangeState.selectLiveRuns(inputs, namespace, cutoffs).stream()
          .map(
              run ->
                  run.openSource(start, end, fetchBytes, fetchBytes, RunFiles.Priority.BACKGROUND))
          .toList();
    }

    @Override
    public boolean shouldCache(EntryKey key) {
      return inputs.stream().anyMatch(run -> run.isCached(key));
    }

    @Override
    public long getDelayNanos(long byteCount) {
      return throttle.applyAsLong(byteCount);
    }
  }
}
