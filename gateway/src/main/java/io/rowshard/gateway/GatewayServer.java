package io.rowshard.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import com.google.common.math.IntMath;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Server;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.services.HealthStatusManager;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import io.rowshard.gateway.v1.GatewayGrpc;
import io.rowshard.node.NodeState;
import io.rowshard.node.ProcessMetrics;
import io.rowshard.node.http.MonitoringEndpoint;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.Release;
import io.rowshard.runtime.TlsCredentials;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes this process a gateway. */
public final class GatewayServer {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayServer.class);
  private static final long PID = ProcessHandle.current().pid();

  /** What a stream can send beyond the request that is being read. */
  private static final int FLOW_CONTROL_WINDOW_BYTES = 1 << 20;

  /** Lets a connection at the call limit still check the health, and get a refusal. */
  private static final int EXTRA_STREAM_COUNT = 16;

  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration IDLE_CLIENT_INTERVAL = Duration.ofMinutes(5);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  /** Handlers block for backpressure. The limit on open calls bounds these threads. */
  private final ExecutorService executor =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setNameFormat("gateway-%d").setDaemon(true).build());

  private final HealthStatusManager health = new HealthStatusManager();
  private final GatewayConfig config;
  private final ClientPool clients;
  private final GatewayService service;
  private final @Nullable ServerTls tls;
  private volatile boolean isReady;

  private GatewayServer(GatewayConfig config) {
    this.config = config;
    clients = new ClientPool(config.clientConfig(), registry);
    service = new GatewayService(clients, executor, registry, config.maxCallCount());
    tls = config.credentials() == null ? null : new ServerTls(config.credentials());
  }

  /** Runs a gateway until the process ends. */
  public static void runGateway(GatewayConfig config) throws IOException, InterruptedException {
    new GatewayServer(config).runServices();
  }

  private void runServices() throws IOException, InterruptedException {
    RowshardClient prober =
        RowshardClient.connect(config.clientConfig().get().deliveryTimeout(PROBE_TIMEOUT).build());
    setReady(false);
    Server server = startServer();
    new ProcessMetrics(registry).registerMeters(config.credentials(), this::getState);
    new MonitoringEndpoint(Runnable::run, this::getState, registry::scrape)
        .listen(config.httpAddress(), config.credentials(), null);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopServer(server)));
    LOG.info(
        "Rowshard {} gateway started: address={} http_address={} pid={}",
        Release.VERSION,
        config.address(),
        config.httpAddress(),
        PID);
    if (tls == null) {
      LOG.warn("TLS is off: anyone who reaches these ports can read and change all data");
    } else {
      repeatTask(tls::reloadFiles, TlsCredentials.RELOAD_INTERVAL);
    }
    repeatTask(() -> probeCluster(prober), PROBE_INTERVAL);
    repeatTask(clients::closeIdleClients, IDLE_CLIENT_INTERVAL);
    server.awaitTermination();
  }

  // Widely used tools know only the deprecated version of reflection.
  @SuppressWarnings("deprecation")
  private Server startServer() throws IOException {
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(
                new InetSocketAddress(config.address().host(), config.address().port()))
            .executor(executor)
            .maxInboundMessageSize(Limits.MAX_FRAME_BYTES)
            .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
            .maxConcurrentCallsPerConnection(
                IntMath.saturatedAdd(config.maxCallCount(), EXTRA_STREAM_COUNT))
            .handshakeTimeout(10, SECONDS)
            .keepAliveTime(1, MINUTES)
            .permitKeepAliveTime(500, MILLISECONDS)
            .permitKeepAliveWithoutCalls(true)
            .addService(service.createDefinition())
            .addService(health.getHealthService())
            .addService(ProtoReflectionServiceV1.newInstance())
            .addService(io.grpc.protobuf.services.ProtoReflectionService.newInstance());
    if (tls != null) {
      builder.sslContext(tls);
    }
    try {
      return builder.build().start();
    } catch (IOException e) {
      throw new BindException(
          "cannot listen on " + config.address() + ": " + Throwables.getRootCause(e).getMessage());
    }
  }

  private void repeatTask(Runnable task, Duration interval) {
    executor.execute(
        () -> {
          while (true) {
            try {
              task.run();
            } catch (RuntimeException | OutOfMemoryError e) {
              LOG.error("A periodic task failed", e);
            }
            Uninterruptibles.sleepUninterruptibly(interval);
          }
        });
  }

  /** Any server can list the tables, so readiness does not depend on a coordinator. */
  private void probeCluster(RowshardClient prober) {
    try {
      prober.admin().listTables();
      setReady(true);
    } catch (RowshardException e) {
      LOG.warn("Not ready, because no server answers: {}", e.getMessage());
      setReady(false);
    }
  }

  private void setReady(boolean ready) {
    isReady = ready;
    ServingStatus status = ready ? ServingStatus.SERVING : ServingStatus.NOT_SERVING;
    health.setStatus(HealthStatusManager.SERVICE_NAME_ALL_SERVICES, status);
    health.setStatus(GatewayGrpc.SERVICE_NAME, status);
  }

  private NodeState getState() {
    return new NodeState(PID, config.address().host(), isReady, false, List.of());
  }

  /** Runs after SIGTERM or SIGINT. Callers repeat whatever has no outcome by the timeout. */
  private void stopServer(Server server) {
    isReady = false;
    health.enterTerminalState();
    server.shutdown();
    service.finishWrites();
    try {
      server.awaitTermination(STOP_TIMEOUT.toSeconds(), SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
