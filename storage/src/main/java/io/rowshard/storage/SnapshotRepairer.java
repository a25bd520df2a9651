package io.rowshard.storage;

import static java.util.Objects.requireNonNull;

import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.segment.RunFiles;
import io.rowshard.storage.CompactionScheduler.Queue;
import io.rowshard.storage.run.Run;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the runs of a snapshot's range fully replicated. It holds only their packed manifest, and
 * opens them for the duration of one repair, so the scheduler's concurrency limits the open runs.
 */
final class SnapshotRepairer implements CompactionJobSource {
  private static final int NO_RUN = -1;

  private final EngineContext engine;
  private final RunFiles files;
  private final CompactionScheduler scheduler;
  private final Function<RangeManifest, RangeState> stateOpener;
  private final Runnable onRunsChanged;

  /** Backoff is by run, so that an unreadable one does not hold up the others. Not iterated. */
  private final Map<Long, RunFailures> failuresByFileId = new HashMap<>();

  // Both cover the time since takeDiscardedFiles.
  private final List<Long> addedFileIds = new ArrayList<>(0);
  private final List<FileInfo> discardedFiles = new ArrayList<>(0);

  private RangeManifest manifest;
  private long checkedHealthVersion = Long.MIN_VALUE;
  private int runCount;
  private int backlogRunCount;

  /** The damaged run with the least redundancy, among those that are not backing off. */
  private int damagedRunIndex = NO_RUN;

  private int damagedRunRedundancy;
  private int misplacedRunIndex = NO_RUN;

  /** Null unless a job is running. */
  private @Nullable RangeCompactor compactor;

  private @Nullable CompletableFuture<Void> idle;
  private boolean isClosed;

  SnapshotRepairer(
      EngineContext engine,
      RunFiles files,
      CompactionScheduler scheduler,
      RangeManifest manifest,
      Function<RangeManifest, RangeState> stateOpener,
      Runnable onRunsChanged) {
    this.engine = engine;
    this.files = files;
    this.scheduler = scheduler;
    this.manifest = manifest;
    this.stateOpener = stateOpener;
    this.onRunsChanged = onRunsChanged;
    scheduler.add(this);
  }

  List<RunInfo> getRuns() {
    return Manifests.listRuns(manifest);
  }

  List<FileInfo> takeDiscardedFiles() {
    List<FileInfo> result = List.copyOf(discardedFiles);
    discardedFiles.clear();
    addedFileIds.clear();
    return result;
  }

  @Override
  public void maintainRuns() {
    if (!isClosed && (backlogRunCount > 0 || files.getHealthVersion() != checkedHealthVersion)) {
      findDueRepairs();
    }
  }

  private void findDueRepairs() {
    checkedHealthVersion = files.getHealthVersion();
    List<FileInfo> runFiles = Manifests.listRunFiles(manifest);
    runCount = runFiles.size();
    backlogRunCount = 0;
    damagedRunIndex = NO_RUN;
    damagedRunRedundancy = Integer.MAX_VALUE;
    misplacedRunIndex = NO_RUN;
    for (int index = 0; index < runCount; index++) {
      FileInfo file = runFiles.get(index);
      if (!files.needsRepair(file)) {
        failuresByFileId.remove(file.getFileId());
        continue;
      }
      backlogRunCount++;
      if (engine.loop().getMonotonicNanos() < getFailures(file).retryAtNanos()) {
        continue;
      }
      if (!files.isDamaged(file)) {
        misplacedRunIndex = index;
      } else if (files.getRedundancy(file) < damagedRunRedundancy) {
        damagedRunIndex = index;
        damagedRunRedundancy = files.getRedundancy(file);
      }
    }
    setActive(backlogRunCount > 0 || compactor != null);
  }

  private RunFailures getFailures(FileInfo file) {
    return failuresByFileId.getOrDefault(file.getFileId(), RunFailures.NONE);
  }

  private void setActive(boolean isActive) {
    scheduler.setActive(this, isActive);
    if (!isActive && idle != null) {
      CompletableFuture<Void> completed = idle;
      idle = null;
      completed.complete(null);
    }
  }

  private int getDueRunIndex(Queue queue) {
    return switch (queue) {
      case REPAIR -> damagedRunIndex;
      case RACK_REPAIR -> misplacedRunIndex;
      case PURGE, SMALL_MERGE, LARGE_MERGE, RELOCATION, RECLAMATION -> NO_RUN;
    };
  }

  @Override
  public boolean hasDueJob(Queue queue) {
    return compactor == null && getDueRunIndex(queue) != NO_RUN && !files.isClusterFull();
  }

  @Override
  public int getJobPriority(Queue queue) {
    return queue == Queue.REPAIR ? -damagedRunRedundancy : runCount;
  }

  @Override
  public void startJob(Queue queue, Runnable onEnd) {
    RangeState state = stateOpener.apply(manifest);
    Run run = state.getRuns().get(getDueRunIndex(queue));
    FileInfo input = run.getInfo().getFile();
    compactor = new RangeCompactor(state, scheduler, () -> packRuns(state), () -> {});
    compactor.startRepair(
        run,
        queue,
        () -> {
          finishJob(state, input);
          onEnd.run();
        });
  }

  /** See {@link RangeStore#moveFile}. */
  CompletableFuture<FileInfo> moveFile(long fileId, List<Integer> serverIds) {
    if (isClosed || compactor != null) {
      return FileCopy.refuseMove(fileId, "other jobs go first");
    }
    RangeState state = stateOpener.apply(manifest);
    Run run = state.findRun(fileId);
    compactor = new RangeCompactor(state, scheduler, () -> packRuns(state), () -> {});
    return (run == null
            ? FileCopy.refuseMove(fileId, "the range lacks it")
            : compactor.moveRun(run, serverIds))
        .whenComplete((copy, failure) -> closeRuns(state));
  }

  private void packRuns(RangeState state) {
    RangeManifest previous = manifest;
    manifest =
        Manifests.createManifest(state.getRuns().stream().map(Run::getInfo).toList()).build();
    Manifests.subtractRunFiles(previous, manifest).stream()
        .filter(file -> addedFileIds.contains(file.getFileId()))
        .forEach(discardedFiles::add);
    Manifests.subtractRunFiles(manifest, previous)
        .forEach(file -> addedFileIds.add(file.getFileId()));
    onRunsChanged.run();
  }

  private void finishJob(RangeState state, FileInfo input) {
    if (Manifests.listRunFiles(manifest).contains(input)) {
      failuresByFileId.put(input.getFileId(), getFailures(input).addFailure(engine));
    } else {
      failuresByFileId.remove(input.getFileId());
    }
    closeRuns(state);
  }

  private void closeRuns(RangeState state) {
    state.tasks.close();
    state.getRuns().forEach(Run::evictFromCache);
    requireNonNull(compactor).close();
    compactor = null;
    if (!isClosed) {
      findDueRepairs();
    }
  }

  /** The running job's compactor reports its own bytes. */
  @Override
  public long getBacklogBytes() {
    return 0;
  }

  @Override
  public int getRepairBacklogRunCount() {
    return backlogRunCount;
  }

  CompletableFuture<Void> awaitIdle() {
    if (isClosed || (backlogRunCount == 0 && compactor == null)) {
      return CompletableFuture.completedFuture(null);
    }
    if (idle == null) {
      idle = new CompletableFuture<>();
    }
    return idle.copy();
  }

  void close() {
    isClosed = true;
    scheduler.remove(this);
    if (compactor != null) {
      compactor.close();
    }
    setActive(false);
  }
}
