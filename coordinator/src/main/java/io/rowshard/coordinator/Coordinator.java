package io.rowshard.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.MetadataLoader;
import io.rowshard.coordinator.metadata.MetadataStore;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.MetricsSnapshot;
import io.rowshard.protocol.config.ClusterSettings;
import io.rowshard.protocol.proto.CommitRequest;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.FileIdList;
import io.rowshard.protocol.proto.GetMetricsResponse;
import io.rowshard.protocol.proto.HeartbeatRequest;
import io.rowshard.protocol.proto.ProbeRequest;
import io.rowshard.protocol.proto.ProbeResponse;
import io.rowshard.protocol.proto.Reachability;
import io.rowshard.protocol.proto.ReadClockResponse;
import io.rowshard.protocol.proto.RegisterRequest;
import io.rowshard.protocol.proto.WatchRequest;
import io.rowshard.protocol.rpc.AuditLog;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.Method;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.protocol.rpc.RpcServer;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One coordinator: a standby until it acquires a term of the {@link MetadataStore}, and again after
 * any failure of the store. Confined to the event loop.
 */
public final class Coordinator {
  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
  private static final long ACQUIRE_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);
  private static final long MAX_PENDING_RESPONSE_BYTES = 64 << 20;

  private interface ActiveHandler<Q, R> {
    void handle(ActiveCoordinator coordinator, Q request, Responder<R> responder);
  }

  private record ActiveTerm(MetadataStore.Term term, ActiveCoordinator coordinator) {}

  private final CoordinatorConfig config;
  private final EventLoop loop;
  private final ClusterNetwork network;
  private final MetadataStore store;
  private final MetadataLoader loader;
  private final CoordinatorMetrics metrics;
  private final CallingServers callingServers;
  private final RpcServer rpcServer;
  private final Network.Listener listener;
  private volatile @Nullable ActiveTerm activeTerm;
  private boolean closed;

  private Coordinator(
      CoordinatorConfig config,
      EventLoop loop,
      Network network,
      MetadataStore store,
      MeterRegistry registry)
      throws IOException {
    this.config = config;
    this.loop = loop;
    this.network = ClusterNetwork.createForNode(network, "", config.coordinators());
    this.network.setCoordinatorIdentity(config.index());
    this.store = store;
    this.loader = new MetadataLoader(loop, config.heapBytes(), store::readLocalEntries);
    this.metrics = new CoordinatorMetrics(registry);
    this.callingServers = new CallingServers(loop);
    this.rpcServer = new RpcServer(this.network, MAX_PENDING_RESPONSE_BYTES);
    this.listener =
        rpcServer.listen(
            new Address(config.listenHost(), config.getAddress().port()), Network.MAX_FRAME_BYTES);
  }

  /** Listens on the configured address and competes for a term. Call this on the loop. */
  public static Coordinator start(
      CoordinatorConfig config,
      EventLoop loop,
      Network network,
      MetadataStore store,
      MeterRegistry registry)
      throws IOException {
    Coordinator coordinator = new Coordinator(config, loop, network, store, registry);
    coordinator.registerMethods(registry);
    store.setReplicaListener(coordinator.loader);
    coordinator.acquireTerm();
    return coordinator;
  }

  private void registerMethods(MeterRegistry registry) {
    registerActiveMethod(
        Methods.REGISTER,
        RegisterRequest::getHighestMetadataVersion,
        ActiveCoordinator::handleRegister);
    registerActiveMethod(
        Methods.WATCH, WatchRequest::getHighestMetadataVersion, ActiveCoordinator::handleWatch);
    registerActiveMethod(
        Methods.COMMIT, CommitRequest::getHighestMetadataVersion, ActiveCoordinator::handleCommit);
    registerActiveMethod(
        Methods.HEARTBEAT,
        HeartbeatRequest::getHighestMetadataVersion,
        ActiveCoordinator::handleHeartbeat);
    registerActiveMethod(
        Methods.FIND_GARBAGE,
        FileIdList::getHighestMetadataVersion,
        ActiveCoordinator::handleFindGarbage);
    registerActiveMethod(Methods.ADMIN, request -> 0, ActiveCoordinator::handleAdmin);
    rpcServer.register(
        Methods.READ_CLOCK,
        (request, responder) ->
            responder.respond(
                ReadClockResponse.newBuilder()
                    .setMachine(config.machine())
                    .setWallClockMillis(loop.getWallClockMillis())
                    .build()));
    rpcServer.register(
        Methods.ELECTION,
        (request, responder) -> {
          if (request.getLostServersCount() > 0) {
            AuditLog.recordCall(Methods.ELECTION, request, responder.getCaller());
          }
          ActiveTerm current = activeTerm;
          List<String> stoppedServers =
              request.getMachinesAreStopped() ? request.getLostServersList() : List.of();
          responder.respond(
              store.updateElection(request.getLostServersList()).toBuilder()
                  .addAllAwaitedWitnesses(
                      current == null
                          ? List.of()
                          : current.coordinator().updateWitnesses(stoppedServers))
                  .setReachability(describeReachability())
                  .build());
        });
    rpcServer.register(Methods.PROBE, this::handleProbe);
    long incarnation = loop.getRandom().nextLong();
    rpcServer.register(
        Methods.GET_METRICS,
        (request, responder) ->
            responder.respond(
                GetMetricsResponse.newBuilder()
                    .addNodes(
                        MetricsSnapshot.capture(
                            "coordinator", config.getAddress(), incarnation, registry))
                    .build()));
  }

  /** Tells the active coordinator whether this one can call a server. */
  private void handleProbe(ProbeRequest request, Responder<ProbeResponse> responder) {
    RpcChannel channel;
    try {
      channel = new RpcChannel(loop, network, Address.parse(request.getPeerAddress()));
    } catch (IllegalArgumentException e) {
      responder.fail(Code.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
      return;
    }
    Consumer<Boolean> respond =
        isReachable -> {
          channel.disconnect();
          responder.respond(ProbeResponse.newBuilder().setReachable(isReachable).build());
        };
    loop.observe(
        channel.call(
            Methods.PING,
            Empty.getDefaultInstance(),
            MILLISECONDS.toNanos(request.getTimeoutMillis())),
        response -> respond.accept(true),
        failure -> respond.accept(false));
  }

  /** {@code versionGetter} returns the highest metadata version that the caller has acted on. */
  private <Q, R> void registerActiveMethod(
      Method<Q, R> method, ToLongFunction<Q> versionGetter, ActiveHandler<Q, R> handler) {
    rpcServer.register(
        method,
        (request, responder) -> {
          callingServers.recordRequest(request);
          checkServerVersion(responder.getCallerClusterId(), versionGetter.applyAsLong(request));
          ActiveTerm current = activeTerm;
          if (current == null) {
            failAsStandby(responder);
          } else {
            handler.handle(current.coordinator(), request, responder);
            current.coordinator().finishCall();
          }
        });
  }

  /** Ends the term if its metadata lacks {@code version}, as after an unnoticed change of term. */
  private void checkServerVersion(String clusterId, long version) {
    store.reportServerVersion(clusterId, version);
    ActiveTerm current = activeTerm;
    if (current != null && version > current.coordinator().getCommittedVersion()) {
      stepDown(
          "a server has seen metadata_version=%d, but this coordinator has only %d"
              .formatted(version, current.coordinator().getCommittedVersion()));
    }
  }

  public static void failAsStandby(Responder<?> responder) {
    responder.fail(Code.NOT_ACTIVE, "this coordinator is a standby");
  }

  private void acquireTerm() {
    if (closed) {
      return;
    }
    loader.startPreload();
    loop.observe(
        store.acquireTerm(),
        this::loadMetadata,
        failure -> {
          LOG.warn("Cannot become the active coordinator: {}", failure.getMessage());
          loop.schedule(ACQUIRE_RETRY_DELAY_NANOS, this::acquireTerm);
        });
  }

  private void loadMetadata(MetadataStore.Activation activation) {
    long startNanos = loop.getMonotonicNanos();
    loop.observe(
        loader.loadMetadata(activation.entries()),
        metadata -> startTerm(activation, metadata, startNanos));
  }

  private void startTerm(MetadataStore.Activation activation, Metadata metadata, long startNanos) {
    if (closed || activation.term().getEndFuture().isDone()) {
      activation.term().close();
      loop.schedule(ACQUIRE_RETRY_DELAY_NANOS, this::acquireTerm);
      return;
    }
    ActiveCoordinator coordinator =
        new ActiveCoordinator(config, loop, network, activation, metadata, metrics, this::stepDown);
    activeTerm = new ActiveTerm(activation.term(), coordinator);
    metrics.terms.increment();
    LOG.info(
        "Active with metadata_version={} record_count={} load_millis={}",
        activation.version(),
        activation.entries().size(),
        NANOSECONDS.toMillis(loop.getMonotonicNanos() - startNanos));
    coordinator.start(activation.term());
  }

  private void stepDown(String reason) {
    LOG.warn("Stepping down: {}", reason);
    endTerm();
    loop.schedule(ACQUIRE_RETRY_DELAY_NANOS, this::acquireTerm);
  }

  private void endTerm() {
    ActiveTerm ended = activeTerm;
    activeTerm = null;
    if (ended != null) {
      ended.coordinator().close();
      ended.term().close();
    }
  }

  /** Returns none unless this is the active coordinator. Thread-safe. */
  public ClusterSettings getClusterSettings() {
    ActiveTerm current = activeTerm;
    return current == null ? ClusterSettings.NONE : current.coordinator().getSettings();
  }

  /** Returns whether this is the active coordinator. Thread-safe. */
  public boolean isActive() {
    return activeTerm != null;
  }

  public Reachability describeReachability() {
    return Reachability.newBuilder()
        .setCallingServerCount(callingServers.countServers())
        .setCertificateExpired(
            loop.getWallClockMillis() > network.getCertificateExpiryMillis().orElse(Long.MAX_VALUE))
        .build();
  }

  /** Lists no server on a standby. Call this on the loop. */
  public OutboundReachability describeOutboundReachability() {
    ActiveTerm current = activeTerm;
    return current == null
        ? new OutboundReachability(0, List.of())
        : current.coordinator().describeOutboundReachability();
  }

  /** Closes the port and ends the term. */
  public void close() {
    closed = true;
    loader.stopPreload();
    endTerm();
    listener.close();
  }
}
