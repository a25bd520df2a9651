package io.rowshard.protocol.cluster;

import static io.rowshard.protocol.Limits.REPLICA_COUNT;

import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.ServerInfo.State;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The machines and racks of one version of the cluster map, and what they require of a file's
 * replicas. Servers place and repair files by these rules, and the coordinator reports by them.
 * Immutable.
 */
public final class Topology {
  /** A machine without a label is a rack of its own. */
  private record Rack(String label, String machine) {
    static Rack create(ServerInfo server) {
      return new Rack(server.getRack(), server.getRack().isEmpty() ? server.getMachine() : "");
    }
  }

  // The ID of a machine or rack is that of its first server.
  private final Int2IntMap machineIdsByServerId = new Int2IntOpenHashMap();
  private final Int2IntMap rackIdsByServerId = new Int2IntOpenHashMap();

  private final int minRackCount;
  private final int targetRackCount;
  private final boolean hasEnoughMachines;
  private final boolean hasDiskSpaceForRun;

  public Topology(Collection<ServerInfo> servers) {
    List<ServerInfo> available = servers.stream().filter(Topology::isAvailable).toList();
    // If the servers of one machine disagree, the lowest label counts, so that every rack that is
    // counted can receive a replica.
    Map<String, Rack> racksByMachine = new HashMap<>();
    for (ServerInfo server : available) {
      racksByMachine.merge(
          server.getMachine(),
          Rack.create(server),
          (first, second) -> first.label.compareTo(second.label) <= 0 ? first : second);
    }
    Map<String, Integer> machineIds = new HashMap<>();
    Map<Rack, Integer> rackIds = new HashMap<>();
    for (ServerInfo server : servers) {
      int serverId = server.getServerId();
      Rack rack = racksByMachine.getOrDefault(server.getMachine(), Rack.create(server));
      machineIdsByServerId.put(
          serverId, (int) machineIds.computeIfAbsent(server.getMachine(), unused -> serverId));
      rackIdsByServerId.put(serverId, (int) rackIds.computeIfAbsent(rack, unused -> serverId));
    }
    List<ServerInfo> withSpace = available.stream().filter(each -> !each.getDiskFull()).toList();
    minRackCount = Math.min(2, countServerRacks(available));
    int preferredRackCount =
        countServerRacks(available.stream().filter(Topology::acceptsNewFiles).toList());
    targetRackCount = Math.max(minRackCount, Math.min(REPLICA_COUNT, preferredRackCount));
    hasEnoughMachines = racksByMachine.size() >= REPLICA_COUNT;
    hasDiskSpaceForRun =
        withSpace.stream().map(ServerInfo::getMachine).distinct().count() >= REPLICA_COUNT
            && countServerRacks(withSpace) >= minRackCount;
  }

  /** Returns whether a server can receive a replica, if only as a last resort. */
  public static boolean isAvailable(ServerInfo server) {
    return server.getLive() && !isLeaving(server);
  }

  /** Returns whether a server must transfer its files. */
  public static boolean isLeaving(ServerInfo server) {
    return server.getState() == State.DECOMMISSIONING || server.getState() == State.DECOMMISSIONED;
  }

  /** Returns whether a server is neither draining nor full. */
  public static boolean acceptsNewFiles(ServerInfo server) {
    return server.getState() == State.ACTIVE && !server.getDiskFull();
  }

  /**
   * Returns the fewest racks that a new file may span. It is 2 until the servers of all racks but
   * one are evicted or leaving, however late or full they are.
   */
  public int getMinRackCount() {
    return minRackCount;
  }

  /** Returns the number of racks below which a file with data is misplaced, and is repaired. */
  public int getTargetRackCount() {
    return targetRackCount;
  }

  public int countRacks(List<Integer> serverIds) {
    IntSet rackIds = new IntOpenHashSet();
    serverIds.forEach(serverId -> rackIds.add(getRackId(serverId)));
    return rackIds.size();
  }

  /** Returns whether two of the known servers among {@code serverIds} run on one machine. */
  public boolean hasSharedMachine(List<Integer> serverIds) {
    IntSet machineIds = new IntOpenHashSet();
    for (int serverId : serverIds) {
      if (getMachineId(serverId) != 0 && !machineIds.add(getMachineId(serverId))) {
        return true;
      }
    }
    return false;
  }

  public boolean areInSameRack(int firstServerId, int secondServerId) {
    return getRackId(firstServerId) != 0 && getRackId(firstServerId) == getRackId(secondServerId);
  }

  /** Returns 0 for an unknown server. */
  int getMachineId(int serverId) {
    return machineIdsByServerId.get(serverId);
  }

  /** Returns 0 for an unknown server. */
  int getRackId(int serverId) {
    return rackIdsByServerId.get(serverId);
  }

  /** Returns whether a machine is available for each replica of a new file. */
  public boolean hasEnoughMachines() {
    return hasEnoughMachines;
  }

  public boolean hasDiskSpaceForRun() {
    return hasDiskSpaceForRun;
  }

  /** Returns whether only full disks prevent the placement of a run. */
  public boolean isClusterFull() {
    return hasEnoughMachines && !hasDiskSpaceForRun;
  }

  private int countServerRacks(List<ServerInfo> servers) {
    return countRacks(servers.stream().map(ServerInfo::getServerId).toList());
  }
}
