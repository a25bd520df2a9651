package io.rowshard.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.cluster.RouteKey;
import io.rowshard.protocol.cluster.TableOrigins;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.BackupCommand;
import io.rowshard.protocol.proto.BackupLocation;
import io.rowshard.protocol.proto.BackupManifest;
import io.rowshard.protocol.proto.DownloadRunsRequest;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.SnapshotInfo;
import io.rowshard.protocol.proto.SnapshotPage;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Creates the tables of a manifest. Their ranges accumulate in an incomplete snapshot, whose name
 * follows from the manifest. The cluster repairs them there, and a later job finds them. When the
 * snapshot has all ranges, one transaction creates the tables from it.
 */
public final class RestoreJob extends TransferJob {
  /** Neighboring ranges that share runs since a split, with each of those runs once. */
  private record RangeGroup(List<RangeRecord> ranges, Set<RunParts> runs) {}

  private static final String SNAPSHOT_PREFIX = "restore-";

  private final BackupManifest manifest;
  private String snapshotName;
  private int snapshotId;
  private boolean allowsFutureSnapshot;
  private boolean hasCreatedTables;

  public RestoreJob(ClusterCalls cluster, BackupLocation location, BackupManifest manifest) {
    super(cluster, location, "restore of tables " + listTableNames(manifest) + " from");
    this.manifest = manifest;
    // A repeated backup of the same snapshot records other owners, epochs and holders.
    byte[] identity = manifest.toBuilder().clearRanges().build().toByteArray();
    snapshotName = SNAPSHOT_PREFIX + Hashing.farmHashFingerprint64().hashBytes(identity);
  }

  /** Sets whether the snapshot's time may be ahead of the cluster's. */
  public RestoreJob setAllowsFutureSnapshot(boolean isAllowed) {
    allowsFutureSnapshot = isAllowed;
    return this;
  }

  /**
   * Returns the part of {@code manifest} for {@code tableNames}, or for all tables if that is
   * empty, with {@code suffix} after each name.
   */
  public static BackupManifest selectTables(
      BackupManifest manifest, List<String> tableNames, String suffix) {
    List<String> storedNames = listTableNames(manifest);
    for (String name : tableNames) {
      checkArgument(
          storedNames.contains(name), "the backup has no table '%s', only %s", name, storedNames);
    }
    BackupManifest.Builder selection = manifest.toBuilder().clearTables().clearRanges();
    for (TableInfo table : manifest.getTablesList()) {
      if (tableNames.isEmpty() || tableNames.contains(table.getName())) {
        selection.addTables(TableOrigins.renameTable(table, table.getName() + suffix));
        manifest.getRangesList().stream()
            .filter(range -> range.getTableId() == table.getTableId())
            .forEach(selection::addRanges);
      }
    }
    return selection.build();
  }

  private static List<String> listTableNames(BackupManifest manifest) {
    return manifest.getTablesList().stream().map(TableInfo::getName).toList();
  }

  @Override
  CompletableFuture<BackupManifest> runPass() {
    CompletableFuture<Void> tables =
        hasCreatedTables
            ? completedFuture(null)
            : findEarlierImport().thenCompose(unused -> createTables());
    return tables.thenCompose(unused -> deleteSnapshot()).thenApply(unused -> manifest);
  }

  /**
   * Takes the name of the snapshot in which another release has begun this restore. Its hash of the
   * manifest can differ, because protobuf writes unknown fields last.
   */
  private CompletableFuture<Void> findEarlierImport() {
    return cluster
        .listSnapshots()
        .thenCompose(
            snapshots ->
                snapshots.stream().anyMatch(snapshot -> snapshot.getName().equals(snapshotName))
                    ? completedFuture(null)
                    : CompletableFuture.allOf(
                        snapshots.stream()
                            .filter(this::isImportOfSameTables)
                            .map(this::resumeIfMatching)
                            .toArray(CompletableFuture<?>[]::new)));
  }

  private boolean isImportOfSameTables(SnapshotInfo snapshot) {
    return snapshot.getName().startsWith(SNAPSHOT_PREFIX)
        && !snapshot.getComplete()
        && !snapshot.getDamaged()
        && Set.copyOf(snapshot.getTableNamesList()).equals(Set.copyOf(listTableNames(manifest)));
  }

  private CompletableFuture<Void> resumeIfMatching(SnapshotInfo snapshot) {
    return cluster
        .fetchRanges(snapshot)
        .thenAccept(
            imported -> {
              if (removeIds(imported.getTablesList()).equals(removeIds(manifest.getTablesList()))
                  && describeContents(listRanges(imported.getTablesList()))
                      .containsAll(describeContents(imported.getRangesList()))) {
                snapshotName = snapshot.getName();
              }
            });
  }

  private static List<TableInfo> removeIds(List<TableInfo> tables) {
    return tables.stream()
        .map(table -> table.toBuilder().clearTableId().clearSnapshotId().clearMapVersion().build())
        .toList();
  }

  /**
   * Returns what an import preserves of each range: its bounds, and its runs without their files.
   */
  private static Set<List<Object>> describeContents(List<RangeRecord> ranges) {
    return ranges.stream()
        .map(
            range ->
                List.<Object>of(
                    RouteKey.ofStart(range),
                    range.getEndKey(),
                    Manifests.listRuns(range.getManifest()).stream()
                        .map(run -> run.toBuilder().clearFile().build())
                        .toList()))
        .collect(Collectors.toSet());
  }

  private CompletableFuture<Void> createTables() {
    BackupCommand.BeginImport.Builder begin =
        BackupCommand.BeginImport.newBuilder()
            .setSnapshotName(snapshotName)
            .addAllTables(manifest.getTablesList())
            .setLastRangeId(
                manifest.getRangesList().stream()
                    .mapToLong(RangeRecord::getRangeId)
                    .max()
                    .orElse(0));
    return cluster
        .sendCommand(
            BackupCommand.newBuilder()
                .setBeginImport(begin)
                .setAllowFutureSnapshot(allowsFutureSnapshot))
        .thenCompose(unused -> cluster.fetchSnapshot(snapshotName))
        .thenCompose(cluster::fetchRanges)
        .thenCompose(this::importMissingRanges)
        .thenCompose(
            unused ->
                cluster.sendCommand(
                    createCommand()
                        .setFinishImport(Empty.getDefaultInstance())
                        .setAllowFutureSnapshot(allowsFutureSnapshot)))
        .thenRun(() -> hasCreatedTables = true);
  }

  private CompletableFuture<AdminResponse> deleteSnapshot() {
    return cluster.callCoordinator(
        AdminRequest.newBuilder()
            .setDeleteSnapshot(AdminRequest.DeleteSnapshot.newBuilder().setSnapshotId(snapshotId)));
  }

  private BackupCommand.Builder createCommand() {
    return BackupCommand.newBuilder().setSnapshotId(snapshotId);
  }

  private CompletableFuture<Void> importMissingRanges(SnapshotPage imported) {
    snapshotId = imported.getTables(0).getSnapshotId();
    Set<RouteKey> importedStarts =
        imported.getRangesList().stream().map(RouteKey::ofStart).collect(Collectors.toSet());
    Queue<RangeGroup> groups = groupRanges(listRanges(imported.getTablesList()));
    long totalBytes = sumLengths(groups);
    groups.removeIf(
        group -> group.ranges.stream().map(RouteKey::ofStart).allMatch(importedStarts::contains));
    resetProgress(totalBytes, sumLengths(groups));
    return listUsableServers()
        .thenCompose(
            servers -> runTasks(shuffleServers(servers), server -> groups, this::importGroup));
  }

  /**
   * Otherwise every command would give its last groups to the same servers, which may be cut off.
   */
  private List<ServerInfo> shuffleServers(List<ServerInfo> servers) {
    List<ServerInfo> shuffled = new ArrayList<>(servers);
    Collections.shuffle(shuffled, new Random(loop.getRandom().nextLong()));
    return shuffled;
  }

  private static long sumLengths(Collection<RangeGroup> groups) {
    return groups.stream().mapToLong(group -> RunParts.sumLengths(group.runs)).sum();
  }

  /**
   * Returns the ranges in key order, with the IDs of {@code newTables}, which are in the manifest's
   * order.
   */
  private List<RangeRecord> listRanges(List<TableInfo> newTables) {
    Int2IntMap newIds = new Int2IntOpenHashMap();
    for (int index = 0; index < newTables.size(); index++) {
      newIds.put(manifest.getTables(index).getTableId(), newTables.get(index).getTableId());
    }
    return manifest.getRangesList().stream()
        .map(range -> range.toBuilder().setTableId(newIds.get(range.getTableId())).build())
        .sorted(
            Comparator.comparingInt(RangeRecord::getTableId)
                .thenComparing(
                    RangeRecord::getStartKey, ByteString.unsignedLexicographicalComparator()))
        .toList();
  }

  private Queue<RangeGroup> groupRanges(List<RangeRecord> ranges) {
    ArrayDeque<RangeGroup> groups = new ArrayDeque<>();
    for (RangeRecord range : ranges) {
      List<RunParts> runs = RunParts.listRuns(manifest, List.of(range));
      if (groups.isEmpty() || Collections.disjoint(groups.getLast().runs, runs)) {
        groups.add(new RangeGroup(new ArrayList<>(), new LinkedHashSet<>()));
      }
      groups.getLast().ranges.add(range);
      groups.getLast().runs.addAll(runs);
    }
    return groups;
  }

  private CompletableFuture<Void> importGroup(ServerInfo server, RangeGroup group) {
    DownloadRunsRequest request =
        DownloadRunsRequest.newBuilder()
            .setLocation(location)
            .setClusterId(manifest.getClusterId())
            .setPartBytes(manifest.getPartBytes())
            .addAllFiles(group.runs.stream().map(RunParts::file).toList())
            .setTimeoutMillis(getTimeoutMillis())
            .setToken(loop.getRandom().nextLong())
            .build();
    CompletableFuture<List<FileInfo>> download = new CompletableFuture<>();
    pollDownload(server, request, 0, loop.getMonotonicNanos(), download);
    return download.thenCompose(
        files -> {
          Map<FileInfo, FileInfo> newFiles = new HashMap<>();
          Streams.forEachPair(request.getFilesList().stream(), files.stream(), newFiles::put);
          return CompletableFuture.allOf(
              group.ranges.stream()
                  .map(range -> importRange(server, range, newFiles))
                  .toArray(CompletableFuture<?>[]::new));
        });
  }

  private void pollDownload(
      ServerInfo server,
      DownloadRunsRequest request,
      long reportedBytes,
      long progressNanos,
      CompletableFuture<List<FileInfo>> download) {
    Consumer<IOException> onFailure =
        failure -> {
          addProgress(-reportedBytes);
          download.completeExceptionally(failure);
        };
    loop.observe(
        cluster.callServer(server, Methods.DOWNLOAD_RUNS, request),
        response -> {
          addProgress(response.getCopiedBytes() - reportedBytes);
          if (response.getFilesCount() == request.getFilesCount()) {
            download.complete(response.getFilesList());
          } else if (response.getCopiedBytes() != reportedBytes) {
            pollDownload(
                server, request, response.getCopiedBytes(), loop.getMonotonicNanos(), download);
          } else if (hasTimedOut(progressNanos)) {
            onFailure.accept(
                new RpcException(
                    Code.TIMEOUT,
                    "server %s has copied nothing within the timeout"
                        .formatted(server.getClientAddress())));
          } else {
            pollDownload(server, request, reportedBytes, progressNanos, download);
          }
        },
        onFailure);
  }

  private CompletableFuture<AdminResponse> importRange(
      ServerInfo server, RangeRecord range, Map<FileInfo, FileInfo> newFiles) {
    List<RunInfo> runs =
        Manifests.listRuns(range.getManifest()).stream()
            .map(
                run -> run.toBuilder().setFile(requireNonNull(newFiles.get(run.getFile()))).build())
            .toList();
    return cluster.sendCommand(
        createCommand()
            .setImportRange(
                BackupCommand.ImportRange.newBuilder()
                    .setServerId(server.getServerId())
                    .setRange(range.toBuilder().setManifest(Manifests.createManifest(runs)))));
  }
}
