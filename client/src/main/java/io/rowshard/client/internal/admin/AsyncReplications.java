package io.rowshard.client.internal.admin;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.ReplicationStatus;
import io.rowshard.client.ReplicationStatus.Role;
import io.rowshard.client.ReplicationVerification;
import io.rowshard.client.RowshardException;
import io.rowshard.client.internal.Operation;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.ReplicationRoles;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.Replication;
import io.rowshard.protocol.proto.ReplicationCommand;
import io.rowshard.protocol.proto.ReplicationReport;
import io.rowshard.protocol.proto.StandbyPositionRequest;
import io.rowshard.protocol.proto.StandbyPositionResponse;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.runtime.Address;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The commands of {@link AsyncAdmin} on standby tables. Thread-safe. */
public final class AsyncReplications {
  /** A server holds a request until its next call to the coordinator has ended. */
  private static final long POSITION_WAIT_NANOS = SECONDS.toNanos(3);

  /** Within this difference from the local clock, all clients report the same stored time. */
  private static final long MAX_CLOCK_SKEW_MILLIS = 1_000;

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  private final AsyncAdmin admin;
  private final CommandRunner runner;
  private final Supplier<Cluster> cluster;
  private final ServerCalls serverCalls;

  AsyncReplications(AsyncAdmin admin, Supplier<Cluster> cluster, ServerCalls serverCalls) {
    this.admin = admin;
    runner = admin.getRunner();
    this.cluster = cluster;
    this.serverCalls = serverCalls;
  }

  /** Completes once the standby has committed every write that was saved before this call. */
  public CompletableFuture<Void> waitUntilStandbyApplied(String table) {
    requireNonNull(table, "table");
    return runner.runOperation(
        "waitUntilStandbyApplied of table=" + table, new StandbyWait(table)::startAttempt);
  }

  /** Stays with the table and the end position that it found first. */
  private final class StandbyWait {
    private final String table;
    private int tableId;
    private StandbyPositionResponse first = StandbyPositionResponse.getDefaultInstance();

    StandbyWait(String table) {
      this.table = table;
    }

    void startAttempt(Operation<Void> operation) {
      if (tableId != 0) {
        askServer(operation);
        return;
      }
      operation.refreshTables(
          () -> {
            TableInfo info = cluster.get().cache().getTable(table);
            if (info == null) {
              operation.fail(ErrorCode.TABLE_NOT_FOUND, "the table does not exist");
              return;
            }
            int awaitedTableId =
                cluster.get().firstTableIds().recordTableId(table, info.getTableId());
            if (awaitedTableId != info.getTableId()) {
              operation.fail(
                  ErrorCode.TABLE_NOT_FOUND,
                  "table_id=%d has been replaced by table_id=%d, which may lack this client's writes; replay from the last checkpoint with a new client"
                      .formatted(awaitedTableId, info.getTableId()));
            } else {
              tableId = info.getTableId();
              askServer(operation);
            }
          });
    }

    private void askServer(Operation<Void> operation) {
      operation.await(
          serverCalls.callAnyServer(
              Methods.GET_STANDBY_POSITION,
              StandbyPositionRequest.newBuilder().setTableId(tableId).build(),
              POSITION_WAIT_NANOS,
              operation.getRequestTimeoutNanos()),
          response -> {
            if (response.getReplicationId() != first.getReplicationId()
                || response.getGeneration() != first.getGeneration()) {
              first = response;
            }
            if (response.getAppliedPosition() >= first.getEndPosition()) {
              operation.complete(null);
            } else {
              operation.pollAgain(
                  POLL_INTERVAL_NANOS,
                  response.getProblem().isEmpty()
                      ? "the standby has not caught up yet"
                      : response.getProblem());
            }
          });
    }
  }

  public CompletableFuture<Void> createReplication(String table, String sourceServers) {
    ReplicationCommand.Builder command = ReplicationCommand.newBuilder().setTableName(table);
    ReplicationCommand.Create.Builder create = command.getCreateBuilder();
    Address.parseList(sourceServers)
        .forEach(address -> create.addSourceAddresses(address.toString()));
    return runner.runOperation(
        "createReplication of table=" + table,
        operation -> {
          if (create.getToken() == 0) {
            create.setToken(runner.createToken());
          }
          sendCommand(operation, command, report -> null);
        });
  }

  public CompletableFuture<Optional<ReplicationStatus>> getStatus(String table) {
    return runner.runOperation(
        "getReplicationStatus of table=" + table,
        operation ->
            fetchReport(
                operation,
                table,
                report ->
                    operation.complete(
                        report.getTable().hasReplication()
                            ? Optional.of(convertReport(report))
                            : Optional.empty())));
  }

  private void fetchReport(
      Operation<?> operation, String table, Consumer<ReplicationReport> continuation) {
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getReplicationCommandBuilder().setTableName(table).getDescribeBuilder();
    operation.await(
        runner.callCoordinator(operation, request).thenApply(AdminResponse::getReplication),
        report -> {
          if (report.hasTable()) {
            continuation.accept(report);
          } else {
            operation.fail(ErrorCode.TABLE_NOT_FOUND, "the table does not exist");
          }
        });
  }

  public CompletableFuture<ReplicationVerification> verifyReplication(String table) {
    return new StandbyVerifier(runner, cluster, serverCalls, requireNonNull(table, "table"))
        .verifyTable()
        .thenCompose(result -> awaitMirror(table).thenApply(unused -> result));
  }

  /** Completes once the standby has the options, grants and schema of a later report. */
  private CompletableFuture<Void> awaitMirror(String table) {
    AtomicLong firstAnswerNanos = new AtomicLong(Long.MAX_VALUE);
    return runner.runOperation(
        "verifyReplication of table=" + table,
        operation -> {
          long sendNanos = runner.getNowNanos();
          fetchReport(
              operation,
              table,
              report -> {
                long startNanos =
                    firstAnswerNanos.accumulateAndGet(runner.getNowNanos(), Math::min);
                if (report.getMirrorAgeMillis() <= NANOSECONDS.toMillis(sendNanos - startNanos)) {
                  operation.complete(null);
                } else {
                  operation.pollAgain(
                      POLL_INTERVAL_NANOS,
                      "the standby does not follow the primary's options, grants and schema: "
                          + report.getProblem());
                }
              });
        });
  }

  /** Replaces a fenced table with a standby, and returns the name of its snapshot. */
  public CompletableFuture<String> rejoinReplication(String table) {
    requireNonNull(table, "table");
    return runner
        .<TableInfo>runOperation(
            "rejoinReplication of table=" + table,
            operation -> fetchReport(operation, table, report -> awaitFence(operation, report)))
        .thenCompose(this::replaceFencedTable);
  }

  /** The snapshot must follow the last write that a server has taken. */
  private static void awaitFence(Operation<TableInfo> operation, ReplicationReport report) {
    TableInfo table = report.getTable();
    if (!ReplicationRoles.hasRole(table, Replication.Role.FENCED)) {
      operation.fail(
          ErrorCode.INVALID_ARGUMENT,
          table.hasReplication()
              ? "its role is %s, and only a former primary that is FENCED can rejoin; it is fenced once it reaches its successor"
                  .formatted(table.getReplication().getRole())
              : "it has no replication");
    } else if (report.getDrained()) {
      operation.complete(table);
    } else {
      operation.pollAgain(POLL_INTERVAL_NANOS, "a server does not enforce the fence yet");
    }
  }

  /** The replication's ID names the snapshot, so a repeated call resumes it. */
  private CompletableFuture<String> replaceFencedTable(TableInfo fenced) {
    String table = fenced.getName();
    long replicationId = fenced.getReplication().getReplicationId();
    String snapshot = "fenced-%016x".formatted(replicationId);
    String sourceServers = String.join(",", fenced.getReplication().getPeerAddressesList());
    return admin
        .createSnapshot(snapshot, List.of(table), replicationId)
        .thenCompose(
            unused -> admin.changeTable("dropTable", table, current -> createDrop(fenced, current)))
        .thenCompose(
            unused ->
                createReplication(table, sourceServers)
                    .exceptionally(
                        failure -> {
                          Throwable cause =
                              failure instanceof CompletionException ? failure.getCause() : failure;
                          throw new RowshardException(
                              cause instanceof RowshardException known
                                  ? known.getCode()
                                  : ErrorCode.TIMEOUT,
                              "%s; the fenced table is now in snapshot=%s, so continue with 'replication create %s --source %s'"
                                  .formatted(
                                      requireNonNull(cause).getMessage(),
                                      snapshot,
                                      table,
                                      sourceServers));
                        }))
        .thenApply(unused -> snapshot);
  }

  private static AdminRequest.Builder createDrop(TableInfo fenced, TableInfo current)
      throws RpcException {
    if (current.getTableId() != fenced.getTableId()
        || current.getReplication().getReplicationId()
            != fenced.getReplication().getReplicationId()) {
      throw new RpcException(
          RpcException.Code.INVALID_ARGUMENT, "another command has changed the fenced table");
    }
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getDropTableBuilder().setTableId(fenced.getTableId());
    return request;
  }

  /** Without {@code force}, this is a switchover. */
  public CompletableFuture<ReplicationStatus> promoteStandby(String table, boolean force) {
    ReplicationCommand.Builder command = ReplicationCommand.newBuilder().setTableName(table);
    command.getPromoteBuilder().setForce(force);
    return runner.runOperation(
        (force ? "promoteStandby" : "switchOverToStandby") + " of table=" + table,
        operation -> sendCommand(operation, command, this::convertReport));
  }

  public CompletableFuture<Void> deleteReplication(String table, boolean force) {
    ReplicationCommand.Builder command = ReplicationCommand.newBuilder().setTableName(table);
    command.getDeleteBuilder().setForce(force);
    return runner.runOperation(
        "deleteReplication of table=" + table,
        operation -> sendCommand(operation, command, report -> null));
  }

  private <T extends @Nullable Object> void sendCommand(
      Operation<T> operation,
      ReplicationCommand.Builder command,
      Function<ReplicationReport, T> converter) {
    runner.findTable(
        operation,
        command.getTableName(),
        found ->
            operation.await(
                runner.callCoordinator(
                    operation,
                    AdminRequest.newBuilder()
                        .setReplicationCommand(command)
                        .setBaseMapVersion(found.getMapVersion())),
                response -> operation.complete(converter.apply(response.getReplication()))));
  }

  private ReplicationStatus convertReport(ReplicationReport report) {
    Replication replication = report.getTable().getReplication();
    Role role =
        switch (replication.getRole()) {
          case PRIMARY -> Role.PRIMARY;
          case DRAINING -> Role.DRAINING;
          case FENCED -> Role.FENCED;
          case SWITCHING, PROMOTING -> Role.PROMOTING;
          case STANDBY, UNRECOGNIZED -> Role.STANDBY;
        };
    return new ReplicationStatus(
        role,
        replication.getGeneration(),
        List.copyOf(replication.getPeerAddressesList()),
        convertTime(report.getStandby().getWatermarkMillis(), report.getWatermarkAgeMillis()),
        Duration.ofMillis(report.getLagMillis()),
        report.getCopyingRangeCount(),
        convertTime(replication.getLossWindowStartMillis(), report.getLossWindowAgeMillis()),
        Optional.of(report.getProblem()).filter(problem -> !problem.isEmpty()));
  }

  /** If the clocks of both clusters were ahead, only {@code ageMillis} is right. */
  private Optional<Instant> convertTime(long clusterMillis, long ageMillis) {
    long localMillis = runner.getWallClockMillis() - ageMillis;
    long millis = clusterMillis - localMillis > MAX_CLOCK_SKEW_MILLIS ? localMillis : clusterMillis;
    return clusterMillis == 0 ? Optional.empty() : Optional.of(Instant.ofEpochMilli(millis));
  }
}
