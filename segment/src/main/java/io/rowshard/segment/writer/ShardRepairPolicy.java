package io.rowshard.segment.writer;

import static io.rowshard.protocol.Limits.SHARD_COUNT;

import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.segment.SegmentConfig;
import io.rowshard.segment.peer.Placement;
import io.rowshard.segment.peer.ShardPlacement;
import java.util.BitSet;
import java.util.SortedMap;

/**
 * Decides which shards of a coded file to replace. Replacing a shard reads six, and a file that
 * lacks one still survives the loss of two machines. So an absent holder gets longer to return than
 * that of a replica, unless a second shard is unavailable.
 */
final class ShardRepairPolicy {
  /**
   * Sets of shard indexes.
   *
   * @param lost must be replaced, if necessary by replicas of the whole file
   * @param due also has those that are replaced only if there are holders for them
   */
  private record Defects(BitSet lost, BitSet due) {}

  private final SegmentConfig config;
  private final Placement placement;
  private final ShardPlacement shardPlacement;
  private final ReplicaHealthMonitor healthMonitor;

  ShardRepairPolicy(
      SegmentConfig config,
      Placement placement,
      ShardPlacement shardPlacement,
      ReplicaHealthMonitor healthMonitor) {
    this.config = config;
    this.placement = placement;
    this.shardPlacement = shardPlacement;
    this.healthMonitor = healthMonitor;
  }

  boolean isDamaged(FileInfo file) {
    return !findDefects(file).due.isEmpty();
  }

  boolean needsRepair(FileInfo file) {
    Defects defects = findDefects(file);
    if (!defects.lost.isEmpty() || shardPlacement.isMisplaced(file)) {
      return placement.hasDiskSpaceForRun();
    }
    if (defects.due.isEmpty()) {
      return false;
    }
    healthMonitor.advanceVersion(); // The choice of new holders depends on recent failures.
    return shardPlacement.hasEnoughServers()
        && !shardPlacement.chooseReplacements(file, defects.due::get).isEmpty();
  }

  /** Returns the new holders by shard index, or an empty map if only a copy can repair the file. */
  SortedMap<Integer, SegmentReplica> planRepair(FileInfo file) {
    Defects defects = findDefects(file);
    SortedMap<Integer, SegmentReplica> holders =
        shardPlacement.chooseReplacements(file, defects.due::get);
    return holders.isEmpty() ? shardPlacement.chooseReplacements(file, defects.lost::get) : holders;
  }

  /**
   * Replicas of every coded file would triple the data of two remaining racks. A rack with a single
   * shard counts as a machine, whose loss needs no operator.
   */
  private boolean awaitsRack(FileInfo file, int serverId) {
    return placement.isInAbsentRack(serverId)
        && file.getServerIdsList().stream()
            .anyMatch(
                otherId ->
                    otherId != serverId
                        && placement.getTopology().areInSameRack(serverId, otherId));
  }

  /** Also starts the checks that are due. */
  private Defects findDefects(FileInfo file) {
    BitSet lost = new BitSet(SHARD_COUNT);
    BitSet overdue = new BitSet(SHARD_COUNT);
    BitSet due = new BitSet(SHARD_COUNT);
    for (int index = 0; index < SHARD_COUNT; index++) {
      int serverId = file.getServerIds(index);
      healthMonitor.requestCheck(file.getShardIds(index), serverId);
      overdue.set(
          index,
          placement.needsEvacuation(serverId, config.shardRepairDelayNanos())
              || healthMonitor.isDamaged(file.getShardIds(index), serverId));
      lost.set(index, overdue.get(index) && !awaitsRack(file, serverId));
      due.set(
          index,
          overdue.get(index) || placement.needsEvacuation(serverId, config.repairDelayNanos()));
    }
    return new Defects(lost, due.cardinality() > 1 ? due : overdue);
  }
}
