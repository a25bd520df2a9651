package io.rowshard.coordinator.metadata;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.cluster.Topology;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.protocol.proto.ServerInfo;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts the replicated files on fewer racks than are available, or with two replicas on one
 * machine. It groups files by copyset, of which each server has few, so a recount takes time in
 * proportion to the servers, not the files.
 */
final class MisplacedFiles {
  private final Object2IntOpenHashMap<List<Integer>> dataFileCounts = new Object2IntOpenHashMap<>();
  private final Object2IntOpenHashMap<List<Integer>> spareCounts = new Object2IntOpenHashMap<>();

  private Collection<ServerInfo> servers = List.of();

  /** The topology for which {@link #misplacedCount} is current, or null after a server's change. */
  private @Nullable Topology topology;

  private int misplacedCount;

  void setServers(Collection<ServerInfo> servers) {
    this.servers = servers;
    topology = null;
  }

  void addRun(FileInfo file) {
    addFiles(file.getServerIdsList(), true, 1);
  }

  void removeRun(FileInfo file) {
    addFiles(file.getServerIdsList(), true, -1);
  }

  void replaceSegments(List<SegmentInfo> removed, List<SegmentInfo> added) {
    added.forEach(segment -> addSegment(segment, 1));
    removed.forEach(segment -> addSegment(segment, -1));
  }

  int countFiles() {
    getTopology();
    return misplacedCount;
  }

  /** Also brings the count up to date. */
  @CanIgnoreReturnValue
  Topology getTopology() {
    if (topology == null) {
      Topology current = new Topology(servers);
      topology = current;
      misplacedCount =
          countMisplaced(dataFileCounts, true, current)
              + countMisplaced(spareCounts, false, current);
    }
    return topology;
  }

  private static int countMisplaced(
      Object2IntMap<List<Integer>> counts, boolean holdsData, Topology topology) {
    return counts.object2IntEntrySet().stream()
        .filter(entry -> isMisplaced(entry.getKey(), holdsData, topology))
        .mapToInt(Object2IntMap.Entry::getIntValue)
        .sum();
  }

  /** A spare that excludes one of three racks is intended. */
  private static boolean isMisplaced(
      List<Integer> serverIds, boolean holdsData, Topology topology) {
    return topology.hasSharedMachine(serverIds)
        || topology.countRacks(serverIds)
            < (holdsData ? topology.getTargetRackCount() : topology.getMinRackCount());
  }

  private void addSegment(SegmentInfo segment, int delta) {
    addFiles(
        Replicas.listServerIds(segment.getReplicasList()),
        segment.getUsed() || segment.getSealed(),
        delta);
  }

  private void addFiles(List<Integer> serverIds, boolean holdsData, int delta) {
    Object2IntOpenHashMap<List<Integer>> counts = holdsData ? dataFileCounts : spareCounts;
    if (counts.addTo(serverIds, delta) + delta == 0) {
      counts.removeInt(serverIds);
    }
    if (topology != null && isMisplaced(serverIds, holdsData, topology)) {
      misplacedCount += delta;
    }
  }
}
