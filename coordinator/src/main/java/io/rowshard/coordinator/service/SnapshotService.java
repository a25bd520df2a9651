package io.rowshard.coordinator.service;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.coordinator.clock.ExpiryTime;
import io.rowshard.coordinator.metadata.GroupCommitter;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Snapshot;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.coordinator.placement.Assigner;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.cluster.LossBounds;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.cluster.MapHeap;
import io.rowshard.protocol.cluster.RangeHeap;
import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.cluster.TableOrigins;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.ExpiryPause;
import io.rowshard.protocol.proto.RangeCapture;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.protocol.proto.SnapshotInfo;
import io.rowshard.protocol.proto.SnapshotMembership;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableRecord;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.ExponentialBackoff;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates, restores and deletes snapshots. Each command may be repeated. One {@link
 * SnapshotAttempt} runs at a time, and a waiting command starts the next after a failure. The
 * tables of a failed attempt are dropped, also those that an earlier term has left.
 */
public final class SnapshotService {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotService.class);

  /** A failed attempt may have delayed replies and caused a flush of every range. */
  private static final ExponentialBackoff BACKOFF =
      new ExponentialBackoff(MILLISECONDS.toNanos(500), SECONDS.toNanos(8));

  /** The clocks of two clusters may differ by this much. */
  private static final long MAX_SNAPSHOT_LEAD_MILLIS = 5_000;

  private final EventLoop loop;
  private final Metadata metadata;
  private final GroupCommitter committer;
  private final TableCommands tables;
  private final Function<Address, RpcChannel> channelFactory;
  private @Nullable SnapshotAttempt attempt;
  private String lastFailure = "";
  private int failureCount;
  private long retryNanos;

  /** Whether a command has waited for ranges to open since {@link #allowsBalancing}. */
  private boolean isAwaitingRanges;

  public SnapshotService(
      EventLoop loop,
      Metadata metadata,
      GroupCommitter committer,
      Assigner assigner,
      Function<Address, RpcChannel> channelFactory) {
    this.loop = loop;
    this.metadata = metadata;
    this.committer = committer;
    this.channelFactory = channelFactory;
    tables = new TableCommands(metadata, assigner);
    retryNanos = loop.getMonotonicNanos();
    metadata.getSnapshots().stream()
        .filter(snapshot -> !snapshot.isComplete() && !snapshot.isImported())
        .toList()
        .forEach(this::dropTables);
  }

  /** A delayed copy of the command must not create a snapshot again after its deletion. */
  void validateCreation(AdminRequest.CreateSnapshot command, long baseVersion) throws RpcException {
    TableCommands.validateName("snapshot", command.getName());
    TableCommands.requireValid(
        command.getTableNamesCount() > 0, "a snapshot needs at least one table");
    if (metadata.getSnapshot(command.getName()) == null) {
      TableCommands.requireUnchanged(metadata.getTableDropVersion(), baseVersion);
    }
  }

  /** Returns what the creation waits for, or null if the snapshot is complete. */
  @Nullable String advanceCreation(AdminRequest.CreateSnapshot command, ExpiryTime expiryTime)
      throws RpcException {
    Snapshot existing = metadata.getSnapshot(command.getName());
    if (existing != null && (existing.isComplete() || existing.isImported())) {
      if (existing.getCreationToken() != command.getToken()) {
        throw new RpcException(
            Code.ALREADY_EXISTS, "snapshot '" + command.getName() + "' already exists");
      }
      return null;
    }
    if (attempt != null) {
      String name = attempt.getSnapshot().getName();
      return attempt.isCutConfirmed()
          ? "snapshot '%s' waits for the flushes of %d ranges"
              .formatted(name, attempt.countMissingRanges())
          : "snapshot '%s' is being captured".formatted(name);
    }
    List<Table> sources = getSourceTables(command);
    if (loop.getMonotonicNanos() < retryNanos) {
      return "the last attempt at a snapshot failed: " + lastFailure;
    }
    for (Table source : sources) {
      if (source.openingRangeCount > 0) {
        isAwaitingRanges = true;
        return "%d ranges of table '%s' are not open"
            .formatted(source.openingRangeCount, source.getInfo().getName());
      }
    }
    long timeMillis = expiryTime.getVotedMillis();
    if (timeMillis == 0) {
      return "the cluster time is not known yet";
    }
    if (sources.stream()
        .anyMatch(source -> source.getInfo().getOptions().getTimeToLiveMillis() > 0)) {
      expiryTime.requireConfirmedTime("a snapshot of a table with a time to live");
      String waitReason = expiryTime.findCutoffWaitReason();
      if (waitReason != null) {
        return waitReason;
      }
    }
    checkCoordinatorCapacity(sources);
    metadata
        .getBudget()
        .getServerBudget()
        .checkSnapshotCapacity(
            sumEstimates(sources, RangeHeap::estimateSnapshotRangeBytes),
            estimateEntryBytes(sources));
    attempt =
        new SnapshotAttempt(
            loop,
            metadata,
            addTables(command, sources, timeMillis),
            channelFactory,
            this::handleProgress);
    committer.runAfterCommit(attempt::start);
    return "snapshot '%s' is being captured".formatted(command.getName());
  }

  private List<Table> getSourceTables(AdminRequest.CreateSnapshot command) throws RpcException {
    List<Table> sources = new ArrayList<>();
    for (String name : new TreeSet<>(command.getTableNamesList())) {
      Table table = metadata.getTable(name);
      if (table == null) {
        throw new RpcException(Code.NOT_FOUND, "table '" + name + "' does not exist");
      }
      sources.add(table);
    }
    return sources;
  }

  private void checkCoordinatorCapacity(List<Table> sources) throws RpcException {
    List<Range> ranges = sources.stream().flatMap(table -> table.ranges.stream()).toList();
    metadata
        .getBudget()
        .checkCapacity(ranges.size(), ranges.stream().mapToLong(Range::getRecordBytes).sum());
  }

  private static long estimateEntryBytes(List<Table> sources) {
    return sources.stream().map(Table::getInfo).mapToLong(MapHeap::estimateTableBytes).sum();
  }

  private static long sumEstimates(List<Table> sources, ToLongFunction<RangeRecord> estimator) {
    return sources.stream()
        .flatMap(table -> table.ranges.stream())
        .map(Range::decodeRecord)
        .mapToLong(estimator)
        .sum();
  }

  private Snapshot addTables(
      AdminRequest.CreateSnapshot command, List<Table> sources, long timeMillis) {
    int snapshotId = 0;
    for (Table source : sources) {
      int tableId = metadata.allocateTableId();
      snapshotId = snapshotId == 0 ? tableId : snapshotId;
      TableInfo.Builder info =
          source.getInfo().toBuilder()
              .setTableId(tableId)
              .setSnapshotId(snapshotId)
              .setOriginTableId(TableOrigins.getOriginTableId(source.getInfo()))
              .clearPurgeVersion()
              .clearChangeStream()
              .clearQuota()
              .clearReplication()
              .clearMinWriteVersion()
              .clearColumnFences()
              .addExpiryPauses(
                  ExpiryPause.newBuilder()
                      .setStartMillis(
                          TableExpiry.computeTableTimeMillis(
                              source.getInfo(), metadata.getExpiryTimeMillis()))
                      .setClusterTimeMillis(timeMillis));
      // A restore must not revive a grant that has been revoked since.
      info.getOptionsBuilder().clearReaders().clearWriters().clearBlindWriters();
      metadata.putTable(
          TableRecord.newBuilder()
              .setTable(info)
              .setCreationToken(command.getToken())
              .setSnapshot(
                  SnapshotMembership.newBuilder()
                      .setSnapshotName(command.getName())
                      .setPurgedVersion(
                          source.ranges.stream()
                              .mapToLong(Range::getPurgedVersion)
                              .min()
                              .orElseThrow())
                      .setSourceTableId(source.getInfo().getTableId())));
    }
    return requireNonNull(metadata.getSnapshot(command.getName()));
  }

  /**
   * Returns whether moves may start, which would keep a cut from succeeding. Call this at each
   * tick.
   */
  public boolean allowsBalancing() {
    boolean isCutDue = isAwaitingRanges || (attempt != null && !attempt.isCutConfirmed());
    isAwaitingRanges = false;
    return !isCutDue;
  }

  /** Returns the time of the snapshot that is being created, or {@link Long#MAX_VALUE}. */
  public long getAttemptTimeMillis() {
    return attempt == null ? Long.MAX_VALUE : attempt.getSnapshot().getExpiryTimeMillis();
  }

  boolean expectsCapture(Log log, RangeCapture capture) {
    return attempt != null && attempt.expectsCapture(log, capture);
  }

  void addCapture(Log log, RangeCapture capture) {
    if (expectsCapture(log, capture)) {
      requireNonNull(attempt).addCapture(log, capture);
    }
  }

  private void handleProgress() {
    advanceAttempt();
    committer.scheduleBatch();
  }

  /** Ends the attempt if it has failed or is complete. */
  void advanceAttempt() {
    if (attempt == null) {
      return;
    }
    Snapshot snapshot = attempt.getSnapshot();
    String failure = attempt.findFailure();
    if (failure != null) {
      LOG.info("An attempt at snapshot '{}' failed: {}", snapshot.getName(), failure);
      lastFailure = failure;
      retryNanos = loop.getMonotonicNanos() + BACKOFF.getDelayNanos(failureCount++);
      endAttempt();
      dropTables(snapshot);
    } else if (attempt.isCutConfirmed() && attempt.countMissingRanges() == 0) {
      failureCount = 0;
      endAttempt();
      snapshot.tables().forEach(this::completeTable);
      LOG.info("Created snapshot '{}' of tables {}", snapshot.getName(), snapshot.listTableNames());
    }
  }

  /** Records the cluster version only now, because a finalization may precede the last capture. */
  private void completeTable(Table table) {
    TableRecord.Builder record = table.record.toBuilder();
    ClusterVersion version = metadata.getClusterVersion();
    if (version.isEnabled(Feature.SNAPSHOT_VERSIONS)) {
      record.getTableBuilder().setSnapshotClusterVersion(version.getNumber());
    }
    record.getSnapshotBuilder().setComplete(true);
    metadata.putTable(record);
  }

  /** Abandons the attempt, if there is one. */
  void endAttempt() {
    SnapshotAttempt ended = attempt;
    attempt = null;
    if (ended != null) {
      ended.close();
    }
  }

  /**
   * Creates a table that shares the snapshot's runs, and whose expiry resumes at {@code
   * timeMillis}.
   */
  Table restoreTable(AdminRequest.RestoreSnapshot command, long baseVersion, long timeMillis)
      throws RpcException {
    Table existing = tables.findCreatedTable(command.getNewTableName(), command.getToken());
    if (existing != null) {
      return existing;
    }
    Table source = getSnapshotTable(command.getSnapshotId(), command.getTableName());
    TableCommands.requireValid(
        command.getAllowDamaged() || !source.record.getSnapshot().getDamaged(),
        "table '%s' has lost runs through accept-loss; restore a backup instead, or its remaining rows with --allow-damaged (in Java, restoreDamagedSnapshot)"
            .formatted(source.describeName()));
    checkRestorable(List.of(source), baseVersion, timeMillis);
    if (!command.getAllowFutureSnapshot()) {
      checkSnapshotTime(source.getInfo(), timeMillis);
    }
    String newName = command.getNewTableName();
    List<Table> ancestors = listNewAncestors(command.getTableName(), newName);
    Table table = copyTable(source, newName, command.getToken(), timeMillis);
    for (Table ancestor : ancestors) {
      metadata.putMembership(
          ancestor, ancestor.record.getSnapshot().toBuilder().addRestoredNames(newName));
    }
    return table;
  }

  /**
   * Returns the snapshots' tables that have data of {@code sourceName}, and that a purge of {@code
   * newName} would not name yet.
   */
  private List<Table> listNewAncestors(String sourceName, String newName) throws RpcException {
    List<Table> ancestors =
        metadata.getSnapshots().stream()
            .flatMap(snapshot -> snapshot.tables().stream())
            .filter(table -> hasDataOf(table, sourceName) && !hasDataOf(table, newName))
            .toList();
    for (Table ancestor : ancestors) {
      if (!ancestor.admitsRestoredName()) {
        throw new RpcException(
            Code.RESOURCE_EXHAUSTED,
            "table '%s' has been restored under %d names; reuse a name or delete that snapshot"
                .formatted(
                    ancestor.describeName(),
                    ancestor.record.getSnapshot().getRestoredNamesCount()));
      }
    }
    return ancestors;
  }

  private static boolean hasDataOf(Table copy, String tableName) {
    return copy.getInfo().getName().equals(tableName) || copy.wasRestoredAs(tableName);
  }

  void checkRestorable(List<Table> sources, long baseVersion, long timeMillis) throws RpcException {
    if (timeMillis == 0) {
      throw new RpcException(Code.UNAVAILABLE, "no majority of the machines agrees on the time");
    }
    checkCoordinatorCapacity(sources);
    metadata
        .getBudget()
        .getServerBudget()
        .checkCapacity(
            sources.stream().mapToInt(table -> table.ranges.size()).sum(),
            sumEstimates(sources, RangeHeap::estimateTableRangeBytes),
            estimateEntryBytes(sources)
                + sumEstimates(
                    sources, range -> MapHeap.estimateRouteBytes(1, range.getStartKey().size())));
    tables.checkCanAddTables(baseVersion);
  }

  /**
   * A restored table's cutoffs and timestamps are never below those of its snapshot, so one from
   * the future would treat current events as expired. {@code timeMillis} is 0 if it is not known.
   */
  void checkSnapshotTime(TableInfo source, long timeMillis) throws RpcException {
    long snapshotMillis = TableExpiry.getSnapshotTimeMillis(source);
    long nowMillis = Math.max(timeMillis, metadata.getExpiryTimeMillis());
    TableCommands.requireValid(
        timeMillis == 0 || snapshotMillis - nowMillis <= MAX_SNAPSHOT_LEAD_MILLIS,
        "the snapshot of table '%s' was taken at %s, but the cluster time is %s; correct the clocks and run 'rowshard confirm-time', or if the snapshot's time is wrong, pass --allow-future-snapshot (in Java, RestoreOption.ALLOW_FUTURE_SNAPSHOT)"
            .formatted(
                source.getName(),
                Instant.ofEpochMilli(snapshotMillis),
                Instant.ofEpochMilli(nowMillis)));
  }

  Table copyTable(Table source, String name, long token, long timeMillis) {
    TableInfo.Builder info =
        TableOrigins.renameTable(source.getInfo(), name)
            .clearSnapshotId()
            .clearSnapshotClusterVersion();
    ExpiryPause.Builder pause = info.getExpiryPausesBuilder(info.getExpiryPausesCount() - 1);
    pause
        .setEndMillis(Math.max(timeMillis, metadata.getExpiryTimeMillis()))
        .setLeadMillis(Math.max(0, computeMaxTimestampMillis(source) + 1 - pause.getStartMillis()))
        .setExpiredBeforeMillis(
            TableExpiry.computeMinTimestampMillis(source.getInfo(), info.getExpiredBeforeMillis()));
    if (metadata.getClusterVersion().isEnabled(Feature.RESTORE_ORIGIN_RULES)
        && !info.hasMinTimestampMillis()) {
      info.setMinTimestampMillis(0);
    }
    if (info.getColumnPrefixesCount() == 0 && metadata.wasTableDropped(name)) {
      // Servers cannot test a write that was validated for the dropped table against this schema.
      info.setMinWriteVersion(metadata.getMap().getVersion() + 1);
    }
    Table table = tables.addTable(info, token);
    // The finalization of version 3 has numbered the losses of later snapshots.
    boolean numbersLosses =
        metadata.getClusterVersion().isEnabled(Feature.REPAIR_PENDING)
            && source.getInfo().getSnapshotClusterVersion()
                < Feature.LOSS_TIMES.getFirstVersion().getNumber();
    int lossNumber = source.findLastLossNumber() + 1;
    for (Range range : source.ranges) {
      RangeRecord record = range.decodeRecord();
      RangeRecord.Builder copy = SnapshotAttempt.copyRange(record, record.getManifest(), table);
      if (numbersLosses && LossBounds.isUnnumbered(record.getLossBound())) {
        copy.getLossBoundBuilder().setLossNumber(lossNumber);
      }
      metadata.createRange(copy, range.getOwner());
    }
    LOG.info("Restored table '{}' as '{}'", source.describeName(), name);
    return table;
  }

  /** At finalization, gives earlier restores the {@code min_timestamp_millis} of a new one. */
  static void migrateRestoredTables(Metadata metadata) {
    for (Table table : List.copyOf(metadata.getTables())) {
      TableInfo info = table.getInfo();
      if (TableExpiry.hasSnapshotPause(info) && !info.hasMinTimestampMillis()) {
        metadata.putTable(
            table.record.toBuilder().setTable(info.toBuilder().setMinTimestampMillis(0)));
      }
    }
  }

  /** Returns an upper bound on the timestamps in {@code source}, plus their earlier pauses. */
  private static long computeMaxTimestampMillis(Table source) {
    long maxMillis = 0;
    for (ExpiryPause pause : source.getInfo().getExpiryPausesList()) {
      maxMillis = Math.max(maxMillis, pause.getEndMillis() + pause.getLeadMillis());
    }
    for (Range range : source.ranges) {
      for (RunInfo run : Manifests.listRuns(range.decodeRecord().getManifest())) {
        maxMillis = Math.max(maxMillis, Manifests.computeMaxTimestampMillis(run));
      }
    }
    return maxMillis;
  }

  private Table getSnapshotTable(int snapshotId, String tableName) throws RpcException {
    Snapshot snapshot = findSnapshot(snapshotId);
    if (snapshot == null || !snapshot.isComplete()) {
      throw new RpcException(
          Code.INVALID_ARGUMENT, "no complete snapshot has snapshot_id=" + snapshotId);
    }
    List<String> names = snapshot.listTableNames();
    if (!names.contains(tableName)) {
      throw new RpcException(
          Code.NOT_FOUND,
          "snapshot '%s' has no table '%s', only %s"
              .formatted(snapshot.getName(), tableName, names));
    }
    return snapshot.tables().get(names.indexOf(tableName));
  }

  void deleteSnapshot(int snapshotId) {
    Snapshot snapshot = findSnapshot(snapshotId);
    if (snapshot != null) {
      if (!snapshot.isComplete() && !snapshot.isImported()) {
        endAttempt();
      }
      dropTables(snapshot);
    }
  }

  private void dropTables(Snapshot snapshot) {
    List.copyOf(snapshot.tables()).forEach(tables::dropTable);
  }

  @Nullable Snapshot findSnapshot(int snapshotId) {
    return metadata.getSnapshots().stream()
        .filter(snapshot -> snapshot.getId() == snapshotId)
        .findAny()
        .orElse(null);
  }

  List<SnapshotInfo> listSnapshots() {
    return metadata.getSnapshots().stream()
        .map(
            snapshot ->
                SnapshotInfo.newBuilder()
                    .setSnapshotId(snapshot.getId())
                    .setName(snapshot.getName())
                    .addAllTableNames(snapshot.listTableNames())
                    .setTimeMillis(snapshot.getTimeMillis())
                    .setComplete(snapshot.isComplete())
                    .setDamaged(snapshot.isDamaged())
                    .build())
        .toList();
  }
}
