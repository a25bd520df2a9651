package io.rowshard.client.internal.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.client.NodeMetrics;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.client.internal.Operation;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.client.internal.routing.ServerChannels;
import io.rowshard.client.internal.routing.TableRoutes;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.FlushRangesRequest;
import io.rowshard.protocol.proto.GetMetricsRequest;
import io.rowshard.protocol.proto.GetMetricsResponse;
import io.rowshard.protocol.rpc.Method;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Administrative calls that go to any one server, or to many at once. */
final class ServerCalls {
  /** The coordinator holds a command for up to about 5 s while it takes effect. */
  static final long COMMAND_WAIT_NANOS = SECONDS.toNanos(6);

  private static final int FLUSH_WAIT_MILLIS = 2_000;

  private final ClientTuning tuning;
  private final Supplier<Cluster> cluster;

  ServerCalls(ClientTuning tuning, Supplier<Cluster> cluster) {
    this.tuning = tuning;
    this.cluster = cluster;
  }

  /** Calls a random responsive server. */
  <Q, R> CompletableFuture<R> callAnyServer(
      Method<Q, R> method, Q request, long waitNanos, long timeoutNanos) {
    ServerChannels channels = cluster.get().channels();
    RpcChannel channel = channels.chooseChannel(null);
    return callServer(channel, method, request, waitNanos, timeoutNanos)
        .whenComplete(
            (response, failure) -> {
              if (failure != null && !channel.isOpen()) {
                channels.avoidServer(channel.getAddress());
              }
            });
  }

  /**
   * Sends a request that the server may hold for {@code waitNanos}, provided that it answers
   * keep-alives. Only a new connection may be silent for a {@code timeoutNanos} that retries have
   * raised, because a power loss leaves any number of idle ones half-open.
   */
  <Q, R> CompletableFuture<R> callServer(
      RpcChannel channel, Method<Q, R> method, Q request, long waitNanos, long timeoutNanos) {
    long silenceNanos =
        channel.isOpen() ? Math.min(timeoutNanos, tuning.requestTimeoutNanos()) : timeoutNanos;
    return channel.callWhileResponsive(
        method, request, silenceNanos / 2, silenceNanos / 2, waitNanos + timeoutNanos);
  }

  /** Asks the owners of the ranges not yet in {@code flushedRangeIds} to flush them. */
  void flushRanges(Operation<Void> operation, TableRoutes routes, LongSet flushedRangeIds) {
    long[] rangeIds =
        IntStream.range(0, routes.getRangeCount()).mapToLong(routes::getRangeId).toArray();
    Map<Address, FlushRangesRequest.Builder> requests = new LinkedHashMap<>();
    for (int index = 0; index < rangeIds.length; index++) {
      Address owner = cluster.get().cache().getAddress(routes.getServerId(index));
      if (owner != null && !flushedRangeIds.contains(rangeIds[index])) {
        requests
            .computeIfAbsent(
                owner, key -> FlushRangesRequest.newBuilder().setWaitMillis(FLUSH_WAIT_MILLIS))
            .addRangeIds(rangeIds[index]);
      }
    }
    long timeoutNanos = operation.getRequestTimeoutNanos();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    requests.forEach(
        (owner, request) ->
            calls.add(
                callServer(
                        cluster.get().channels().getChannel(owner),
                        Methods.FLUSH_RANGES,
                        request.build(),
                        MILLISECONDS.toNanos(FLUSH_WAIT_MILLIS),
                        timeoutNanos)
                    .thenAccept(
                        response -> flushedRangeIds.addAll(response.getFlushedRangeIdsList()))));
    operation.await(
        CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)),
        unused -> {
          long remainingCount =
              Arrays.stream(rangeIds).filter(id -> !flushedRangeIds.contains(id)).count();
          if (remainingCount == 0) {
            operation.complete(null);
          } else {
            operation.handleFailure(
                new RpcException(Code.UNAVAILABLE, remainingCount + " ranges have not finished"));
          }
        });
  }

  /** Asks every live server for its own metrics, and one that answered for the coordinators'. */
  void collectMetrics(Operation<List<NodeMetrics>> operation) {
    long timeoutNanos = operation.getRequestTimeoutNanos();
    SortedMap<String, NodeMetrics> nodes = new TreeMap<>();
    Consumer<GetMetricsResponse> addNodes =
        response ->
            response
                .getNodesList()
                .forEach(
                    node ->
                        nodes.putIfAbsent(
                            node.getRole() + " " + node.getAddress(),
                            new NodeMetrics(
                                node.getRole(),
                                node.getAddress(),
                                node.getIncarnation(),
                                new TreeMap<>(node.getValuesMap()))));
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (Address address : cluster.get().cache().getLiveServers()) {
      calls.add(
          cluster
              .get()
              .channels()
              .getChannel(address)
              .call(Methods.GET_METRICS, GetMetricsRequest.getDefaultInstance(), timeoutNanos)
              .whenComplete(
                  (response, failure) -> {
                    if (failure == null) {
                      addNodes.accept(response);
                    } else {
                      cluster.get().channels().avoidServer(address);
                    }
                  })
              .exceptionally(failure -> GetMetricsResponse.getDefaultInstance()));
    }
    GetMetricsRequest request = GetMetricsRequest.newBuilder().setIncludeCoordinators(true).build();
    operation.await(
        CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)),
        unused ->
            operation.await(
                callAnyServer(Methods.GET_METRICS, request, COMMAND_WAIT_NANOS, timeoutNanos),
                response -> {
                  addNodes.accept(response);
                  operation.complete(List.copyOf(nodes.values()));
                }));
  }
}
