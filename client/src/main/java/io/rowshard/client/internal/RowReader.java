package io.rowshard.client.internal;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.rowshard.client.Row;
import io.rowshard.client.RowKeys;
import io.rowshard.client.RowPage;
import io.rowshard.protocol.Keys;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.proto.ScanRequest;
import io.rowshard.protocol.rpc.Method;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Gets and scan pages. Each goes to the owner of one range, and follows the range if it moves. */
final class RowReader {
  /** One attempt at the range with this index, whose owner has {@code channel}. */
  private interface RangeCall<T> {
    void send(Operation<T> operation, RpcChannel channel, TableRoutes routes, int index);
  }

  private final ClientContext context;
  private final Cluster cluster;
  private final Operations operations;

  RowReader(ClientContext context, Cluster cluster, Operations operations) {
    this.context = context;
    this.cluster = cluster;
    this.operations = operations;
  }

  CompletableFuture<Optional<Row>> get(String table, byte[] key, long deadlineNanos) {
    return read(
        "get",
        table,
        key,
        deadlineNanos,
        (operation, channel, routes, index) -> {
          GetRequest request =
              GetRequest.newBuilder()
                  .setRangeId(routes.getRangeId(index))
                  .setEpoch(routes.getEpoch(index))
                  .setRowKey(ByteString.copyFrom(key))
                  .build();
          call(operation, channel, Methods.GET, request, cells -> decodeRow(key, cells));
        });
  }

  CompletableFuture<RowPage> scanPage(
      String table,
      byte[] startKey,
      byte[] endKey,
      int rowLimit,
      int byteLimit,
      long deadlineNanos) {
    return read(
        "scan",
        table,
        startKey,
        deadlineNanos,
        (operation, channel, routes, index) -> {
          if (!Keys.isInRange(startKey, startKey, endKey)) {
            operation.complete(new RowPage(List.of(), null));
            return;
          }
          byte[] rangeEndKey = routes.getEndKey(index);
          ScanRequest request =
              ScanRequest.newBuilder()
                  .setRangeId(routes.getRangeId(index))
                  .setEpoch(routes.getEpoch(index))
                  .setStartKey(ByteString.copyFrom(startKey))
                  .setEndKey(ByteString.copyFrom(endKey))
                  .setRowLimit(rowLimit)
                  .setByteLimit(Math.min(byteLimit, context.tuning().maxScanPageBytes()))
                  .build();
          call(
              operation,
              channel,
              Methods.SCAN,
              request,
              body -> decodePage(body, rangeEndKey, endKey));
        });
  }

  private static Optional<Row> decodeRow(byte[] key, ByteBuf cells) {
    return cells.isReadable()
        ? Optional.of(new RowDecoder().readRow(key, cells, cells.readableBytes()))
        : Optional.empty();
  }

  private static RowPage decodePage(ByteBuf body, byte[] rangeEndKey, byte[] scanEndKey) {
    RowPage page = ScannedRows.readPage(body);
    byte[] nextKey = page.nextStartKey() == null ? rangeEndKey : page.nextStartKey();
    boolean hasMore = nextKey.length > 0 && Keys.isInRange(nextKey, nextKey, scanEndKey);
    return new RowPage(page.rows(), hasMore ? nextKey : null);
  }

  private <T> CompletableFuture<T> read(
      String verb, String table, byte[] key, long deadlineNanos, RangeCall<T> rangeCall) {
    return operations.start(
        () -> verb + " of table=" + table + " row=" + RowKeys.abbreviate(key),
        deadlineNanos,
        operation -> sendToOwner(operation, table, key, rangeCall));
  }

  private <T> void sendToOwner(
      Operation<T> operation, String table, byte[] key, RangeCall<T> rangeCall) {
    TableRoutes routes = cluster.locator().getRoutes(table);
    if (routes == null) {
      operation.refreshMap(table, () -> sendToOwner(operation, table, key, rangeCall));
      return;
    }
    int index = routes.findRange(key);
    long rangeId = routes.getRangeId(index);
    int epoch = routes.getEpoch(index);
    Address owner = cluster.cache().getAddress(routes.getServerId(index));
    operation.setTarget(owner, () -> hasMoved(table, key, rangeId, epoch));
    if (owner == null) {
      operation.handleFailure(new RpcException(Code.UNAVAILABLE, "the range is unassigned"));
    } else {
      rangeCall.send(operation, cluster.channels().getChannel(owner), routes, index);
    }
  }

  private boolean hasMoved(String table, byte[] key, long rangeId, int epoch) {
    TableRoutes routes = cluster.locator().getRoutes(table);
    if (routes == null) {
      return true;
    }
    int index = routes.findRange(key);
    return routes.getRangeId(index) != rangeId || routes.getEpoch(index) != epoch;
  }

  private <Q, T> void call(
      Operation<T> operation,
      RpcChannel channel,
      Method<Q, ByteBuf> method,
      Q request,
      Function<ByteBuf, T> decoder) {
    context.counters().readRequestCount.incrementAndGet();
    operation.await(
        channel.call(method, request, operation.getRequestTimeoutNanos()),
        body -> {
          T value;
          try {
            value = decoder.apply(body);
          } catch (IndexOutOfBoundsException e) {
            operation.handleFailure(
                new IOException("truncated response from " + channel.getAddress(), e));
            return;
          }
          operation.complete(value);
        });
  }
}
