package io.rowshard.server.lifecycle;

import io.rowshard.protocol.FeatureGate;
import io.rowshard.protocol.cluster.RouteKey;
import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.RunFiles;
import io.rowshard.server.ServerConfig;
import io.rowshard.server.ServerMetrics;
import io.rowshard.server.range.Range;
import io.rowshard.server.range.Release;
import io.rowshard.server.session.RangeSessions;
import io.rowshard.server.standby.RangeProgresses;
import io.rowshard.server.write.Flusher;
import io.rowshard.storage.ChangeSource;
import io.rowshard.storage.RangeStore;
import io.rowshard.storage.StorageClock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Merges small, idle neighbors that are open on this server. A merged range keeps no record of its
 * former bound, so two ranges close only when nothing depends on that bound:
 *
 * <ul>
 *   <li>Neither has a session. The high-water mark of one would report a write to the other as a
 *       duplicate, although it was never applied.
 *   <li>Neither has an inherited run, which may hold rows that the other has since overwritten or
 *       deleted.
 * </ul>
 *
 * A closing range gains neither. Until the merge commits, each range recovers by itself.
 */
final class RangeMerger {
  /** A merged range thus has at most a quarter of the size or rate at which it would split. */
  private static final double MAX_SPLIT_SHARE = 1.0 / 8;

  /** Each merge costs every node a pass over its routes. */
  private static final int MAX_MERGES_PER_WINDOW = 2;

  private final Supplier<ServerConfig> config;
  private final EventLoop loop;
  private final FeatureGate features;
  private final StorageClock clock;
  private final RunFiles files;
  private final Flusher flusher;
  private final MetadataCommitter committer;
  private final ServerMetrics metrics;

  RangeMerger(
      Supplier<ServerConfig> config,
      EventLoop loop,
      FeatureGate features,
      StorageClock clock,
      RunFiles files,
      Flusher flusher,
      MetadataCommitter committer,
      ServerMetrics metrics) {
    this.config = config;
    this.loop = loop;
    this.features = features;
    this.clock = clock;
    this.files = files;
    this.flusher = flusher;
    this.committer = committer;
    this.metrics = metrics;
  }

  /**
   * Returns whether an open range should merge with a neighbor of which the same holds. A manifest
   * has no key bounds for a run, so an unreadable one would fail the neighbor's reads too. Hashed
   * keys have no bounds either, so the neighbor's expired copy could hide a later use of the key.
   */
  boolean isMergeable(Range range, long splitBytes) {
    RangeStore store = range.getStore();
    double requestsPerSecond =
        range.getLoad().getReadsPerSecond() + range.getLoad().getRowsPerSecond();
    return (range.getRecord().getAutomaticStart() || range.getRecord().getAutomaticEnd())
        && store.getStoredBytes() <= MAX_SPLIT_SHARE * splitBytes
        && requestsPerSecond <= MAX_SPLIT_SHARE * config.get().splitRowsPerSecond()
        && isIdle(range)
        && !store.hasUnreadableRuns()
        && !store.hasHashedKeys()
        && !hasChanges(store)
        && !RangeProgresses.hasLargeCursor(range)
        && !refusesLostEventTimes(range);
  }

  /** The positions of two ranges interleave, so their change files cannot form one sequence. */
  private static boolean hasChanges(RangeStore store) {
    ChangeSource changes = store.getChanges();
    return changes != null && changes.hasChanges();
  }

  /** A merged range has one loss bound, which would refuse the neighbor's events too. */
  private boolean refusesLostEventTimes(Range range) {
    long cutoffMillis =
        TableExpiry.computeKeyCutoffMillis(range.getTable(), clock.getExpiryTimeMillis());
    return range.getLossBound().getEventTimeMillis() > cutoffMillis;
  }

  /**
   * The evidence is stored, so a move or a restart does not start the period again. The floor
   * remains when the rows have expired or been deleted.
   */
  private boolean isIdle(Range range) {
    long lastWriteMillis =
        Math.max(
            range.getStore().getNewestTimestampMillis(),
            range.getSessions().getExpiredFloorMillis());
    long timeToLiveMillis = range.getTable().getOptions().getTimeToLiveMillis();
    long idleMillis = clock.getTimeMillis() - lastWriteMillis;
    return idleMillis >= config.get().mergeIdleMillis()
        || (timeToLiveMillis > 0 && idleMillis >= timeToLiveMillis);
  }

  /** Prepares or starts the merges among {@code mergeableRanges}. */
  void mergeNeighbors(List<Range> mergeableRanges) {
    Map<RouteKey, Range> rangesByStart = new HashMap<>();
    mergeableRanges.forEach(range -> rangesByStart.put(RouteKey.ofStart(range.getRecord()), range));
    int startCount = 0;
    for (Range lower : mergeableRanges) {
      Range upper = rangesByStart.get(RouteKey.findRemovableEnd(lower.getRecord()));
      if (upper != null && startCount < MAX_MERGES_PER_WINDOW) {
        List<Range> pair = List.of(lower, upper);
        if (pair.stream().allMatch(RangeMerger::isOpenWithoutSessions)
            && trimRuns(pair)
            && confirmRuns(pair)) {
          closeRanges(new Release.Merge(lower, upper));
          startCount++;
        }
      }
    }
  }

  private static boolean isOpenWithoutSessions(Range range) {
    return range.getState() == Range.State.OPEN && range.getSessions().isEmpty();
  }

  /** Starts to trim the inherited runs of {@code ranges}, and returns whether none is left. */
  private static boolean trimRuns(List<Range> ranges) {
    List<RangeStore> untrimmedStores =
        ranges.stream().map(Range::getStore).filter(RangeStore::hasInheritedRuns).toList();
    untrimmedStores.forEach(RangeStore::trimInheritedRuns);
    return untrimmedStores.isEmpty();
  }

  /**
   * Starts the replica checks of all runs of {@code ranges}, and returns whether each is confirmed
   * readable. Until its holders answer, a new owner cannot tell a lost run from an intact one.
   */
  boolean confirmRuns(List<Range> ranges) {
    boolean isConfirmed = true;
    for (Range range : ranges) {
      for (RunInfo run : range.getStore().getRuns()) {
        isConfirmed &= files.isConfirmedReadable(run.getFile());
      }
    }
    return isConfirmed;
  }

  private void closeRanges(Release.Merge merge) {
    metrics.startedMerges.increment();
    for (Range range : List.of(merge.lower(), merge.upper())) {
      range.setRelease(merge);
      range.enterState(Range.State.CLOSING);
    }
    flusher.flush(merge.lower(), () -> flusher.flush(merge.upper(), () -> writeCheckpoint(merge)));
  }

  /** The last checkpoint of either range may list expired sessions, and has only its own floors. */
  private void writeCheckpoint(Release.Merge merge) {
    Range upper = merge.upper();
    if (isClosing(merge)) {
      RangeSessions sessions = upper.getSessions();
      sessions.raiseFloors(merge.lower().getSessions());
      loop.observe(
          upper.getStore().flush(sessions.createCheckpoint(features)),
          flushed -> {
            upper.setFlushedSessionBytes(sessions.getRestoreBytes());
            commitMerge(merge);
          });
    }
  }

  private void commitMerge(Release.Merge merge) {
    if (isClosing(merge)) {
      merge.lower().enterState(Range.State.RELEASING);
      merge.upper().enterState(Range.State.RELEASING);
      committer.commitRange(merge.lower(), true);
    }
  }

  /** Open ranges leave only with their table or their log, so both are dropped or neither is. */
  private static boolean isClosing(Release.Merge merge) {
    return merge.lower().getState() == Range.State.CLOSING
        && merge.upper().getState() == Range.State.CLOSING;
  }

  /**
   * Returns the runs of both ranges. Their keys are disjoint, so only the order within each range
   * matters to reads. They are interleaved by age for compaction, and the checkpoint stays last.
   */
  static List<RunInfo> listMergedRuns(Release.Merge merge) {
    Deque<RunInfo> lowerRuns = new ArrayDeque<>(merge.lower().getStore().getRuns());
    Deque<RunInfo> upperRuns = new ArrayDeque<>(merge.upper().getStore().getRuns());
    List<RunInfo> runs = new ArrayList<>();
    while (!upperRuns.isEmpty()) {
      List<RunInfo> upperRun = removeSortedRun(upperRuns);
      long maxMillis =
          upperRuns.isEmpty() ? Long.MAX_VALUE : upperRun.get(0).getNewestTimestampMillis();
      while (!lowerRuns.isEmpty() && lowerRuns.element().getNewestTimestampMillis() <= maxMillis) {
        runs.addAll(removeSortedRun(lowerRuns));
      }
      runs.addAll(upperRun);
    }
    return runs;
  }

  /** Removes the first run and its continuations. */
  private static List<RunInfo> removeSortedRun(Deque<RunInfo> runs) {
    List<RunInfo> sortedRun = new ArrayList<>();
    do {
      sortedRun.add(runs.remove());
    } while (!runs.isEmpty() && runs.element().getContinuation());
    return sortedRun;
  }
}
