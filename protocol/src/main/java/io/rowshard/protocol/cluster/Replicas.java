package io.rowshard.protocol.cluster;

import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.ReplicaCounts;
import io.rowshard.protocol.proto.ReplicaId;
import io.rowshard.protocol.proto.SegmentReplica;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Interprets the messages about replicas. */
public final class Replicas {
  private Replicas() {}

  public static boolean areAllVerified(ReplicaCounts counts) {
    return counts.getMissingCount() + counts.getCorruptCount() + counts.getUnverifiedCount() == 0;
  }

  public static String describeCounts(ReplicaCounts counts) {
    return "%d missing, %d corrupt and %d unverified of %d replicas"
        .formatted(
            counts.getMissingCount(),
            counts.getCorruptCount(),
            counts.getUnverifiedCount(),
            counts.getTotalCount());
  }

  public static String describeMisplacedFiles(int fileCount) {
    return fileCount + " files on fewer racks or machines than are available";
  }

  public static boolean isCoded(FileInfo file) {
    return file.getShardIdsCount() > 0;
  }

  /** Returns the number of intact replicas or shards that it takes to read {@code file}. */
  public static int getRequiredCount(FileInfo file) {
    return isCoded(file) ? Limits.DATA_SHARD_COUNT : 1;
  }

  /** Returns the bytes of content in one replica or shard of {@code file}. */
  public static long computeHolderBytes(FileInfo file) {
    return file.getLength() / getRequiredCount(file);
  }

  /** Returns the ID under which the holder at {@code index} stores its replica or shard. */
  public static long getStoredId(FileInfo file, int index) {
    return isCoded(file) ? file.getShardIds(index) : file.getFileId();
  }

  public static ReplicaId getReplica(FileInfo file, int index) {
    return ReplicaId.newBuilder()
        .setFileId(getStoredId(file, index))
        .setServerId(file.getServerIds(index))
        .build();
  }

  /** Returns the replicas or shards of {@code file}. */
  public static List<ReplicaId> listReplicas(FileInfo file) {
    return IntStream.range(0, file.getServerIdsCount())
        .mapToObj(index -> getReplica(file, index))
        .toList();
  }

  /**
   * Returns the indexes of {@code serverIds} at which a move of {@code file} writes: those of the
   * shards that change their holder, or those of all replicas.
   */
  public static List<Integer> listWrittenIndexes(FileInfo file, List<Integer> serverIds) {
    return IntStream.range(0, serverIds.size())
        .filter(index -> !isCoded(file) || file.getServerIds(index) != serverIds.get(index))
        .boxed()
        .toList();
  }

  /**
   * Returns whether {@code serverIds} are on as many machines and racks as {@code file} needs. A
   * replicated file also loses no rack, and a coded one stays readable without its new shards.
   */
  public static boolean isSafeMove(FileInfo file, List<Integer> serverIds, Topology topology) {
    if (serverIds.size() != file.getServerIdsCount() || serverIds.equals(file.getServerIdsList())) {
      return false;
    }
    if (isCoded(file)) {
      ShardHolders holders = new ShardHolders(topology);
      return listWrittenIndexes(file, serverIds).size()
              <= Limits.SHARD_COUNT - Limits.DATA_SHARD_COUNT
          && serverIds.stream().allMatch(holders::tryAdd);
    }
    return !topology.hasSharedMachine(serverIds)
        && topology.countRacks(serverIds)
            >= Math.max(
                topology.getTargetRackCount(), topology.countRacks(file.getServerIdsList()));
  }

  public static List<Integer> listServerIds(List<SegmentReplica> replicas) {
    return replicas.stream().map(SegmentReplica::getServerId).toList();
  }

  /** Returns the value of {@code FileInfo.incarnation_hash}. */
  public static int hashIncarnations(LongStream incarnations) {
    return Long.hashCode(incarnations.sum());
  }

  public static int hashIncarnations(List<SegmentReplica> replicas) {
    return hashIncarnations(replicas.stream().mapToLong(SegmentReplica::getIncarnation));
  }

  /** Returns whether a coded file names all its shards, their holders and their cell size. */
  public static boolean hasAllShards(FileInfo file) {
    return file.getShardIdsCount() == Limits.SHARD_COUNT
        && file.getServerIdsCount() == Limits.SHARD_COUNT
        && file.getCellBytes() > 0;
  }
}
