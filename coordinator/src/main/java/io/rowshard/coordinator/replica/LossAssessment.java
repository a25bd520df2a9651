package io.rowshard.coordinator.replica;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.AffectedRanges;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.protocol.cluster.LogChain;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.protocol.proto.LossReport.AffectedRange;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.TimeWindow;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the ranges that depend on certain logs and runs, a bounded number of them in each step. */
final class LossAssessment {
  /** Finds when the writes that a range may lose through a command were saved. */
  interface WindowFinder {
    /** {@code affectedLogs} is empty if only runs of {@code range} are affected. */
    Stream<TimeWindow> findWindows(RangeRecord range, List<LogChain.Entry> affectedLogs);
  }

  private static final int RANGES_PER_STEP = 512;

  private final Metadata metadata;
  private final Set<Log> logs;
  private final Predicate<FileInfo> runFilter;
  private final WindowFinder windowFinder;
  private final Iterator<Range> remainingRanges;
  private final Map<Range, AffectedRange> affectedRanges = new LinkedHashMap<>();
  private final Set<Range> rangesWithOnlyChangeFiles = new HashSet<>();
  private final LongSet runFileIds = new LongOpenHashSet();

  LossAssessment(
      Metadata metadata,
      Collection<Log> logs,
      Predicate<FileInfo> runFilter,
      WindowFinder windowFinder) {
    this.windowFinder = windowFinder;
    this.metadata = metadata;
    this.logs = new LinkedHashSet<>(logs);
    this.runFilter = runFilter;
    this.remainingRanges =
        metadata.streamStoredTables().flatMap(table -> table.ranges.stream()).toList().iterator();
  }

  /** Takes one step, and returns whether the assessment is complete. */
  boolean advanceAssessment() {
    Iterators.limit(remainingRanges, RANGES_PER_STEP).forEachRemaining(this::examineRange);
    return !remainingRanges.hasNext();
  }

  Set<Log> getLogs() {
    return logs;
  }

  /** Returns the affected ranges. Some may have been split or dropped since. */
  Set<Range> getRanges() {
    return affectedRanges.keySet();
  }

  /**
   * Returns the window of {@code range}, as in {@link #buildReport}. Its end is 0 if it has none.
   */
  TimeWindow getWindow(Range range, long nowMillis) {
    AffectedRange affected = requireNonNull(affectedRanges.get(range));
    return affected.hasWindow()
        ? LossWindows.limitEnd(affected.getWindow(), nowMillis)
        : TimeWindow.getDefaultInstance();
  }

  boolean affectsLog(Range range) {
    return requireNonNull(affectedRanges.get(range)).getLogAffected();
  }

  /** Returns false for an affected range that loses only change files. */
  boolean affectsRows(Range range) {
    return affectsLog(range) || !rangesWithOnlyChangeFiles.contains(range);
  }

  /** Includes change files. */
  LongSet getRunFileIds() {
    return runFileIds;
  }

  /**
   * A window without an end ends at {@code nowMillis}, which is 0 if the time is unknown. The
   * fingerprint also covers {@code segmentIds}.
   */
  LossReport.Builder buildReport(long nowMillis, LongSet segmentIds) {
    return createReport(affectedRanges.values(), nowMillis)
        .setFingerprint(
            Streams.concat(
                    runFileIds.longStream(),
                    segmentIds.longStream(),
                    logs.stream().mapToLong(log -> log.id))
                .map(HashCommon::murmurHash3)
                .sum());
  }

  static LossReport.Builder createReport(Collection<AffectedRange> ranges, long nowMillis) {
    Comparator<AffectedRange> order =
        Comparator.comparing(AffectedRange::getTableName)
            .thenComparing(
                AffectedRange::getStartKey, ByteString.unsignedLexicographicalComparator());
    LossReport.Builder report =
        LossReport.newBuilder()
            .setTimeMillis(nowMillis)
            .addAllTableNames(
                ranges.stream().map(AffectedRange::getTableName).distinct().sorted().toList())
            .setRangeCount(ranges.size())
            .addAllRanges(ranges.stream().sorted(order).toList());
    ranges.stream()
        .filter(AffectedRange::hasWindow)
        .map(AffectedRange::getWindow)
        .reduce(AffectedRanges::mergeWindows)
        .ifPresent(window -> report.setWindow(LossWindows.limitEnd(window, nowMillis)));
    for (AffectedRange.Builder range : report.getRangesBuilderList()) {
      if (range.hasWindow()) {
        range.setWindow(LossWindows.limitEnd(range.getWindow(), nowMillis));
      }
    }
    return AffectedRanges.coalesceEntries(report);
  }

  private void examineRange(Range range) {
    RangeRecord record = range.decodeRecord();
    List<LogChain.Entry> affectedLogs =
        LogChain.listEntries(record).stream()
            .filter(entry -> logs.contains(metadata.getLog(entry.logId())))
            .toList();
    boolean logAffected = !affectedLogs.isEmpty();
    List<FileInfo> runs =
        Manifests.listReplicatedFiles(record.getManifest()).stream().filter(runFilter).toList();
    if (logAffected || !runs.isEmpty()) {
      runs.forEach(run -> runFileIds.add(run.getFileId()));
      if (Manifests.listRunFiles(record.getManifest()).stream().noneMatch(runs::contains)) {
        rangesWithOnlyChangeFiles.add(range);
      }
      AffectedRange.Builder affected =
          AffectedRange.newBuilder()
              .setTableName(requireNonNull(metadata.getTable(record.getTableId())).describeName())
              .setStartKey(record.getStartKey())
              .setEndKey(record.getEndKey())
              .setLogAffected(logAffected)
              .setRunCount(runs.size())
              .setRunBytes(runs.stream().mapToLong(FileInfo::getLength).sum());
      windowFinder
          .findWindows(record, affectedLogs)
          .reduce(AffectedRanges::mergeWindows)
          .map(
              window ->
                  mayHaveEarlierWrites(record, window, logAffected, !runs.isEmpty())
                      ? window.toBuilder().clearStartMillis().build()
                      : window)
          .ifPresent(affected::setWindow);
      affectedRanges.put(range, affected.build());
    }
  }

  /** Returns whether the order of the range's groups or runs may differ from that of its writes. */
  private boolean mayHaveEarlierWrites(
      RangeRecord range, TimeWindow window, boolean affectsLog, boolean affectsRuns) {
    // A standby logs and flushes old writes in the order of their keys.
    long standbyEndMillis =
        requireNonNull(metadata.getTable(range.getTableId())).getStandbyEndMillis();
    return (affectsLog
            && (LogChain.hasCopiedRecords(range) || window.getStartMillis() <= standbyEndMillis))
        || (affectsRuns
            && (standbyEndMillis != 0
                || window.getStartMillis() <= range.getManifest().getSkewedWriteMillis()));
  }
}
