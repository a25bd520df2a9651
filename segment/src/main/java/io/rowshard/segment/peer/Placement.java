package io.rowshard.segment.peer;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.rowshard.protocol.Limits;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.cluster.Topology;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.segment.context.SegmentContext;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the three servers of a new file: the local one, and a pair of its successors on the
 * {@link ServerRing}.
 *
 * <p>A server rotates through four such pairs. Its files thus spread over up to eight servers,
 * which serve a recovery in parallel; servers of equal racks follow equally many files; and the
 * cluster has only four copysets for each server, so three random failures rarely share a file.
 */
public final class Placement {
  public static final int REPLICA_COUNT = Limits.REPLICA_COUNT;

  private static final int SCATTER_WIDTH = 8;

  /** The number of rotations after which a server's copysets repeat. */
  static final int COPYSET_COUNT = SCATTER_WIDTH / 2;

  private static final int LAGGING_PENALTY = 2;
  private static final int INACTIVE_PENALTY = 5;
  private static final int SUSPECT_PENALTY = 10;

  /** The coordinator has seen a lasting delay, where a suspect may have been late only once. */
  private static final int SLOW_PENALTY = SUSPECT_PENALTY + INACTIVE_PENALTY;

  /** For a suspect that may not respond. Even a full disk is better, because it fails at once. */
  private static final int UNRESPONSIVE_PENALTY = 2 * SUSPECT_PENALTY;

  /** One replica that will not respond is worse than any number that may be late. */
  private static final int SILENT_RACK_PENALTY =
      (REPLICA_COUNT + 1) * (SLOW_PENALTY + UNRESPONSIVE_PENALTY);

  /** What is derived from one version of the map. */
  private record View(
      Topology topology,
      @Nullable ServerInfo local,
      List<ServerInfo> successors,
      Set<String> availableRacks) {}

  private final SegmentContext context;
  private final ClusterMap map;
  private final Suspects lateServers;
  private final Suspects failedServers;
  private final SilentRacks silentRacks;
  private final FollowerLags followerLags = new FollowerLags();
  private final Int2LongMap downSinceNanos = new Int2LongOpenHashMap();
  private IntSet slowServerIds = IntSet.of();
  private int localServerId;
  private long serversVersion;
  private @Nullable View view;

  public Placement(SegmentContext context, ClusterMap map) {
    this.context = context;
    this.map = map;
    this.lateServers = new Suspects(context);
    this.failedServers = new Suspects(context);
    this.silentRacks = new SilentRacks(map);
  }

  public int getLocalServerId() {
    return localServerId;
  }

  public void setLocalServerId(int serverId) {
    localServerId = serverId;
    view = null;
  }

  /** Returns a number that rises with each change of the servers. */
  public long getServersVersion() {
    return serversVersion;
  }

  public void onServersChanged() {
    serversVersion++;
    view = null;
    downSinceNanos.keySet().removeIf(this::isLive);
  }

  /** Replaces the servers that the coordinator finds slow. They count as suspects. */
  public void setSlowServerIds(List<Integer> serverIds) {
    slowServerIds = new IntOpenHashSet(serverIds);
  }

  public boolean isSlow(int serverId) {
    return slowServerIds.contains(serverId);
  }

  public void reportLate(int serverId) {
    lateServers.add(serverId);
    recordRackFailure(serverId);
  }

  /** Reports a late probe, which says nothing new about the server's rack. */
  public void renewSuspicion(int serverId) {
    lateServers.add(serverId);
  }

  /** Returns the live servers that were late or failed recently. */
  public List<Integer> listLiveSuspectIds() {
    return Stream.concat(lateServers.getServerIds().stream(), failedServers.getServerIds().stream())
        .distinct()
        .filter(this::isLive)
        .toList();
  }

  public void reportFailure(int serverId) {
    failedServers.add(serverId);
    recordRackFailure(serverId);
  }

  private void recordRackFailure(int serverId) {
    if (serverId != localServerId) {
      silentRacks.markUnresponsive(serverId);
    }
    ServerInfo server = map.getServer(serverId);
    if (server != null && isRemoteRack(server.getRack())) {
      silentRacks.recordFailure(server);
    }
  }

  public FollowerLags getFollowerLags() {
    return followerLags;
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

  public int countRacks(List<SegmentReplica> replicas) {
    return getTopology().countRacks(Replicas.listServerIds(replicas));
  }

  /** Returns whether {@code replicas} lie in one rack although another one is available. */
  public boolean isBelowMinRackCount(List<SegmentReplica> replicas) {
    return countRacks(replicas) < getTopology().getMinRackCount();
  }

  /** Returns whether {@code replicas} span fewer racks than are available, or share a machine. */
  public boolean isMisplaced(List<SegmentReplica> replicas) {
    return areHoldersMisplaced(Replicas.listServerIds(replicas));
  }

  public boolean areHoldersMisplaced(List<Integer> serverIds) {
    return spansTooFewRacks(serverIds) || getTopology().hasSharedMachine(serverIds);
  }

  /** Returns whether a run that is written now would span more racks or more machines. */
  public boolean canImprovePlacement(List<Integer> serverIds) {
    return canIncreaseRackCount(serverIds)
        || (getTopology().hasSharedMachine(serverIds)
            && !chooseRunReplicas(0, IntList.of()).isEmpty());
  }

  private boolean spansTooFewRacks(List<Integer> serverIds) {
    return getTopology().countRacks(serverIds) < getTopology().getTargetRackCount();
  }

  /** Returns whether a file is misplaced, and a run that is written now would span more racks. */
  public boolean canIncreaseRackCount(List<Integer> serverIds) {
    return spansTooFewRacks(serverIds)
        && getTopology().countRacks(serverIds) < countRacks(chooseRunReplicas(0, IntList.of()));
  }

  public List<Integer> getLateServerIds() {
    return lateServers.getServerIds();
  }

  /** Returns whether a server is slow, was late or failed recently, or its rack is silent. */
  public boolean isSuspect(int serverId) {
    return getPenalty(serverId) >= SUSPECT_PENALTY;
  }

  /** Returns whether a server is live, accepts new files, and is no suspect. */
  public boolean isPreferred(int serverId) {
    return isLive(serverId) && getPenalty(serverId) == 0;
  }

  /** Returns the current process of a known server. */
  public SegmentReplica getReplica(int serverId) {
    return toReplica(requireNonNull(map.getServer(serverId)));
  }

  /** Returns whether a call to a server failed recently. */
  public boolean hasFailed(int serverId) {
    return failedServers.contains(serverId);
  }

  /**
   * Returns whether a new file needs another rack, but all servers there fail or are silent. A
   * failure after the caller's {@code lastProgressNanos} does not expire: a server with a hung disk
   * fails only as often as a call to it times out.
   */
  public boolean areOtherRacksUnusable(long lastProgressNanos) {
    return getTopology().getMinRackCount() > 1
        && getView().successors.stream()
            .map(ServerInfo::getServerId)
            .filter(serverId -> !getTopology().areInSameRack(serverId, localServerId))
            .allMatch(
                serverId ->
                    hasFailed(serverId)
                        || failedServers.wasAddedAfter(serverId, lastProgressNanos)
                        || silentRacks.containsServer(serverId));
  }

  /**
   * Returns the replicas of a new segment, or an empty list unless three machines are left that
   * span {@link Topology#getMinRackCount} racks. It avoids lagging followers if that costs no rack.
   */
  public List<SegmentReplica> chooseLogReplicas(int rotation, IntPredicate isExcluded) {
    Predicate<ServerInfo> isEligible = server -> !isExcluded.test(server.getServerId());
    List<SegmentReplica> replicas = chooseEligibleServers(rotation, isEligible);
    if (replicas.stream().noneMatch(replica -> followerLags.isLagging(replica.getServerId()))) {
      return replicas;
    }
    List<SegmentReplica> faster =
        chooseEligibleServers(
            rotation, isEligible.and(server -> !followerLags.isLagging(server.getServerId())));
    return !faster.isEmpty()
            && countRacks(faster) >= countRacks(replicas)
            && getPenalty(faster) < getPenalty(replicas)
        ? faster
        : replicas;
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
      penalty += followerLags.isLagging(replica.getServerId()) ? LAGGING_PENALTY : 0;
      penalty -= replica.getServerId() == localServerId ? 1 : 0;
    }
    return penalty;
  }

  /** Returns whether the process of any replica has ended, or must transfer its files. */
  public boolean hasLostReplica(List<SegmentReplica> replicas) {
    for (SegmentReplica replica : replicas) {
      ServerInfo server = map.getServer(replica.getServerId());
      if (server == null
          || !isUsable(server)
          || server.getIncarnation() != replica.getIncarnation()) {
        return true;
      }
    }
    return false;
  }

  public boolean isLive(int serverId) {
    ServerInfo server = map.getServer(serverId);
    return server != null && server.getLive() && !server.getFailed();
  }

  private static boolean isUsable(ServerInfo server) {
    return Topology.isAvailable(server) && !server.getFailed();
  }

  /** Returns 0 for an unknown server. */
  public long getIncarnation(int serverId) {
    ServerInfo server = map.getServer(serverId);
    return server == null ? 0 : server.getIncarnation();
  }

  /**
   * Returns whether a server is being decommissioned, is declared lost, or has been down for {@code
   * delayNanos}.
   */
  public boolean needsEvacuation(int serverId, long delayNanos) {
    ServerInfo server = map.getServer(serverId);
    if (server != null && (Topology.isLeaving(server) || server.getDeclaredLost())) {
      return true;
    }
    if (isLive(serverId)) {
      return false;
    }
    long nowNanos = context.getNowNanos();
    downSinceNanos.putIfAbsent(serverId, nowNanos);
    return nowNanos - downSinceNanos.get(serverId) >= delayNanos;
  }

  /** Returns whether a server's whole rack is down, and no operator has removed the server. */
  public boolean isInAbsentRack(int serverId) {
    ServerInfo server = map.getServer(serverId);
    return server != null
        && !server.getRack().isEmpty()
        && !needsEvacuation(serverId, Long.MAX_VALUE)
        && !getView().availableRacks.contains(server.getRack());
  }

  public boolean hasDiskSpaceForRun() {
    return getTopology().hasDiskSpaceForRun();
  }

  public boolean isClusterFull() {
    return getTopology().isClusterFull();
  }

  /**
   * Relaxes its preferences step by step: first distinct racks, and only then healthy servers. The
   * minimum rack count is never relaxed, because a server that is cut off suspects all other racks.
   */
  private List<SegmentReplica> chooseEligibleServers(int rotation, Predicate<ServerInfo> eligible) {
    View current = getView();
    List<ServerInfo> ring = current.successors;
    int start = findStartIndex(rotation);
    List<ServerInfo> chosen = new ArrayList<>(REPLICA_COUNT);
    for (int limit = 0; limit <= SILENT_RACK_PENALTY; limit += INACTIVE_PENALTY) {
      for (boolean distinctRacks : new boolean[] {true, false}) {
        for (int i = -1; i < ring.size() && chosen.size() < REPLICA_COUNT; i++) {
          ServerInfo server = i < 0 ? current.local : ring.get((start + i) % ring.size());
          if (server != null
              && isIndependent(server, chosen, distinctRacks || needsAnotherRack(chosen))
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

  /** Counts only the servers whose rack permits them to follow, so that pairs do not overlap. */
  private int findStartIndex(int rotation) {
    List<ServerInfo> ring = getView().successors;
    boolean usesLocalRack = getTopology().getTargetRackCount() < REPLICA_COUNT;
    int[] indexes =
        IntStream.range(0, ring.size())
            .filter(
                index ->
                    usesLocalRack
                        || !getTopology()
                            .areInSameRack(ring.get(index).getServerId(), localServerId))
            .limit(SCATTER_WIDTH)
            .toArray();
    return indexes.length == 0 ? 0 : indexes[Math.floorMod(2 * rotation, indexes.length)];
  }

  private int getPenalty(int serverId) {
    if (silentRacks.containsServer(serverId)) {
      return SILENT_RACK_PENALTY;
    }
    ServerInfo server = map.getServer(serverId);
    boolean active = server != null && Topology.acceptsNewFiles(server);
    boolean suspect = lateServers.contains(serverId) || failedServers.contains(serverId);
    int suspectPenalty =
        silentRacks.isUnresponsive(serverId) ? UNRESPONSIVE_PENALTY : SUSPECT_PENALTY;
    return (active ? 0 : INACTIVE_PENALTY)
        + (isSlow(serverId) ? SLOW_PENALTY : 0)
        + (suspect ? suspectPenalty : 0);
  }

  /** Returns a new list of the servers that can receive a replica. */
  List<ServerInfo> listAvailableServers() {
    View current = getView();
    List<ServerInfo> servers = new ArrayList<>(current.successors);
    if (current.local != null) {
      servers.add(current.local);
    }
    return servers;
  }

  public Topology getTopology() {
    return getView().topology;
  }

  private View getView() {
    if (view == null) {
      List<ServerInfo> available = map.getServers().stream().filter(Placement::isUsable).toList();
      List<ServerInfo> successors = ServerRing.listSuccessors(available, localServerId);
      ServerInfo local = map.getServer(localServerId);
      view =
          new View(
              new Topology(map.getServers()),
              local != null && isUsable(local) ? local : null,
              successors,
              available.stream().map(ServerInfo::getRack).collect(toSet()));
    }
    return view;
  }

  /** Returns whether only the last replica is left to reach the minimum rack count. */
  private boolean needsAnotherRack(List<ServerInfo> chosen) {
    return chosen.size() == REPLICA_COUNT - 1
        && getTopology().getMinRackCount() > 1
        && getTopology().areInSameRack(chosen.get(0).getServerId(), chosen.get(1).getServerId());
  }

  private boolean isIndependent(ServerInfo server, List<ServerInfo> chosen, boolean distinctRacks) {
    for (ServerInfo other : chosen) {
      if (server.getMachine().equals(other.getMachine())
          || (distinctRacks
              && getTopology().areInSameRack(server.getServerId(), other.getServerId()))) {
        return false;
      }
    }
    return true;
  }

  static SegmentReplica toReplica(ServerInfo server) {
    return SegmentReplica.newBuilder()
        .setServerId(server.getServerId())
        .setIncarnation(server.getIncarnation())
        .build();
  }
}
