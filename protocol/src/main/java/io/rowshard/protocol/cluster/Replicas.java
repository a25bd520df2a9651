package io.rowshard.protocol.cluster;

import io.rowshard.protocol.proto.ReplicaCounts;
import io.rowshard.protocol.proto.SegmentReplica;
import java.util.List;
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
    return fileCount + " files on fewer racks than are available";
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
}
