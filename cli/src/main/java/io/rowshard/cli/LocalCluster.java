package io.rowshard.cli;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableList;
import io.rowshard.cli.certs.CertificateAuthority;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.TlsSettings;
import io.rowshard.node.config.ConfigException;
import io.rowshard.node.config.ConfigFile;
import io.rowshard.node.config.NodeConfig;
import io.rowshard.node.config.NodeRole;
import io.rowshard.node.config.Ports;
import io.rowshard.protocol.Limits;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.runtime.PeerIdentity.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Three coordinators and any number of servers, as separate processes on loopback. Each server
 * counts as its own machine.
 *
 * <pre>
 * DIR/cluster.conf    the server count, base port and advertised host
 * DIR/rowshard.conf   the settings of all nodes
 * DIR/server-I, DIR/coordinator-I, DIR/logs, DIR/pids, DIR/tls
 * </pre>
 */
public final class LocalCluster implements AutoCloseable {
  /** A cluster uses ports from its base port up to, but excluding, the base port plus this. */
  public static final int PORT_RANGE_SIZE = 2000;

  private static final String LOOPBACK = "127.0.0.1";
  private static final String LAYOUT_FILE = "cluster.conf";
  private static final String SETTINGS_FILE = "rowshard.conf";
  private static final int MIN_SERVER_COUNT = Limits.REPLICA_COUNT;
  private static final int MAX_SERVER_COUNT = Ports.PEER_OFFSET;
  private static final int COORDINATOR_COUNT = 3;
  private static final int COORDINATOR_PORT_OFFSET = 1500;
  private static final int COORDINATOR_PORT_STRIDE = 10;
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(10);

  private final Path directory;
  private final int basePort;
  private final String advertisedHost;
  private final Map<String, String> settings;
  private final List<LocalNode> coordinators;
  private final List<LocalNode> servers = new CopyOnWriteArrayList<>();

  private LocalCluster(
      Path directory,
      int serverCount,
      int basePort,
      String advertisedHost,
      Map<String, String> settings) {
    checkRange("--servers", serverCount, MIN_SERVER_COUNT, MAX_SERVER_COUNT);
    checkRange("--base-port", basePort, 1, 65_536 - PORT_RANGE_SIZE);
    this.directory = directory;
    this.basePort = basePort;
    this.advertisedHost = advertisedHost;
    this.settings = settings;
    coordinators =
        IntStream.range(0, COORDINATOR_COUNT)
            .mapToObj(index -> createNode(NodeRole.COORDINATOR, index))
            .toList();
    IntStream.range(0, serverCount)
        .forEach(index -> servers.add(createNode(NodeRole.SERVER, index)));
  }

  /** Defines a new cluster in {@code directory}, or changes the one that is there. */
  public static Builder builder(Path directory) {
    return new Builder(directory);
  }

  /** Opens an existing cluster, whether or not its nodes run. */
  public static LocalCluster open(Path directory) throws IOException {
    if (!Files.exists(directory.resolve(LAYOUT_FILE))) {
      throw new ConfigException(
          "--dir=" + directory + " holds no cluster; run 'cluster start' first");
    }
    return builder(directory).createCluster();
  }

  private LocalNode createNode(NodeRole role, int index) {
    Map<String, String> flags = new LinkedHashMap<>();
    flags.put("data-dir", directory.resolve(role + "-" + index).toString());
    flags.put("listen-host", LOOPBACK);
    flags.put(
        "coordinators",
        IntStream.range(0, COORDINATOR_COUNT)
            .map(i -> basePort + COORDINATOR_PORT_OFFSET + i * COORDINATOR_PORT_STRIDE)
            .mapToObj(
                port ->
                    new Address(role == NodeRole.SERVER ? advertisedHost : LOOPBACK, port)
                        .toString())
            .collect(joining(",")));
    if (role == NodeRole.SERVER) {
      flags.put("host", advertisedHost);
      flags.put("port", String.valueOf(basePort + index));
      flags.put("machine", "local-" + index);
    } else {
      flags.put("index", String.valueOf(index));
    }
    Path settingsFile = directory.resolve(SETTINGS_FILE);
    List<String> arguments = new ArrayList<>(List.of(role.toString(), "--config=" + settingsFile));
    flags.forEach((name, value) -> arguments.add("--" + name + "=" + value));
    NodeConfig config = NodeConfig.resolve(role, settings, settingsFile.toString(), flags);
    return new LocalNode(directory, index, config, arguments);
  }

  public Path getDirectory() {
    return directory;
  }

  /** Returns the directory of the admin identity, if the cluster was built with TLS. */
  public Optional<Path> getAdminTlsDirectory() {
    return Optional.of(directory.resolve("tls/admin")).filter(Files::isDirectory);
  }

  public String getBootstrapServers() {
    return servers.stream().map(server -> server.getAddress().toString()).collect(joining(","));
  }

  public List<LocalNode> getServers() {
    return List.copyOf(servers);
  }

  public List<LocalNode> getCoordinators() {
    return coordinators;
  }

  /** Returns the servers, then the coordinators. */
  public List<LocalNode> getNodes() {
    return ImmutableList.<LocalNode>builder().addAll(servers).addAll(coordinators).build();
  }

  public LocalNode getNode(NodeRole role, int index) {
    List<LocalNode> nodes = role == NodeRole.SERVER ? servers : coordinators;
    checkRange("INDEX", index, 0, nodes.size() - 1);
    return nodes.get(index);
  }

  /** Asks all coordinators at once, so that a paused one delays the answer by one timeout. */
  public Optional<LocalNode> findActiveCoordinator() {
    return coordinators.parallelStream().filter(LocalNode::isActive).findAny();
  }

  /** Adds a server with the next index, and does not start it. */
  public synchronized LocalNode addServer() throws IOException {
    checkRange("the server count", servers.size() + 1, MIN_SERVER_COUNT, MAX_SERVER_COUNT);
    LocalNode server = createNode(NodeRole.SERVER, servers.size());
    servers.add(server);
    saveLayout();
    return server;
  }

  /**
   * Starts each node that is not running, and waits until all are ready and a coordinator is
   * active. After a failure, the nodes that this call started are stopped.
   */
  public void start() throws IOException {
    List<LocalNode> startedNodes = new ArrayList<>();
    try {
      for (LocalNode node : ImmutableList.copyOf(getNodes()).reverse()) {
        if (node.start()) {
          startedNodes.add(node);
        }
      }
      waitForNodes(getNodes(), LocalNode::isReady, "ready");
      if (!Polling.waitUntil(START_TIMEOUT, () -> findActiveCoordinator().isPresent())) {
        throw new IOException("no coordinator became active; see " + directory.resolve("logs"));
      }
    } catch (IOException e) {
      stopNodes(startedNodes);
      throw e;
    }
  }

  /**
   * Confirms the time if the cluster was stopped for so long that it has a gap. All nodes use this
   * machine's clock, which its user can see.
   *
   * @return whether it confirmed a gap
   */
  public boolean confirmTime() {
    if (settings.containsKey("tls-dir") && getAdminTlsDirectory().isEmpty()) {
      return false; // Only the user has an admin identity for these certificates.
    }
    ClientConfig.Builder config = ClientConfig.builder().bootstrapServers(getBootstrapServers());
    getAdminTlsDirectory().map(TlsSettings::fromDirectory).ifPresent(config::tls);
    try (RowshardClient client = RowshardClient.connect(config.build())) {
      boolean hasGap = client.admin().getClusterStatus().getClocks().getUnconfirmedGapMillis() > 0;
      if (hasGap) {
        client.admin().confirmTime();
      }
      return hasGap;
    }
  }

  /**
   * Starts one node and waits until its ports are open. If the cluster has an active coordinator,
   * also gives the node some time to join.
   *
   * @return whether the node is ready
   */
  public boolean startNode(LocalNode node) throws IOException {
    node.start();
    waitForNodes(List.of(node), candidate -> candidate.fetchState().isPresent(), "listening");
    boolean canJoin = node.isReady() || findActiveCoordinator().isPresent();
    return canJoin && Polling.waitUntil(JOIN_TIMEOUT, node::isReady);
  }

  private void waitForNodes(List<LocalNode> nodes, Predicate<LocalNode> condition, String stateName)
      throws IOException {
    List<LocalNode> remaining = new ArrayList<>(nodes);
    Polling.Condition allMet =
        () -> {
          while (!remaining.isEmpty() && condition.test(remaining.get(0))) {
            remaining.remove(0);
          }
          for (LocalNode node : nodes) {
            node.checkRunning();
          }
          return remaining.isEmpty();
        };
    if (!Polling.waitUntil(START_TIMEOUT, allMet)) {
      LocalNode node = remaining.get(0);
      throw new IOException(
          "%s is not %s after %d s; see %s"
              .formatted(node, stateName, START_TIMEOUT.toSeconds(), node.getLogFile()));
    }
  }

  /** Ends all processes, including paused ones. The data stays. */
  public void stop() throws IOException {
    stopNodes(getNodes());
  }

  /** Coordinators end first, so that they start no failover. They have no shutdown procedure. */
  private static void stopNodes(List<LocalNode> nodes) throws IOException {
    List<ProcessHandle> coordinators = new ArrayList<>();
    List<ProcessHandle> servers = new ArrayList<>();
    for (LocalNode node : nodes) {
      node.findProcess()
          .ifPresent((node.getRole() == NodeRole.COORDINATOR ? coordinators : servers)::add);
    }
    Processes.killAll(coordinators);
    Processes.terminateAll(servers);
  }

  @Override
  public void close() throws IOException {
    stop();
  }

  private void saveLayout() throws IOException {
    ConfigFile.write(
        directory.resolve(LAYOUT_FILE),
        Map.of(
            "servers",
            String.valueOf(servers.size()),
            "base-port",
            String.valueOf(basePort),
            "host",
            advertisedHost));
  }

  private static void checkRange(String name, int value, int min, int max) {
    if (value < min || value > max) {
      throw new ConfigException(
          "%s is %d, but must be from %d to %d".formatted(name, value, min, max));
    }
  }

  /** Whatever is not set keeps the existing cluster's value. */
  public static final class Builder {
    private final Path directory;
    private final Map<String, String> settings = new HashMap<>();
    private @Nullable Integer serverCount;
    private @Nullable Integer basePort;
    private @Nullable String advertisedHost;
    private boolean tls;

    private Builder(Path directory) {
      this.directory = directory;
    }

    /** Sets the server count, which is 3 by default and never decreases. */
    public Builder serverCount(int value) {
      serverCount = value;
      return this;
    }

    public Builder basePort(int value) {
      basePort = value;
      return this;
    }

    /**
     * Routes all traffic to and from servers through {@code host}, where a proxy forwards each port
     * to 127.0.0.1. Coordinators still reach each other directly.
     */
    public Builder advertisedHost(String host) {
      advertisedHost = host;
      return this;
    }

    /** Sets a key of the configuration file, such as {@code server.memory}, for later starts. */
    public Builder setting(String key, String value) {
      settings.put(key, value);
      return this;
    }

    /** Creates an authority, a node identity and an admin identity in {@code DIR/tls}. */
    public Builder enableTls() {
      tls = true;
      return this;
    }

    /** Validates and saves the definition, and starts nothing. */
    public LocalCluster build() throws IOException {
      LocalCluster cluster = createCluster();
      for (LocalNode node : cluster.getNodes()) {
        if (node.findProcess().isEmpty()) {
          node.checkPortsFree();
        } else if (tls && cluster.getAdminTlsDirectory().isEmpty()) {
          throw new ConfigException(
              "stop the cluster before enabling TLS; " + node + " is running");
        }
      }
      Files.createDirectories(cluster.directory);
      if (tls && cluster.getAdminTlsDirectory().isEmpty()) {
        createIdentities(cluster.directory.resolve("tls"), cluster.advertisedHost);
      }
      ConfigFile.write(cluster.directory.resolve(SETTINGS_FILE), cluster.settings);
      cluster.saveLayout();
      return cluster;
    }

    private LocalCluster createCluster() throws IOException {
      Path root = directory.toFile().getCanonicalFile().toPath();
      Map<String, String> layout = readIfPresent(root.resolve(LAYOUT_FILE));
      int savedCount = Integer.parseInt(layout.getOrDefault("servers", "0"));
      if (serverCount != null && serverCount < savedCount) {
        throw new ConfigException(
            "--servers=%d is below the %d servers of %s, which hold its data"
                .formatted(serverCount, savedCount, root));
      }
      Map<String, String> allSettings = new HashMap<>(readIfPresent(root.resolve(SETTINGS_FILE)));
      allSettings.putAll(settings);
      if (tls) {
        allSettings.put("tls-dir", root.resolve("tls/node").toString());
      }
      return new LocalCluster(
          root,
          serverCount != null ? serverCount : Math.max(savedCount, MIN_SERVER_COUNT),
          Integer.parseInt(
              resolveFixedValue(layout, "base-port", basePort, Ports.DEFAULT_CLIENT_PORT)),
          resolveFixedValue(layout, "host", advertisedHost, LOOPBACK),
          allSettings);
    }

    /** Resolves part of the nodes' addresses, which the metadata records. */
    private String resolveFixedValue(
        Map<String, String> layout, String key, @Nullable Object requested, Object defaultValue) {
      String value =
          layout.getOrDefault(key, String.valueOf(requested != null ? requested : defaultValue));
      if (requested != null && !value.equals(requested.toString())) {
        throw new ConfigException(
            "%s=%s differs from %s, with which %s was created"
                .formatted(key, requested, value, directory));
      }
      return value;
    }

    private static Map<String, String> readIfPresent(Path file) throws IOException {
      return Files.exists(file) ? ConfigFile.read(file) : Map.of();
    }

    private static void createIdentities(Path tlsDirectory, String host) throws IOException {
      CertificateAuthority authority =
          CertificateAuthority.create(
              tlsDirectory.resolve("authority"), CertificateAuthority.DEFAULT_AUTHORITY_VALIDITY);
      Instant expiry = Instant.now().plus(CertificateAuthority.DEFAULT_VALIDITY);
      List<String> hosts = List.of(LOOPBACK, "localhost", host);
      authority.issueCertificate(
          new PeerIdentity(Role.NODE, "node"), hosts, expiry, tlsDirectory.resolve("node"));
      authority.issueCertificate(
          new PeerIdentity(Role.ADMIN, "admin"), List.of(), expiry, tlsDirectory.resolve("admin"));
    }
  }
}
