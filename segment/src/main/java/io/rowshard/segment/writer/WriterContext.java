package io.rowshard.segment.writer;

import io.rowshard.protocol.proto.FileRequest;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.segment.peer.LogLease;
import io.rowshard.segment.peer.Peers;
import io.rowshard.segment.peer.Peers.Traffic;
import io.rowshard.segment.peer.Placement;
import io.rowshard.segment.peer.SegmentMethods;
import java.util.List;

/** What a log and its run writers need to create files. */
public record WriterContext(
    Peers peers, Placement placement, LogLease lease, FileIdAllocator fileIds) {
  /**
   * Deletes a file that was never introduced to metadata. Garbage collection finds any replica that
   * this misses.
   *
   * @param traffic that of the file's earlier calls, so that this one does not overtake them
   */
  void discardFile(long fileId, List<SegmentReplica> replicas, Traffic traffic) {
    FileRequest request = FileRequest.newBuilder().setFileId(fileId).build();
    for (SegmentReplica replica : replicas) {
      peers.call(
          replica.getServerId(),
          traffic,
          SegmentMethods.DISCARD,
          request,
          discarded -> {},
          failure -> {});
    }
  }
}
