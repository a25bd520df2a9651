package io.rowshard.client.internal.admin;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.ReplicationStatus;
import io.rowshard.client.ReplicationStatus.Role;
import io.rowshard.client.internal.Operation;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.Replication;
import io.rowshard.protocol.proto.ReplicationCommand;
import io.rowshard.protocol.proto.ReplicationReport;
import io.rowshard.protocol.proto.StandbyPositionRequest;
import io.rowshard.protocol.proto.StandbyPositionResponse;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.runtime.Address;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The commands of {@link AsyncAdmin} on standby tables. Thread-safe. */
public final class AsyncReplications {
  /** A server holds a request until its next call to the coordinator has ended. */
  private static final long POSITION_WAIT_NANOS = SECONDS.toNanos(3);

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  private final CommandRunner runner;
  private final Supplier<Cluster> cluster;
  private final ServerCalls serverCalls;

  AsyncReplications(CommandRunner runner, Supplier<Cluster> cluster, ServerCalls serverCalls) {
    this.runner = runner;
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
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getReplicationCommandBuilder().setTableName(table).getDescribeBuilder();
    return runner.runOperation(
        "getReplicationStatus of table=" + table,
        operation ->
            operation.await(
                runner.callCoordinator(operation, request).thenApply(AdminResponse::getReplication),
                report -> {
                  if (report.hasTable()) {
                    operation.complete(
                        report.getTable().hasReplication()
                            ? Optional.of(convertReport(report))
                            : Optional.empty());
                  } else {
                    operation.fail(ErrorCode.TABLE_NOT_FOUND, "the table does not exist");
                  }
                }));
  }

  /** Without {@code force}, this is a switchover. */
  public CompletableFuture<ReplicationStatus> promoteStandby(String table, boolean force) {
    ReplicationCommand.Builder command = ReplicationCommand.newBuilder().setTableName(table);
    command.getPromoteBuilder().setForce(force);
    return runner.runOperation(
        (force ? "promoteStandby" : "switchOverToStandby") + " of table=" + table,
        operation -> sendCommand(operation, command, AsyncReplications::convertReport));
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

  private static ReplicationStatus convertReport(ReplicationReport report) {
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
        convertTime(report.getStandby().getWatermarkMillis()),
        Duration.ofMillis(report.getLagMillis()),
        report.getCopyingRangeCount(),
        convertTime(replication.getLossWindowStartMillis()),
        Optional.of(report.getProblem()).filter(problem -> !problem.isEmpty()));
  }

  private static Optional<Instant> convertTime(long millis) {
    return millis == 0 ? Optional.empty() : Optional.of(Instant.ofEpochMilli(millis));
  }
}
