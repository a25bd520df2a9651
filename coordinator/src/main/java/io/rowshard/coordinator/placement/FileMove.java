package io.rowshard.coordinator.placement;

import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.proto.FileInfo;
import java.util.List;
import java.util.stream.Stream;

/**
 * A request to the owner of a range to replace one of its files.
 *
 * @param serverIds the holders of the new file; empty if the owner trims the run to the range's
 *     bounds instead
 * @param participantIds the servers whose disks the move uses, as far as they are known
 */
record FileMove(
    long rangeId,
    int ownerLogId,
    FileInfo file,
    List<Integer> serverIds,
    List<Integer> participantIds) {
  static FileMove create(MovableFiles.Referrer range, FileInfo file, List<Integer> serverIds) {
    List<Integer> participantIds =
        serverIds.isEmpty()
            ? file.getServerIdsList()
            : Replicas.listWrittenIndexes(file, serverIds).stream()
                .flatMap(index -> Stream.of(file.getServerIds(index), serverIds.get(index)))
                .distinct()
                .toList();
    return new FileMove(range.rangeId(), range.ownerLogId(), file, serverIds, participantIds);
  }

  boolean isTrim() {
    return serverIds.isEmpty();
  }

  /** Returns the servers that delete a replica or shard, even if they receive one too. */
  List<Integer> listSourceIds() {
    return listWrittenIndexes().stream().map(file::getServerIds).toList();
  }

  /** Returns the servers that write a replica or shard. */
  List<Integer> listTargetIds() {
    return listWrittenIndexes().stream().map(serverIds::get).toList();
  }

  /** Returns the bytes that change their server. */
  long computeMovedBytes() {
    return Replicas.computeHolderBytes(file)
        * listTargetIds().stream().filter(id -> !file.getServerIdsList().contains(id)).count();
  }

  private List<Integer> listWrittenIndexes() {
    return Replicas.listWrittenIndexes(file, serverIds);
  }
}
