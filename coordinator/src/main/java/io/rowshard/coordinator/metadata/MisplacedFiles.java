package io.rowshard.coordinator.metadata;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.cluster.Topology;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.LogManifest;
import io.rowshard.protocol.proto.SegmentInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts the referenced files on fewer racks than are available. It groups files by copyset, of
 * which each server has few, so a recount takes time in proportion to the servers, not the files.
 */
final class MisplacedFiles {
  private record Copyset(List<Integer> serverIds, boolean holdsData) {
    static Copyset create(SegmentInfo segment) {
      return new Copyset(
          Replicas.listServerIds(segment.getReplicasList()),
          segment.getUsed() || segment.getSealed());
    }

    /** A spare that excludes one of three racks is intended. */
    boolean isMisplaced(Topology topology) {
      return topology.countRacks(serverIds)
          < (holdsData ? topology.getTargetRackCount() : topology.getMinRackCount());
    }
  }

  private final ClusterMap map;
  private final Multiset<Copyset> files = HashMultiset.create();

  /** The topology for which {@link #misplacedCount} is current, or null after a server's change. */
  private @Nullable Topology topology;

  private int misplacedCount;

  MisplacedFiles(ClusterMap map) {
    this.map = map;
  }

  void onServersChanged() {
    topology = null;
  }

  void addRun(FileInfo file) {
    addFiles(new Copyset(file.getServerIdsList(), true), 1);
  }

  void removeRun(FileInfo file) {
    addFiles(new Copyset(file.getServerIdsList(), true), -1);
  }

  void replaceManifest(LogManifest oldManifest, LogManifest newManifest) {
    newManifest.getSegmentsList().forEach(segment -> addFiles(Copyset.create(segment), 1));
    oldManifest.getSegmentsList().forEach(segment -> addFiles(Copyset.create(segment), -1));
  }

  int countFiles() {
    if (topology == null) {
      Topology current = new Topology(map.getServers());
      topology = current;
      misplacedCount = 0;
      files.forEachEntry(
          (copyset, count) -> misplacedCount += copyset.isMisplaced(current) ? count : 0);
    }
    return misplacedCount;
  }

  private void addFiles(Copyset copyset, int delta) {
    files.setCount(copyset, files.count(copyset) + delta);
    if (topology != null && copyset.isMisplaced(topology)) {
      misplacedCount += delta;
    }
  }
}
