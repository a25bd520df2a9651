package io.rowshard.server.standby;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.ReplicationRoles;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.ReplicationReport;
import io.rowshard.protocol.proto.StandbyPositionRequest;
import io.rowshard.protocol.proto.StandbyPositionResponse;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.server.ServerContext;
import io.rowshard.server.admission.ClientAccount;
import io.rowshard.server.admission.HeldRequest;
import io.rowshard.server.range.Grants;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells a primary's writers how far its standby is. All requests for a table that arrive between
 * two calls to the coordinator share the second, so its load does not grow with the writers.
 * Confined to the event loop.
 */
public final class StandbyPositionService {
  private static final long CALL_INTERVAL_NANOS = MILLISECONDS.toNanos(400);
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private record Waiter(ClientAccount client, Responder<StandbyPositionResponse> responder) {
    /** Frees the request's memory, and returns the responder for its one answer. */
    Responder<StandbyPositionResponse> release() {
      client.releaseRequest(HeldRequest.OVERHEAD_BYTES);
      return responder;
    }
  }

  private final ServerContext context;

  /** Has an entry from a table's call until its interval has passed. Not iterated. */
  private final Map<Integer, List<Waiter>> waitersByTableId = new HashMap<>();

  public StandbyPositionService(ServerContext context) {
    this.context = context;
  }

  public void handleRequest(
      StandbyPositionRequest request, Responder<StandbyPositionResponse> responder) {
    TableInfo table = context.map().getTable(request.getTableId());
    if (table == null) {
      responder.fail(Code.UNAVAILABLE, "this server's map lacks table_id=" + request.getTableId());
      return;
    }
    String denial = Grants.findWriteDenial(responder.getCaller(), table);
    if (denial != null) {
      responder.fail(Code.PERMISSION_DENIED, denial);
      return;
    }
    ClientAccount client = context.admission().getAccount(responder.getPeer());
    if (!client.tryReserveRequest(HeldRequest.OVERHEAD_BYTES)) {
      context.admission().refuseAsOverloaded(responder, "too many requests wait");
      return;
    }
    boolean isIdle = !waitersByTableId.containsKey(table.getTableId());
    waitersByTableId
        .computeIfAbsent(table.getTableId(), unused -> new ArrayList<>())
        .add(new Waiter(client, responder));
    if (isIdle) {
      callCoordinator(table);
    }
  }

  private void callCoordinator(TableInfo table) {
    List<Waiter> waiters = requireNonNull(waitersByTableId.remove(table.getTableId()));
    if (waiters.isEmpty()) {
      return;
    }
    waitersByTableId.put(table.getTableId(), new ArrayList<>());
    context.loop().schedule(CALL_INTERVAL_NANOS, () -> callCoordinator(table));
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getReplicationCommandBuilder().setTableName(table.getName()).getDescribeBuilder();
    context
        .coordinator()
        .call(
            Methods.ADMIN,
            request.build(),
            CALL_TIMEOUT_NANOS,
            response ->
                waiters.forEach(
                    waiter -> answerWaiter(waiter.release(), table, response.getReplication())),
            failure -> {
              Code code =
                  RpcException.getCode(failure) == Code.INVALID_ARGUMENT
                      ? Code.INVALID_ARGUMENT
                      : Code.UNAVAILABLE;
              waiters.forEach(
                  waiter -> waiter.release().fail(code, String.valueOf(failure.getMessage())));
            });
  }

  private static void answerWaiter(
      Responder<StandbyPositionResponse> waiter, TableInfo table, ReplicationReport report) {
    TableInfo current = report.getTable();
    if (current.getTableId() != table.getTableId()) {
      waiter.fail(Code.NOT_FOUND, "table_id=%d has been dropped".formatted(table.getTableId()));
    } else if (!ReplicationRoles.isSource(current)) {
      waiter.fail(
          Code.INVALID_ARGUMENT,
          current.hasReplication()
              ? ReplicationRoles.describeReadOnly(current)
              : "the table has no standby");
    } else {
      waiter.respond(
          StandbyPositionResponse.newBuilder()
              .setReplicationId(current.getReplication().getReplicationId())
              .setGeneration(current.getReplication().getGeneration())
              .setEndPosition(report.getEndPosition())
              .setAppliedPosition(report.getStandby().getPosition())
              .setProblem(report.getProblem())
              .build());
    }
  }
}
