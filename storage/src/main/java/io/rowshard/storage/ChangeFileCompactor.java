package io.rowshard.storage;

import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.rowshard.protocol.cluster.ChangeFile;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.segment.RunFiles;
import io.rowshard.segment.RunFiles.WriteClass;
import io.rowshard.storage.CompactionScheduler.Queue;
import io.rowshard.storage.change.ChangeFiles;
import io.rowshard.storage.change.ChangeMergePolicy;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops, repairs and merges the change files of one range, with one job at a time. A repair is the
 * concatenation of a single file. The scheduler knows the range only while it has such files.
 */
final class ChangeFileCompactor implements CompactionJobSource {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeFileCompactor.class);

  private record Task(Queue queue, List<ChangeFile> inputs) {}

  private final RangeState state;
  private final RangeChanges changes;
  private final ChangeFiles changeFiles;
  private final CompactionScheduler scheduler;

  /** By file, so that an unreadable one does not delay the repair of the others. */
  private final Map<FileInfo, RunFailures> failures = new LinkedHashMap<>();

  /** The files that need a repair, as of {@link #checkedHealthVersion}. */
  private List<ChangeFile> defectiveFiles = List.of();

  private OptionalLong checkedHealthVersion = OptionalLong.empty();
  private @Nullable Task dueTask;
  private ChangeFiles.@Nullable Job runningJob;
  private List<ChangeFile> runningInputs = List.of();
  private boolean isScheduled;

  ChangeFileCompactor(
      RangeState state,
      RangeChanges changes,
      ChangeFiles changeFiles,
      CompactionScheduler scheduler) {
    this.state = state;
    this.changes = changes;
    this.changeFiles = changeFiles;
    this.scheduler = scheduler;
  }

  void handleFilesChange() {
    checkedHealthVersion = OptionalLong.empty();
    dueTask = null;
    List<FileInfo> files = Lists.transform(changes.getFiles(), ChangeFile::file);
    failures.keySet().retainAll(files);
    if (runningJob != null
        && (!files.contains(runningInputs.get(0).file()) || isMergeBarred(runningInputs))) {
      runningJob.cancel();
    }
    setScheduled(!files.isEmpty());
  }

  /** A merge could join a file that a purge must drop to one that it keeps. */
  private boolean isMergeBarred(List<ChangeFile> inputs) {
    return inputs.size() > 1 && changes.hasUnpurgedFiles();
  }

  private void setScheduled(boolean isNeeded) {
    if (isNeeded && !isScheduled) {
      scheduler.add(this);
    } else if (!isNeeded && isScheduled) {
      scheduler.remove(this);
    }
    isScheduled = isNeeded;
  }

  @Override
  public void maintainRuns() {
    if (isScheduled) {
      changes.dropObsoleteFiles();
      findDueTask();
    }
  }

  private void findDueTask() {
    RunFiles files = state.runContext.files();
    OptionalLong healthVersion = OptionalLong.of(files.getHealthVersion());
    if (!healthVersion.equals(checkedHealthVersion) || !defectiveFiles.isEmpty()) {
      checkedHealthVersion = healthVersion;
      defectiveFiles =
          changes.getFiles().stream()
              .filter(file -> files.needsRepair(file.file()))
              .sorted(comparingInt(file -> files.getRedundancy(file.file())))
              .toList();
    }
    dueTask = runningJob == null ? chooseTask() : null;
    scheduler.setActive(
        this, isScheduled && (dueTask != null || runningJob != null || !defectiveFiles.isEmpty()));
  }

  private @Nullable Task chooseTask() {
    for (ChangeFile file : defectiveFiles) {
      if (!isBackingOff(file)) {
        boolean isDamaged = state.runContext.files().isDamaged(file.file());
        return new Task(isDamaged ? Queue.REPAIR : Queue.RACK_REPAIR, List.of(file));
      }
    }
    List<ChangeFile> inputs =
        ChangeMergePolicy.chooseInputs(changes.getFiles(), scheduler.getRunBudget());
    if (inputs.isEmpty() || isMergeBarred(inputs) || inputs.stream().anyMatch(this::isBackingOff)) {
      return null;
    }
    boolean isLarge = countBytes(inputs) > state.engine.config().getLargeMergeBytes();
    return new Task(isLarge ? Queue.LARGE_MERGE : Queue.SMALL_MERGE, inputs);
  }

  private boolean isBackingOff(ChangeFile file) {
    return state.engine.loop().getMonotonicNanos()
        < failures.getOrDefault(file.file(), RunFailures.NONE).retryAtNanos();
  }

  private static long countBytes(List<ChangeFile> files) {
    return files.stream().mapToLong(file -> file.file().getLength()).sum();
  }

  @Override
  public boolean hasDueJob(Queue queue) {
    return isScheduled
        && dueTask != null
        && dueTask.queue == queue
        && !state.runContext.files().isClusterFull();
  }

  /** The repair of a run with the same redundancy goes first. */
  @Override
  public int getJobPriority(Queue queue) {
    return queue == Queue.REPAIR
        ? -1 - state.runContext.files().getRedundancy(requireNonNull(dueTask).inputs.get(0).file())
        : changes.getFiles().size() - ChangeMergePolicy.MAX_FILE_COUNT;
  }

  @Override
  public void startJob(Queue queue, Runnable onEnd) {
    List<ChangeFile> inputs = requireNonNull(dueTask).inputs;
    WriteClass writeClass = queue == Queue.REPAIR ? WriteClass.REPAIR : WriteClass.MERGE;
    runJob(changeFiles.concatenateFiles(inputs, writeClass), inputs, onEnd);
  }

  /** See {@link RangeStore#moveFile}. */
  CompletableFuture<FileInfo> moveFile(ChangeFile input, List<Integer> serverIds) {
    RunFiles files = state.runContext.files();
    FileInfo file = input.file();
    if (!isScheduled || runningJob != null || isBackingOff(input) || scheduler.isRepairing()) {
      return FileCopy.refuseMove(file.getFileId(), "other jobs go first");
    }
    if (!files.canMove(file, serverIds)) {
      return FileCopy.refuseMove(file.getFileId(), "serverIds=" + serverIds + " are unsuitable");
    }
    ChangeFiles.Job job =
        changeFiles.moveFile(input, FileCopy.createMove(state.engine, files, file, serverIds));
    runJob(job, List.of(input), () -> {});
    return job.getResult().thenApply(ChangeFile::file);
  }

  private void runJob(ChangeFiles.Job job, List<ChangeFile> inputs, Runnable onEnd) {
    runningJob = job;
    runningInputs = inputs;
    findDueTask();
    state
        .engine
        .loop()
        .observe(
            job.getResult(),
            output -> {
              runningJob = null;
              state
                  .engine
                  .metrics()
                  .copiedChangeBytes
                  .increment((double) output.file().getLength());
              changes.replaceFiles(inputs, output);
              finishJob(job, onEnd);
            },
            failure -> {
              runningJob = null;
              LOG.info(
                  "Copying change files of range {} failed: {}", state.rangeId, failure.toString());
              for (ChangeFile input : inputs) {
                failures.put(
                    input.file(),
                    failures.getOrDefault(input.file(), RunFailures.NONE).addFailure(state.engine));
              }
              finishJob(job, onEnd);
            });
  }

  private void finishJob(ChangeFiles.Job job, Runnable onEnd) {
    job.close();
    runningInputs = List.of();
    if (isScheduled) {
      findDueTask();
    }
    onEnd.run();
  }

  /** Returns whether a job may still copy a file that has been dropped. */
  boolean isCopyingDroppedFile() {
    return runningJob != null && runningInputs.get(0).lastPosition() <= changes.getFloorPosition();
  }

  @Override
  public long getBacklogBytes() {
    return countBytes(dueTask == null ? runningInputs : dueTask.inputs);
  }

  @Override
  public int getRepairBacklogRunCount() {
    return defectiveFiles.size();
  }

  void close() {
    setScheduled(false);
    if (runningJob != null) {
      runningJob.cancel();
    }
  }
}
