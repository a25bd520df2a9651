package io.rowshard.testing.simulation;

import static io.rowshard.testing.history.ViolationError.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.protocol.proto.UnflushedReplay;
import io.rowshard.runtime.Disk;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.testing.history.Violation.Kind;
import java.nio.ByteBuffer;

/**
 * Verifies an open without a flush at its commit, which precedes every reply that reveals the
 * replay: the closed log counts only as far as it has committed, and three disks hold the tail.
 */
final class ReplayChecker {
  /** The positions in the header of a group's frame. */
  private static final int FILE_ID_OFFSET = 4;

  private static final int LSN_OFFSET = 20;

  private final SimulatedCluster cluster;
  private final DiskFaults diskFaults;

  ReplayChecker(SimulatedCluster cluster, DiskFaults diskFaults) {
    this.cluster = cluster;
    this.diskFaults = diskFaults;
  }

  void verifyOpen(RangeRecord range) {
    cluster.getCounts().increment("check.unflushed_replay");
    UnflushedReplay replay = range.getManifest().getUnflushedReplay();
    LogInfo closedLog = cluster.getMetadata().getLog(replay.getLogId());
    checkInvariant(
        replay.getLastLsn() <= closedLog.getManifest().getCommittedLsn(),
        Kind.UNSYNCED_REPLAY,
        "range %s relies on log %s up to lsn=%s, which is not known to have committed",
        range.getRangeId(),
        replay.getLogId(),
        replay.getLastLsn());
    long tailLsn = replay.getTailFirstLsn();
    checkInvariant(
        tailLsn == 0
            || cluster
                .getMetadata()
                .getLog(range.getDataLogId())
                .getManifest()
                .getSegmentsList()
                .stream()
                .anyMatch(segment -> isOnAllReplicas(segment, tailLsn)),
        Kind.UNSYNCED_REPLAY,
        "range %s has opened, but no segment of log %s has lsn=%s with its tail on all replicas",
        range.getRangeId(),
        range.getDataLogId(),
        tailLsn);
  }

  private boolean isOnAllReplicas(SegmentInfo segment, long lsn) {
    return segment.getReplicasList().stream()
        .map(replica -> cluster.getMetadata().getHost(replica.getServerId()))
        .map(host -> requireNonNull(cluster.findNode(host)))
        .allMatch(
            holder ->
                diskFaults.mayLackSyncedGroups(holder, segment.getFileId())
                    || hasGroup(holder.getMachine(), segment.getFileId(), lsn));
  }

  private static boolean hasGroup(SimulatedMachine machine, long fileId, long lsn) {
    for (String name : ReplicaFiles.listFileNames(machine)) {
      if (ReplicaFiles.parseReplica(machine, name).fileId() == fileId) {
        ByteBuffer file = ByteBuffer.wrap(machine.getDisk().readFile(name));
        for (int offset = 0;
            offset + Disk.BLOCK_BYTES <= file.limit();
            offset += Disk.BLOCK_BYTES) {
          if (file.getLong(offset + FILE_ID_OFFSET) == fileId
              && file.getLong(offset + LSN_OFFSET) == lsn) {
            return true;
          }
        }
      }
    }
    return false;
  }
}
