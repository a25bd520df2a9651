package io.rowshard.client.internal.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.rowshard.client.Admin;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.NodeMetrics;
import io.rowshard.client.Permission;
import io.rowshard.client.PurgeResult;
import io.rowshard.client.Quota;
import io.rowshard.client.RangeDescription;
import io.rowshard.client.RangeLocation;
import io.rowshard.client.RestoreOption;
import io.rowshard.client.RowKeys;
import io.rowshard.client.RowshardException;
import io.rowshard.client.SnapshotDescription;
import io.rowshard.client.TableDescription;
import io.rowshard.client.TableOptions;
import io.rowshard.client.TableState;
import io.rowshard.client.internal.CallbackDispatcher;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.Operation;
import io.rowshard.client.internal.Operations;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.client.internal.routing.TableRoutes;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.client.MutationView;
import io.rowshard.protocol.cluster.TableOrigins;
import io.rowshard.protocol.cluster.UpgradeBlockers;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.CommandId;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.protocol.proto.PendingRepairs;
import io.rowshard.protocol.proto.PurgeStatus;
import io.rowshard.protocol.proto.RangeStatus;
import io.rowshard.protocol.proto.ReplicaCommand;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.SnapshotInfo;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The methods of {@link Admin} with futures, which complete on the event loop. Thread-safe. Every
 * command is idempotent, and goes through a random server to the active coordinator.
 */
public final class AsyncAdmin {
  private static final int RANGE_PAGE_SIZE = 10_000;

  /** The failures that the client can reach from a lookup or a check, without sending a command. */
  private static final ImmutableSet<ErrorCode> AUDITED_ERROR_CODES =
      Sets.immutableEnumSet(
          ErrorCode.TABLE_NOT_FOUND,
          ErrorCode.SNAPSHOT_NOT_FOUND,
          ErrorCode.INVALID_ARGUMENT,
          ErrorCode.PERMISSION_DENIED);

  private final ClientContext context;
  private final Supplier<Cluster> cluster;
  private final Operations operations;
  private final ServerCalls serverCalls;

  public AsyncAdmin(ClientContext context, Supplier<Cluster> cluster, Operations operations) {
    this.context = context;
    this.cluster = cluster;
    this.operations = operations;
    this.serverCalls = new ServerCalls(context.tuning(), cluster);
  }

  public CompletableFuture<Void> createTable(String table, List<byte[]> splitKeys) {
    return createTable(table, splitKeys, TableOptions.DEFAULT);
  }

  public CompletableFuture<Void> createTable(
      String table, List<byte[]> splitKeys, TableOptions options) {
    return createTable(table, splitKeys, options, ByteString.EMPTY, List.of());
  }

  public CompletableFuture<Void> createTable(
      String table,
      List<byte[]> splitKeys,
      TableOptions options,
      ByteString schema,
      List<ByteString> columnPrefixes) {
    AdminRequest.CreateTable.Builder command =
        AdminRequest.CreateTable.newBuilder()
            .setName(table)
            .setSchema(schema)
            .addAllColumnPrefixes(columnPrefixes);
    splitKeys.stream()
        .map(ByteString::copyFrom)
        .sorted(ByteString.unsignedLexicographicalComparator())
        .forEach(command::addSplitKeys);
    command
        .getOptionsBuilder()
        .setTimeToLiveMillis(options.timeToLive().toMillis())
        .setIdempotencyKeyRetentionMillis(options.idempotencyKeyRetention().toMillis());
    return runCommand(
        "createTable of table=" + table,
        operation -> {
          if (command.getToken() == 0) {
            command.setToken(createToken());
          }
          if (command.build().getSerializedSize() > Limits.MAX_MUTATION_BYTES) {
            operation.fail(
                ErrorCode.INVALID_ARGUMENT,
                MutationView.describeExcess(
                    "split key list",
                    command.build().getSerializedSize(),
                    Limits.MAX_MUTATION_BYTES));
          } else {
            findTable(
                operation,
                table,
                found ->
                    sendCommand(
                        operation,
                        AdminRequest.newBuilder()
                            .setCreateTable(command)
                            .setBaseMapVersion(found.getMapVersion())));
          }
        });
  }

  public CompletableFuture<Void> alterTable(String table, TableOptions options) {
    return alterTable(table, null, options);
  }

  /** Alters a table only if it has {@code expectedOptions}, unless those are null. */
  public CompletableFuture<Void> alterTable(
      String table, @Nullable TableOptions expectedOptions, TableOptions options) {
    return changeTable(
        "alterTable",
        table,
        info -> {
          TableOptions current = describeTable(info).options();
          if (expectedOptions != null
              && !current.equals(expectedOptions)
              && !current.equals(options)) {
            throw new RpcException(
                Code.INVALID_ARGUMENT,
                "the table has %s, expected %s".formatted(current, expectedOptions));
          }
          return AdminRequest.newBuilder()
              .setAlterTable(
                  AdminRequest.AlterTable.newBuilder()
                      .setTableId(info.getTableId())
                      .setTimeToLiveMillis(options.timeToLive().toMillis())
                      .setIdempotencyKeyRetentionMillis(
                          options.idempotencyKeyRetention().toMillis()));
        });
  }

  public CompletableFuture<Void> declareTableOrigin(String table, String origin) {
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getDeclareOriginBuilder().setTableName(table).setOriginName(origin);
    return runCommand(
        "declareTableOrigin of table=" + table,
        operation ->
            findTable(
                operation,
                table,
                found -> sendCommand(operation, request.setBaseMapVersion(found.getMapVersion()))));
  }

  /** An existing stream keeps its retention, because a shorter one would drop changes. */
  public CompletableFuture<Void> enableChangeStream(String table) {
    return setChangeStream(
        "enableChangeStream",
        table,
        info ->
            info.hasChangeStream()
                ? info.getChangeStream().getRetentionMillis()
                : Admin.DEFAULT_STREAM_RETENTION.toMillis());
  }

  public CompletableFuture<Void> enableChangeStream(String table, Duration retention) {
    checkArgument(
        retention.compareTo(Duration.ofMillis(Limits.MIN_STREAM_RETENTION_MILLIS)) >= 0
            && retention.compareTo(Duration.ofMillis(Limits.MAX_STREAM_RETENTION_MILLIS)) <= 0,
        "retention=%s must be from 1 second to 24 hours",
        retention);
    return setChangeStream("enableChangeStream", table, info -> retention.toMillis());
  }

  public CompletableFuture<Void> disableChangeStream(String table) {
    return setChangeStream("disableChangeStream", table, info -> 0);
  }

  private CompletableFuture<Void> setChangeStream(
      String verb, String table, ToLongFunction<TableInfo> retentionMillis) {
    return changeTable(
        verb,
        table,
        info ->
            AdminRequest.newBuilder()
                .setSetChangeStream(
                    AdminRequest.SetChangeStream.newBuilder()
                        .setTableId(info.getTableId())
                        .setRetentionMillis(retentionMillis.applyAsLong(info))));
  }

  public CompletableFuture<Void> setQuota(String table, Quota quota) {
    AdminRequest.SetQuota.Builder command = AdminRequest.SetQuota.newBuilder();
    command
        .getQuotaBuilder()
        .setRowsPerSecond(quota.rowsPerSecond())
        .setBytesPerSecond(quota.bytesPerSecond());
    return changeQuota("setQuota", table, command);
  }

  public CompletableFuture<Void> deleteQuota(String table) {
    return changeQuota("deleteQuota", table, AdminRequest.SetQuota.newBuilder());
  }

  private CompletableFuture<Void> changeQuota(
      String verb, String table, AdminRequest.SetQuota.Builder command) {
    return changeTable(
        verb,
        table,
        info -> AdminRequest.newBuilder().setSetQuota(command.setTableId(info.getTableId())));
  }

  public CompletableFuture<Map<String, Quota>> listQuotas() {
    return runOperation(
        "listQuotas",
        operation -> operation.refreshTables(() -> operation.complete(getCachedQuotas())));
  }

  private Map<String, Quota> getCachedQuotas() {
    Map<String, Quota> quotas = new TreeMap<>();
    cluster
        .get()
        .cache()
        .getQuotas()
        .forEach(
            (table, quota) ->
                quotas.put(table, new Quota(quota.getRowsPerSecond(), quota.getBytesPerSecond())));
    return quotas;
  }

  public AsyncReplications getReplications() {
    return new AsyncReplications(this, cluster, serverCalls);
  }

  public CompletableFuture<Void> dropTable(String table) {
    return changeTable(
        "dropTable",
        table,
        info ->
            AdminRequest.newBuilder()
                .setDropTable(AdminRequest.DropTable.newBuilder().setTableId(info.getTableId())));
  }

  public CompletableFuture<Void> changeTableConditionally(AdminRequest.ChangeTable command) {
    return runCommand(
        "changeTable of table=" + command.getName(),
        operation -> sendCommand(operation, AdminRequest.newBuilder().setChangeTable(command)));
  }

  /** Unlike the other futures, this one completes through {@code dispatcher}. */
  public CompletableFuture<Optional<TableState>> readTableState(
      String table, CallbackDispatcher dispatcher) {
    long deadlineNanos = operations.computeDeadlineNanos();
    Consumer<Operation<Optional<TableState>>> attempt =
        operation -> operation.refreshTables(() -> operation.complete(getCachedState(table)));
    return operations.submit(
        () -> operations.start(() -> "findTable of table=" + table, deadlineNanos, attempt),
        dispatcher);
  }

  private Optional<TableState> getCachedState(String table) {
    return Optional.ofNullable(cluster.get().cache().getTable(table))
        .map(
            info ->
                new TableState(
                    describeTable(info),
                    info.getMapVersion(),
                    info.getSchema().toByteArray(),
                    TableOrigins.getOriginName(info),
                    TableOrigins.getOriginTableId(info)));
  }

  public CompletableFuture<Void> grant(String table, String identity, Set<Permission> permissions) {
    Set<Permission> granted = Set.copyOf(permissions);
    return changeGrant("grant", table, identity, current -> current.addAll(granted));
  }

  public CompletableFuture<Void> revoke(
      String table, String identity, Set<Permission> permissions) {
    Set<Permission> revoked = new HashSet<>(permissions);
    if (revoked.contains(Permission.WRITE)) {
      revoked.add(Permission.UPDATE);
    }
    return changeGrant("revoke", table, identity, current -> current.removeAll(revoked));
  }

  public CompletableFuture<List<TableDescription>> listTables() {
    return runOperation(
        "listTables",
        operation ->
            operation.refreshTables(
                () ->
                    operation.complete(
                        cluster.get().cache().getTables().stream()
                            .map(AsyncAdmin::describeTable)
                            .toList())));
  }

  public CompletableFuture<List<RangeLocation>> listRanges(String table) {
    return runOnFreshMap(
        "listRanges of table=" + table,
        table,
        operation -> operation.complete(listLocations(getRoutes(table))));
  }

  private List<RangeLocation> listLocations(TableRoutes routes) {
    return IntStream.range(0, routes.getRangeCount())
        .mapToObj(
            index ->
                new RangeLocation(
                    routes.getStartKey(index),
                    routes.getEndKey(index),
                    Objects.toString(
                        cluster.get().cache().getAddress(routes.getServerId(index)), null)))
        .toList();
  }

  public CompletableFuture<List<RangeDescription>> describeRanges(String table) {
    return runOnFreshMap(
        "describeRanges of table=" + table,
        table,
        operation -> {
          TableRoutes routes = getRoutes(table);
          List<Long> rangeIds =
              IntStream.range(0, routes.getRangeCount()).mapToObj(routes::getRangeId).toList();
          describeRemainingRanges(operation, rangeIds, listLocations(routes), new ArrayList<>());
        });
  }

  private void describeRemainingRanges(
      Operation<List<RangeDescription>> operation,
      List<Long> rangeIds,
      List<RangeLocation> locations,
      List<RangeDescription> descriptions) {
    if (descriptions.size() == rangeIds.size()) {
      operation.complete(List.copyOf(descriptions));
      return;
    }
    int endIndex = Math.min(rangeIds.size(), descriptions.size() + RANGE_PAGE_SIZE);
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request
        .getDescribeRangesBuilder()
        .addAllRangeIds(rangeIds.subList(descriptions.size(), endIndex));
    operation.await(
        sendRangeCommand(operation, request),
        response -> {
          for (RangeStatus range : response.getRangesList()) {
            int index = descriptions.size();
            descriptions.add(
                new RangeDescription(
                    rangeIds.get(index),
                    locations.get(index),
                    range.getRowsPerSecond(),
                    range.getStoredBytes()));
          }
          describeRemainingRanges(operation, rangeIds, locations, descriptions);
        });
  }

  public CompletableFuture<Void> flushTable(String table) {
    LongSet flushedRangeIds = new LongOpenHashSet();
    return auditFailure(
        "flushTable of table=" + table,
        runOnFreshMap(
            "flushTable of table=" + table,
            table,
            operation -> serverCalls.flushRanges(operation, getRoutes(table), flushedRangeIds)));
  }

  public CompletableFuture<Void> createSnapshot(String snapshot, List<String> tables) {
    AdminRequest.CreateSnapshot.Builder command =
        AdminRequest.CreateSnapshot.newBuilder().setName(snapshot).addAllTableNames(tables);
    return runCommand(
        "createSnapshot of snapshot=" + snapshot,
        operation -> {
          if (command.getToken() == 0) {
            command.setToken(createToken());
          }
          operation.await(
              fetchSnapshots(operation)
                  .thenCompose(
                      found ->
                          callCoordinator(
                              operation,
                              AdminRequest.newBuilder()
                                  .setCreateSnapshot(command)
                                  .setBaseMapVersion(found.getMapVersion())))
                  .thenApply(response -> true)
                  .exceptionallyCompose(
                      failure ->
                          failure.getCause() instanceof RpcException cause
                                  && cause.getCode() == Code.ALREADY_EXISTS
                              ? CompletableFuture.completedFuture(false)
                              : CompletableFuture.failedFuture(failure)),
              isCreated -> {
                if (isCreated) {
                  operation.complete(null);
                } else {
                  operation.fail(ErrorCode.SNAPSHOT_EXISTS, "the snapshot already exists");
                }
              });
        });
  }

  public CompletableFuture<Void> restoreSnapshot(String snapshot, String table, String newTable) {
    return restoreSnapshot(snapshot, table, newTable, Set.of());
  }

  public CompletableFuture<Void> restoreSnapshot(
      String snapshot, String table, String newTable, Set<RestoreOption> options) {
    AdminRequest.RestoreSnapshot.Builder command =
        AdminRequest.RestoreSnapshot.newBuilder()
            .setTableName(table)
            .setNewTableName(newTable)
            .setAllowDamaged(options.contains(RestoreOption.ALLOW_DAMAGED))
            .setAllowFutureSnapshot(options.contains(RestoreOption.ALLOW_FUTURE_SNAPSHOT));
    return useSnapshot(
        "restoreSnapshot",
        snapshot,
        snapshotId -> {
          if (command.getToken() == 0) {
            command.setToken(createToken());
          }
          return AdminRequest.newBuilder().setRestoreSnapshot(command.setSnapshotId(snapshotId));
        });
  }

  public CompletableFuture<Void> deleteSnapshot(String snapshot) {
    return useSnapshot(
        "deleteSnapshot",
        snapshot,
        snapshotId ->
            AdminRequest.newBuilder()
                .setDeleteSnapshot(
                    AdminRequest.DeleteSnapshot.newBuilder().setSnapshotId(snapshotId)));
  }

  public CompletableFuture<List<SnapshotDescription>> listSnapshots() {
    return runOperation(
        "listSnapshots",
        operation ->
            operation.await(
                fetchSnapshots(operation),
                found ->
                    operation.complete(
                        found.getSnapshotsList().stream()
                            .map(AsyncAdmin::describeSnapshot)
                            .toList())));
  }

  public CompletableFuture<Void> startPurge(String table) {
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getStartPurgeBuilder().setTableName(table);
    return runCommand(
        "startPurge of table=" + table,
        operation ->
            findTable(
                operation,
                table,
                found -> {
                  // Retries keep the first version, so that they start no second purge.
                  if (!request.hasBaseMapVersion()) {
                    request.setBaseMapVersion(found.getMapVersion());
                  }
                  sendCommand(operation, request);
                }));
  }

  public CompletableFuture<PurgeResult> finishPurge(
      String table, Consumer<String> progressListener) {
    AdminRequest.FinishPurge.Builder command =
        AdminRequest.FinishPurge.newBuilder().setTableName(table);
    return runOperation(
        "finishPurge of table=" + table,
        operation -> {
          if (command.getToken() == 0) {
            command.setToken(context.loop().getRandom().nextLong() | 1);
          }
          operation.await(
              callCoordinator(operation, AdminRequest.newBuilder().setFinishPurge(command)),
              response -> handlePurgeStatus(operation, response.getPurge(), progressListener));
        });
  }

  private static void handlePurgeStatus(
      Operation<PurgeResult> operation, PurgeStatus status, Consumer<String> progressListener) {
    if (status.hasWait()) {
      if (status.getWait().getProgressing()) {
        operation.extendDeadline();
      }
      progressListener.accept(status.getWait().getReason());
      operation.handleFailure(new RpcException(Code.UNAVAILABLE, status.getWait().getReason()));
      return;
    }
    String remainder = PurgeRemainders.describeRemainder(status);
    if (remainder == null) {
      operation.complete(new PurgeResult(List.copyOf(status.getRemovedServersList())));
    } else {
      operation.fail(ErrorCode.PURGE_INCOMPLETE, remainder);
    }
  }

  public CompletableFuture<Void> splitRange(String table, byte[] splitKey) {
    ByteString key = ByteString.copyFrom(splitKey);
    return auditFailure(
        "splitRange of table=" + table,
        runOnFreshMap(
            "splitRange of table=" + table + " at key=" + RowKeys.abbreviate(splitKey),
            table,
            operation -> {
              TableRoutes routes = getRoutes(table);
              int index = routes.findRange(key.toByteArray());
              AdminRequest.Builder request = AdminRequest.newBuilder();
              if (Arrays.equals(routes.getStartKey(index), key.toByteArray())) {
                // A server may have chosen this key.
                request.getKeepRangeStartBuilder().setRangeId(routes.getRangeId(index));
                operation.await(
                    sendRangeCommand(operation, request), response -> operation.complete(null));
                return;
              }
              request.getSplitRangeBuilder().setRangeId(routes.getRangeId(index)).setSplitKey(key);
              // The range may have been split at another key meanwhile, so check again.
              operation.await(
                  sendRangeCommand(operation, request), response -> operation.startAttempt());
            }));
  }

  public CompletableFuture<Void> moveRange(String table, byte[] rowKey, String serverAddress) {
    byte[] key = rowKey.clone();
    Address target = Address.parse(serverAddress);
    return auditFailure(
        "moveRange of table=" + table + " to server=" + target,
        runOnFreshMap(
            "moveRange of table=" + table + " row=" + RowKeys.abbreviate(key),
            table,
            operation -> {
              if (isKnownServer(operation, target)) {
                TableRoutes routes = getRoutes(table);
                AdminRequest.Builder request = AdminRequest.newBuilder();
                request
                    .getMoveRangeBuilder()
                    .setRangeId(routes.getRangeId(routes.findRange(key)))
                    .setServerAddress(target.toString());
                operation.await(
                    sendRangeCommand(operation, request), response -> operation.complete(null));
              }
            }));
  }

  public CompletableFuture<Void> drainServer(String serverAddress) {
    return setServerState("drainServer", ServerInfo.State.DRAINING, serverAddress);
  }

  public CompletableFuture<Void> undrainServer(String serverAddress) {
    return setServerState("undrainServer", ServerInfo.State.ACTIVE, serverAddress);
  }

  public CompletableFuture<Void> drainServers(String... serverAddresses) {
    return setServerState("drainServers", ServerInfo.State.DRAINING, serverAddresses);
  }

  public CompletableFuture<Void> undrainServers(String... serverAddresses) {
    return setServerState("undrainServers", ServerInfo.State.ACTIVE, serverAddresses);
  }

  public CompletableFuture<Void> decommissionServer(String serverAddress) {
    return setServerState("decommissionServer", ServerInfo.State.DECOMMISSIONED, serverAddress);
  }

  public CompletableFuture<Void> waitUntilReplicated() {
    return operations.superviseStage(
        runReplicaCommand(
                "waitUntilReplicated",
                ReplicaCommand.newBuilder().setWaitUntilReplicated(Empty.getDefaultInstance()))
            .thenAccept(unused -> {}));
  }

  public CompletableFuture<LossReport> previewReplicaLoss(String... serverAddresses) {
    return runDeclareLost(
        "previewReplicaLoss", serverAddresses, ReplicaCommand.DeclareLost.newBuilder());
  }

  public CompletableFuture<Void> declareReplicasLost(String... serverAddresses) {
    return operations.superviseStage(
        runDeclareLost(
                "declareReplicasLost",
                serverAddresses,
                ReplicaCommand.DeclareLost.newBuilder().setConfirmed(true))
            .thenAccept(unused -> {}));
  }

  public CompletableFuture<Void> declareStoppedMachinesLost(String... serverAddresses) {
    ReplicaCommand.DeclareLost.Builder declaration =
        ReplicaCommand.DeclareLost.newBuilder().setConfirmed(true).setMachinesAreStopped(true);
    return operations.superviseStage(
        runDeclareLost("declareStoppedMachinesLost", serverAddresses, declaration)
            .thenAccept(unused -> {}));
  }

  public CompletableFuture<Void> finishRepair(PendingRepairs repairs) {
    return operations.superviseStage(
        runReplicaCommand("finishRepair", ReplicaCommand.newBuilder().setFinishRepair(repairs))
            .thenAccept(unused -> {}));
  }

  public CompletableFuture<PendingRepairs> listPendingRepairs() {
    return operations.superviseStage(
        getClusterStatus().thenApply(status -> status.getReplicas().getPendingRepairs()));
  }

  public CompletableFuture<LossReport> findDataLoss() {
    return operations.superviseStage(
        runReplicaCommand(
                "findDataLoss",
                ReplicaCommand.newBuilder()
                    .setAcceptLoss(ReplicaCommand.AcceptLoss.getDefaultInstance()))
            .thenApply(AdminResponse::getLossReport));
  }

  public CompletableFuture<Void> acceptDataLoss(LossReport report) {
    ReplicaCommand.Builder command = ReplicaCommand.newBuilder();
    command.getAcceptLossBuilder().setFingerprint(report.getFingerprint());
    return operations.superviseStage(
        runReplicaCommand("acceptDataLoss", command).thenAccept(unused -> {}));
  }

  public CompletableFuture<List<LossReport>> listAcceptedLosses() {
    return listLosses("listAcceptedLosses", ReplicaCommand.newBuilder());
  }

  public CompletableFuture<List<LossReport>> listLosses() {
    return listLosses("listLosses", ReplicaCommand.newBuilder().setIncludesDeclarations(true));
  }

  private CompletableFuture<List<LossReport>> listLosses(
      String description, ReplicaCommand.Builder command) {
    return operations.superviseStage(
        runReplicaCommand(description, command.setListAcceptedLosses(Empty.getDefaultInstance()))
            .thenApply(AdminResponse::getAcceptedLossesList));
  }

  /** See {@link Admin#confirmTime} and {@link Admin#confirmTimeAndDiscardStep}. */
  public CompletableFuture<Void> confirmTime(boolean discardsStep) {
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getConfirmTimeBuilder().setDiscardStep(discardsStep);
    CommandAttempts attempts = new CommandAttempts();
    return runCommand(
        "confirmTime",
        operation ->
            fetchMapVersion(
                operation, base -> sendCommand(operation, attempts.prepareRequest(request, base))));
  }

  public CompletableFuture<ClusterStatus> getClusterStatus() {
    AdminRequest request =
        AdminRequest.newBuilder().setGetStatus(Empty.getDefaultInstance()).build();
    return runOperation(
        "getClusterStatus",
        operation ->
            operation.await(
                serverCalls.callAnyServer(
                    Methods.ADMIN, request, /* waitNanos= */ 0, operation.getRequestTimeoutNanos()),
                response -> operation.complete(response.getStatus())));
  }

  public CompletableFuture<Void> finalizeUpgrade() {
    AdminRequest.Builder request =
        AdminRequest.newBuilder().setFinalizeUpgrade(Empty.getDefaultInstance());
    // A node of an older release does not know the command, so it could not name the cause.
    return runCommand(
        "finalizeUpgrade",
        operation ->
            operation.await(
                callCoordinator(
                    operation, AdminRequest.newBuilder().setGetStatus(Empty.getDefaultInstance())),
                response -> {
                  String refusal = UpgradeBlockers.findRefusal(response.getStatus());
                  if (refusal == null) {
                    sendCommand(operation, request);
                  } else {
                    operation.fail(ErrorCode.INVALID_ARGUMENT, refusal);
                  }
                }));
  }

  public CompletableFuture<Void> changeSettings(
      Map<String, String> values, Set<String> unsetNames) {
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getChangeSettingsBuilder().putAllValues(values).addAllUnsetNames(unsetNames);
    CommandAttempts attempts = new CommandAttempts();
    return runCommand(
        "changeSettings",
        operation ->
            fetchMapVersion(
                operation, base -> sendCommand(operation, attempts.prepareRequest(request, base))));
  }

  public CompletableFuture<List<NodeMetrics>> getNodeMetrics() {
    return runOnFreshMap("getNodeMetrics", null, serverCalls::collectMetrics);
  }

  <T> CompletableFuture<T> runOperation(String description, Consumer<Operation<T>> attempt) {
    long deadlineNanos = operations.computeDeadlineNanos();
    return operations.submit(() -> operations.start(() -> description, deadlineNanos, attempt));
  }

  /** Runs a change to the cluster, whose {@code description} must not contain a row key. */
  private CompletableFuture<Void> runCommand(
      String description, Consumer<Operation<Void>> attempt) {
    return auditFailure(description, runOperation(description, attempt));
  }

  /** Returns the outcome of {@code command}, after reporting its failure to the audit log. */
  private CompletableFuture<Void> auditFailure(
      String description, CompletableFuture<Void> command) {
    long deadlineNanos = operations.computeDeadlineNanos();
    return operations.superviseStage(
        command.exceptionallyCompose(
            failure ->
                Throwables.getRootCause(failure) instanceof RowshardException cause
                        && AUDITED_ERROR_CODES.contains(cause.getCode())
                    ? reportFailure(description, cause.getCode(), deadlineNanos)
                        .exceptionally(reportError -> null)
                        .thenCompose(unused -> command)
                    : command));
  }

  private CompletableFuture<Void> reportFailure(
      String description, ErrorCode code, long deadlineNanos) {
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getReportFailureBuilder().setCommand(description).setErrorCode(code.name());
    return operations.submit(
        () ->
            operations.<Void>start(
                () -> "reportFailure of " + description,
                Math.min(
                    deadlineNanos, context.getNowNanos() + context.tuning().requestTimeoutNanos()),
                operation -> sendCommand(operation, request)));
  }

  private <T> CompletableFuture<T> runOnFreshMap(
      String description, @Nullable String table, Consumer<Operation<T>> attempt) {
    return runOperation(
        description, operation -> operation.refreshMap(table, () -> attempt.accept(operation)));
  }

  /** Asks the coordinator, because a server that is cut off from it has an old map. */
  void findTable(Operation<?> operation, String table, Consumer<AdminResponse> continuation) {
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getFindTableBuilder().setName(table);
    operation.await(callCoordinator(operation, request), continuation);
  }

  private CompletableFuture<Void> changeTable(String verb, String table, CommandFactory factory) {
    TableChange change = new TableChange(factory);
    return runCommand(
        verb + " of table=" + table,
        operation -> findTable(operation, table, found -> change.sendAttempt(operation, found)));
  }

  /** Fetches the coordinator's map version, which the lookup of any name returns. */
  private void fetchMapVersion(Operation<?> operation, Consumer<AdminResponse> continuation) {
    findTable(operation, "", continuation);
  }

  /** The attempts of one command, of which at most one takes effect, and no delayed one. */
  private final class CommandAttempts {
    private @Nullable CommandId id;

    AdminRequest.Builder prepareRequest(AdminRequest.Builder request, AdminResponse base) {
      if (id == null) {
        id =
            CommandId.newBuilder()
                .setToken(createToken())
                .setFirstMapVersion(base.getMapVersion())
                .build();
      }
      return request.setCommandId(id).setBaseMapVersion(base.getMapVersion());
    }
  }

  /** Builds a command from the current state of its table. */
  private interface CommandFactory {
    AdminRequest.Builder createRequest(TableInfo table) throws RpcException;
  }

  /**
   * Stays with the table that it found first, so that no retry affects a later one of that name.
   */
  private final class TableChange {
    private final CommandFactory factory;
    private final CommandAttempts attempts = new CommandAttempts();
    private @Nullable TableInfo table;

    TableChange(CommandFactory factory) {
      this.factory = factory;
    }

    void sendAttempt(Operation<Void> operation, AdminResponse found) {
      if (found.hasTable()
          && (table == null || table.getTableId() == found.getTable().getTableId())) {
        table = found.getTable();
      }
      if (table == null) {
        operation.fail(ErrorCode.TABLE_NOT_FOUND, "the table does not exist");
        return;
      }
      try {
        sendCommand(operation, attempts.prepareRequest(factory.createRequest(table), found));
      } catch (RpcException e) {
        operation.handleFailure(e);
      }
    }
  }

  private CompletableFuture<AdminResponse> fetchSnapshots(Operation<?> operation) {
    return callCoordinator(
        operation, AdminRequest.newBuilder().setListSnapshots(Empty.getDefaultInstance()));
  }

  /**
   * Stays with the snapshot that it found first, so that no retry uses a later one of that name.
   */
  private CompletableFuture<Void> useSnapshot(
      String verb, String snapshot, IntFunction<AdminRequest.Builder> factory) {
    AtomicInteger snapshotId = new AtomicInteger();
    return runCommand(
        verb + " of snapshot=" + snapshot,
        operation ->
            operation.await(
                fetchSnapshots(operation),
                found -> {
                  found.getSnapshotsList().stream()
                      .filter(info -> info.getName().equals(snapshot))
                      .forEach(info -> snapshotId.compareAndSet(0, info.getSnapshotId()));
                  if (snapshotId.get() == 0) {
                    operation.fail(ErrorCode.SNAPSHOT_NOT_FOUND, "the snapshot does not exist");
                  } else {
                    sendCommand(
                        operation,
                        factory.apply(snapshotId.get()).setBaseMapVersion(found.getMapVersion()));
                  }
                }));
  }

  private static SnapshotDescription describeSnapshot(SnapshotInfo info) {
    return new SnapshotDescription(
        info.getName(),
        List.copyOf(info.getTableNamesList()),
        Instant.ofEpochMilli(info.getTimeMillis()),
        info.getComplete(),
        info.getDamaged());
  }

  /** Returns a non-zero identifier for the retries of one command. Call it on the event loop. */
  long createToken() {
    return context.loop().getRandom().nextLong() | 1;
  }

  private CompletableFuture<Void> changeGrant(
      String verb, String table, String identity, Consumer<Set<Permission>> change) {
    return changeTable(
        verb,
        table,
        info -> {
          Set<Permission> permissions = EnumSet.noneOf(Permission.class);
          permissions.addAll(describeTable(info).grants().getOrDefault(identity, Set.of()));
          boolean hadUpdate = permissions.contains(Permission.UPDATE);
          change.accept(permissions);
          boolean hasUpdate = permissions.contains(Permission.UPDATE);
          boolean hasWrite = permissions.contains(Permission.WRITE);
          if (hasUpdate && !hasWrite) {
            // A coordinator would confirm this command without granting anything.
            throw new RpcException(Code.INVALID_ARGUMENT, "the grant 'update' also needs 'write'");
          }
          return AdminRequest.newBuilder()
              .setSetGrant(
                  AdminRequest.SetGrant.newBuilder()
                      .setTableId(info.getTableId())
                      .setClientName(identity)
                      .setRead(permissions.contains(Permission.READ))
                      .setWrite(hasWrite)
                      .setUpdate(hasUpdate)
                      .setRevokesUpdate(hasWrite && hadUpdate && !hasUpdate));
        });
  }

  private CompletableFuture<Void> setServerState(
      String verb, ServerInfo.State state, String... serverAddresses) {
    checkArgument(serverAddresses.length > 0, "serverAddresses is empty");
    List<Address> targets = Arrays.stream(serverAddresses).map(Address::parse).toList();
    List<String> names = targets.stream().map(Address::toString).toList();
    String description = verb + " of server=" + String.join(",", names);
    AdminRequest.Builder request = AdminRequest.newBuilder();
    AdminRequest.SetServerState.Builder command =
        request.getSetServerStateBuilder().setState(state);
    if (names.size() == 1) {
      command.setServerAddress(names.get(0));
    } else {
      command.addAllGroupAddresses(names);
    }
    CommandAttempts attempts = new CommandAttempts();
    return auditFailure(
        description,
        runOnFreshMap(
            description,
            null,
            operation -> {
              if (targets.stream().allMatch(target -> isKnownServer(operation, target))) {
                fetchMapVersion(
                    operation,
                    base -> sendCommand(operation, attempts.prepareRequest(request, base)));
              }
            }));
  }

  private CompletableFuture<LossReport> runDeclareLost(
      String verb, String[] serverAddresses, ReplicaCommand.DeclareLost.Builder declaration) {
    checkArgument(serverAddresses.length > 0, "serverAddresses is empty");
    List<String> targets =
        Arrays.stream(serverAddresses).map(Address::parse).map(Address::toString).toList();
    ReplicaCommand.Builder command =
        ReplicaCommand.newBuilder().setDeclareLost(declaration.addAllServerAddresses(targets));
    return operations.superviseStage(
        runReplicaCommand(verb + " of servers=" + targets, command)
            .thenApply(AdminResponse::getLossReport));
  }

  private CompletableFuture<AdminResponse> runReplicaCommand(
      String description, ReplicaCommand.Builder command) {
    CommandAttempts attempts = new CommandAttempts();
    return runOperation(
        description,
        operation -> {
          if (command.getToken() == 0) {
            command.setToken(createToken());
          }
          AdminRequest.Builder request = AdminRequest.newBuilder().setReplicaCommand(command);
          Consumer<AdminRequest.Builder> sender =
              prepared ->
                  operation.await(callCoordinator(operation, prepared), operation::complete);
          if (command.getDeclareLost().getConfirmed()) {
            fetchMapVersion(
                operation, base -> sender.accept(attempts.prepareRequest(request, base)));
          } else {
            sender.accept(request);
          }
        });
  }

  /** Returns true, or fails the operation. */
  private boolean isKnownServer(Operation<?> operation, Address address) {
    boolean isKnown = cluster.get().cache().containsServer(address);
    if (!isKnown) {
      operation.fail(ErrorCode.INVALID_ARGUMENT, "the cluster has no server at " + address);
    }
    return isKnown;
  }

  private void sendCommand(Operation<Void> operation, AdminRequest.Builder request) {
    operation.await(callCoordinator(operation, request), response -> operation.complete(null));
  }

  /** Sends a command about a range. If the range is gone, the next attempt finds its successor. */
  private CompletableFuture<AdminResponse> sendRangeCommand(
      Operation<?> operation, AdminRequest.Builder request) {
    return callCoordinator(operation, request)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    failure.getCause() instanceof RpcException cause
                            && cause.getCode() == Code.NOT_FOUND
                        ? new RpcException(Code.UNAVAILABLE, String.valueOf(cause.getMessage()))
                        : failure));
  }

  CompletableFuture<AdminResponse> callCoordinator(
      Operation<?> operation, AdminRequest.Builder request) {
    return serverCalls
        .callAnyServer(
            Methods.ADMIN,
            request.build(),
            ServerCalls.COMMAND_WAIT_NANOS,
            operation.getRequestTimeoutNanos())
        .thenApply(
            response -> {
              cluster.get().locator().requireVersion(response.getMapVersion());
              return response;
            });
  }

  private TableRoutes getRoutes(String table) {
    return requireNonNull(cluster.get().cache().getRoutes(table));
  }

  private static TableDescription describeTable(TableInfo table) {
    var options = table.getOptions();
    SortedMap<String, Set<Permission>> grants = new TreeMap<>();
    BiConsumer<String, Permission> addGrant =
        (identity, permission) ->
            grants
                .computeIfAbsent(identity, key -> EnumSet.noneOf(Permission.class))
                .add(permission);
    options.getReadersList().forEach(identity -> addGrant.accept(identity, Permission.READ));
    options.getWritersList().forEach(identity -> addGrant.accept(identity, Permission.WRITE));
    Sets.difference(Set.copyOf(options.getWritersList()), Set.copyOf(options.getBlindWritersList()))
        .forEach(identity -> addGrant.accept(identity, Permission.UPDATE));
    long retentionMillis = options.getIdempotencyKeyRetentionMillis();
    return new TableDescription(
        table.getTableId(),
        table.getName(),
        new TableOptions(
            Duration.ofMillis(options.getTimeToLiveMillis()),
            retentionMillis == 0
                ? TableOptions.DEFAULT.idempotencyKeyRetention()
                : Duration.ofMillis(retentionMillis)),
        grants);
  }
}
