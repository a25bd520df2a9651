package io.rowshard.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import io.rowshard.protocol.cluster.ChangeFile;
import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.proto.ChangeManifest;
import io.rowshard.protocol.proto.ChangeSpan;
import io.rowshard.protocol.proto.ChangeStream;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.SourceProgress;
import io.rowshard.protocol.proto.StatePage;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.segment.RunFiles.WriteClass;
import io.rowshard.storage.change.ChangeFiles;
import io.rowshard.storage.memtable.ChangeJournal;
import io.rowshard.storage.memtable.Memtable;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The retained changes of one range: its change files, followed by the journals of its memtables. A
 * flush writes the journal's file before its run, and both enter the manifest together. Readers pin
 * nothing, so files leave by their age alone. Confined to the event loop.
 */
final class RangeChanges implements ChangeSource {
  private static final Logger LOG = LoggerFactory.getLogger(RangeChanges.class);

  /** A purge keeps its files until no reader has asked for them for this long, up to the limit. */
  private static final long PURGE_IDLE_NANOS = SECONDS.toNanos(5);

  private static final long MAX_PURGE_WAIT_NANOS = SECONDS.toNanos(60);

  /**
   * Files outlive the retention by this share of it. Without that, the file at which a reader
   * starts from the earliest position would already be due to be dropped.
   */
  private static final double RETENTION_MARGIN_SHARE = 1.0 / 8;

  /**
   * While the cluster stays full, the retention of a range's last file halves in each such time.
   */
  private static final long RETENTION_HALVING_NANOS = SECONDS.toNanos(3);

  private static final long NOT_FULL = Long.MAX_VALUE;

  private final RangeState state;
  private final ChangeFiles changeFiles;
  private final ChangeFileCompactor compactor;
  private final Runnable onFilesChanged;

  /** Oldest first. The list never changes. */
  private List<ChangeFile> files;

  private long floorPosition;

  /** The job of the running flush, until its file is installed. */
  private ChangeFiles.@Nullable Job flushJob;

  /** A purge must drop the files up to this position. */
  private long purgePosition;

  private long purgeDeadlineNanos;
  private long purgeDueNanos;

  /** Since when the cluster has been full while the range had files, or {@link #NOT_FULL}. */
  private long fullSinceNanos = NOT_FULL;

  RangeChanges(
      RangeState state,
      ChangeManifest manifest,
      CompactionScheduler scheduler,
      Runnable onFilesChanged) {
    this.state = state;
    this.onFilesChanged = onFilesChanged;
    EngineContext engine = state.engine;
    changeFiles =
        new ChangeFiles(
            engine.loop(), state.runContext.files(), engine.allocator(), engine.config().ioBytes());
    files = ChangeFile.listEntries(manifest);
    floorPosition = manifest.getFloorPosition();
    compactor = new ChangeFileCompactor(state, this, changeFiles, scheduler);
    compactor.handleFilesChange();
  }

  List<ChangeFile> getFiles() {
    return files;
  }

  @Override
  public long getFloorPosition() {
    long position =
        Math.max(floorPosition, state.clock.getTable().getChangeStream().getStartPosition());
    for (Memtable memtable : state.getMemtables()) {
      position = Math.max(position, memtable.getChangeFloorPosition());
    }
    return position;
  }

  @Override
  public long getEarliestPosition() {
    long retentionMillis = state.clock.getTable().getChangeStream().getRetentionMillis();
    return files.stream()
        .takeWhile(file -> isOlderThan(file, retentionMillis))
        .mapToLong(ChangeFile::lastPosition)
        .reduce(getFloorPosition(), Math::max);
  }

  @Override
  public boolean exceedsRetention(long timeMillis) {
    return isOlderThan(timeMillis, state.clock.getTable().getChangeStream().getRetentionMillis());
  }

  private boolean isOlderThan(ChangeFile file, long ageMillis) {
    return isOlderThan(file.timeMillis(), ageMillis);
  }

  private boolean isOlderThan(long timeMillis, long ageMillis) {
    return timeMillis
        < TableExpiry.computeChangeCutoffMillis(
            state.clock.getTable(), state.engine.clock().getExpiryTimeMillis(), ageMillis);
  }

  /** Unlike the cluster time, this stays at or above the expiry time after a setback. */
  private long readCellMillis() {
    state.clock.readMillis();
    return state.clock.getCellMillis();
  }

  @Override
  public long getLastPosition() {
    for (Memtable memtable : state.getMemtables()) {
      ChangeJournal journal = memtable.getJournal();
      if (journal != null) {
        return Math.max(journal.getLastPosition(), getFloorPosition());
      }
    }
    return Math.max(getFlushedPosition(), getFloorPosition());
  }

  @Override
  public long getCurrentPosition() {
    PositionAllocator positions = state.engine.positions();
    return positions.getTerms().findReaderPosition(getLastPosition(), positions.getLastPosition());
  }

  @Override
  public long findTermId(long position) {
    return state.engine.positions().getTerms().findTermId(position);
  }

  private long getFlushedPosition() {
    return files.isEmpty() ? floorPosition : files.get(files.size() - 1).lastPosition();
  }

  @Override
  public boolean hasChanges() {
    return !files.isEmpty()
        || state.getMemtables().stream().anyMatch(memtable -> memtable.getJournal() != null);
  }

  @Override
  public long getRetainedBytes() {
    return files.stream().mapToLong(file -> file.file().getLength()).sum();
  }

  @Override
  public CompletableFuture<Void> readChanges(ChangeRead read) {
    // The floor can pass a read while it waits for a file. Its next request then gets the error.
    if (read.isDone() || state.tasks.isClosed() || read.getPosition() < getFloorPosition()) {
      return completedFuture(null);
    }
    if (read.getPosition() < purgePosition) {
      postponePurge();
    }
    if (read.getPosition() < getFlushedPosition()) {
      ChangeFile file =
          files.stream()
              .filter(each -> each.lastPosition() > read.getPosition())
              .findFirst()
              .orElseThrow();
      // Only a reader that a flush has just overtaken is urgent.
      Priority priority =
          file.lastPosition() == getFlushedPosition() ? Priority.FOREGROUND : Priority.BACKGROUND;
      return changeFiles.readChanges(file, read, priority).thenCompose(unused -> readChanges(read));
    }
    for (Memtable memtable : Lists.reverse(state.getMemtables())) {
      ChangeJournal journal = memtable.getJournal();
      if (journal != null) {
        read.readJournal(journal);
      }
    }
    if (!read.isDone()) {
      read.skipToEnd();
    }
    return completedFuture(null);
  }

  @Override
  public long estimateStateBytes() {
    return StateScan.estimateBytes(state);
  }

  @Override
  public CompletableFuture<StatePage> readState(
      ChangeSpan span, SourceProgress.CopyPoint start, int byteLimit) {
    long maxEventTimeMillis = state.findMaxEventTimeMillis();
    return StateScan.readPage(
            state, span.getStartKey(), span.getEndKey(), start, byteLimit, /* isKeysOnly= */ false)
        .thenApply(page -> page.toBuilder().setMaxEventTimeMillis(maxEventTimeMillis).build());
  }

  /**
   * Writes the journal of the frozen {@code memtable}, if it has one. Failures are retried, so the
   * future fails only after {@link #close}. {@link #installFlush} must follow with the run.
   */
  CompletableFuture<Void> flushJournal(Memtable memtable, WriteClass writeClass) {
    ChangeJournal journal = memtable.getJournal();
    if (journal == null
        || journal.getLastPosition()
            <= Math.max(getFlushedPosition(), memtable.getChangeFloorPosition())) {
      return completedFuture(null);
    }
    CompletableFuture<Void> written = new CompletableFuture<>();
    startFlushAttempt(journal, writeClass, 0, written);
    return written;
  }

  private void startFlushAttempt(
      ChangeJournal journal,
      WriteClass writeClass,
      int failureCount,
      CompletableFuture<Void> written) {
    if (state.tasks.isClosed()) {
      written.completeExceptionally(state.tasks.describeClosure());
      return;
    }
    EventLoop loop = state.engine.loop();
    ChangeFiles.Job job = changeFiles.writeJournal(journal, readCellMillis(), writeClass);
    flushJob = job;
    loop.observe(
        job.getResult(),
        file -> written.complete(null),
        failure -> {
          job.close();
          flushJob = null;
          if (Integer.bitCount(failureCount + 1) == 1 && !state.tasks.isClosed()) {
            LOG.info(
                "Writing a change file of range {} failed: {}", state.rangeId, failure.toString());
          }
          loop.schedule(
              Flush.chooseRetryDelayNanos(state.engine, failureCount),
              () -> startFlushAttempt(journal, writeClass, failureCount + 1, written));
        });
  }

  /** Call this as the run of {@code memtable} replaces it, and then report the new manifest. */
  void installFlush(Memtable memtable) {
    if (memtable.getChangeFloorPosition() > floorPosition) {
      floorPosition = memtable.getChangeFloorPosition();
      files = files.stream().filter(file -> file.lastPosition() > floorPosition).toList();
      compactor.handleFilesChange();
    }
    ChangeFiles.Job job = flushJob;
    if (job != null) {
      flushJob = null;
      ChangeFile file = job.getResult().join();
      state.engine.metrics().changeFileBytes.increment((double) file.file().getLength());
      files = ImmutableList.<ChangeFile>builder().addAll(files).add(file).build();
      compactor.handleFilesChange();
      job.close();
    }
  }

  /** Replaces consecutive files with their concatenation. */
  void replaceFiles(List<ChangeFile> inputs, ChangeFile output) {
    int index = Lists.transform(files, ChangeFile::file).indexOf(inputs.get(0).file());
    setFiles(
        ImmutableList.<ChangeFile>builder()
            .addAll(files.subList(0, index))
            .add(output)
            .addAll(files.subList(index + inputs.size(), files.size()))
            .build());
  }

  /** See {@link RangeStore#moveFile}. */
  CompletableFuture<FileInfo> moveFile(long fileId, List<Integer> serverIds) {
    return files.stream()
        .filter(file -> file.file().getFileId() == fileId)
        .findFirst()
        .map(file -> compactor.moveFile(file, serverIds))
        .orElseGet(() -> FileCopy.refuseMove(fileId, "the range lacks it"));
  }

  private void setFiles(List<ChangeFile> newFiles) {
    files = newFiles;
    if (files.isEmpty()) {
      fullSinceNanos = NOT_FULL; // Such a range gets no maintenance, and misses the shortage's end.
    }
    compactor.handleFilesChange();
    onFilesChanged.run();
  }

  /** Drops the files that have expired or been purged, and some more if the disks are full. */
  void dropObsoleteFiles() {
    limitFileTimes();
    int count = countFilesForSpace();
    while (count < files.size() && isObsolete(files.get(count))) {
      count++;
    }
    if (count > 0) {
      floorPosition = files.get(count - 1).lastPosition();
      setFiles(List.copyOf(files.subList(count, files.size())));
    }
  }

  /**
   * Returns how many files a full cluster drops now. The last one goes by its age, so that the
   * oldest changes of all ranges go first, and a brief shortage keeps the newest.
   */
  private int countFilesForSpace() {
    if (!state.runContext.files().isClusterFull()) {
      fullSinceNanos = NOT_FULL;
      return 0;
    }
    long nowNanos = state.engine.loop().getMonotonicNanos();
    fullSinceNanos = Math.min(fullSinceNanos, nowNanos);
    long halvingCount =
        Math.min(Long.SIZE - 1, (nowNanos - fullSinceNanos) / RETENTION_HALVING_NANOS);
    long ageMillis = state.clock.getTable().getChangeStream().getRetentionMillis() >> halvingCount;
    return files.size() == 1 && isOlderThan(files.get(0), ageMillis) ? 1 : files.size() / 2;
  }

  /** A file from a period of wrong clocks would otherwise stay until their time. */
  private void limitFileTimes() {
    if (files.isEmpty()) {
      return;
    }
    long nowMillis = readCellMillis();
    if (files.stream()
        .anyMatch(file -> file.timeMillis() > nowMillis + RangeClock.MAX_RAISE_MILLIS)) {
      files =
          files.stream()
              .map(
                  file ->
                      new ChangeFile(
                          file.file(),
                          file.lastPosition(),
                          Math.min(file.timeMillis(), nowMillis),
                          file.indexBytes()))
              .toList();
    }
  }

  private boolean isObsolete(ChangeFile file) {
    TableInfo table = state.clock.getTable();
    ChangeStream stream = table.getChangeStream();
    return !table.hasChangeStream()
        || file.lastPosition() <= stream.getStartPosition()
        || isOlderThan(file, (long) (stream.getRetentionMillis() * (1 + RETENTION_MARGIN_SHARE)))
        || (file.lastPosition() <= purgePosition
            && state.engine.loop().getMonotonicNanos() >= purgeDueNanos);
  }

  /** Drops all present files once the active readers have passed them. */
  void startPurge() {
    purgePosition = getFlushedPosition();
    purgeDeadlineNanos = state.engine.loop().getMonotonicNanos() + MAX_PURGE_WAIT_NANOS;
    postponePurge();
    compactor.handleFilesChange();
  }

  private void postponePurge() {
    purgeDueNanos =
        Math.min(purgeDeadlineNanos, state.engine.loop().getMonotonicNanos() + PURGE_IDLE_NANOS);
  }

  /** Returns whether a file that the latest purge must drop is left. */
  boolean hasUnpurgedFiles() {
    return floorPosition < purgePosition;
  }

  boolean isPurgeComplete() {
    return !hasUnpurgedFiles() && !compactor.isCopyingDroppedFile();
  }

  /** A merged range has no file, and the higher of both floors. */
  void addToManifest(RangeManifest.Builder manifest) {
    long floor = Math.max(floorPosition, manifest.getChanges().getFloorPosition());
    if (!files.isEmpty() || floor > 0) {
      manifest.setChanges(ChangeFile.createManifest(files, floor));
    }
  }

  void close() {
    compactor.close();
    ChangeFiles.Job job = flushJob;
    if (job != null && job.getResult().isDone()) {
      flushJob = null;
      job.close();
    } else if (job != null) {
      job.cancel();
    }
  }
}
