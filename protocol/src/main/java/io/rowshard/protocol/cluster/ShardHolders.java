package io.rowshard.protocol.cluster;

import static io.rowshard.protocol.Limits.DATA_SHARD_COUNT;
import static io.rowshard.protocol.Limits.SHARD_COUNT;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.protocol.proto.FileInfo;

/**
 * Collects the holders of one coded file. Each is on another machine, and no rack has more shards
 * than the file can lose.
 */
public final class ShardHolders {
  private static final int MAX_COUNT_PER_RACK = SHARD_COUNT - DATA_SHARD_COUNT;

  private final Topology topology;
  private final int[] machineIds = new int[SHARD_COUNT];
  private final int[] rackIds = new int[SHARD_COUNT];
  private int count;

  public ShardHolders(Topology topology) {
    this.topology = topology;
  }

  /** Returns whether the labels of a coded file's holders have changed so as to break the rule. */
  public static boolean isMisplaced(FileInfo file, Topology topology) {
    ShardHolders holders = new ShardHolders(topology);
    for (int index = 0; index < file.getShardIdsCount(); index++) {
      if (!holders.tryAdd(file.getServerIds(index))) {
        return true;
      }
    }
    return false;
  }

  /** Adds a server unless that would break the rule, and returns whether it did. */
  @CanIgnoreReturnValue
  public boolean tryAdd(int serverId) {
    int machineId = topology.getMachineId(serverId);
    int rackId = topology.getRackId(serverId);
    int countInRack = 0;
    for (int index = 0; index < count; index++) {
      if (machineIds[index] == machineId) {
        return false;
      }
      countInRack += rackIds[index] == rackId ? 1 : 0;
    }
    if (isComplete() || countInRack == MAX_COUNT_PER_RACK) {
      return false;
    }
    machineIds[count] = machineId;
    rackIds[count++] = rackId;
    return true;
  }

  public boolean isComplete() {
    return count == SHARD_COUNT;
  }
}
