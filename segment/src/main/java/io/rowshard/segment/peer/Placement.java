package io.rowshard.segment.peer;

import static java.util.Comparator.comparingInt;

import io.rowshard.protocol.Limits;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.ServerInfo.State;
import io.rowshard.segment.context.SegmentContext;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntCollection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the three servers of a new file: the local one, and a pair of its successors on a ring
 * that all servers share.
 *
 * <p>A server rotates through four such pairs. Its files thus spread over eight servers, which
 * serve a recovery in parallel; every server follows exactly eight others; and the cluster has only
 * four copysets for each server, so three random failures rarely share a file.
 */
public final class Placement {
  public static final int REPLICA_COUNT = Limits.REPLICA_COUNT;

  private static final int SCATTER_WIDTH = 8;
  private static final int INACTIVE_PENALTY = 2;
  private static final int SUSPECT_PENALTY = 4;

  /** One replica that will not respond is worse than any number that may be late. */
  private static final int SILENT_RACK_PENALTY = (REPLICA_COUNT + 1) * SUSPECT_PENALTY;

  /** What is known about the available servers, for one version of the map. */
  private record Topology(
      @Nullable ServerInfo local,
      List<ServerInfo> successors,
      int machineCount,
      int machineWithSpaceCount) {}

  private final SegmentContext context;
  private final ClusterMap map;
  private final Suspects lateServers;
  private final Suspects failedServers;
  private final SilentRacks silentRacks;
  private final Int2LongMap downSinceNanos = new Int2LongOpenHashMap();
  private int localServerId;
  private @Nullable Topology topology;

  public Placement(SegmentContext context, ClusterMap map) {
    this.context = context;
    this.map = map;
    this.lateServers = new Suspects(context);
    this.failedServers = new Suspects(context);
    this.silentRacks = new SilentRacks(map);
  }

  public void setLocalServerId(int serverId) {
    localServerId = serverId;
    topology = null;
  }

  public void onServersChanged() {
    topology = null;
    downSinceNanos.keySet().removeIf(this::isLive);
  }

  public void reportLate(int serverId) {
    lateServers.add(serverId);
    recordRackFailure(serverId);
  }

  public void reportFailure(int serverId) {
    failedServers.add(serverId);
    recordRackFailure(serverId);
  }

  private void recordRackFailure(int serverId) {
    ServerInfo server = map.getServer(serverId);
    if (server != null && isRemoteRack(server.getRack())) {
      silentRacks.recordFailure(server);
    }
  }

  public SilentRacks getSilentRacks() {
    return silentRacks;
  }

  /** Returns an empty string for a server that is unknown or has no label. */
  public String getRack(int serverId) {
    ServerInfo server = map.getServer(serverId);
    return server == null ? "" : server.getRack();
  }

  /** Returns whether {@code rack} names a rack that can fail without the local server. */
  public boolean isRemoteRack(String rack) {
    return !rack.isEmpty() && !rack.equals(getRack(localServerId));
  }

  /** A server without a label counts as a rack of its own. */
  public int countRacks(List<SegmentReplica> replicas) {
    Set<String> racks = new HashSet<>();
    int rackCount = 0;
    for (SegmentReplica replica : replicas) {
      String rack = getRack(replica.getServerId());
      rackCount += rack.isEmpty() || racks.add(rack) ? 1 : 0;
    }
    return rackCount;
  }

  public List<Integer> getLateServerIds() {
    return lateServers.getServerIds();
  }

  /** Returns whether a server was late or failed recently, or its rack is silent. */
  public boolean isSuspect(int serverId) {
    return getPenalty(serverId) >= SUSPECT_PENALTY;
  }

  /** Returns the replicas of a new segment, or an empty list if three machines are not left. */
  public List<SegmentReplica> chooseLogReplicas(int rotation, IntPredicate isExcluded) {
    return chooseEligibleServers(rotation, server -> !isExcluded.test(server.getServerId()));
  }

  /** As {@link #chooseLogReplicas}, but on a full disk only if the cluster is full. */
  public List<SegmentReplica> chooseRunReplicas(int rotation, IntCollection excludedIds) {
    boolean useReserve = isClusterFull();
    return chooseEligibleServers(
        rotation,
        server ->
            (useReserve || !server.getDiskFull()) && !excludedIds.contains(server.getServerId()));
  }

  /** Ranks a set of replicas. It is 0 for healthy servers that include the local one. */
  public int getPenalty(List<SegmentReplica> replicas) {
    int penalty = 1;
    for (SegmentReplica replica : replicas) {
      penalty += getPenalty(replica.getServerId());
      penalty -= replica.getServerId() == localServerId ? 1 : 0;
    }
    return penalty;
  }

  /** Returns whether the process of any replica has ended, or must give up its files. */
  public boolean hasLostReplica(List<SegmentReplica> replicas) {
    for (SegmentReplica replica : replicas) {
      ServerInfo server = map.getServer(replica.getServerId());
      if (server == null
          || !isAvailable(server)
          || server.getIncarnation() != replica.getIncarnation()) {
        return true;
      }
    }
    return false;
  }

  public boolean isLive(int serverId) {
    ServerInfo server = map.getServer(serverId);
    return server != null && server.getLive();
  }

  /** Returns 0 for an unknown server. */
  public long getIncarnation(int serverId) {
    ServerInfo server = map.getServer(serverId);
    return server == null ? 0 : server.getIncarnation();
  }

  /**
   * Returns whether a server is being decommissioned, is declared lost, or has been down for the
   * repair delay.
   */
  public boolean needsEvacuation(int serverId) {
    ServerInfo server = map.getServer(serverId);
    if (server != null && (isLeaving(server) || server.getDeclaredLost())) {
      return true;
    }
    if (isLive(serverId)) {
      return false;
    }
    long nowNanos = context.getNowNanos();
    downSinceNanos.putIfAbsent(serverId, nowNanos);
    return nowNanos - downSinceNanos.get(serverId) >= context.config().repairDelayNanos();
  }

  public boolean hasDiskSpaceForRun() {
    return getTopology().machineWithSpaceCount >= REPLICA_COUNT;
  }

  public boolean isClusterFull() {
    return !hasDiskSpaceForRun() && getTopology().machineCount >= REPLICA_COUNT;
  }

  /** Relaxes its preferences step by step: first distinct racks, and only then healthy servers. */
  private List<SegmentReplica> chooseEligibleServers(int rotation, Predicate<ServerInfo> eligible) {
    Topology current = getTopology();
    List<ServerInfo> ring = current.successors;
    int start =
        ring.isEmpty() ? 0 : Math.floorMod(2 * rotation, Math.min(SCATTER_WIDTH, ring.size()));
    List<ServerInfo> chosen = new ArrayList<>(REPLICA_COUNT);
    for (int limit = 0; limit <= SILENT_RACK_PENALTY; limit += INACTIVE_PENALTY) {
      for (boolean distinctRacks : new boolean[] {true, false}) {
        for (int i = -1; i < ring.size() && chosen.size() < REPLICA_COUNT; i++) {
          ServerInfo server = i < 0 ? current.local : ring.get((start + i) % ring.size());
          if (server != null
              && isIndependent(server, chosen, distinctRacks)
              && eligible.test(server)
              && getPenalty(server.getServerId()) <= limit) {
            chosen.add(server);
          }
        }
      }
    }
    return chosen.size() < REPLICA_COUNT
        ? List.of()
        : chosen.stream().map(Placement::toReplica).toList();
  }

  private int getPenalty(int serverId) {
    if (silentRacks.containsServer(serverId)) {
      return SILENT_RACK_PENALTY;
    }
    ServerInfo server = map.getServer(serverId);
    boolean active = server != null && server.getState() == State.ACTIVE && !server.getDiskFull();
    boolean suspect = lateServers.contains(serverId) || failedServers.contains(serverId);
    return (active ? 0 : INACTIVE_PENALTY) + (suspect ? SUSPECT_PENALTY : 0);
  }

  private Topology getTopology() {
    if (topology == null) {
      List<ServerInfo> available =
          map.getServers().stream().filter(Placement::isAvailable).toList();
      // The order is a hash of the IDs, because consecutive IDs often share a rack.
      int localPosition = HashCommon.murmurHash3(localServerId);
      List<ServerInfo> successors =
          available.stream()
              .filter(server -> server.getServerId() != localServerId)
              .sorted(
                  comparingInt(
                      server ->
                          HashCommon.murmurHash3(server.getServerId())
                              - localPosition
                              + Integer.MIN_VALUE))
              .toList();
      ServerInfo local = map.getServer(localServerId);
      topology =
          new Topology(
              local != null && isAvailable(local) ? local : null,
              successors,
              countMachines(available, server -> true),
              countMachines(available, server -> !server.getDiskFull()));
    }
    return topology;
  }

  /** Counts up to the number of replicas. */
  private static int countMachines(List<ServerInfo> servers, Predicate<ServerInfo> filter) {
    return (int)
        servers.stream()
            .filter(filter)
            .map(ServerInfo::getMachine)
            .distinct()
            .limit(REPLICA_COUNT)
            .count();
  }

  private static boolean isIndependent(
      ServerInfo server, List<ServerInfo> chosen, boolean distinctRacks) {
    for (ServerInfo other : chosen) {
      boolean sameRack = !server.getRack().isEmpty() && server.getRack().equals(other.getRack());
      if (server.getMachine().equals(other.getMachine()) || (distinctRacks && sameRack)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isAvailable(ServerInfo server) {
    return server.getLive() && !isLeaving(server);
  }

  private static boolean isLeaving(ServerInfo server) {
    return server.getState() == State.DECOMMISSIONING || server.getState() == State.DECOMMISSIONED;
  }

  private static SegmentReplica toReplica(ServerInfo server) {
    return SegmentReplica.newBuilder()
        .setServerId(server.getServerId())
        .setIncarnation(server.getIncarnation())
        .build();
  }
}
