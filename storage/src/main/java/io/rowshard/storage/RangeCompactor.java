package io.rowshard.storage;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.segment.RunFiles;
import io.rowshard.segment.RunFiles.WriteClass;
import io.rowshard.storage.CompactionScheduler.Queue;
import io.rowshard.storage.RangeStore.PurgeState;
import io.rowshard.storage.compaction.Action;
import io.rowshard.storage.compaction.CompactionPolicy;
import io.rowshard.storage.compaction.RangeSummary;
import io.rowshard.storage.compaction.SortedRun;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.EntrySource;
import io.rowshard.storage.run.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the {@link CompactionPolicy} for one range, and keeps its runs fully replicated. The
 * {@link CompactionScheduler} decides when a job starts. A repair replaces single shards if it can.
 * Otherwise it is a compaction of one run, which also trims it to the range's bounds. A snapshot's
 * run is copied instead: the coordinator relies on its content never changing.
 */
final class RangeCompactor implements CompactionJobSource {

  private record Merge(
      Action.Kind kind, List<Run> inputs, boolean isReclamation, long estimatedOutputBytes) {}

  private static final Logger LOG = LoggerFactory.getLogger(RangeCompactor.class);

  private final RangeState state;
  private final StorageConfig config;
  private final CompactionScheduler scheduler;
  private final Runnable onRunsChanged;
  private final RepairBacklog repairs;
  private final PurgeProgress purge;
  private final RunEstimator estimator;
  private final List<Job> running = new ArrayList<>();

  /** The inputs of the running jobs. Not iterated. */
  private final Set<Run> inputRuns = new HashSet<>();

  /** Backoff is by run, so that an unreadable one does not hold up the rest of its range. */
  private final Map<Run, RunFailures> failures = new LinkedHashMap<>();

  /** The inputs of the last maintenance, if it found no work and none has arisen since. */
  private @Nullable MaintenanceInputs settledInputs;

  private @Nullable Merge dueMerge;
  private int overdueRunCount;
  private @Nullable CompletableFuture<Void> idle;
  private int measurementCount;
  private boolean isClosed;

  RangeCompactor(
      RangeState state, CompactionScheduler scheduler, Runnable onRunsChanged, Runnable onPurged) {
    this.state = state;
    this.scheduler = scheduler;
    this.onRunsChanged = onRunsChanged;
    repairs = new RepairBacklog(state);
    purge = new PurgeProgress(state, onPurged);
    config = state.engine.config();
    estimator = new RunEstimator(state, () -> state.engine.loop().execute(this::startDueJobs));
  }

  @Override
  public void maintainRuns() {
    MaintenanceInputs inputs =
        isClosed ? null : MaintenanceInputs.read(state, scheduler.getRunBudget());
    if (inputs != null && !inputs.equals(settledInputs)) {
      findDueWork();
      settledInputs = isSettled() ? inputs : null;
    }
  }

  private boolean isSettled() {
    return !hasWork()
        && !defersOptionalWork()
        && failures.isEmpty()
        && (state.isInSnapshot
            || (estimator.isComplete() && state.getRuns().stream().allMatch(state::isMeasured)));
  }

  private boolean hasWork() {
    return dueMerge != null || !running.isEmpty() || purge.isPending() || !repairs.isEmpty();
  }

  private void findDueWork() {
    repairs.findDamagedRuns();
    if (state.isInSnapshot) {
      updateDueMerge();
      return;
    }
    measureInheritedRuns();
    if (!defersOptionalWork()) {
      // One at a time, so that a failover does not read the footers of all its ranges at once.
      estimator.loadEstimates(1);
      findUncodedRun();
    }
    updateDueMerge();
  }

  /** Nothing is deferred once the range refuses writes for its merges, or a caller awaits them. */
  private boolean defersOptionalWork() {
    return scheduler.isCatchingUp() && getPressure() == 0 && idle == null;
  }

  /** Finds at most one, and none while a merge may be about to replace it. */
  private void findUncodedRun() {
    repairs.clearUncodedRuns();
    if (dueMerge != null || !running.isEmpty()) {
      return;
    }
    int closedCount = CompactionPolicy.countClosedRuns(summarizeRange(this::isBusy), config);
    List<List<Run>> sortedRuns = state.getSortedRuns();
    IntStream.range(0, sortedRuns.size())
        .filter(index -> index < closedCount || isLarge(sortedRuns.get(index)))
        .boxed()
        .flatMap(index -> sortedRuns.get(index).stream())
        .filter(run -> !isBusy(run) && state.runContext.files().canCode(run.getInfo().getFile()))
        .findFirst()
        .ifPresent(repairs::addUncodedRun);
  }

  void handleFlush(Run run) {
    if (!isClosed) {
      estimator.loadEstimate(run);
      startDueJobs();
    }
  }

  void trimInheritedRuns() {
    repairs.findUntrimmedRuns();
    startDueJobs();
  }

  void startPurge() {
    purge.startPurge();
    startDueJobs();
  }

  PurgeState getPurgeState() {
    List<Run> runs = purge.listUnpurgedRuns();
    if (runs.isEmpty()) {
      return PurgeState.COMPLETE;
    }
    return runs.stream().anyMatch(failures::containsKey) || state.runContext.files().isClusterFull()
        ? PurgeState.FAILING
        : PurgeState.RUNNING;
  }

  void measureInheritedRuns() {
    if (measurementCount > 0 || state.isInSnapshot) {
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

  private void startDueJobs() {
    updateDueMerge();
    scheduler.startDueJobs();
  }

  /** Drops the expired runs, and finds the next merge. */
  private void updateDueMerge() {
    int runCount = state.getRuns().size();
    if (state.runContext.files().isClusterFull() && !state.isInSnapshot) {
      forceStandbyExpiry();
    }
    Merge merge = chooseMerge();
    for (; merge != null && merge.kind == Action.Kind.DROP; merge = chooseMerge()) {
      replaceRuns(merge.inputs, List.of(), /* isPurge= */ false);
      state.engine.metrics().expiredRuns.increment(merge.inputs.size());
    }
    dueMerge = merge;
    // Slower writes would not help a merge that fails.
    overdueRunCount =
        merge == null
            ? 0
            : CompactionPolicy.countOverdueRuns(
                summarizeRange(run -> inputRuns.contains(run) || failures.containsKey(run)),
                config);
    if (hasWork()) {
      settledInputs = null;
    }
    scheduler.setActive(this, hasWork() && !isClosed);
    if (state.getRuns().size() < runCount) {
      onRunsChanged.run();
    }
    if (idle != null && (isClosed || isIdle())) {
      CompletableFuture<Void> completed = idle;
      idle = null;
      completed.complete(null);
    }
  }

  /**
   * A full cluster refuses the pages that advance a standby's cutoff, so nothing would free it. The
   * primary's expiry time applies instead, once it expires the rows of a further run.
   */
  private void forceStandbyExpiry() {
    Cutoffs current = state.clock.readRetentionCutoffs();
    Cutoffs mirrored =
        new Cutoffs(
            current.nowMillis(),
            state.clock.computeMirroredCutoffMillis(),
            current.idempotencyKeyMillis());
    if (RangeState.countExpiredRuns(state.getRuns(), mirrored)
        > RangeState.countExpiredRuns(state.getRuns(), current)) {
      state.clock.forceCutoff(mirrored.rowMillis());
    }
  }

  private boolean isIdle() {
    return dueMerge == null
        && !estimator.isLoading()
        && state.getRuns().stream().noneMatch(run -> isBusy(run) || isRetryDue(run));
  }

  private boolean isRetryDue(Run run) {
    return failures.containsKey(run) && repairs.containsRun(run);
  }

  private @Nullable Merge chooseMerge() {
    if (isClosed || state.isInSnapshot) {
      return null;
    }
    RangeSummary range = summarizeRange(this::isBusy);
    Action reclamation =
        state.runContext.files().isClusterFull()
            ? CompactionPolicy.chooseReclamation(range, config)
            : null;
    Action action =
        reclamation != null ? reclamation : CompactionPolicy.chooseAction(range, config);
    if (action == null) {
      return null;
    }
    return new Merge(
        action.kind(),
        state.getSortedRuns().subList(action.startIndex(), action.endIndex()).stream()
            .flatMap(List::stream)
            .toList(),
        reclamation != null,
        CompactionPolicy.estimateOutputBytes(range, action));
  }

  private RangeSummary summarizeRange(Predicate<Run> isBusy) {
    List<SortedRun> sortedRuns = new ArrayList<>();
    long olderMaxMillis = 0;
    for (List<Run> runs : state.getSortedRuns()) {
      SortedRun sortedRun = estimator.describeRun(runs.get(0), isBusy.test(runs.get(0)));
      for (Run run : runs.subList(1, runs.size())) {
        sortedRun = sortedRun.add(estimator.describeRun(run, isBusy.test(run)));
      }
      sortedRuns.add(sortedRun.deferRowExpiry(olderMaxMillis));
      olderMaxMillis = Math.max(olderMaxMillis, sortedRun.rows().maxCellMillis());
    }
    Cutoffs cutoffs = state.clock.readRetentionCutoffs();
    return new RangeSummary(
        state.rangeId,
        sortedRuns,
        !state.frozen.isEmpty() || state.active.getMemoryBytes() > 0,
        cutoffs.nowMillis(),
        cutoffs.rowMillis(),
        cutoffs.idempotencyKeyMillis(),
        state.clock.getTimeToLiveMillis(),
        scheduler.getRunBudget());
  }

  private void replaceRuns(List<Run> inputs, List<Run> outputs, boolean isPurge) {
    int outputEndIndex = state.getRuns().indexOf(inputs.get(0)) + outputs.size();
    state.replaceRuns(inputs, outputs);
    purge.handleReplacement(inputs, outputEndIndex, isPurge);
    estimator.removeEstimates(inputs);
    clearDueRepairs(inputs);
    dueMerge = null;
  }

  private void clearDueRepairs(List<Run> runs) {
    runs.forEach(failures::remove);
    repairs.removeRuns(runs);
  }

  /** Returns whether a job is rewriting {@code run}, or will try again later. */
  private boolean isBusy(Run run) {
    RunFailures failed = failures.get(run);
    return inputRuns.contains(run)
        || (failed != null && state.engine.loop().getMonotonicNanos() < failed.retryAtNanos());
  }

  /** Returns the inputs of this range's next job in {@code queue}, or none. */
  private List<Run> findDueInputs(Queue queue) {
    return switch (queue) {
      case PURGE -> {
        List<Run> runs = purge.listUnpurgedRuns();
        yield runs.stream().anyMatch(this::isBusy) ? List.of() : runs;
      }
      case REPAIR -> selectIdleRun(repairs.streamDamagedRuns());
      case RACK_REPAIR -> selectIdleRun(repairs.streamMisplacedRuns());
      case RELOCATION -> selectIdleRun(repairs.streamRelocations(dueMerge != null));
      case SMALL_MERGE, LARGE_MERGE, RECLAMATION ->
          dueMerge != null
                  && queue == chooseQueue(dueMerge)
                  && (dueMerge.isReclamation || !defersOptionalWork())
              ? dueMerge.inputs
              : List.of();
    };
  }

  private List<Run> selectIdleRun(Stream<Run> runs) {
    return runs.filter(run -> !isBusy(run)).limit(1).toList();
  }

  private Queue chooseQueue(Merge merge) {
    if (merge.isReclamation) {
      return Queue.RECLAMATION;
    }
    return isLarge(merge.inputs) ? Queue.LARGE_MERGE : Queue.SMALL_MERGE;
  }

  private boolean isLarge(List<Run> runs) {
    return state.getStoredBytes(runs) > config.getLargeMergeBytes();
  }

  @Override
  public boolean hasDueJob(Queue queue) {
    return !isClosed
        && !findDueInputs(queue).isEmpty()
        && (queue == Queue.RECLAMATION || !state.runContext.files().isClusterFull());
  }

  @Override
  public int getJobPriority(Queue queue) {
    return switch (queue) {
      case REPAIR -> -repairs.getRedundancy(findDueInputs(queue).get(0));
      case RECLAMATION -> -Ints.saturatedCast(requireNonNull(dueMerge).estimatedOutputBytes);
      case PURGE, SMALL_MERGE, LARGE_MERGE, RACK_REPAIR, RELOCATION -> state.getRuns().size();
    };
  }

  /** Returns 0 up to twice the least fan-in of overdue runs, rising to 1 at eight times. */
  double getPressure() {
    return Doubles.constrainToRange(((double) overdueRunCount / config.minFanIn() - 2) / 6, 0, 1);
  }

  @Override
  public int getRepairBacklogRunCount() {
    return repairs.countRepairs();
  }

  @Override
  public long getBacklogBytes() {
    long byteCount = dueMerge == null ? 0 : state.getStoredBytes(dueMerge.inputs);
    for (Job job : running) {
      byteCount += state.getStoredBytes(job.inputs);
    }
    return byteCount;
  }

  @Override
  public void startJob(Queue queue, Runnable onEnd) {
    List<Run> inputs = findDueInputs(queue);
    Job job =
        switch (queue) {
          case SMALL_MERGE, LARGE_MERGE, RECLAMATION ->
              createMerge(requireNonNull(dueMerge), onEnd);
          case REPAIR, RACK_REPAIR, RELOCATION -> createRepair(inputs.get(0), queue, onEnd);
          case PURGE -> new Purge(inputs, onEnd);
        };
    runJob(job, inputs, onEnd);
  }

  /** Starts the repair or relocation of {@code run}, which no job is using. */
  void startRepair(Run run, Queue queue, Runnable onEnd) {
    runJob(createRepair(run, queue, onEnd), List.of(run), onEnd);
  }

  /** See {@link RangeStore#moveFile}. The coordinator limits the concurrent moves. */
  CompletableFuture<FileInfo> moveRun(Run run, List<Integer> serverIds) {
    RunFiles files = state.runContext.files();
    FileInfo file = run.getInfo().getFile();
    List<Run> inputs = List.of(run);
    boolean isTrim = serverIds.isEmpty();
    if (isClosed
        || inputRuns.contains(run)
        || failures.containsKey(run)
        || scheduler.isRepairing()) {
      return FileCopy.refuseMove(file.getFileId(), "other jobs go first");
    }
    if (purge.isPending() || (dueMerge != null && dueMerge.inputs.contains(run))) {
      return FileCopy.refuseMove(file.getFileId(), "a merge or purge will replace it");
    }
    if (isTrim ? state.isInSnapshot || files.isClusterFull() : !files.canMove(file, serverIds)) {
      return FileCopy.refuseMove(file.getFileId(), "serverIds=" + serverIds + " are unsuitable");
    }
    CompletableFuture<FileInfo> result = new CompletableFuture<>();
    Runnable onEnd =
        () -> {
          failures.remove(run); // A failed move must not delay a merge, or count against a purge.
          // The range may have dropped the run as expired since the job's end.
          if (!run.getInfo().getFile().equals(file)) {
            result.complete(run.getInfo().getFile());
          } else if (isTrim && !state.getRuns().contains(run)) {
            result.complete(FileInfo.getDefaultInstance());
          } else {
            result.completeExceptionally(
                new IOException("the move of fileId=" + file.getFileId() + " failed"));
          }
          state.engine.loop().execute(scheduler::startDueJobs);
        };
    runJob(
        isTrim
            ? new Compaction(
                inputs, chooseWriteClass(inputs), state.engine.metrics().compaction, onEnd)
            : new ShardRepairJob(
                run, FileCopy.createMove(state.engine, files, file, serverIds), onEnd),
        inputs,
        onEnd);
    return result;
  }

  private void runJob(@Nullable Job job, List<Run> inputs, Runnable onEnd) {
    if (job == null) {
      clearDueRepairs(inputs);
      onEnd.run();
      return;
    }
    running.add(job);
    inputRuns.addAll(inputs);
    job.start();
  }

  private Job createMerge(Merge merge, Runnable onEnd) {
    StorageMetrics metrics = state.engine.metrics();
    metrics.countMerge(merge.kind);
    if (merge.isReclamation) {
      return new Compaction(merge.inputs, WriteClass.RECLAMATION, metrics.compaction, onEnd);
    }
    WriteClass writeClass =
        merge.kind == Action.Kind.WINDOW ? WriteClass.CODED : chooseWriteClass(merge.inputs);
    return new Compaction(merge.inputs, writeClass, metrics.compaction, onEnd);
  }

  private WriteClass chooseWriteClass(List<Run> inputs) {
    boolean isCold =
        isLarge(inputs)
            || inputs.stream().anyMatch(run -> Replicas.isCoded(run.getInfo().getFile()));
    return isCold ? WriteClass.CODED : WriteClass.MERGE;
  }

  /** Returns null if the cause has ended since the last maintenance. */
  private @Nullable Job createRepair(Run run, Queue queue, Runnable onEnd) {
    RunFiles files = state.runContext.files();
    FileInfo file = run.getInfo().getFile();
    StorageMetrics metrics = state.engine.metrics();
    if (queue != Queue.REPAIR && repairs.isUncoded(run) && files.canCode(file)) {
      return new Compaction(List.of(run), WriteClass.CODED, metrics.compaction, onEnd);
    }
    if (queue != Queue.REPAIR && repairs.isUntrimmed(run)) {
      return new Compaction(List.of(run), WriteClass.MERGE, metrics.compaction, onEnd);
    }
    if (!files.needsRepair(file)) {
      return null;
    }
    RunFiles.ShardRepair repair = files.createShardRepair(file);
    WriteClass writeClass = queue == Queue.REPAIR ? WriteClass.REPAIR : WriteClass.MERGE;
    if (repair == null && state.isInSnapshot) {
      repair = new FileCopy(state.engine, files, file, writeClass);
    }
    return repair != null
        ? new ShardRepairJob(run, repair, onEnd)
        : new Compaction(List.of(run), writeClass, metrics.repair, onEnd);
  }

  private void recordFailure(Run run) {
    failures.put(run, failures.getOrDefault(run, RunFailures.NONE).addFailure(state.engine));
  }

  CompletableFuture<Void> awaitIdle() {
    if (idle == null) {
      idle = new CompletableFuture<>();
    }
    CompletableFuture<Void> result = idle.copy();
    if (!isClosed) {
      estimator.loadEstimates(Integer.MAX_VALUE);
    }
    startDueJobs();
    return result;
  }

  void close() {
    isClosed = true;
    running.forEach(Job::cancel);
    updateDueMerge();
  }

  /** Work on consecutive runs, which no other job may use meanwhile. */
  private abstract class Job {
    final List<Run> inputs;
    private final Runnable onEnd;

    Job(List<Run> inputs, Runnable onEnd) {
      this.inputs = inputs;
      this.onEnd = onEnd;
    }

    abstract void start();

    /** Makes the job fail soon. */
    abstract void cancel();

    void handleFailure(IOException failure) {
      if (!isClosed) {
        LOG.info("Rewriting runs of range {} failed: {}", state.rangeId, failure.toString());
        inputs.forEach(RangeCompactor.this::recordFailure);
      }
      finishJob();
    }

    void finishJob() {
      running.remove(this);
      inputs.forEach(inputRuns::remove);
      updateDueMerge();
      onEnd.run();
    }
  }

  /**
   * Replaces the file of one run with one of the same content. The run keeps its cached content.
   */
  private final class ShardRepairJob extends Job {
    private final RunFiles.ShardRepair repair;

    ShardRepairJob(Run run, RunFiles.ShardRepair repair, Runnable onEnd) {
      super(List.of(run), onEnd);
      this.repair = repair;
    }

    @Override
    void start() {
      updateDueMerge();
      state
          .engine
          .loop()
          .observe(
              repair.start(),
              this::installFile,
              failure -> {
                repair.close();
                handleFailure(failure);
              });
    }

    @Override
    void cancel() {
      repair.close();
    }

    private void installFile(FileInfo file) {
      if (!isClosed) {
        inputs.get(0).replaceFile(file);
        clearDueRepairs(inputs);
        onRunsChanged.run();
      }
      repair.close();
      finishJob();
    }
  }

  /** Replaces consecutive runs with new ones. */
  private class Compaction extends Job implements RunWriteJob.Plan {
    private final RunWriteJob job;
    private final RunFiles.Priority readPriority;

    Compaction(
        List<Run> inputs,
        WriteClass writeClass,
        StorageMetrics.JobCounters counters,
        Runnable onEnd) {
      super(inputs, onEnd);
      readPriority =
          writeClass == WriteClass.REPAIR ? RunFiles.Priority.REPAIR : RunFiles.Priority.BACKGROUND;
      job =
          new RunWriteJob(
              state,
              this,
              writeClass,
              state.getRuns().subList(0, state.getRuns().indexOf(inputs.get(0))),
              counters,
              this::installOutputs,
              this::handleFailure);
    }

    @Override
    void start() {
      Run newestInput = inputs.get(inputs.size() - 1);
      boolean hasCheckpoint = newestInput.equals(state.getRuns().reverse().get(0));
      updateDueMerge();
      job.start(
          hasCheckpoint ? newestInput.readCheckpoint(readPriority) : completedFuture(Bytes.EMPTY));
    }

    @Override
    void cancel() {
      job.cancel();
    }

    private void installOutputs(List<Run> outputs) {
      replaceRuns(inputs, outputs, isPurge());
      if (isPurge()) {
        state.retainedMarkerMillis = job.getNewestMarkerMillis();
      }
      outputs.forEach(estimator::loadEstimate);
      onRunsChanged.run();
      finishJob();
    }

    @Override
    public List<EntrySource> openSources(Namespace namespace, byte[] startKey, Cutoffs cutoffs) {
      boolean isRow = namespace == Namespace.ROW;
      byte[] lowerBound = namespace.getLowerBound(state.startKey);
      byte[] start = Arrays.compareUnsigned(startKey, lowerBound) > 0 ? startKey : lowerBound;
      byte[] end = namespace.getUpperBound(isRow ? state.endKey : Bytes.EMPTY);
      int fetchBytes = config.getMergeFetchBytes(inputs.size());
      return RangeState.selectLiveRuns(inputs, namespace, cutoffs).stream()
          .map(run -> run.openSource(start, end, fetchBytes, fetchBytes, readPriority))
          .toList();
    }

    @Override
    public boolean shouldCache(EntryKey key) {
      return inputs.stream().anyMatch(run -> run.isCached(key));
    }

    @Override
    public boolean isContinuation() {
      return inputs.get(0).getInfo().getContinuation();
    }
  }

  /** Replaces the oldest runs, and leaves nothing of a row that has no cell. */
  private final class Purge extends Compaction {
    Purge(List<Run> inputs, Runnable onEnd) {
      super(inputs, chooseWriteClass(inputs), state.engine.metrics().compaction, onEnd);
    }

    @Override
    public boolean isPurge() {
      return true;
    }
  }
}
