package io.rowshard.client.internal.admin;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.PurgeResult;
import io.rowshard.client.internal.Operation;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.PurgeStatus;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The commands of {@link AsyncAdmin} on purges. */
public interface AsyncPurgeCommands {
  CommandRunner getRunner();

  default CompletableFuture<Void> startPurge(String table) {
    CommandRunner runner = getRunner();
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getStartPurgeBuilder().setTableName(table);
    return runner.runCommand(
        "startPurge of table=" + table,
        operation ->
            runner.findTable(
                operation,
                table,
                found -> {
                  // Retries keep the first version, so that they start no second purge.
                  if (!request.hasBaseMapVersion()) {
                    request.setBaseMapVersion(found.getMapVersion());
                  }
                  runner.sendCommand(operation, request);
                }));
  }

  default CompletableFuture<PurgeResult> finishPurge(
      String table, Consumer<String> progressListener) {
    CommandRunner runner = getRunner();
    AdminRequest.FinishPurge.Builder command =
        AdminRequest.FinishPurge.newBuilder().setTableName(table);
    return runner.runOperation(
        "finishPurge of table=" + table,
        operation -> {
          if (command.getToken() == 0) {
            command.setToken(runner.createToken());
          }
          operation.await(
              runner.callCoordinator(operation, AdminRequest.newBuilder().setFinishPurge(command)),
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
}
