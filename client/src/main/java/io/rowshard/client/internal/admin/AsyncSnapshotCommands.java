package io.rowshard.client.internal.admin;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.RestoreOption;
import io.rowshard.client.SnapshotDescription;
import io.rowshard.client.internal.Operation;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.SnapshotInfo;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/** The commands of {@link AsyncAdmin} on snapshots. */
public interface AsyncSnapshotCommands {
  CommandRunner getRunner();

  default CompletableFuture<Void> createSnapshot(String snapshot, List<String> tables) {
    return createSnapshot(snapshot, tables, /* token= */ 0);
  }

  /** A call with the {@code token} of an earlier one resumes that. 0 selects a new token. */
  default CompletableFuture<Void> createSnapshot(String snapshot, List<String> tables, long token) {
    CommandRunner runner = getRunner();
    AdminRequest.CreateSnapshot.Builder command =
        AdminRequest.CreateSnapshot.newBuilder()
            .setName(snapshot)
            .addAllTableNames(tables)
            .setToken(token);
    return runner.runCommand(
        "createSnapshot of snapshot=" + snapshot,
        operation -> {
          if (command.getToken() == 0) {
            command.setToken(runner.createToken());
          }
          operation.await(
              fetchSnapshots(operation)
                  .thenCompose(
                      found ->
                          runner.callCoordinator(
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

  default CompletableFuture<Void> restoreSnapshot(String snapshot, String table, String newTable) {
    return restoreSnapshot(snapshot, table, newTable, Set.of());
  }

  default CompletableFuture<Void> restoreSnapshot(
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
            command.setToken(getRunner().createToken());
          }
          return AdminRequest.newBuilder().setRestoreSnapshot(command.setSnapshotId(snapshotId));
        });
  }

  default CompletableFuture<Void> deleteSnapshot(String snapshot) {
    return useSnapshot(
        "deleteSnapshot",
        snapshot,
        snapshotId ->
            AdminRequest.newBuilder()
                .setDeleteSnapshot(
                    AdminRequest.DeleteSnapshot.newBuilder().setSnapshotId(snapshotId)));
  }

  default CompletableFuture<List<SnapshotDescription>> listSnapshots() {
    return getRunner()
        .runOperation(
            "listSnapshots",
            operation ->
                operation.await(
                    fetchSnapshots(operation),
                    found ->
                        operation.complete(
                            found.getSnapshotsList().stream()
                                .map(AsyncSnapshotCommands::describeSnapshot)
                                .toList())));
  }

  private CompletableFuture<AdminResponse> fetchSnapshots(Operation<?> operation) {
    return getRunner()
        .callCoordinator(
            operation, AdminRequest.newBuilder().setListSnapshots(Empty.getDefaultInstance()));
  }

  /**
   * Stays with the snapshot that it found first, so that no retry uses a later one of that name.
   */
  private CompletableFuture<Void> useSnapshot(
      String verb, String snapshot, IntFunction<AdminRequest.Builder> factory) {
    CommandRunner runner = getRunner();
    AtomicInteger snapshotId = new AtomicInteger();
    return runner.runCommand(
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
                    runner.sendCommand(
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
}
