package io.rowshard.server.lifecycle;

import io.rowshard.protocol.cluster.LogChain;
import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.server.range.Range;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;

/**
 * Decides what a recovery may do before its flush, for which a full cluster may have no space.
 *
 * @param hasMemtableMemory whether all memtables, the replayed ones included, are below their limit
 * @param maxEndLsns see {@link MetadataCommitter#getMaxEndLsn}
 */
record UnflushedReplayPolicy(
    BooleanSupplier isClusterFull,
    BooleanSupplier hasMemtableMemory,
    Predicate<Range> hasPendingRecords,
    IntToLongFunction maxEndLsns) {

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
    return LogChain.includesOwner(range.getRecord())
        && !hasPendingRecords.test(range)
        && replayedLogs.stream().allMatch(this::hasFinalEnd);
  }

  /**
   * A recovery ends between the committed LSN and the recorded fence. A group between them may be
   * on one replica only, so that one recovery finds it and another does not.
   */
  private boolean hasFinalEnd(LogInfo log) {
    return log.getFencedLsn() == log.getManifest().getCommittedLsn()
        && log.getFencedLsn() == maxEndLsns.applyAsLong(log.getLogId())
        && log.getAcceptedSegmentIdsCount() == 0;
  }
}
