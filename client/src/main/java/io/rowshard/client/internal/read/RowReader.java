package io.rowshard.client.internal.read;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Row;
import io.rowshard.client.RowKeys;
import io.rowshard.client.RowPage;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.Operation;
import io.rowshard.client.internal.Operations;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.client.internal.routing.TableRoutes;
import io.rowshard.protocol.Keys;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.proto.GetRowPartRequest;
import io.rowshard.protocol.proto.ScanRequest;
import io.rowshard.protocol.rpc.Method;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Gets and scan pages. Each goes to the owner of one range, and follows the range if it moves. */
public final class RowReader {
  /** One attempt at the range with this index, whose owner has {@code channel}. */
  private interface RangeCall<T> {
    void send(Operation<T> operation, RpcChannel channel, TableRoutes routes, int index);
  }

  private final ClientContext context;
  private final Cluster cluster;
  private final Operations operations;
  private final ReadWindows windows;

  public RowReader(ClientContext context, Cluster cluster, Operations operations) {
    this.context = context;
    this.cluster = cluster;
    this.operations = operations;
    windows = new ReadWindows(context.loop());
  }

  public CompletableFuture<Optional<Row>> get(String table, byte[] key, long deadlineNanos) {
    CompletableFuture<Optional<Row>> row =
        read(
            "get",
            table,
            key,
            deadlineNanos,
            (operation, channel, routes, index) ->
                call(
                    operation,
                    channel,
                    Methods.GET,
                    createGetRequest(routes, index, key),
                    cells -> decodeRow(key, cells)));
    return replaceIfTooLarge(row, () -> getInParts(table, key, deadlineNanos));
  }

  private static GetRequest createGetRequest(TableRoutes routes, int index, byte[] key) {
    return GetRequest.newBuilder()
        .setRangeId(routes.getRangeId(index))
        .setEpoch(routes.getEpoch(index))
        .setRowKey(ByteString.copyFrom(key))
        .build();
  }

  private static <T> CompletableFuture<T> replaceIfTooLarge(
      CompletableFuture<T> read, Supplier<CompletableFuture<T>> replacement) {
    return read.exceptionallyCompose(
        failure ->
            failure.getCause() instanceof RpcException cause
                    && cause.getCode() == Code.ROW_TOO_LARGE
                ? replacement.get()
                : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Optional<Row>> getInParts(
      String table, byte[] key, long deadlineNanos) {
    return getParts(table, key, deadlineNanos, new RowAssembler(), ByteString.EMPTY);
  }

  /** Adds the parts from {@code cursor} on to {@code assembler}, and returns its row. */
  private CompletableFuture<Optional<Row>> getParts(
      String table, byte[] key, long deadlineNanos, RowAssembler assembler, ByteString cursor) {
    CompletableFuture<ByteString> nextCursor =
        read(
            "get",
            table,
            key,
            deadlineNanos,
            (operation, channel, routes, index) -> {
              long maxRowBytes = context.tuning().maxRowBytes();
              if (assembler.getMemoryBytes() > maxRowBytes) {
                operation.fail(
                    ErrorCode.RESOURCE_EXHAUSTED,
                    "the row needs more than %d bytes, which is half of this JVM's heap; raise -Xmx"
                        .formatted(maxRowBytes));
                return;
              }
              GetRowPartRequest request =
                  GetRowPartRequest.newBuilder()
                      .setRow(createGetRequest(routes, index, key))
                      .setCursor(cursor)
                      .build();
              call(operation, channel, Methods.GET_ROW_PART, request, assembler::addPart);
            });
    return nextCursor.thenCompose(
        next ->
            next.isEmpty()
                ? CompletableFuture.completedFuture(assembler.buildRow(key))
                : getParts(table, key, deadlineNanos, assembler, next));
  }

  public CompletableFuture<RowPage> scanPage(
      String table,
      byte[] startKey,
      byte[] endKey,
      int rowLimit,
      int byteLimit,
      long scanId,
      long deadlineNanos) {
    CompletableFuture<RowPage> page =
        read(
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
                      .setScanId(scanId)
                      .setByteLimit(Math.min(byteLimit, context.tuning().maxScanPageBytes()))
                      .build();
              call(
                  operation,
                  channel,
                  Methods.SCAN,
                  request,
                  body -> decodePage(body, rangeEndKey, endKey));
            });
    return replaceIfTooLarge(
        page,
        () ->
            getInParts(table, startKey, deadlineNanos)
                .thenApply(
                    row ->
                        createPage(
                            row.stream().toList(),
                            Arrays.copyOf(startKey, startKey.length + 1),
                            endKey)));
  }

  private static Optional<Row> decodeRow(byte[] key, ByteBuf cells) {
    return cells.isReadable()
        ? Optional.of(new RowDecoder().readRow(key, cells, cells.readableBytes()))
        : Optional.empty();
  }

  private static RowPage decodePage(ByteBuf body, byte[] rangeEndKey, byte[] scanEndKey) {
    RowPage page = ScannedRows.readPage(body);
    byte[] nextKey = page.nextStartKey() == null ? rangeEndKey : page.nextStartKey();
    return createPage(page.rows(), nextKey, scanEndKey);
  }

  private static RowPage createPage(List<Row> rows, byte[] nextKey, byte[] scanEndKey) {
    boolean hasMore = nextKey.length > 0 && Keys.isInRange(nextKey, nextKey, scanEndKey);
    return new RowPage(rows, hasMore ? nextKey : null);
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
    windows.submit(
        channel.getAddress(),
        operation,
        () -> {
          context.counters().readRequestCount.incrementAndGet();
          CompletableFuture<ByteBuf> response =
              channel.call(method, request, operation.getRequestTimeoutNanos());
          operation.await(response, body -> decodeResponse(operation, channel, body, decoder));
          return response;
        });
  }

  private static <T> void decodeResponse(
      Operation<T> operation, RpcChannel channel, ByteBuf body, Function<ByteBuf, T> decoder) {
    T value;
    try {
      value = decoder.apply(body);
    } catch (IndexOutOfBoundsException e) {
      operation.handleFailure(
          new IOException("truncated response from " + channel.getAddress(), e));
      return;
    }
    operation.complete(value);
  }
}
