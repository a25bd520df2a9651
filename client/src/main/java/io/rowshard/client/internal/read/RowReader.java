package io.rowshard.client.internal.read;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Row;
import io.rowshard.client.RowKeys;
import io.rowshard.client.RowPage;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.Operation;
import io.rowshard.client.internal.Operations;
import io.rowshard.client.internal.health.HealthMonitor;
import io.rowshard.client.internal.read.ReadWindows.Destination;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.client.internal.routing.TableRoutes;
import io.rowshard.protocol.Keys;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.proto.ScanRequest;
import io.rowshard.protocol.rpc.Method;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.runtime.Address;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Gets and scan pages. Each goes to the owner of one range, and follows the range if it moves. */
public final class RowReader {
  /**
   * One attempt at the range with this index, whose {@code owner} is null while it is unassigned.
   */
  private interface RangeCall<T> {
    void send(Operation<T> operation, @Nullable Address owner, TableRoutes routes, int index);
  }

  /** Either whole rows, or the start of one large row. */
  private record ScanResponse(RowPage page, @Nullable PagedRow incompleteRow) {}

  private final ClientContext context;
  private final Cluster cluster;
  private final Operations operations;
  private final ReadWindows windows;

  public RowReader(
      ClientContext context, Cluster cluster, HealthMonitor monitor, Operations operations) {
    this.context = context;
    this.cluster = cluster;
    this.operations = operations;
    windows = new ReadWindows(context, monitor);
  }

  public CompletableFuture<Optional<Row>> get(String table, byte[] key, long deadlineNanos) {
    ReadHandle handle = new ReadHandle(context);
    return handle.cancelOnFailure(
        readRemainingPages(handle, table, new PagedRow(key), deadlineNanos));
  }

  private CompletableFuture<Optional<Row>> readRemainingPages(
      ReadHandle handle, String table, PagedRow row, long deadlineNanos) {
    CompletableFuture<Boolean> nextPage =
        read(
            "get",
            table,
            row.getKey(),
            deadlineNanos,
            (operation, owner, routes, index) -> {
              long maxRowBytes = context.tuning().maxRowBytes();
              if (row.getMemoryBytes() > maxRowBytes) {
                operation.fail(
                    ErrorCode.RESOURCE_EXHAUSTED,
                    "the row needs more than %d bytes, which is half of this JVM's heap; raise -Xmx"
                        .formatted(maxRowBytes));
                return;
              }
              GetRequest.Builder request =
                  row.createNextRequest()
                      .setOperationId(handle.getOperationId())
                      .setRangeId(routes.getRangeId(index))
                      .setEpoch(routes.getEpoch(index))
                      .setMapVersion(routes.getVersion());
              call(
                  handle,
                  operation,
                  new Destination(owner, routes.getRangeId(index), row.isOpen()),
                  Methods.GET,
                  waitMillis -> request.setWaitMillis(waitMillis).build(),
                  row::addPage);
            });
    return nextPage.thenCompose(
        isComplete ->
            isComplete
                ? CompletableFuture.completedFuture(row.buildRow())
                : readRemainingPages(handle, table, row, deadlineNanos));
  }

  public CompletableFuture<RowPage> scanPage(
      String table,
      byte[] startKey,
      byte[] endKey,
      int rowLimit,
      int byteLimit,
      long scanId,
      long deadlineNanos) {
    ReadHandle handle = new ReadHandle(context);
    CompletableFuture<ScanResponse> response =
        read(
            "scan",
            table,
            startKey,
            deadlineNanos,
            (operation, owner, routes, index) -> {
              if (!Keys.isInRange(startKey, startKey, endKey)) {
                operation.complete(new ScanResponse(new RowPage(List.of(), null), null));
                return;
              }
              byte[] rangeEndKey = routes.getEndKey(index);
              ScanRequest.Builder request =
                  ScanRequest.newBuilder()
                      .setRangeId(routes.getRangeId(index))
                      .setEpoch(routes.getEpoch(index))
                      .setStartKey(ByteString.copyFrom(startKey))
                      .setEndKey(ByteString.copyFrom(endKey))
                      .setRowLimit(rowLimit)
                      .setScanId(scanId)
                      .setOperationId(handle.getOperationId())
                      .setByteLimit(Math.min(byteLimit, context.tuning().maxScanPageBytes()))
                      .setMapVersion(routes.getVersion());
              call(
                  handle,
                  operation,
                  new Destination(owner, routes.getRangeId(index), /* isContinuation= */ false),
                  Methods.SCAN,
                  waitMillis -> request.setWaitMillis(waitMillis).build(),
                  body -> decodePage(body, rangeEndKey, endKey));
            });
    return handle.cancelOnFailure(
        response.thenCompose(
            received -> finishPage(handle, table, received, endKey, deadlineNanos)));
  }

  private CompletableFuture<RowPage> finishPage(
      ReadHandle handle, String table, ScanResponse response, byte[] endKey, long deadlineNanos) {
    PagedRow pagedRow = response.incompleteRow;
    if (pagedRow == null) {
      return CompletableFuture.completedFuture(response.page);
    }
    byte[] nextKey = RowKeys.getSuccessor(pagedRow.getKey());
    return readRemainingPages(handle, table, pagedRow, deadlineNanos)
        .thenApply(row -> createPage(row.stream().toList(), nextKey, endKey));
  }

  private static ScanResponse decodePage(ByteBuf body, byte[] rangeEndKey, byte[] scanEndKey) {
    RowPage page = ScannedRows.readPage(body);
    byte[] nextKey = page.nextStartKey() == null ? rangeEndKey : page.nextStartKey();
    PagedRow incompleteRow = null;
    if (body.isReadable()) {
      incompleteRow = new PagedRow(nextKey);
      incompleteRow.addPage(body);
    }
    return new ScanResponse(createPage(page.rows(), nextKey, scanEndKey), incompleteRow);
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
    operation.setRange(routes.getRangeId(index));
    rangeCall.send(operation, cluster.cache().getAddress(routes.getServerId(index)), routes, index);
  }

  /** {@code requestFactory} takes the milliseconds for which the server may hold the request. */
  private <Q, T> void call(
      ReadHandle handle,
      Operation<T> operation,
      Destination destination,
      Method<Q, ByteBuf> method,
      IntFunction<Q> requestFactory,
      Function<ByteBuf, T> decoder) {
    windows.submit(
        destination,
        operation,
        channel -> {
          context.counters().readRequestCount.incrementAndGet();
          handle.setChannel(channel);
          CompletableFuture<ByteBuf> response =
              sendRequest(channel, operation, method, requestFactory);
          operation.await(
              response,
              body -> decodeResponse(operation, destination.owner(), body, decoder),
              failure -> handleFailure(operation, channel, failure));
          return response;
        });
  }

  /**
   * Sends a request that is not repeated while its server responds to keep-alives. The server's
   * wait ends before the deadline, so that a timeout can name the reason for it.
   */
  private <Q> CompletableFuture<ByteBuf> sendRequest(
      RpcChannel channel,
      Operation<?> operation,
      Method<Q, ByteBuf> method,
      IntFunction<Q> requestFactory) {
    long nowNanos = context.getNowNanos();
    long waitNanos = operation.getRemainingNanos() / 8 * 7;
    long timeoutNanos = operation.getRequestTimeoutNanos();
    return channel.callWhileResponsive(
        method,
        requestFactory.apply(Ints.saturatedCast(NANOSECONDS.toMillis(waitNanos))),
        context.alignTimeout(nowNanos + timeoutNanos / 2) - nowNanos,
        timeoutNanos / 2,
        waitNanos + timeoutNanos);
  }

  /** A read that stays counted makes the health monitor watch the map, or probe its server. */
  private void handleFailure(Operation<?> operation, RpcChannel channel, IOException failure) {
    if (RpcException.getCode(failure) == RpcException.Code.WRONG_OWNER) {
      operation.awaitRangeChange(failure);
      windows.countWaitingRead(null, operation);
      return;
    }
    operation.handleFailure(failure);
    if (!channel.isOpen() && !operation.getResult().isDone()) {
      windows.countWaitingRead(channel.getAddress(), operation);
    }
  }

  private static <T> void decodeResponse(
      Operation<T> operation, @Nullable Address owner, ByteBuf body, Function<ByteBuf, T> decoder) {
    T value;
    try {
      value = decoder.apply(body);
    } catch (IndexOutOfBoundsException e) {
      operation.handleFailure(new IOException("truncated response from " + owner, e));
      return;
    }
    operation.complete(value);
  }
}
