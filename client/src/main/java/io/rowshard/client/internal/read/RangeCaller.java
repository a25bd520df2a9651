package io.rowshard.client.internal.read;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Ints;
import io.netty.buffer.ByteBuf;
import io.rowshard.client.RowKeys;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.Operation;
import io.rowshard.client.internal.Operations;
import io.rowshard.client.internal.health.HealthMonitor;
import io.rowshard.client.internal.read.ReadWindows.Destination;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.client.internal.routing.TableRoutes;
import io.rowshard.protocol.rpc.Method;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.runtime.Address;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Sends a read to the owner of one range, and follows the range if it moves. */
final class RangeCaller {
  /**
   * One attempt at the range with this index, whose {@code owner} is null while it is unassigned.
   */
  interface Attempt<T> {
    void send(Operation<T> operation, @Nullable Address owner, TableRoutes routes, int index);
  }

  private final ClientContext context;
  private final Cluster cluster;
  private final Operations operations;
  private final ReadWindows windows;

  RangeCaller(
      ClientContext context, Cluster cluster, HealthMonitor monitor, Operations operations) {
    this.context = context;
    this.cluster = cluster;
    this.operations = operations;
    windows = new ReadWindows(context, monitor, operations);
  }

  /** Starts an operation on the range that holds {@code key}. */
  <T> CompletableFuture<T> read(
      String verb, String table, byte[] key, long deadlineNanos, Attempt<T> attempt) {
    return read(verb, table, key, routes -> routes.findRange(key), deadlineNanos, attempt);
  }

  /** Starts an operation on the range whose index {@code rangeFinder} returns. */
  <T> CompletableFuture<T> read(
      String verb,
      String table,
      byte[] key,
      ToIntFunction<TableRoutes> rangeFinder,
      long deadlineNanos,
      Attempt<T> attempt) {
    return operations.start(
        () -> verb + " of table=" + table + " row=" + RowKeys.abbreviate(key),
        deadlineNanos,
        operation -> sendToOwner(operation, table, rangeFinder, attempt));
  }

  private <T> void sendToOwner(
      Operation<T> operation,
      String table,
      ToIntFunction<TableRoutes> rangeFinder,
      Attempt<T> attempt) {
    TableRoutes routes = cluster.locator().getRoutes(table);
    if (routes == null) {
      operation.refreshMap(table, () -> sendToOwner(operation, table, rangeFinder, attempt));
      return;
    }
    int index = rangeFinder.applyAsInt(routes);
    operation.setRange(routes.getRangeId(index));
    attempt.send(operation, cluster.cache().getAddress(routes.getServerId(index)), routes, index);
  }

  /** {@code requestFactory} takes the milliseconds for which the server may hold the request. */
  <Q, T> void call(
      Consumer<RpcChannel> channelListener,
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
          channelListener.accept(channel);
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
    if (operation.isOwnerSuspect()) {
      cluster.locator().avoidServer(channel.getAddress()); // It may never learn of its eviction.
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
