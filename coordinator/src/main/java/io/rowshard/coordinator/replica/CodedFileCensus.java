package io.rowshard.coordinator.replica;

import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.cluster.ShardHolders;
import io.rowshard.protocol.cluster.Topology;
import io.rowshard.protocol.proto.FileInfo;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Counts the misplaced and the unreadable coded files during one scan of the manifests. No index
 * leads from a shard or a server to its files, because it would not fit the heap.
 */
final class CodedFileCensus {
  private final Topology topology;
  private final LongSet damagedIds;
  private final LongSet misplacedFileIds = new LongOpenHashSet();
  private final LongSet unreadableFileIds = new LongOpenHashSet();

  CodedFileCensus(Topology topology, LongSet damagedIds) {
    this.topology = topology;
    this.damagedIds = damagedIds;
  }

  void examineFile(FileInfo file) {
    if (ShardHolders.isMisplaced(file, topology)) {
      misplacedFileIds.add(file.getFileId());
    }
    int intactCount = file.getShardIdsCount();
    for (int index = 0; index < file.getShardIdsCount() && !damagedIds.isEmpty(); index++) {
      intactCount -= damagedIds.contains(file.getShardIds(index)) ? 1 : 0;
    }
    if (intactCount < Replicas.getRequiredCount(file)) {
      unreadableFileIds.add(file.getFileId());
    }
  }

  int getMisplacedCount() {
    return misplacedFileIds.size();
  }

  int getUnreadableCount() {
    return unreadableFileIds.size();
  }
}
