package io.rowshard.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ImmutableSet;
import io.micrometer.core.instrument.MeterRegistry;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.MetricsSnapshot;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.FlushRangesRequest;
import io.rowshard.protocol.proto.FlushRangesResponse;
import io.rowshard.protocol.proto.GetMetricsRequest;
import io.rowshard.protocol.proto.GetMetricsResponse;
import io.rowshard.protocol.proto.PingResponse;
import io.rowshard.protocol.proto.ProbeRequest;
import io.rowshard.protocol.proto.ProbeResponse;
import io.rowshard.protocol.proto.ReadClockResponse;
import io.rowshard.protocol.rpc.AuditLog;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import io.rowshard.server.admission.Admission;
import io.rowshard.server.admission.HeldRequest;
import io.rowshard.server.cluster.CoordinatorClient;
import io.rowshard.server.cluster.IdentityFile;
import io.rowshard.server.cluster.ServerClock;
import io.rowshard.server.lifecycle.RangeHost;
import io.rowshard.server.range.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves the administrative calls of clients, and the coordinator's liveness checks. */
final class AdminService {
  private static final long ADMIN_TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final long METRICS_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private final ServerConfig config;
  private final EventLoop loop;
  private final ServerClock clock;
  private final CoordinatorClient coordinator;
  private final IdentityFile identity;
  private final Network network;
  private final MeterRegistry registry;
  private final long incarnation;

  AdminService(
      ServerConfig config,
      EventLoop loop,
      ServerClock clock,
      CoordinatorClient coordinator,
      IdentityFile identity,
      Network network,
      MeterRegistry registry,
      long incarnation) {
    this.config = config;
    this.loop = loop;
    this.clock = clock;
    this.coordinator = coordinator;
    this.identity = identity;
    this.network = network;
    this.registry = registry;
    this.incarnation = incarnation;
  }

  void forwardCommand(AdminRequest request, Responder<AdminResponse> responder) {
    coordinator.call(
        Methods.ADMIN,
        request.toBuilder().setCallerName(responder.getCaller().name()).build(),
        ADMIN_TIMEOUT_NANOS,
        responder::respond,
        failure -> {
          if (RpcException.getCode(failure) == Code.NOT_ACTIVE) {
            responder.fail(Code.UNAVAILABLE, "no coordinator is active");
          } else {
            responder.fail(failure);
          }
        });
  }

  /** Flushes the requested ranges of {@code host}, and answers when they are done or time is up. */
  void flushRanges(
      Admission admission,
      @Nullable RangeHost host,
      FlushRangesRequest request,
      Responder<FlushRangesResponse> responder) {
    AuditLog.recordCall(Methods.FLUSH_RANGES, request, responder.getCaller());
    CompletableFuture<Void> finished = new CompletableFuture<>();
    HeldRequest hold =
        HeldRequest.tryHold(
            loop,
            admission.getAccount(responder.getPeer()),
            request.getSerializedSize(),
            MILLISECONDS.toNanos(request.getWaitMillis()),
            () -> finished.complete(null));
    if (hold == null) {
      admission.refuseAsOverloaded(responder, "too many requests wait");
      return;
    }
    FlushRangesResponse.Builder response = FlushRangesResponse.newBuilder();
    List<CompletableFuture<Void>> flushes = new ArrayList<>();
    for (long rangeId : ImmutableSet.copyOf(request.getRangeIdsList())) {
      Range range = host == null ? null : host.getRanges().find(rangeId);
      if (range != null && range.getState() == Range.State.OPEN) {
        CompletableFuture<Void> flushed = new CompletableFuture<>();
        flushes.add(
            flushed
                .thenCompose(unused -> range.getStore().awaitCompactions())
                .thenRun(() -> response.addFlushedRangeIds(rangeId)));
        requireNonNull(host).getFlusher().flush(range, () -> flushed.complete(null));
      }
    }
    loop.observe(
        CompletableFuture.allOf(flushes.toArray(CompletableFuture[]::new)), finished::complete);
    loop.observe(
        finished,
        unused -> {
          hold.release();
          responder.respond(response.build());
        });
  }

  void getMetrics(GetMetricsRequest request, Responder<GetMetricsResponse> responder) {
    GetMetricsResponse.Builder response =
        GetMetricsResponse.newBuilder()
            .addNodes(
                MetricsSnapshot.capture("server", config.clientAddress(), incarnation, registry));
    List<RpcChannel> coordinators =
        request.getIncludeCoordinators() ? coordinator.getChannels() : List.of();
    CompletableFuture<?>[] calls =
        coordinators.stream()
            .map(
                channel ->
                    channel
                        .call(
                            Methods.GET_METRICS,
                            GetMetricsRequest.getDefaultInstance(),
                            METRICS_TIMEOUT_NANOS)
                        .thenAccept(response::mergeFrom))
            .toArray(CompletableFuture[]::new);
    Runnable respond = () -> responder.respond(response.build());
    loop.observe(
        CompletableFuture.allOf(calls), unused -> respond.run(), unreachable -> respond.run());
  }

  void handlePing(Empty unused, Responder<PingResponse> responder) {
    responder.respond(
        PingResponse.newBuilder()
            .setIncarnation(incarnation)
            .setHighestMetadataVersion(identity.getMetadataVersion())
            .build());
  }

  void handleReadClock(Empty unused, Responder<ReadClockResponse> responder) {
    responder.respond(
        ReadClockResponse.newBuilder()
            .setMachine(config.machine())
            .setWallClockMillis(loop.getWallClockMillis())
            .setClusterTimeMillis(clock.getTimeMillis())
            .setMeasuredMillis(clock.getMeasuredMillis())
            .setExpiryLimitMillis(clock.getExpiryLimitMillis())
            .build());
  }

  /** Pings another server, to confirm its silence. */
  void handleProbe(ProbeRequest request, Responder<ProbeResponse> responder) {
    RpcChannel channel;
    try {
      channel = new RpcChannel(loop, network, Address.parse(request.getPeerAddress()));
    } catch (IllegalArgumentException e) {
      responder.fail(Code.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
      return;
    }
    long timeoutNanos = MILLISECONDS.toNanos(request.getTimeoutMillis());
    long startNanos = loop.getMonotonicNanos();
    // A ping takes several steps on this loop, so its timeout proves nothing if the loop was late.
    AtomicBoolean wasStalled = new AtomicBoolean();
    loop.schedule(
        timeoutNanos / 2,
        () -> wasStalled.set(loop.getMonotonicNanos() - startNanos > timeoutNanos * 3 / 4));
    Consumer<Boolean> respond =
        reachable -> {
          channel.disconnect();
          if (!reachable && wasStalled.get()) {
            responder.fail(Code.UNAVAILABLE, "this indirect prober was stalled during the probe");
          } else {
            responder.respond(ProbeResponse.newBuilder().setReachable(reachable).build());
          }
        };
    loop.observe(
        channel.call(Methods.PING, Empty.getDefaultInstance(), timeoutNanos),
        response -> respond.accept(true),
        failure -> respond.accept(false));
  }
}
