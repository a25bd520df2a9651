package io.rowshard.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.rowshard.coordinator.zookeeper.CoordinatorProcess;
import io.rowshard.node.config.ConfigException;
import io.rowshard.node.config.NodeConfig;
import io.rowshard.node.config.NodeRole;
import io.rowshard.node.http.MonitoringEndpoint;
import io.rowshard.node.http.StatusPage;
import io.rowshard.protocol.Release;
import io.rowshard.runtime.Disk;
import io.rowshard.runtime.FileDisk;
import io.rowshard.runtime.NettyRuntime;
import io.rowshard.runtime.PeerIdentity.Role;
import io.rowshard.runtime.TlsCredentials;
import io.rowshard.server.StorageServer;
import java.io.IOException;
import java.io.PrintStream;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes this process a server or a coordinator. */
public final class NodeLauncher {
  private static final Logger LOG = LoggerFactory.getLogger(NodeLauncher.class);
  private static final long STOP_TIMEOUT_SECONDS = 5;
  private static final long PID = ProcessHandle.current().pid();

  private final NodeRole role;
  private final NodeConfig config;
  private final @Nullable TlsCredentials credentials;
  private final NettyRuntime runtime;
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  private @Nullable StorageServer runningServer;

  private NodeLauncher(NodeRole role, NodeConfig config, @Nullable TlsCredentials credentials) {
    this.role = role;
    this.config = config;
    this.credentials = credentials;
    runtime = NettyRuntime.create(role.toString(), NettyRuntime::halt);
  }

  /** Runs the node until the process ends. */
  public static void runNode(NodeRole role, NodeConfig config)
      throws IOException, InterruptedException {
    TlsCredentials credentials = loadVerifiedCredentials(config);
    // Also for a coordinator, the open disk locks the directory against a second process.
    try (FileDisk disk = FileDisk.open(config.getDataDirectory())) {
      config.checkPortsFree();
      Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> NettyRuntime.halt(failure));
      NodeLauncher launcher = new NodeLauncher(role, config, credentials);
      launcher.startServices(disk);
      PrintStream log = new PrintStream(AsyncLogStream.start(System.err), false, UTF_8);
      System.setErr(log);
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(
                  () -> {
                    launcher.prepareStop();
                    log.close();
                  }));
      ClassArchive.startMaintenance(role);
      CompilerPriority.lowerOptimizingCompilers();
      while (true) {
        Thread.sleep(TlsCredentials.RELOAD_INTERVAL.toMillis());
        if (credentials != null) {
          credentials.reloadFiles();
        }
      }
    }
  }

  private void startServices(Disk disk) throws IOException {
    Supplier<NodeState> state =
        switch (role) {
          case SERVER -> startServer(disk);
          case COORDINATOR -> startCoordinator();
        };
    ProcessMetrics metrics = new ProcessMetrics(registry);
    metrics.registerMeters(credentials, state);
    metrics.registerDiskMeters(config.getDataDirectory().toFile());
    new MonitoringEndpoint(runtime.getEventLoop(), state, registry::scrape)
        .listen(
            config.getHttpAddress(),
            credentials,
            new StatusPage(
                runtime.getEventLoop(),
                runtime.createNetwork(credentials),
                config.getCoordinators()));
    LOG.info(
        "Rowshard {} {} started: address={} listen_host={} ports={} data_dir={} pid={}",
        Release.VERSION,
        role,
        config.getAddress(),
        config.getListenHost(),
        config.getPorts(),
        config.getDataDirectory(),
        PID);
    logMissingLibraries();
    if (credentials == null) {
      LOG.warn("TLS is off: anyone who reaches these ports can read and change all data");
    }
  }

  private void logMissingLibraries() {
    List<String> names =
        new ArrayList<>(NettyRuntime.listMissingNativeLibraries(credentials != null));
    if (role == NodeRole.SERVER && !LZ4Factory.fastestInstance().toString().endsWith("JNI")) {
      names.add("LZ4");
    }
    if (!names.isEmpty()) {
      LOG.warn(
          "Using slower Java code instead of the native libraries {}; they need Linux on x86-64, and java.io.tmpdir={} must be writable and not mounted noexec",
          names,
          System.getProperty("java.io.tmpdir"));
    }
  }

  private Supplier<NodeState> startServer(Disk disk) throws IOException {
    NettyRuntime heartbeatRuntime = NettyRuntime.create("heartbeat", NettyRuntime::halt);
    StorageServer.loadNativeLibraries(config.getDataDirectory().toFile());
    StorageServer server =
        runtime.call(
            () ->
                StorageServer.start(
                    config.createServerConfig(),
                    runtime.getEventLoop(),
                    runtime.createNetwork(credentials),
                    heartbeatRuntime.getEventLoop(),
                    heartbeatRuntime.createNetwork(credentials),
                    disk,
                    registry));
    runningServer = server;
    NodeLogProvider.followSettings(server::getClusterSettings);
    return () -> createState(server.isReady(), /* isActive= */ false);
  }

  /** Runs after SIGTERM or SIGINT. A coordinator has nothing to prepare. */
  private void prepareStop() {
    StorageServer server = runningServer;
    if (server == null) {
      return;
    }
    try {
      CompletableFuture.completedFuture(server)
          .thenComposeAsync(StorageServer::prepareStop, runtime.getEventLoop())
          .thenRunAsync(server::closePeerPort, runtime.getEventLoop())
          .orTimeout(STOP_TIMEOUT_SECONDS, SECONDS)
          .join();
      LOG.info("Stopped cleanly");
    } catch (CompletionException e) {
      LOG.warn(
          "This stop equals a crash, because the final records are not written: {}",
          e.getMessage());
    }
  }

  private Supplier<NodeState> startCoordinator() throws IOException {
    CoordinatorProcess coordinator =
        CoordinatorProcess.start(
            config.createCoordinatorConfig(),
            config.getDataDirectory(),
            credentials,
            runtime,
            registry);
    NodeLogProvider.followSettings(coordinator::getClusterSettings);
    return () -> createState(coordinator.isReady(), coordinator.isActive());
  }

  private NodeState createState(boolean isReady, boolean isActive) {
    return new NodeState(
        PID, config.getAddress().host(), isReady, isActive, config.getCoordinators());
  }

  private static @Nullable TlsCredentials loadVerifiedCredentials(NodeConfig config)
      throws IOException {
    TlsCredentials credentials = config.loadCredentials();
    if (credentials != null) {
      try {
        credentials.verify(Role.NODE);
      } catch (CertificateException e) {
        throw new ConfigException(
            "other nodes would refuse the certificate in tls-dir: "
                + Throwables.getRootCause(e).getMessage());
      }
    }
    return credentials;
  }
}
