package io.rowshard.coordinator.replica;

import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/** A {@code ReplicaCommand} in progress. It outlives a request, so that a retry continues it. */
public interface ReplicaOperation {
  /** Advances the command, and returns what it still waits for, or null if it is complete. */
  @Nullable String advanceCommand() throws RpcException;

  /** Returns the result of a complete command. */
  default AdminResponse.Builder buildResponse() {
    return AdminResponse.newBuilder();
  }
}
