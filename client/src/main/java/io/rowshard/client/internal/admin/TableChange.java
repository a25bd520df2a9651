package io.rowshard.client.internal.admin;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.internal.Operation;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/** Stays with the table that it found first, so that no retry affects a later one of that name. */
final class TableChange {
  /** Builds a command from the current state of its table. */
  interface CommandFactory {
    AdminRequest.Builder createRequest(TableInfo table) throws RpcException;
  }

  private final CommandRunner runner;
  private final CommandFactory factory;
  private final CommandAttempts attempts;
  private @Nullable TableInfo table;

  TableChange(CommandRunner runner, CommandFactory factory) {
    this.runner = runner;
    this.attempts = new CommandAttempts(runner);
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
      runner.sendCommand(operation, attempts.prepareRequest(factory.createRequest(table), found));
    } catch (RpcException e) {
      operation.handleFailure(e);
    }
  }
}
