package io.rowshard.segment.peer;

import static io.rowshard.protocol.Limits.SHARD_COUNT;
import static java.util.Comparator.comparing;

import io.rowshard.protocol.cluster.ShardHolders;
import io.rowshard.protocol.cluster.Topology;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.protocol.proto.ServerInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the holders of shards at random for each file, so that all servers share the repair of a
 * lost one. A server's chance is proportional to its free space, so disks fill evenly.
 */
public final class ShardPlacement {
  /** The highest weight over the mean one. It keeps a new, empty server from getting every file. */
  static final double MAX_WEIGHT_RATIO = 2;

  private record Candidate(ServerInfo server, boolean isSuspect, double sortKey) {}

  private final Placement placement;
  private final IntFunction<OptionalLong> freeBytesByServerId;
  private final RandomGenerator random;

  /** The topology for which {@link #hasEnoughServers} is current. */
  private @Nullable Topology checkedTopology;

  private boolean hasEnoughServers;

  public ShardPlacement(
      Placement placement, IntFunction<OptionalLong> freeBytesByServerId, RandomGenerator random) {
    this.freeBytesByServerId = freeBytesByServerId;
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

  /** Completes {@code holders}. */
  private List<SegmentReplica> chooseHolders(ShardHolders holders) {
    List<SegmentReplica> chosen = new ArrayList<>();
    for (ServerInfo server : shuffleCandidates()) {
      if (holders.tryAdd(server.getServerId())) {
        chosen.add(Placement.toReplica(server));
      }
    }
    return holders.isComplete() ? chosen : List.of();
  }

  /**
   * Returns a weighted random order, by exponential keys as in Efraimidis and Spirakis. A server
   * that was late comes last, and one that failed is omitted.
   */
  private List<ServerInfo> shuffleCandidates() {
    List<ServerInfo> servers =
        placement.listAvailableServers().stream()
            .filter(Topology::acceptsNewFiles)
            .filter(server -> !placement.hasFailed(server.getServerId()))
            .filter(server -> !placement.getSilentRacks().containsServer(server.getServerId()))
            .toList();
    long meanBytes =
        (long)
            servers.stream()
                .flatMapToLong(server -> freeBytesByServerId.apply(server.getServerId()).stream())
                .average()
                .orElse(0);
    List<Candidate> candidates = new ArrayList<>();
    for (ServerInfo server : servers) {
      long freeBytes = freeBytesByServerId.apply(server.getServerId()).orElse(meanBytes);
      double weight = 1 + Math.min((double) freeBytes, MAX_WEIGHT_RATIO * meanBytes);
      double sortKey = -StrictMath.log1p(-random.nextDouble()) / weight;
      candidates.add(new Candidate(server, placement.isSuspect(server.getServerId()), sortKey));
    }
    return candidates.stream()
        .sorted(comparing(Candidate::isSuspect).thenComparingDouble(Candidate::sortKey))
        .map(Candidate::server)
        .toList();
  }
}
