package io.rowshard.coordinator.placement;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import io.rowshard.coordinator.metadata.FileReferences;
import io.rowshard.coordinator.metadata.ManifestSnapshot;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.runtime.EventLoop;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Keeps a run that snapshot ranges share from being stored once for each after its repair or move.
 *
 * <p>An owner replaces a file of its own range with one of the same content. The first such copy is
 * remembered. It replaces the source in all snapshot ranges, and the copies that they commit later.
 * This is not stored, so a new term may keep one more copy.
 */
public final class SnapshotRunCopies {
  private static final int MAX_RANGE_COUNT_PER_STEP = 32;
  private static final int MAX_BACKLOG_RANGE_COUNT = 100 * MAX_RANGE_COUNT_PER_STEP;

  /** Scans use at most a tenth of a core. */
  private static final int SCAN_IDLE_FACTOR = 9;

  /** How long an owner may take to commit a copy that it has reported. */
  private static final long COMMIT_TIMEOUT_NANOS = SECONDS.toNanos(30);

  /** A copy whose source a snapshot range may still reference. */
  private record PendingCopy(FileInfo source, FileInfo copy, long commitDeadlineNanos) {}

  /** The snapshot ranges that reference some sources, and those sources. */
  private record ScanResult(LongSet rangeIds, LongSet sourceIds) {}

  private final EventLoop loop;
  private final Metadata metadata;
  private final FileReferences files;
  private final Predicate<FileInfo> isIntact;
  private final Map<FileInfo, FileInfo> copiesBySource = new HashMap<>();
  private final Map<Long, PendingCopy> pendingCopiesBySourceId = new LinkedHashMap<>();
  private final LongLinkedOpenHashSet dueRangeIds = new LongLinkedOpenHashSet();
  private int sizeAfterPruning;
  private long nextScanNanos;

  /** {@code isIntact} is asked only about files that a manifest references. */
  public SnapshotRunCopies(EventLoop loop, Metadata metadata, Predicate<FileInfo> isIntact) {
    this.loop = loop;
    this.metadata = metadata;
    this.files = metadata.getFiles();
    this.isIntact = isIntact;
  }

  /** Remembers a file with the content of {@code source}, which a commit may be about to add. */
  void recordCopy(FileInfo source, FileInfo copy) {
    pruneCopies();
    copiesBySource.put(source, copy);
    pendingCopiesBySourceId.put(
        source.getFileId(),
        new PendingCopy(source, copy, loop.getMonotonicNanos() + COMMIT_TIMEOUT_NANOS));
  }

  /** Adds the files that must not move, because snapshots are about to exchange them. */
  void addPendingFileIds(LongSet fileIds) {
    for (PendingCopy pending : pendingCopiesBySourceId.values()) {
      fileIds.add(pending.source.getFileId());
      fileIds.add(pending.copy.getFileId());
    }
  }

  /** Returns whether further moves would outpace the substitutions. */
  boolean isBacklogged() {
    return dueRangeIds.size() > MAX_BACKLOG_RANGE_COUNT;
  }

  /**
   * Returns {@code newManifest} of a snapshot's range, with the earlier copy of each run of {@code
   * oldManifest} that has an intact one. Remembers the other copies in it.
   */
  public RangeManifest shareCopies(RangeManifest oldManifest, RangeManifest newManifest) {
    List<FileInfo> sources = Manifests.listRunFiles(oldManifest);
    List<RunInfo> runs = new ArrayList<>(Manifests.listRuns(newManifest));
    if (runs.size() != sources.size()) {
      return newManifest;
    }
    boolean isChanged = false;
    for (int index = 0; index < runs.size(); index++) {
      FileInfo source = sources.get(index);
      FileInfo file = runs.get(index).getFile();
      FileInfo copy = copiesBySource.get(source);
      if (copy != null && isUsable(copy)) {
        files.discardFile(file);
        runs.set(index, runs.get(index).toBuilder().setFile(copy).build());
        isChanged = true;
      } else if (file.getFileId() != source.getFileId()) {
        recordCopy(source, file);
        loop.execute(this::substituteCopies); // Until then, other ranges start to copy the run.
      }
    }
    return isChanged ? Manifests.setRuns(newManifest.toBuilder(), runs).build() : newManifest;
  }

  private boolean isUsable(FileInfo copy) {
    return files.isNeeded(copy) && isIntact.test(copy);
  }

  /** Puts committed copies into the snapshot ranges that have their sources. Call it each tick. */
  public void substituteCopies() {
    substituteDueRanges();
    long nowNanos = loop.getMonotonicNanos();
    if (dueRangeIds.isEmpty() && nowNanos >= nextScanNanos) {
      pendingCopiesBySourceId
          .values()
          .removeIf(
              pending ->
                  !files.isNeeded(pending.source)
                      || (!files.isNeeded(pending.copy) && nowNanos > pending.commitDeadlineNanos));
      startScan(
          pendingCopiesBySourceId.values().stream().filter(each -> isUsable(each.copy)).toList());
    }
  }

  private void substituteDueRanges() {
    for (int count = 0; count < MAX_RANGE_COUNT_PER_STEP && !dueRangeIds.isEmpty(); count++) {
      Range range = metadata.getRange(dueRangeIds.removeFirstLong());
      if (range != null && range.isOpen() && !range.getOwner().isClosed()) {
        substituteCopies(range);
      }
    }
  }

  private void substituteCopies(Range range) {
    RangeRecord record = range.decodeRecord();
    RangeManifest oldManifest = record.getManifest();
    RangeManifest manifest = shareCopies(oldManifest, oldManifest);
    // A new epoch cancels the range's running repair, which a series of moves would thus starve.
    if (!manifest.equals(oldManifest)
        && (!Iterables.all(Manifests.subtractRunFiles(oldManifest, manifest), isIntact::test)
            || Iterables.all(Manifests.listRunFiles(manifest), isIntact::test))) {
      // In a new epoch, the owner opens the range again, with these files.
      metadata.assignRange(
          range,
          record.toBuilder().setManifest(manifest).clearDataLogId().clearDataEpoch(),
          range.getOwner());
    }
  }

  private void startScan(List<PendingCopy> copies) {
    if (copies.isEmpty()) {
      return;
    }
    LongSet sourceIds = new LongOpenHashSet();
    copies.forEach(pending -> sourceIds.add(pending.source.getFileId()));
    ManifestSnapshot manifests =
        new ManifestSnapshot(
            List.of(),
            metadata
                .streamStoredTables()
                .filter(Table::isInSnapshot)
                .flatMap(table -> table.ranges.stream())
                .toList());
    long startNanos = loop.getMonotonicNanos();
    nextScanNanos = Long.MAX_VALUE;
    loop.observe(
        loop.submit(EventLoop.Pool.READ, () -> findReferences(manifests, sourceIds)),
        result -> {
          long nowNanos = loop.getMonotonicNanos();
          nextScanNanos = nowNanos + SCAN_IDLE_FACTOR * (nowNanos - startNanos);
          dueRangeIds.addAll(result.rangeIds);
          copies.stream()
              .filter(pending -> !result.sourceIds.contains(pending.source.getFileId()))
              .forEach(each -> pendingCopiesBySourceId.remove(each.source.getFileId(), each));
          substituteDueRanges();
        });
  }

  private static ScanResult findReferences(ManifestSnapshot manifests, LongSet sourceIds) {
    ScanResult result = new ScanResult(new LongLinkedOpenHashSet(), new LongOpenHashSet());
    for (RangeRecord range : manifests.listRanges()) {
      for (FileInfo file : Manifests.listRunFiles(range.getManifest(), sourceIds::contains)) {
        result.rangeIds.add(range.getRangeId());
        result.sourceIds.add(file.getFileId());
      }
    }
    return result;
  }

  /** Takes amortized constant time for each copy. */
  private void pruneCopies() {
    if (copiesBySource.size() > 2 * sizeAfterPruning) {
      copiesBySource.keySet().removeIf(source -> !files.isNeeded(source));
      sizeAfterPruning = copiesBySource.size();
    }
  }
}
