package io.rowshard.segment.peer;

import static io.rowshard.protocol.Limits.SHARD_COUNT;

import io.rowshard.protocol.cluster.ShardHolders;
import io.rowshard.protocol.cluster.Topology;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.protocol.proto.ServerInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the holders of shards at random for each file, so that all servers share the repair of a
 * lost one.
 */
public final class ShardPlacement {
  private final Placement placement;
  private final RandomGenerator random;

  /** The topology for which {@link #hasEnoughServers} is current. */
  private @Nullable Topology checkedTopology;

  private boolean hasEnoughServers;

  public ShardPlacement(Placement placement, RandomGenerator random) {
    this.placement = placement;
    this.random = random;
  }

  /**
   * Returns the holders of a new file, or an empty list if too few machines or racks are usable.
   */
  public List<SegmentReplica> chooseHolders() {
    return hasEnoughServers()
        ? chooseHolders(new ShardHolders(placement.getTopology()))
        : List.of();
  }

  /** Returns whether the map has holders for a new file. It is cheaper than a choice that fails. */
  public boolean hasEnoughServers() {
    Topology topology = placement.getTopology();
    if (topology != checkedTopology) {
      checkedTopology = topology;
      ShardHolders holders = new ShardHolders(topology);
      placement.listAvailableServers().stream()
          .filter(Topology::acceptsNewFiles)
          .forEach(server -> holders.tryAdd(server.getServerId()));
      hasEnoughServers = holders.isComplete();
    }
    return hasEnoughServers;
  }

  /**
   * Returns a new holder for each shard index that {@code isDue} or is misplaced, or an empty map
   * unless all of them get one. A shard may return to its holder.
   */
  public SortedMap<Integer, SegmentReplica> chooseReplacements(FileInfo file, IntPredicate isDue) {
    ShardHolders holders = new ShardHolders(placement.getTopology());
    List<Integer> indexes = new ArrayList<>();
    for (int index = 0; index < SHARD_COUNT; index++) {
      if (isDue.test(index) || !holders.tryAdd(file.getServerIds(index))) {
        indexes.add(index);
      }
    }
    SortedMap<Integer, SegmentReplica> replacements = new TreeMap<>();
    chooseHolders(holders)
        .forEach(each -> replacements.put(indexes.get(replacements.size()), each));
    return replacements;
  }

  public boolean isMisplaced(FileInfo file) {
    return ShardHolders.isMisplaced(file, placement.getTopology());
  }

  /** Completes {@code holders}. A server that was late comes last, and one that failed never. */
  private List<SegmentReplica> chooseHolders(ShardHolders holders) {
    List<ServerInfo> candidates = placement.listAvailableServers();
    List<SegmentReplica> chosen = new ArrayList<>();
    for (boolean isSuspect : new boolean[] {false, true}) {
      for (int index = 0; index < candidates.size() && !holders.isComplete(); index++) {
        Collections.swap(candidates, index, random.nextInt(index, candidates.size()));
        ServerInfo server = candidates.get(index);
        int serverId = server.getServerId();
        if (Topology.acceptsNewFiles(server)
            && placement.isSuspect(serverId) == isSuspect
            && !placement.hasFailed(serverId)
            && !placement.getSilentRacks().containsServer(serverId)
            && holders.tryAdd(serverId)) {
          chosen.add(Placement.toReplica(server));
        }
      }
    }
    return holders.isComplete() ? chosen : List.of();
  }
}
