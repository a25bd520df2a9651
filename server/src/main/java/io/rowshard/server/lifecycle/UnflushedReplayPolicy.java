package io.rowshard.server.lifecycle;

import io.rowshard.protocol.Feature;
import io.rowshard.protocol.FeatureGate;
import io.rowshard.protocol.cluster.LogChain;
import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.server.range.Range;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Decides whether a range opens before the flush of its replay, and otherwise what its recovery may
 * do before that flush, for which a full cluster may have no space.
 *
 * @param logMemory the memory of the groups that have not committed
 * @param hasMemtableMemory whether all memtables, the replayed ones included, are below their limit
 * @param maxEndLsns see {@link MetadataCommitter#getMaxEndLsn}
 */
record UnflushedReplayPolicy(
    FeatureGate features,
    MemoryPool logMemory,
    BooleanSupplier isClusterFull,
    BooleanSupplier hasMemtableMemory,
    Predicate<Range> hasPendingRecords,
    IntToLongFunction maxEndLsns) {

  /** A copied tail may take one part in this many of the free log memory. */
  private static final int TAIL_DIVISOR = 8;

  /**
   * Returns whether a range that has replayed all of {@code closedLog} may open after a copy of its
   * tail. A long tail is flushed instead, because its copy would delay the writes of other ranges.
   * After an accepted loss, two replays may differ even below the committed LSN.
   */
  boolean admitsOpen(LogInfo closedLog, long tailBytes) {
    return features.isEnabled(Feature.OPEN_BEFORE_FLUSH)
        && closedLog.getAcceptedSegmentIdsCount() == 0
        && closedLog.getFencedLsn() >= LogChain.findCommittedLsn(closedLog)
        && tailBytes <= logMemory.getFreeBytes() / TAIL_DIVISOR
        && hasMemtableMemory.getAsBoolean()
        && !isClusterFull.getAsBoolean();
  }

  /** Returns whether a replayed memtable may stay without a reservation of replay memory. */
  boolean admitsMemtable() {
    return isClusterFull.getAsBoolean() && hasMemtableMemory.getAsBoolean();
  }

  /**
   * Returns whether {@code range} may serve reads after a replay of {@code replayedLogs} up to
   * their {@code fenced_lsn}. Every later owner must recover exactly the same records, and must
   * fence this server's log, which ends the reads.
   */
  boolean admitsReads(Range range, List<LogInfo> replayedLogs) {
    List<LogChain.Entry> entries = LogChain.listEarlierEntries(range.getRecord());
    return LogChain.includesOwner(range.getRecord())
        && !hasPendingRecords.test(range)
        && IntStream.range(0, entries.size())
            .allMatch(index -> hasFinalEnd(entries.get(index), replayedLogs.get(index)));
  }

  /**
   * A recovery ends between the committed LSN and the recorded fence. A group between them may be
   * on one replica only, so that one recovery finds it and another does not.
   */
  private boolean hasFinalEnd(LogChain.Entry entry, LogInfo log) {
    return log.getAcceptedSegmentIdsCount() == 0
        && (entry.lastLsn().isPresent()
            || (log.getFencedLsn() == log.getManifest().getCommittedLsn()
                && log.getFencedLsn() == maxEndLsns.applyAsLong(log.getLogId())));
  }
}
