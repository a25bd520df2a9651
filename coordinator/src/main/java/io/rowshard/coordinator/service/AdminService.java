package io.rowshard.coordinator.service;

import io.rowshard.coordinator.Coordinator;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.clock.ClockMonitor;
import io.rowshard.coordinator.clock.ExpiryTime;
import io.rowshard.coordinator.clock.TimeConfirmation;
import io.rowshard.coordinator.metadata.GroupCommitter;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.MetadataStore;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.coordinator.placement.Assigner;
import io.rowshard.coordinator.placement.Balancer;
import io.rowshard.coordinator.placement.FileMover;
import io.rowshard.coordinator.replica.ReplicaOperation;
import io.rowshard.coordinator.replica.ReplicaService;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.cluster.MapHeap;
import io.rowshard.protocol.cluster.RangeHeap;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.BackupCommand;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.CommandId;
import io.rowshard.protocol.proto.ReplicaCommand;
import io.rowshard.protocol.proto.ReplicationCommand;
import io.rowshard.protocol.proto.ReplicationReport;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.rpc.AuditLog;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Serves administrative commands, and holds each response until the command has taken effect. */
public final class AdminService {
  private static final int MAX_PENDING_COMMAND_COUNT = 4096;
  private static final int MAX_DESCRIBED_RANGE_COUNT = 1 << 14;

  /** A command that waits for servers. */
  private interface Operation {
    /** Advances the command, and returns what it still waits for, or null if it is complete. */
    @Nullable String advanceCommand() throws RpcException;

    /** Runs if the command stops waiting before it is complete. */
    default void cancel() {}

    /** Returns the response to a complete command. */
    default AdminResponse.Builder buildResponse() {
      return AdminResponse.newBuilder();
    }
  }

  private static final Operation COMPLETE = () -> null;

  private record PendingCommand(
      Operation operation, Responder<AdminResponse> responder, long deadlineNanos) {}

  private final EventLoop loop;
  private final ClusterNetwork network;
  private final ClockMonitor clocks;
  private final ExpiryTime expiryTime;
  private final CoordinatorConfig config;
  private final Metadata metadata;
  private final GroupCommitter committer;
  private final Assigner assigner;
  private final ReplicaService replicas;
  private final MetadataStore.Term term;
  private final TableCommands tables;
  private final ServerStateChanges stateChanges;
  private final ConditionalTableChanges conditionalChanges;

  private final SnapshotService snapshots;
  private final BackupCommands backups;
  private final PurgeService purges;
  private final FileMover fileMover;
  private final ReplicationCommands replications;
  private final List<PendingCommand> pendingCommands = new ArrayList<>();

  public AdminService(
      EventLoop loop,
      ClusterNetwork network,
      ClockMonitor clocks,
      ExpiryTime expiryTime,
      CoordinatorConfig config,
      Metadata metadata,
      GroupCommitter committer,
      Assigner assigner,
      Balancer balancer,
      FileMover fileMover,
      ReplicaService replicas,
      SnapshotService snapshots,
      PurgeService purges,
      MetadataStore.Term term) {
    this.loop = loop;
    this.network = network;
    this.clocks = clocks;
    this.expiryTime = expiryTime;
    this.term = term;
    this.config = config;
    this.metadata = metadata;
    this.committer = committer;
    this.assigner = assigner;
    this.replicas = replicas;
    this.snapshots = snapshots;
    this.purges = purges;
    this.fileMover = fileMover;
    this.stateChanges = new ServerStateChanges(metadata, balancer);
    this.tables = new TableCommands(metadata, assigner);
    this.conditionalChanges = new ConditionalTableChanges(metadata, assigner, tables);
    this.backups = new BackupCommands(loop, metadata, assigner, tables, snapshots);
    this.replications =
        new ReplicationCommands(
            new ReplicationContext(
                loop, network, metadata, committer, clocks, expiryTime, tables, purges, replicas));
  }

  public void handleAdmin(AdminRequest request, Responder<AdminResponse> responder) {
    if (request.hasGetStatus()) {
      ClusterStatus.Builder status =
          buildStatus().toBuilder()
              .addAllExpiredCertificates(
                  CertificateReport.listExpiredCertificates(
                      config, network, metadata, loop.getWallClockMillis()))
              .putAllSettings(metadata.getSettings().getTexts())
              .setFileMoves(fileMover.getStatus())
              .setClocks(expiryTime.getStatus());
      replicas.addToStatus(status);
      respond(responder, AdminResponse.newBuilder().setStatus(status));
      return;
    }
    if (request.hasReportFailure()) {
      AuditLog.recordCommand(request, responder.getCaller());
      respond(responder, AdminResponse.newBuilder());
      return;
    }
    if (pendingCommands.size() >= MAX_PENDING_COMMAND_COUNT) {
      AuditLog.recordCommand(request, responder.getCaller());
      responder.fail(Code.UNAVAILABLE, MAX_PENDING_COMMAND_COUNT + " commands are already waiting");
      return;
    }
    // A deposed coordinator must not confirm a command that changes nothing in its stale state.
    metadata.forceWrite();
    if (request.hasListSnapshots()) {
      respond(responder, AdminResponse.newBuilder().addAllSnapshots(snapshots.listSnapshots()));
      return;
    }
    if (request.hasFindTable()) {
      Table table = metadata.getTable(request.getFindTable().getName());
      AdminResponse.Builder response = AdminResponse.newBuilder();
      respond(responder, table == null ? response : response.setTable(table.getInfo()));
      return;
    }
    if (!purges.isPolled(request.getFinishPurge())
        && !request.getReplicationCommand().hasDescribe()) {
      AuditLog.recordCommand(request, responder.getCaller());
    }
    try {
      if (request.hasFinishPurge()) {
        tables.requireNoPrimary(request.getFinishPurge().getTableName());
        respond(
            responder,
            AdminResponse.newBuilder()
                .setPurge(
                    purges.pollPurge(
                        request.getFinishPurge(),
                        tables,
                        expiryTime.getVotedMillis(),
                        replications::pollStandbyPurge)));
        return;
      }
      PendingCommand command =
          new PendingCommand(
              startOperation(request),
              responder,
              loop.getMonotonicNanos() + config.adminWaitNanos());
      if (!advanceCommand(command)) {
        pendingCommands.add(command);
      }
    } catch (RpcException e) {
      committer.failAfterCommit(responder, e);
    }
  }

  private ClusterStatus buildStatus() {
    return ClusterReport.buildStatus(config, network, metadata, assigner.getMoveCount(), term);
  }

  /** Call this at each tick. Returns the state of each replication. */
  public List<ReplicationReport> advanceReplications() {
    replications.advanceLinks();
    return replications.listReports();
  }

  /** Answers the commands that are complete or have waited long enough. */
  public void advanceCommands() {
    snapshots.advanceAttempt();
    conditionalChanges.publishTables();
    pendingCommands.removeIf(this::advanceCommand);
  }

  private boolean advanceCommand(PendingCommand command) {
    try {
      String waitReason = command.operation().advanceCommand();
      if (waitReason == null) {
        respond(command.responder(), command.operation().buildResponse());
      } else if (loop.getMonotonicNanos() >= command.deadlineNanos()) {
        command.operation().cancel();
        command.responder().fail(Code.UNAVAILABLE, appendFullDiskCause(waitReason));
      } else {
        return false;
      }
    } catch (RpcException e) {
      committer.failAfterCommit(command.responder(), e);
    }
    return true;
  }

  /** Snapshots, moves, splits, opens and repairs all wait for disk space. */
  private String appendFullDiskCause(String waitReason) {
    return metadata.getFiles().getTopology().isClusterFull()
        ? waitReason + "; the cluster is full, so flushes and repairs wait for disk space"
        : waitReason;
  }

  private void respond(Responder<AdminResponse> responder, AdminResponse.Builder builder) {
    AdminResponse response = builder.setMapVersion(metadata.getMap().getVersion()).build();
    committer.respondAfterCommit(responder, version -> response);
  }

  private Operation startOperation(AdminRequest request) throws RpcException {
    long baseVersion = request.hasBaseMapVersion() ? request.getBaseMapVersion() : Long.MAX_VALUE;
    CommandId id = request.getCommandId();
    switch (request.getCommandCase()) {
      case CREATE_TABLE -> {
        return awaitOpenRanges(tables.createTable(request.getCreateTable(), baseVersion));
      }
      case CREATE_SNAPSHOT -> {
        snapshots.validateCreation(request.getCreateSnapshot(), baseVersion);
        return () -> snapshots.advanceCreation(request.getCreateSnapshot(), expiryTime);
      }
      case RESTORE_SNAPSHOT -> {
        long timeMillis = findRestoreTimeMillis();
        return awaitOpenRanges(
            snapshots.restoreTable(request.getRestoreSnapshot(), baseVersion, timeMillis));
      }
      case DELETE_SNAPSHOT -> {
        snapshots.deleteSnapshot(request.getDeleteSnapshot().getSnapshotId());
        return COMPLETE;
      }
      case DESCRIBE_RANGES -> {
        return describeRanges(request.getDescribeRanges().getRangeIdsList());
      }
      case BACKUP_COMMAND -> {
        return startBackupCommand(request.getBackupCommand());
      }
      case REPLICATION_COMMAND -> {
        return startReplicationCommand(request.getReplicationCommand(), baseVersion);
      }
      case START_PURGE -> {
        tables.requireNoPrimary(request.getStartPurge().getTableName());
        tables.startPurge(
            request.getStartPurge().getTableName(), baseVersion, expiryTime.getVotedMillis());
        return COMPLETE;
      }
      case CONFIRM_TIME -> {
        return new TimeConfirmation(metadata, clocks, expiryTime, request)::advanceCommand;
      }
      case CHANGE_SETTINGS -> {
        metadata.applyOnce(
            id,
            () ->
                SettingCommands.changeSettings(metadata, request.getChangeSettings(), baseVersion));
        return COMPLETE;
      }
      case SPLIT_RANGE -> {
        return startSplit(request.getSplitRange());
      }
      case KEEP_RANGE_START -> {
        Range range = getRange(request.getKeepRangeStart().getRangeId());
        metadata.updateRange(range, range.decodeRecord().toBuilder().clearAutomaticStart().build());
        return COMPLETE;
      }
      case MOVE_RANGE -> {
        return startMove(request.getMoveRange());
      }
      case SET_SERVER_STATE -> {
        return startStateChange(request.getSetServerState(), id, baseVersion);
      }
      case REPLICA_COMMAND -> {
        Operation operation = startReplicaCommand(request.getReplicaCommand(), id, baseVersion);
        if (!request.getReplicaCommand().hasFinishRepair()) { // That waits like a table's change.
          return operation;
        }
      }
      case CHANGE_TABLE -> {
        AdminRequest.ChangeTable.ReplaceSchema schema = request.getChangeTable().getReplaceSchema();
        if (schema.hasTimeToLiveMillis()) {
          requireCurrentCutoffs(
              metadata.getTable(request.getChangeTable().getName()), schema.getTimeToLiveMillis());
        }
        conditionalChanges.applyChange(request.getChangeTable());
        Table table = metadata.getTable(request.getChangeTable().getName());
        if (table != null && request.getChangeTable().hasTruncateTable()) {
          return awaitPublication(table);
        }
        if (schema.hasTimeToLiveMillis()) {
          return awaitOptions(table, /* isRevocation= */ false);
        }
      }
      case ALTER_TABLE -> {
        AdminRequest.AlterTable change = request.getAlterTable();
        requireCurrentCutoffs(
            change.hasTimeToLiveMillis() ? metadata.getTable(change.getTableId()) : null,
            change.getTimeToLiveMillis());
        metadata.applyOnce(id, () -> tables.alterTable(change, baseVersion));
        return awaitOptions(metadata.getTable(change.getTableId()), /* isRevocation= */ false);
      }
      case SET_GRANT -> {
        AdminRequest.SetGrant change = request.getSetGrant();
        metadata.applyOnce(id, () -> tables.setGrant(change, baseVersion));
        return awaitOptions(metadata.getTable(change.getTableId()), !change.getOnlyAdds());
      }
      case SET_QUOTA ->
          metadata.applyOnce(id, () -> tables.setQuota(request.getSetQuota(), baseVersion));
      case SET_CHANGE_STREAM -> {
        AdminRequest.SetChangeStream change = request.getSetChangeStream();
        metadata.applyOnce(
            id,
            () ->
                ChangeStreams.setStream(
                    metadata,
                    tables.getLiveTable(change.getTableId()),
                    change.getRetentionMillis(),
                    baseVersion,
                    loop.getRandom()));
      }
      case FINALIZE_UPGRADE -> ClusterUpgrade.finalizeUpgrade(metadata, replicas, buildStatus());
      case DECLARE_ORIGIN -> tables.declareOrigin(request.getDeclareOrigin(), baseVersion);
      case DROP_TABLE -> tables.dropTable(request.getDropTable().getTableId());
      default -> throw new RpcException(Code.INVALID_ARGUMENT, "the request has no known command");
    }
    return awaitEnforcement();
  }

  /** A repeated command changes nothing, but must wait for its first attempt like that one did. */
  private Operation awaitEnforcement() {
    long changeVersion = metadata.getTableChangeVersion();
    return () -> TableChangeEnforcer.findWaitReason(metadata, changeVersion);
  }

  /** Waits until the servers of both clusters enforce the options of {@code table}. */
  private Operation awaitOptions(@Nullable Table table, boolean isRevocation) {
    Operation enforcement = awaitEnforcement();
    if (table == null) {
      return enforcement;
    }
    ReplicationCommands.Wait mirror = replications.awaitMirror(table, isRevocation);
    return () -> {
      String waitReason = enforcement.advanceCommand();
      return waitReason != null ? waitReason : mirror.advanceCommand();
    };
  }

  /** Expiry of a restored table resumes at this time, so it must not be ahead of the true time. */
  private long findRestoreTimeMillis() throws RpcException {
    expiryTime.requireConfirmedTime("a restore");
    return clocks.findPreciseLatestMillis();
  }

  /** Precedes a change of lifetimes that sets the time to live of {@code table}, if not null. */
  private void requireCurrentCutoffs(@Nullable Table table, long newTimeToLiveMillis)
      throws RpcException {
    long timeToLiveMillis = table == null ? 0 : table.getInfo().getOptions().getTimeToLiveMillis();
    if (timeToLiveMillis != 0 && timeToLiveMillis != newTimeToLiveMillis) {
      expiryTime.requireConfirmedTime("a change of the time to live");
    }
    String waitReason = expiryTime.findCutoffWaitReason();
    if (waitReason != null) {
      throw new RpcException(Code.UNAVAILABLE, waitReason);
    }
  }

  private Operation awaitPublication(Table table) {
    return () -> {
      String waitReason = awaitOpenRanges(table).advanceCommand();
      return waitReason == null && table.getInfo().getUnpublished()
          ? "table '%s' is not published yet".formatted(table.getInfo().getName())
          : waitReason;
    };
  }

  private Operation awaitOpenRanges(Table table) {
    long changeVersion = table.getInfo().getMapVersion();
    return () ->
        table.openingRangeCount == 0
            ? TableChangeEnforcer.findWaitReason(metadata, changeVersion)
            : "%d of the %d ranges of table '%s' are not open yet"
                .formatted(table.openingRangeCount, table.ranges.size(), table.getInfo().getName());
  }

  private Operation describeRanges(List<Long> rangeIds) throws RpcException {
    if (rangeIds.size() > MAX_DESCRIBED_RANGE_COUNT) {
      throw new RpcException(
          Code.INVALID_ARGUMENT,
          rangeIds.size() + " range_ids exceed the limit of " + MAX_DESCRIBED_RANGE_COUNT);
    }
    AdminResponse.Builder response = AdminResponse.newBuilder();
    for (long rangeId : rangeIds) {
      response.addRanges(ClusterReport.describeRange(getRange(rangeId)));
    }
    return new Operation() {
      @Override
      public @Nullable String advanceCommand() {
        return null;
      }

      @Override
      public AdminResponse.Builder buildResponse() {
        return response;
      }
    };
  }

  private Operation startBackupCommand(BackupCommand command) throws RpcException {
    int snapshotId = command.getSnapshotId();
    AdminResponse.Builder response = AdminResponse.newBuilder();
    List<Operation> waits = new ArrayList<>();
    switch (command.getStepCase()) {
      case LIST_RANGES ->
          response.setSnapshotPage(
              backups.listRanges(snapshotId, command.getListRanges().getAfterRangeId()));
      case BEGIN_IMPORT ->
          backups.beginImport(
              command.getBeginImport(), command.getAllowFutureSnapshot(), findRestoreTimeMillis());
      case IMPORT_RANGE -> backups.importRange(snapshotId, command.getImportRange());
      case FINISH_IMPORT ->
          backups
              .finishImport(snapshotId, command.getAllowFutureSnapshot(), findRestoreTimeMillis())
              .forEach(table -> waits.add(awaitOpenRanges(table)));
      case STEP_NOT_SET ->
          throw new RpcException(Code.INVALID_ARGUMENT, "the backup command has no known step");
    }
    return new Operation() {
      @Override
      public @Nullable String advanceCommand() throws RpcException {
        for (Operation wait : waits) {
          String waitReason = wait.advanceCommand();
          if (waitReason != null) {
            return waitReason;
          }
        }
        return null;
      }

      @Override
      public AdminResponse.Builder buildResponse() {
        return response;
      }
    };
  }

  private Operation startReplicationCommand(ReplicationCommand command, long baseVersion)
      throws RpcException {
    ReplicationCommands.Wait wait = replications.startCommand(command, baseVersion);
    return new Operation() {
      @Override
      public @Nullable String advanceCommand() throws RpcException {
        return wait.advanceCommand();
      }

      @Override
      public AdminResponse.Builder buildResponse() {
        return AdminResponse.newBuilder().setReplication(replications.buildReport(command));
      }
    };
  }

  private Operation startReplicaCommand(ReplicaCommand command, CommandId id, long baseVersion)
      throws RpcException {
    ReplicaOperation operation = replicas.startOperation(command, id, baseVersion);
    return new Operation() {
      @Override
      public @Nullable String advanceCommand() throws RpcException {
        return operation.advanceCommand();
      }

      @Override
      public AdminResponse.Builder buildResponse() {
        return operation.buildResponse();
      }
    };
  }

  private Operation startSplit(AdminRequest.SplitRange command) throws RpcException {
    long rangeId = command.getRangeId();
    if (metadata.isRangeIdIssued(rangeId) && metadata.getRange(rangeId) == null) {
      return COMPLETE;
    }
    Range range = getRange(rangeId);
    metadata.getBudget().checkCapacity(1, 2L * command.getSplitKey().size());
    metadata
        .getBudget()
        .getServerBudget()
        .checkCapacity(
            1,
            RangeHeap.estimateTableRangeBytes(range.decodeRecord()),
            MapHeap.estimateRouteBytes(1, command.getSplitKey().size()));
    Range.Split split = new Range.Split(command.getSplitKey());
    if (!split.key().isEmpty() && !Range.isStrictlyInside(range.decodeRecord(), split.key())) {
      throw new RpcException(
          Code.INVALID_ARGUMENT,
          "the split key must lie inside range %d, above its start key, and have at most %d bytes"
              .formatted(rangeId, Limits.MAX_ROW_KEY_BYTES));
    }
    return new Operation() {
      @Override
      public @Nullable String advanceCommand() {
        if (metadata.getRange(rangeId) == null) {
          return null;
        }
        if (range.request == null) {
          assigner.setRequest(range, split);
        }
        return "range " + rangeId + " has not split yet; without a split key it needs two rows";
      }

      @Override
      public void cancel() {
        if (split.equals(range.request)) {
          assigner.setRequest(range, null);
        }
      }
    };
  }

  private Operation startMove(AdminRequest.MoveRange command) throws RpcException {
    Server target = getServer(command.getServerAddress());
    return () -> {
      Range range = getRange(command.getRangeId());
      if (target.isLeaving()) {
        throw new RpcException(
            Code.INVALID_ARGUMENT, "server " + target + " is " + target.info.getState());
      }
      if (range.getOwner().server == target && range.request == null) {
        return range.isOpen() ? null : "range " + range.id + " is not open on " + target + " yet";
      }
      if (!target.isResponsive()) {
        return "server " + target + " does not respond";
      }
      // Waiting for the open keeps two conflicting commands from passing the range back and forth.
      if (range.request == null && range.isOpen()) {
        assigner.requestMove(range, target);
        Balancer.pinRange(range, loop.getMonotonicNanos(), config);
      }
      return "range " + range.id + " has not been released by " + range.getOwner().server + " yet";
    };
  }

  private Operation startStateChange(
      AdminRequest.SetServerState command, CommandId id, long baseVersion) throws RpcException {
    List<Server> servers = new ArrayList<>();
    for (String address :
        command.getGroupAddressesCount() == 0
            ? Set.of(command.getServerAddress())
            : new LinkedHashSet<>(command.getGroupAddressesList())) {
      servers.add(getServer(address));
    }
    ServerInfo.State state = command.getState();
    if (state == ServerInfo.State.UNRECOGNIZED) {
      throw new RpcException(
          Code.INVALID_ARGUMENT, "state=" + command.getStateValue() + " is unknown");
    }
    metadata.applyOnce(id, () -> stateChanges.setState(servers, state, baseVersion));
    return () -> stateChanges.findWaitReason(servers, state);
  }

  private Range getRange(long rangeId) throws RpcException {
    Range range = metadata.getRange(rangeId);
    if (range == null || range.isInSnapshot()) {
      throw new RpcException(Code.NOT_FOUND, "no range has range_id=" + rangeId);
    }
    return range;
  }

  private Server getServer(String clientAddress) throws RpcException {
    Server server = metadata.getServer(clientAddress);
    if (server == null) {
      throw new RpcException(Code.NOT_FOUND, "no server has the address '" + clientAddress + "'");
    }
    return server;
  }

  public void close() {
    snapshots.endAttempt();
    replications.close();
    pendingCommands.forEach(command -> Coordinator.failAsStandby(command.responder()));
  }
}
