package io.rowshard.coordinator.service;

import static io.rowshard.coordinator.service.TableCommands.requireValid;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.coordinator.metadata.Snapshot;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.coordinator.placement.Assigner;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.cluster.LossBounds;
import io.rowshard.protocol.cluster.RangeHeap;
import io.rowshard.protocol.cluster.TableOrigins;
import io.rowshard.protocol.proto.BackupCommand;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.SnapshotMembership;
import io.rowshard.protocol.proto.SnapshotPage;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableRecord;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.WeakHashMap;

/**
 * Lists a snapshot's ranges for a backup, and imports those of a restore. An import is an
 * incomplete snapshot that outlives the term, and has no other state. Each command may be repeated.
 */
final class BackupCommands {
  private static final int PAGE_BYTES = 1 << 20;

  private final EventLoop loop;
  private final Metadata metadata;
  private final Assigner assigner;
  private final TableCommands tables;
  private final SnapshotService snapshots;

  /**
   * An index of the ranges of imported tables, which saves decoding all of them for each new one.
   */
  private final Map<Table, Set<ByteString>> startKeysByTable = new WeakHashMap<>();

  BackupCommands(
      EventLoop loop,
      Metadata metadata,
      Assigner assigner,
      TableCommands tables,
      SnapshotService snapshots) {
    this.loop = loop;
    this.metadata = metadata;
    this.assigner = assigner;
    this.tables = tables;
    this.snapshots = snapshots;
  }

  SnapshotPage listRanges(int snapshotId, long afterRangeId) throws RpcException {
    Snapshot snapshot = getSnapshot(snapshotId);
    SnapshotPage.Builder page = SnapshotPage.newBuilder();
    snapshot.tables().forEach(table -> page.addTables(table.getInfo()));
    Iterator<Range> ranges =
        snapshot.tables().stream()
            .flatMap(table -> table.ranges.stream())
            .filter(range -> range.id > afterRangeId)
            .sorted(Comparator.comparingLong(range -> range.id))
            .iterator();
    for (int sizeBytes = 0; sizeBytes < PAGE_BYTES && ranges.hasNext(); ) {
      Range range = ranges.next();
      page.addRanges(range.decodeRecord());
      sizeBytes += range.getRecordBytes();
    }
    return page.build();
  }

  void beginImport(BackupCommand.BeginImport command, boolean allowsFutureSnapshot, long timeMillis)
      throws RpcException {
    Snapshot existing = metadata.getSnapshot(command.getSnapshotName());
    if (existing != null) {
      requireImported(existing);
      return;
    }
    TableCommands.validateName("snapshot", command.getSnapshotName());
    long token = loop.getRandom().nextLong();
    Set<String> names = new HashSet<>();
    for (TableInfo table : command.getTablesList()) {
      tables.findCreatedTable(table.getName(), token); // Fails if the name is in use.
      requireValid(
          names.add(table.getName()) && table.getExpiryPausesCount() > 0 && !table.getDropped(),
          "table '" + table.getName() + "' is a duplicate or is not from a snapshot");
      checkSnapshotVersion(table);
      if (!allowsFutureSnapshot) {
        snapshots.checkSnapshotTime(table, timeMillis); // Before any file is copied.
      }
    }
    // A range that had the ID of a run's writer would not know that the run may exceed its bounds.
    metadata.skipRangeIds(command.getLastRangeId());
    int snapshotId = 0;
    for (TableInfo table : command.getTablesList()) {
      int tableId = metadata.allocateTableId();
      snapshotId = snapshotId == 0 ? tableId : snapshotId;
      metadata.putTable(
          TableRecord.newBuilder()
              .setTable(
                  TableOrigins.recordOriginIdLimit(table)
                      .setTableId(tableId)
                      .setSnapshotId(snapshotId))
              .setCreationToken(token)
              .setSnapshot(
                  SnapshotMembership.newBuilder().setSnapshotName(command.getSnapshotName())));
    }
  }

  /** The previous release, to which the cluster may roll back, would misread newer formats. */
  private void checkSnapshotVersion(TableInfo table) throws RpcException {
    int clusterVersion = metadata.getClusterVersion().getNumber();
    if (table.getSnapshotClusterVersion() > clusterVersion) {
      throw new RpcException(
          Code.UNSUPPORTED,
          "the snapshot of table '%s' was taken at cluster version %d, but this cluster has version %d; upgrade all nodes, then run 'rowshard upgrade finalize'"
              .formatted(table.getName(), table.getSnapshotClusterVersion(), clusterVersion));
    }
  }

  void importRange(int snapshotId, BackupCommand.ImportRange command) throws RpcException {
    RangeRecord range = command.getRange();
    Snapshot snapshot = requireImported(getSnapshot(snapshotId));
    Table table = metadata.getTable(range.getTableId());
    if (table == null || !snapshot.tables().contains(table)) {
      throw new RpcException(
          Code.INVALID_ARGUMENT, "the restore has no table_id=" + range.getTableId());
    }
    if (LossBounds.isUnrepaired(range.getLossBound(), table.getInfo())) {
      metadata.getClusterVersion().checkEnabled(Feature.REPAIR_PENDING);
    }
    Set<ByteString> startKeys =
        startKeysByTable.computeIfAbsent(
            table, unused -> new HashSet<>(listBounds(table).keySet()));
    if (startKeys.contains(range.getStartKey())) {
      return;
    }
    List<FileInfo> files = ManifestValidator.listAllFiles(range.getManifest());
    try {
      new ManifestValidator(metadata).validateManifest(range.getManifest(), files);
    } catch (RpcException e) {
      // The server that wrote the files has lost its log or released them, so the job copies again.
      throw new RpcException(Code.UNAVAILABLE, String.valueOf(e.getMessage()), e);
    }
    metadata.getBudget().checkCapacity(1, range.getSerializedSize());
    metadata
        .getBudget()
        .getServerBudget()
        .checkSnapshotCapacity(RangeHeap.estimateSnapshotRangeBytes(range), /* addedMapBytes= */ 0);
    metadata.createRange(
        SnapshotAttempt.copyRange(range, range.getManifest(), table),
        chooseOwner(command.getServerId()));
    startKeys.add(range.getStartKey());
  }

  private Log chooseOwner(int preferredServerId) throws RpcException {
    List<Server> candidates = assigner.listCandidates();
    Server owner =
        candidates.stream()
            .filter(server -> server.id == preferredServerId)
            .findAny()
            .or(() -> candidates.stream().findFirst())
            .orElseThrow(() -> new RpcException(Code.UNAVAILABLE, "no server has registered yet"));
    return requireNonNull(owner.log);
  }

  /**
   * Creates all tables of the import or none, and returns them. Their expiry resumes at {@code
   * timeMillis}.
   */
  List<Table> finishImport(int snapshotId, boolean allowsFutureSnapshot, long timeMillis)
      throws RpcException {
    Snapshot snapshot = requireImported(getSnapshot(snapshotId));
    long token = snapshot.getCreationToken();
    List<Table> sources = new ArrayList<>();
    for (Table source : snapshot.tables()) {
      requireValid(
          coversAllKeys(source),
          "the ranges of table '" + source.describeName() + "' overlap or leave a gap");
      if (tables.findCreatedTable(source.getInfo().getName(), token) == null) {
        if (!allowsFutureSnapshot) {
          snapshots.checkSnapshotTime(source.getInfo(), timeMillis);
        }
        sources.add(source);
      }
    }
    snapshots.checkRestorable(sources, Long.MAX_VALUE, timeMillis);
    for (Table source : sources) {
      snapshots.copyTable(source, source.getInfo().getName(), token, timeMillis);
    }
    return snapshot.listTableNames().stream()
        .map(name -> requireNonNull(metadata.getTable(name)))
        .toList();
  }

  private static boolean coversAllKeys(Table table) {
    SortedMap<ByteString, ByteString> bounds = listBounds(table);
    List<ByteString> expectedEndKeys = new ArrayList<>(bounds.keySet());
    Collections.rotate(expectedEndKeys, -1);
    return bounds.containsKey(ByteString.EMPTY)
        && expectedEndKeys.equals(List.copyOf(bounds.values()));
  }

  /** Returns the end key for each start key. */
  private static SortedMap<ByteString, ByteString> listBounds(Table table) {
    SortedMap<ByteString, ByteString> bounds =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    table.ranges.stream()
        .map(Range::decodeRecord)
        .forEach(range -> bounds.put(range.getStartKey(), range.getEndKey()));
    return bounds;
  }

  private Snapshot getSnapshot(int snapshotId) throws RpcException {
    Snapshot snapshot = snapshots.findSnapshot(snapshotId);
    if (snapshot == null) {
      throw new RpcException(
          Code.NOT_FOUND, "the snapshot with snapshot_id=" + snapshotId + " has been deleted");
    }
    if (snapshot.isDamaged()) {
      throw new RpcException(
          Code.CORRUPT,
          "snapshot '%s' has lost runs through accept-loss; %s"
              .formatted(
                  snapshot.getName(),
                  snapshot.isImported()
                      ? "delete it, and repeat the restore"
                      : "to back up the rest, restore its tables and take a new snapshot"));
    }
    return snapshot;
  }

  private static Snapshot requireImported(Snapshot snapshot) throws RpcException {
    requireValid(
        snapshot.isImported(), "snapshot '" + snapshot.getName() + "' belongs to no restore");
    return snapshot;
  }
}
