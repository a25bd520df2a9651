package io.rowshard.server;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.FeatureGate;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.config.ClusterSettings;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.protocol.rpc.RpcServer;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.Disk;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import io.rowshard.segment.Segments;
import io.rowshard.server.admission.Admission;
import io.rowshard.server.admission.MemoryBudget;
import io.rowshard.server.admission.Quotas;
import io.rowshard.server.backup.TransferLimiter;
import io.rowshard.server.cluster.CoordinatorClient;
import io.rowshard.server.cluster.DirectoryOwner;
import io.rowshard.server.cluster.HeartbeatSender;
import io.rowshard.server.cluster.IdentityFile;
import io.rowshard.server.cluster.ServerClock;
import io.rowshard.server.lifecycle.RangeHost;
import io.rowshard.server.load.CpuPressure;
import io.rowshard.server.load.DelayMonitor;
import io.rowshard.server.load.LoadMonitor;
import io.rowshard.server.membership.MapService;
import io.rowshard.server.membership.Membership;
import io.rowshard.server.read.ReadGate;
import io.rowshard.server.read.ReadProcessor;
import io.rowshard.server.standby.StandbyPositionService;
import io.rowshard.server.write.CreditService;
import io.rowshard.server.write.DelayBudget;
import io.rowshard.storage.StorageEngines;
import java.io.File;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One storage server. It runs until its process or simulated node ends. */
public final class StorageServer {

  private static final long MAX_PENDING_PEER_BYTES = 256 << 20;

  private final ServerContext context;
  private final Membership membership;
  private Network.Listener clientListener = () -> {};
  private Network.Listener peerListener = () -> {};

  private StorageServer(ServerContext context, Membership membership) {
    this.context = context;
    this.membership = membership;
  }

  /** Loads the libraries that have no Java fallback. Call it before {@link #start}. */
  public static void loadNativeLibraries(File fallbackDirectory) throws IOException {
    StorageEngines.loadNativeLibraries(fallbackDirectory);
  }

  /**
   * Opens the disk and the peer port, and starts to join the cluster. Call this on {@code loop}.
   *
   * @param heartbeatLoop runs only the heartbeats, over {@code heartbeatTransport}
   */
  public static StorageServer start(
      ServerConfig config,
      EventLoop loop,
      Network transport,
      EventLoop heartbeatLoop,
      Network heartbeatTransport,
      Disk disk,
      MeterRegistry registry)
      throws IOException {
    long incarnation = loop.getRandom().nextLong();
    IdentityFile identity = new IdentityFile(loop, disk);
    ClusterNetwork network =
        ClusterNetwork.createForNode(transport, identity.getClusterId(), config.coordinators());
    network.setServerIdentity(config.clientAddress(), config.peerAddress());
    ClusterMap map = new ClusterMap();
    FeatureGate features = feature -> identity.getClusterVersion().isEnabled(feature);
    ServerClock clock = new ServerClock(loop, features);
    MemoryBudget budget = MemoryBudget.divide(config.memoryBytes());
    RpcServer clientRpc = new RpcServer(network, budget.responses().getLimitBytes());
    RpcServer peerRpc = new RpcServer(network, MAX_PENDING_PEER_BYTES);
    ServerMetrics metrics = new ServerMetrics(registry);
    DelayMonitor delays = new DelayMonitor(loop, metrics, CpuPressure.start(heartbeatLoop));
    ServerContext context =
        new ServerContext(
            config,
            new AtomicReference<>(ClusterSettings.NONE),
            loop,
            clock,
            network.getAllocator(),
            network,
            map,
            Segments.start(
                config.segment(),
                loop,
                network,
                disk,
                peerRpc,
                map,
                incarnation,
                features,
                registry),
            StorageEngines.create(
                config.storage(), loop, clock, features, network.getAllocator(), registry),
            new CoordinatorClient(loop, network, config.coordinators()),
            identity,
            () -> network.getCertificateExpiryMillis().orElse(Long.MAX_VALUE),
            new Admission(loop, budget, config.timeSliceNanos()),
            new Quotas(loop, map, registry),
            new TransferLimiter(budget.responses()),
            metrics,
            new LoadMonitor(registry, map, delays, config.rangeMemoryBytes(), incarnation));
    MapService mapService =
        new MapService(
            context.loop(),
            context.clock(),
            context.map(),
            context.identity(),
            context.admission(),
            context.metrics());
    AdminService admin =
        new AdminService(
            context.config(),
            context.loop(),
            context.clock(),
            context.coordinator(),
            context.identity(),
            network,
            registry,
            incarnation);
    Membership membership =
        new Membership(
            context,
            network,
            new DirectoryOwner(loop, disk, identity),
            handler ->
                new HeartbeatSender(
                    heartbeatLoop,
                    ClusterNetwork.createForNode(
                        heartbeatTransport, identity.getClusterId(), config.coordinators()),
                    loop,
                    context.coordinator(),
                    config.clientAddress(),
                    identity::getMetadataVersion,
                    config.tickNanos(),
                    handler),
            incarnation,
            mapService::onMapChanged,
            mapService::finishPolls);
    StorageServer server = new StorageServer(context, membership);

    clientRpc.register(Methods.WRITE, server::handleWrite);
    CreditService credits =
        new CreditService(loop, map, context.admission(), context.quotas(), membership::getHost);
    clientRpc.register(Methods.REQUEST_CREDIT, credits::handleRequest);
    clientRpc.register(
        Methods.ACKNOWLEDGE,
        (request, responder) ->
            server.dispatchRequest(
                responder, host -> host.getAcknowledgements().handleRequest(request, responder)));
    clientRpc.register(
        Methods.CLAIM_OUTCOMES,
        (request, responder) ->
            server.dispatchRequest(
                responder, host -> host.getAcknowledgements().handleClaim(request, responder)));
    ReadGate reads =
        new ReadGate(loop, map, context.admission(), context.metrics(), server::findReadProcessor);
    membership.setRangeListener(
        () -> {
          credits.scheduleCheck();
          reads.scheduleCheck();
        });
    clientRpc.register(
        Methods.GET,
        (request, responder) -> {
          delays.trackRead(responder);
          reads.handleGet(request, responder);
        });
    clientRpc.register(Methods.GET_BATCH, reads::handleBatch);
    clientRpc.register(Methods.SCAN, reads::handleScan);
    clientRpc.register(
        Methods.CANCEL_READ,
        (request, responder) ->
            server.dispatchRequest(
                responder, host -> host.getReads().handleCancel(request, responder)));
    clientRpc.register(
        MapService.METHOD,
        (request, responder) -> mapService.handleRequest(membership.getHost(), request, responder));
    clientRpc.register(
        Methods.FLUSH_RANGES,
        (request, responder) ->
            admin.flushRanges(context.admission(), membership.getHost(), request, responder));
    clientRpc.register(
        Methods.UPLOAD_PART,
        (request, responder) ->
            server.dispatchRequest(
                responder, host -> host.getBackups().handleUpload(request, responder)));
    clientRpc.register(
        Methods.DOWNLOAD_RUNS,
        (request, responder) ->
            server.dispatchRequest(
                responder, host -> host.getBackups().handleDownload(request, responder)));
    clientRpc.register(
        Methods.READ_CHANGES,
        (request, responder) ->
            server.dispatchRequest(
                responder, host -> host.getChanges().handleRead(request, responder)));
    clientRpc.register(
        Methods.GET_STANDBY_POSITION, new StandbyPositionService(context)::handleRequest);
    clientRpc.register(
        Methods.VERIFY_STANDBY,
        (request, responder) ->
            server.dispatchRequest(
                responder, host -> host.getStandbys().handleVerification(request, responder)));
    clientRpc.register(Methods.ADMIN, admin::forwardCommand);
    clientRpc.register(Methods.GET_METRICS, admin::getMetrics);
    peerRpc.register(Methods.FETCH_MAP, mapService::handleFetch);
    peerRpc.register(
        Methods.CAPTURE,
        (request, responder) ->
            server.dispatchRequest(
                responder, host -> host.getCapturer().handleRequest(request, responder)));
    peerRpc.register(
        Methods.SWEEP,
        (request, responder) ->
            server.dispatchRequest(
                responder, host -> host.getSweeper().handleRequest(request, responder)));
    peerRpc.register(
        Methods.MOVE_FILE,
        (request, responder) ->
            server.dispatchRequest(responder, host -> host.moveFile(request, responder)));
    peerRpc.register(
        Methods.GET_STANDBY_PROGRESS,
        (request, responder) ->
            server.dispatchRequest(
                responder, host -> host.getStandbys().handleProgress(request, responder)));
    peerRpc.register(Methods.PING, admin::handlePing);
    peerRpc.register(Methods.PROBE, admin::handleProbe);
    peerRpc.register(Methods.READ_CLOCK, admin::handleReadClock);
    context
        .metrics()
        .registerGauge(
            "memtable.bytes", "Memory of all memtables", context.engine()::getMemtableBytes);
    context
        .metrics()
        .registerGauge(
            "pending.bytes",
            "Memory of the writes that wait for their range's replay",
            budget.pending()::getUsedBytes);
    context
        .metrics()
        .registerGauge(
            "request.bytes", "Memory of waiting requests", budget.requests()::getUsedBytes);
    context
        .metrics()
        .registerGauge(
            "response.bytes",
            "Memory of reads in progress and unread responses",
            budget.responses()::getUsedBytes);
    server.registerGauge(
        "ranges", "Ranges assigned to this server", host -> host.getRanges().getCount());
    server.registerGauge("session.bytes", "Heap held by session state", RangeHost::getSessionBytes);
    server.registerGauge(
        "log.unflushed.bytes",
        "Log growth since the oldest unflushed record",
        RangeHost::getUnflushedLogBytes);

    server.peerListener =
        peerRpc.listen(
            new Address(config.listenHost(), config.peerAddress().port()), Network.MAX_FRAME_BYTES);
    // A client joins the cluster of the first server that answers it, so a server on another
    // cluster's directory must never answer one.
    loop.observe(
        membership.getFirstRegistration(),
        unused -> {
          try {
            server.clientListener =
                clientRpc.listenForClients(
                    new Address(config.listenHost(), config.clientAddress().port()),
                    Limits.MAX_FRAME_BYTES,
                    (methodId, maxDelayMicros) ->
                        methodId == Methods.WRITE.id()
                            ? DelayBudget.getTransportNanos(
                                config.groupIntervalNanos(), maxDelayMicros)
                            : 0);
            context.metrics().registerDatagramCounters(server.clientListener);
          } catch (IOException e) {
            loop.abort(e);
          }
        });
    membership.register();
    return server;
  }

  /** Thread-safe. */
  public ClusterSettings getClusterSettings() {
    return requireNonNull(context.clusterSettings().get());
  }

  /** Returns whether the server has a log, a map and the cluster time. Thread-safe. */
  public boolean isReady() {
    return membership.getHost() != null && context.clock().isSet();
  }

  /**
   * Prepares the end of the process, so that the logs with a replica here can be recovered while
   * other machines are missing. Call this on the loop. It needs no other node.
   *
   * <p>Clients are disconnected first, so that they look for their ranges elsewhere at once.
   */
  public CompletableFuture<Void> prepareStop() {
    clientListener.close();
    return context.segments().stopLogReplicas();
  }

  /**
   * Disconnects the other nodes after {@link #prepareStop}. An exiting JVM stops its threads about
   * 300 ms before its sockets close, and requests would wait for that long.
   */
  public void closePeerPort() {
    peerListener.close();
  }

  private void handleWrite(ByteBuf request, Responder<ByteBuf> responder) {
    context.metrics().writeRequests.increment();
    RangeHost host = membership.getHost();
    if (host == null) {
      context.createWriteCallFactory().refuseRequest(request, responder);
    } else {
      host.getWrites().handleRequest(request, responder);
    }
  }

  private @Nullable ReadProcessor findReadProcessor() {
    RangeHost host = membership.getHost();
    return host == null ? null : host.getReads();
  }

  private void dispatchRequest(Responder<?> responder, Consumer<RangeHost> handler) {
    RangeHost host = membership.getHost();
    if (host == null) {
      responder.fail(Code.WRONG_OWNER, "the server owns no range");
    } else {
      handler.accept(host);
    }
  }

  private void registerGauge(String name, String description, Function<RangeHost, Number> value) {
    context
        .metrics()
        .registerGauge(
            name,
            description,
            () -> {
              RangeHost host = membership.getHost();
              return host == null ? 0 : value.apply(host);
            });
  }
}
