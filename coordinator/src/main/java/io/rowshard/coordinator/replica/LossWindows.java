package io.rowshard.coordinator.replica;

import com.google.common.collect.ImmutableList;
import io.rowshard.coordinator.metadata.FileReferences;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.proto.CommitMark;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.LogManifest;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TimeWindow;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Derives from metadata when the writes in certain files were saved. A window errs on the wide
 * side.
 */
final class LossWindows {
  private static final long NO_BOUND = 0;

  private LossWindows() {}

  /**
   * Returns the window of the groups after the committed LSN in metadata, if they may be in a file
   * at risk. No recovery can detect their loss. The window has no end, because an owner that is cut
   * off from the coordinators commits groups until it is fenced.
   */
  static Optional<TimeWindow> findUnrecordedTail(LogManifest log, Predicate<FileInfo> isAtRisk) {
    return selectSegments(log, isAtRisk).allMatch(SegmentInfo::getSealed)
        ? Optional.empty()
        : Optional.of(createLogWindow(log, log.getCommittedLsn(), Long.MAX_VALUE));
  }

  /** Returns the windows of the segments at risk, without the groups up to {@code flushedLsn}. */
  static Stream<TimeWindow> findInLog(
      LogManifest log, long flushedLsn, Predicate<FileInfo> isAtRisk) {
    long baseLsn = Math.max(flushedLsn, log.getReleasedLsn());
    long sealedLsn = findSealedLsn(log, baseLsn);
    return selectSegments(log, isAtRisk)
        .filter(segment -> !segment.getSealed() || segment.getLastLsn() > baseLsn)
        .map(
            segment ->
                segment.getSealed()
                    ? createLogWindow(
                        log, Math.max(baseLsn, segment.getFirstLsn() - 1), segment.getLastLsn())
                    : createLogWindow(log, sealedLsn, Long.MAX_VALUE));
  }

  /** Returns the LSN up to which sealed segments hold every group after {@code baseLsn}. */
  private static long findSealedLsn(LogManifest log, long baseLsn) {
    long lsn = baseLsn;
    for (SegmentInfo segment :
        ImmutableList.sortedCopyOf(
            Comparator.comparingLong(SegmentInfo::getFirstLsn), log.getSegmentsList())) {
      if (segment.getSealed() && segment.getFirstLsn() <= lsn + 1) {
        lsn = Math.max(lsn, segment.getLastLsn());
      }
    }
    return lsn;
  }

  /**
   * Returns the windows of the lost runs. Timestamps never decrease from one flush or merge to the
   * next, but each run of a merge may have its oldest writes.
   *
   * <p>A merge of two ranges interleaves runs whose times overlap, so the windows of its
   * descendants have no start. Snapshots and restored tables do not record such a descent, so the
   * same holds for all their ranges.
   */
  static Stream<TimeWindow> findInRuns(
      TableInfo table, RangeRecord range, Predicate<FileInfo> isLost) {
    boolean isOrderedByTime =
        !range.getCoversRemovedBounds() && !TableExpiry.hasSnapshotPause(table);
    Stream.Builder<TimeWindow> windows = Stream.builder();
    long startMillis = NO_BOUND;
    long newestMillis = NO_BOUND;
    for (RunInfo run : Manifests.listRuns(range.getManifest())) {
      if (isOrderedByTime && !run.getContinuation()) {
        startMillis = newestMillis;
      }
      // A purge puts hashed keys before the rows, whatever their time.
      boolean hasHashedKeys = Manifests.hasHashedKeys(run);
      if (isLost.test(run.getFile())) {
        windows.add(
            createWindow(hasHashedKeys ? NO_BOUND : startMillis, run.getNewestTimestampMillis()));
      }
      if (!hasHashedKeys) {
        newestMillis = Math.max(newestMillis, run.getNewestTimestampMillis());
      }
    }
    return windows.build();
  }

  /** Ends a window at {@code nowMillis} at the latest, unless that is 0. */
  static TimeWindow limitEnd(TimeWindow window, long nowMillis) {
    if (nowMillis == 0) {
      return window;
    }
    return createWindow(
        window.getStartMillis() > nowMillis ? NO_BOUND : window.getStartMillis(),
        window.getEndMillis() == NO_BOUND ? nowMillis : Math.min(window.getEndMillis(), nowMillis));
  }

  static TimeWindow extendEnd(TimeWindow window, long durationMillis) {
    return window.getEndMillis() == NO_BOUND
        ? window
        : createWindow(window.getStartMillis(), window.getEndMillis() + durationMillis);
  }

  private static Stream<SegmentInfo> selectSegments(LogManifest log, Predicate<FileInfo> filter) {
    List<Long> fileIds =
        FileReferences.listFiles(log).stream().filter(filter).map(FileInfo::getFileId).toList();
    return log.getSegmentsList().stream().filter(segment -> fileIds.contains(segment.getFileId()));
  }

  /** Returns the window of the groups after {@code baseLsn}, up to {@code lastLsn}. */
  private static TimeWindow createLogWindow(LogManifest log, long baseLsn, long lastLsn) {
    long startMillis = NO_BOUND;
    for (CommitMark mark : log.getCommitMarksList()) {
      if (mark.getLsn() >= lastLsn) {
        return createWindow(startMillis, mark.getTimeMillis());
      }
      if (mark.getLsn() <= baseLsn) {
        startMillis = mark.getTimeMillis();
      }
    }
    return createWindow(startMillis, NO_BOUND);
  }

  private static TimeWindow createWindow(long startMillis, long endMillis) {
    return TimeWindow.newBuilder().setStartMillis(startMillis).setEndMillis(endMillis).build();
  }
}
