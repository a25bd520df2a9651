package io.rowshard.segment.peer;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.proto.ServerInfo;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Tells the loss of a rack from that of a server, without a coordinator. A rack is silent once two
 * of its machines, or its only one, have been late or failed since the last response of any of its
 * servers. Only a response ends that: a log that returned to the rack after a timeout would need
 * another spare to leave it, and cannot register one while there is no coordinator.
 */
public final class SilentRacks {
  private final ClusterMap map;
  private final SetMultimap<String, String> unresponsiveMachinesByRack =
      LinkedHashMultimap.create();
  private final Set<String> silentRacks = new LinkedHashSet<>();

  /** The servers of any rack that have not responded since they were late or failed. */
  private final IntSet unresponsiveServerIds = new IntOpenHashSet();

  SilentRacks(ClusterMap map) {
    this.map = map;
  }

  public void recordResponse(ServerInfo server) {
    unresponsiveServerIds.remove(server.getServerId());
    if (!unresponsiveMachinesByRack.isEmpty()) {
      unresponsiveMachinesByRack.removeAll(server.getRack());
      silentRacks.remove(server.getRack());
    }
  }

  void markUnresponsive(int serverId) {
    unresponsiveServerIds.add(serverId);
  }

  boolean isUnresponsive(int serverId) {
    return unresponsiveServerIds.contains(serverId);
  }

  void recordFailure(ServerInfo server) {
    Set<String> machines = unresponsiveMachinesByRack.get(server.getRack());
    if (machines.add(server.getMachine())
        && (machines.size() > 1
            || listLiveServers(server.getRack()).stream()
                .allMatch(other -> machines.contains(other.getMachine())))) {
      silentRacks.add(server.getRack());
    }
  }

  public boolean containsServer(int serverId) {
    ServerInfo server = silentRacks.isEmpty() ? null : map.getServer(serverId);
    return server != null && silentRacks.contains(server.getRack());
  }

  /** Returns the ID of a random live server of each silent rack. */
  public List<Integer> chooseProbeTargets(RandomGenerator random) {
    return silentRacks.stream()
        .map(this::listLiveServers)
        .filter(servers -> !servers.isEmpty())
        .map(servers -> servers.get(random.nextInt(servers.size())).getServerId())
        .toList();
  }

  private List<ServerInfo> listLiveServers(String rack) {
    return map.getServers().stream()
        .filter(server -> server.getLive() && server.getRack().equals(rack))
        .toList();
  }
}
