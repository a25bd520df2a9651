package io.rowshard.coordinator.replica;

import io.rowshard.coordinator.metadata.FileReferences;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.proto.FileInfo;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.LongPredicate;

/**
 * The replicas on one server that a declaration covers: those that it lacks if it responds, and
 * otherwise all.
 *
 * @param coversFile whether the declaration covers a file or shard that the server should hold
 * @param segmentIds the covered log segments
 */
record LossDeclaration(
    Server server, LongPredicate coversFile, LongSet segmentIds, int replicaCount) {
  static LossDeclaration create(Server server, Metadata metadata, ReplicaAuditor auditor) {
    LongSet goneIds = auditor.listGoneFileIds(server);
    LongPredicate coversFile = server.isResponsive() ? goneIds::contains : fileId -> true;
    LongSet segmentIds =
        LongOpenHashSet.toSet(
            metadata.getLogs().stream()
                .flatMap(log -> FileReferences.listFiles(log.record.getManifest()).stream())
                .filter(segment -> segment.getServerIdsList().contains(server.id))
                .mapToLong(FileInfo::getFileId)
                .filter(coversFile));
    int replicaCount =
        server.isResponsive() ? goneIds.size() : metadata.getFiles().getFileCount(server.id);
    return new LossDeclaration(server, coversFile, segmentIds, replicaCount);
  }
}
