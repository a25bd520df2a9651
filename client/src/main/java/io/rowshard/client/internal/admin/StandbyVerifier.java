package io.rowshard.client.internal.admin;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.ReplicationVerification;
import io.rowshard.client.internal.Operation;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.client.internal.routing.TableRoutes;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.VerifyStandbyRequest;
import io.rowshard.protocol.proto.VerifyStandbyResponse;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Has the servers of a standby compare all its keys with the primary, page by page. Each page is an
 * operation with its own timeout. Confined to the event loop once it has started.
 */
final class StandbyVerifier {
  /** A server holds a request for up to 10 s while its range catches up. */
  private static final long PAGE_WAIT_NANOS = SECONDS.toNanos(11);

  private final CommandRunner runner;
  private final Supplier<Cluster> cluster;
  private final ServerCalls serverCalls;
  private final String table;
  private final String description;
  private final CompletableFuture<ReplicationVerification> result = new CompletableFuture<>();
  private final Deque<VerifyStandbyRequest> pendingPages = new ArrayDeque<>();
  private final NavigableSet<ByteString> differingRowKeys =
      new TreeSet<>(ByteString.unsignedLexicographicalComparator());
  private int runningCount;
  private long cellCount;
  private long idempotencyKeyCount;
  private long differenceCount;

  StandbyVerifier(
      CommandRunner runner, Supplier<Cluster> cluster, ServerCalls serverCalls, String table) {
    this.runner = runner;
    this.cluster = cluster;
    this.serverCalls = serverCalls;
    this.table = table;
    description = "verifyReplication of table=" + table;
  }

  CompletableFuture<ReplicationVerification> verifyTable() {
    return runner
        .<Void>runOnFreshMap(
            description,
            table,
            operation -> {
              TableRoutes routes = requireNonNull(runner.getCache().getRoutes(table));
              for (int index = 0; index < routes.getRangeCount(); index++) {
                pendingPages.add(
                    VerifyStandbyRequest.newBuilder()
                        .setTableId(routes.tableId)
                        .setStartKey(ByteString.copyFrom(routes.getStartKey(index)))
                        .setEndKey(ByteString.copyFrom(routes.getEndKey(index)))
                        .build());
              }
              startPages();
              operation.complete(null);
            })
        .thenCompose(unused -> result);
  }

  /** Keeps about one page running for each server. */
  private void startPages() {
    int maxRunningCount = Math.max(1, cluster.get().cache().getLiveServers().size());
    while (!result.isDone() && runningCount < maxRunningCount && !pendingPages.isEmpty()) {
      VerifyStandbyRequest page = pendingPages.remove();
      runningCount++;
      var unused =
          runner
              .<VerifyStandbyResponse>runOperation(
                  description, operation -> attemptPage(operation, page))
              .whenComplete(
                  (response, failure) -> {
                    if (failure == null) {
                      addResponse(page, response);
                    } else {
                      result.completeExceptionally(failure);
                    }
                  });
    }
    if (runningCount == 0) {
      result.complete(
          new ReplicationVerification(
              cellCount,
              idempotencyKeyCount,
              differenceCount,
              differingRowKeys.stream().map(ByteString::toByteArray).toList()));
    }
  }

  /** Uses the cached routes first, and fresh ones after a failure. */
  private void attemptPage(Operation<VerifyStandbyResponse> operation, VerifyStandbyRequest page) {
    TableRoutes routes = cluster.get().cache().getRoutes(table);
    if (routes != null && routes.tableId != page.getTableId()) {
      operation.fail(ErrorCode.TABLE_NOT_FOUND, "the table was dropped meanwhile");
      return;
    }
    int index = routes == null ? -1 : routes.findRange(page.getStartKey().toByteArray());
    Address owner =
        routes == null || index < 0
            ? null
            : cluster.get().cache().getAddress(routes.getServerId(index));
    operation.await(
        routes == null || owner == null
            ? CompletableFuture.<VerifyStandbyResponse>failedFuture(
                new RpcException(Code.UNAVAILABLE, "a range has no owner"))
            : serverCalls.callServer(
                cluster.get().channels().getChannel(owner),
                Methods.VERIFY_STANDBY,
                page.toBuilder().setRangeId(routes.getRangeId(index)).build(),
                PAGE_WAIT_NANOS,
                operation.getRequestTimeoutNanos()),
        operation::complete,
        failure -> operation.refreshMap(table, () -> operation.handleFailure(failure)));
  }

  /** A server compares one span at a time, so it can leave the higher keys for another request. */
  private void addResponse(VerifyStandbyRequest page, VerifyStandbyResponse response) {
    runningCount--;
    cellCount += response.getCellCount();
    idempotencyKeyCount += response.getIdempotencyKeyCount();
    differenceCount += response.getDifferenceCount();
    response.getDifferingRowKeysList().stream()
        .takeWhile(key -> differingRowKeys.size() < Limits.MAX_DIFFERING_ROW_COUNT)
        .forEach(differingRowKeys::add);
    if (!response.getEndKey().equals(page.getEndKey())) {
      pendingPages.addFirst(page.toBuilder().setStartKey(response.getEndKey()).build());
    }
    if (response.hasNext()) {
      pendingPages.addFirst(
          page.toBuilder().setEndKey(response.getEndKey()).setStart(response.getNext()).build());
    }
    startPages();
  }
}
