package io.rowshard.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.rowshard.backup.BackupPublisher.Part;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.BackupLocation;
import io.rowshard.protocol.proto.BackupManifest;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.SnapshotInfo;
import io.rowshard.protocol.proto.UploadPartRequest;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Backs up one snapshot. */
public final class BackupJob extends TransferJob {
  private final BackupPublisher publisher;
  private final String snapshotName;
  private final int partBytes;

  /** All backups at {@code location} must have the same {@code partBytes}. */
  public BackupJob(
      ClusterCalls cluster, BackupLocation location, String snapshotName, int partBytes) {
    super(cluster, location, "backup of snapshot " + snapshotName + " to");
    this.snapshotName = snapshotName;
    this.partBytes = partBytes;
    publisher = new BackupPublisher(snapshotName);
  }

  /** Lists the snapshot's runs again, because a repair may have replaced some. */
  @Override
  CompletableFuture<BackupManifest> runPass() {
    return cluster
        .fetchSnapshot(snapshotName)
        .thenCompose(this::fetchManifest)
        .thenCompose(this::storeSnapshot);
  }

  private CompletableFuture<BackupManifest> fetchManifest(SnapshotInfo snapshot) {
    if (!snapshot.getComplete()) {
      return failedFuture(
          new RpcException(
              Code.INVALID_ARGUMENT, "snapshot '" + snapshotName + "' is not complete"));
    }
    return cluster
        .fetchRanges(snapshot)
        .thenApply(
            page ->
                BackupManifest.newBuilder()
                    .setClusterId(cluster.getClusterId())
                    .setPartBytes(partBytes)
                    .addAllTables(page.getTablesList())
                    .addAllRanges(page.getRangesList())
                    .build());
  }

  private CompletableFuture<BackupManifest> storeSnapshot(BackupManifest snapshot) {
    return accessLocation(repository -> publisher.prepareLocation(repository, snapshot))
        .thenCompose(upload -> finishUpload(upload.manifest(), upload.parts()));
  }

  private CompletableFuture<BackupManifest> finishUpload(
      BackupManifest manifest, Collection<Part> parts) {
    return listUsableServers()
        .thenCompose(servers -> uploadParts(manifest, parts, servers))
        .thenCompose(
            unused -> accessLocation(repository -> publisher.completeBackup(repository, manifest)));
  }

  private CompletableFuture<Void> uploadParts(
      BackupManifest manifest, Collection<Part> parts, List<ServerInfo> servers) {
    resetProgress(
        RunParts.sumLengths(RunParts.listRuns(manifest, manifest.getRangesList())),
        parts.stream().mapToLong(Part::getLength).sum());
    Map<Integer, Queue<Part>> queues = new LinkedHashMap<>();
    servers.forEach(server -> queues.put(server.getServerId(), new ArrayDeque<>()));
    for (Part part : parts) {
      // A holder reads its own replica, so the part crosses the network once.
      List<Queue<Part>> holders =
          part.run().file().getServerIdsList().stream()
              .map(queues::get)
              .filter(Objects::nonNull)
              .toList();
      Collections.min(
              holders.isEmpty() ? queues.values() : holders, Comparator.comparingInt(Queue::size))
          .add(part);
    }
    return runTasks(
        servers, server -> requireNonNull(queues.get(server.getServerId())), this::uploadPart);
  }

  private CompletableFuture<Void> uploadPart(ServerInfo server, Part part) {
    UploadPartRequest request =
        UploadPartRequest.newBuilder()
            .setLocation(location)
            .setClusterId(part.run().clusterId())
            .setPartBytes(partBytes)
            .setFile(part.run().file())
            .setPartIndex(part.index())
            .setTimeoutMillis(getTimeoutMillis())
            .build();
    return cluster
        .callServer(server, Methods.UPLOAD_PART, request)
        .thenRun(() -> addProgress(part.getLength()));
  }
}
