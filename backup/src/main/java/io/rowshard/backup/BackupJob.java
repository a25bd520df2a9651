package io.rowshard.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.BackupLocation;
import io.rowshard.protocol.proto.BackupManifest;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.SnapshotInfo;
import io.rowshard.protocol.proto.UploadPartRequest;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Backs up one snapshot. The manifest is written last, and only after a listing of the location has
 * shown every part. That also detects a server that writes to another directory of the same path.
 */
public final class BackupJob extends TransferJob {
  private record Part(RunParts run, int index) {
    int getLength() {
      return run.getLength(index);
    }
  }

  private final BackupRepository repository;
  private final String snapshotName;
  private final int partBytes;

  /**
   * {@code repository} is at {@code location}. All backups there must have the same {@code
   * partBytes}.
   */
  public BackupJob(
      ClusterCalls cluster,
      BackupLocation location,
      BackupRepository repository,
      String snapshotName,
      int partBytes) {
    super(cluster, location, "backup of snapshot " + snapshotName + " to");
    this.repository = repository;
    this.snapshotName = snapshotName;
    this.partBytes = partBytes;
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

  private CompletableFuture<BackupManifest> storeSnapshot(BackupManifest manifest) {
    return accessLocation(() -> prepareLocation(manifest))
        .thenCompose(
            parts ->
                listUsableServers().thenCompose(servers -> uploadParts(manifest, parts, servers)))
        .thenCompose(unused -> accessLocation(() -> completeBackup(manifest)));
  }

  private Collection<Part> prepareLocation(BackupManifest manifest) throws IOException {
    checkStoredManifest(manifest);
    repository.createDirectories(manifest.getClusterId());
    return findMissingParts(manifest).values();
  }

  private BackupManifest completeBackup(BackupManifest manifest) throws IOException {
    Set<String> missingNames = findMissingParts(manifest).keySet();
    if (!missingNames.isEmpty()) {
      // A network file system may serve a cached listing for a while.
      throw new RpcException(
          Code.UNAVAILABLE,
          "%d files that servers have written are not visible here, such as %s; all machines must share the location"
              .formatted(missingNames.size(), missingNames.iterator().next()));
    }
    if (checkStoredManifest(manifest)) {
      repository.writeManifest(snapshotName, manifest);
    } else if (!repository.createManifest(snapshotName, manifest)) {
      // The next pass finds out whose it is.
      throw new RpcException(
          Code.UNAVAILABLE,
          "another command has just created " + repository.describeManifest(snapshotName));
    }
    return manifest;
  }

  /** Returns whether this snapshot has a manifest, and fails if another snapshot has its name. */
  @CanIgnoreReturnValue
  private boolean checkStoredManifest(BackupManifest manifest) throws IOException {
    BackupManifest stored = repository.findManifest(snapshotName);
    if (stored != null
        && !(stored.getClusterId().equals(manifest.getClusterId())
            && stored.getTablesList().equals(manifest.getTablesList()))) {
      throw new RpcException(
          Code.ALREADY_EXISTS,
          "%s belongs to another snapshot named '%s'"
              .formatted(repository.describeManifest(snapshotName), snapshotName));
    }
    return stored != null;
  }

  private Map<String, Part> findMissingParts(BackupManifest manifest) throws IOException {
    Map<String, Part> parts = new LinkedHashMap<>();
    for (RunParts run : RunParts.listRuns(manifest, manifest.getRangesList())) {
      for (int index = 0; index < run.getPartCount(); index++) {
        parts.put(run.getName(index), new Part(run, index));
      }
    }
    repository.listParts(
        manifest.getClusterId(),
        (name, length) ->
            parts.computeIfPresent(
                name, (unused, part) -> part.getLength() == length ? null : part));
    return parts;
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
          part.run.file().getServerIdsList().stream()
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
            .setClusterId(part.run.clusterId())
            .setPartBytes(partBytes)
            .setFile(part.run.file())
            .setPartIndex(part.index)
            .build();
    return cluster
        .callServer(server, Methods.UPLOAD_PART, request)
        .thenRun(() -> addProgress(part.getLength()));
  }
}
