package io.rowshard.client.internal.admin;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.rowshard.client.RangeDescription;
import io.rowshard.client.RangeLocation;
import io.rowshard.client.RowKeys;
import io.rowshard.client.internal.Operation;
import io.rowshard.client.internal.routing.TableRoutes;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.RangeStatus;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The commands of {@link AsyncAdmin} on the ranges of a table. */
public interface AsyncRangeCommands {
  int RANGE_PAGE_SIZE = 10_000;

  CommandRunner getRunner();

  default CompletableFuture<List<RangeLocation>> listRanges(String table) {
    return getRunner()
        .runOnFreshMap(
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
                        getRunner().getCache().getAddress(routes.getServerId(index)), null)))
        .toList();
  }

  default CompletableFuture<List<RangeDescription>> describeRanges(String table) {
    return getRunner()
        .runOnFreshMap(
            "describeRanges of table=" + table,
            table,
            operation -> {
              TableRoutes routes = getRoutes(table);
              List<Long> rangeIds =
                  IntStream.range(0, routes.getRangeCount()).mapToObj(routes::getRangeId).toList();
              describeRemainingRanges(
                  operation, rangeIds, listLocations(routes), new ArrayList<>());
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

  default CompletableFuture<Void> flushTable(String table) {
    CommandRunner runner = getRunner();
    LongSet flushedRangeIds = new LongOpenHashSet();
    return runner.auditFailure(
        "flushTable of table=" + table,
        runner.runOnFreshMap(
            "flushTable of table=" + table,
            table,
            operation ->
                runner.getServerCalls().flushRanges(operation, getRoutes(table), flushedRangeIds)));
  }

  default CompletableFuture<Void> splitRange(String table, byte[] splitKey) {
    CommandRunner runner = getRunner();
    ByteString key = ByteString.copyFrom(splitKey);
    return runner.auditFailure(
        "splitRange of table=" + table,
        runner.runOnFreshMap(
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

  default CompletableFuture<Void> moveRange(String table, byte[] rowKey, String serverAddress) {
    CommandRunner runner = getRunner();
    byte[] key = rowKey.clone();
    Address target = Address.parse(serverAddress);
    return runner.auditFailure(
        "moveRange of table=" + table + " to server=" + target,
        runner.runOnFreshMap(
            "moveRange of table=" + table + " row=" + RowKeys.abbreviate(key),
            table,
            operation -> {
              if (runner.isKnownServer(operation, target)) {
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

  /** Sends a command about a range. If the range is gone, the next attempt finds its successor. */
  private CompletableFuture<AdminResponse> sendRangeCommand(
      Operation<?> operation, AdminRequest.Builder request) {
    return getRunner()
        .callCoordinator(operation, request)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    failure.getCause() instanceof RpcException cause
                            && cause.getCode() == Code.NOT_FOUND
                        ? new RpcException(Code.UNAVAILABLE, String.valueOf(cause.getMessage()))
                        : failure));
  }

  private TableRoutes getRoutes(String table) {
    return requireNonNull(getRunner().getCache().getRoutes(table));
  }
}
