package io.rowshard.node.config;

import static io.rowshard.node.config.NodeRole.COORDINATOR;
import static io.rowshard.node.config.NodeRole.SERVER;

import com.google.common.net.InetAddresses;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.zookeeper.CoordinatorProcess;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.TlsCredentials;
import io.rowshard.server.ServerConfig;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The validated configuration of one node. */
public final class NodeConfig {
  private final NodeRole role;
  private final SettingValues values;

  private NodeConfig(NodeRole role, SettingValues values) {
    this.role = role;
    this.values = values;
  }

  /**
   * Combines a configuration file's entries with flags, which are keyed by setting name.
   *
   * @throws ConfigException if a setting is unknown, missing, malformed or inconsistent
   */
  public static NodeConfig resolve(
      NodeRole role, Map<String, String> fileEntries, String fileName, Map<String, String> flags) {
    NodeConfig config = new NodeConfig(role, new SettingValues(role, fileEntries, fileName, flags));
    config.validateSettings();
    return config;
  }

  private void validateSettings() {
    if (getDataDirectories().isEmpty()) {
      values.get(Settings.DATA_DIR);
    } else if (values.find(Settings.DATA_DIR).isPresent()) {
      throw new ConfigException("a server takes either data-dir or data-dirs, but both are set");
    }
    if (role == NodeRole.SERVER
        && values.find(Settings.INSTANCE).isPresent()
        && !listAllInstances().contains(getInstance())) {
      throw new ConfigException(
          "instance=%d must be an index of data-dirs, which has %s"
              .formatted(getInstance(), listAllInstances()));
    }
    List<Integer> ports = listNodes().stream().flatMap(node -> node.getPorts().stream()).toList();
    if (ports.stream().distinct().count() < ports.size()
        || ports.stream().anyMatch(port -> port > 65_535)) {
      throw new ConfigException(
          "the " + role + "'s ports " + ports + " must differ and be at most 65535");
    }
    switch (role) {
      case SERVER -> createServerConfig();
      case COORDINATOR -> createCoordinatorConfig();
    }
    String advertisedHost = getAddress().host();
    if (InetAddresses.isInetAddress(advertisedHost)
        && InetAddresses.forString(advertisedHost).isAnyLocalAddress()) {
      throw new ConfigException(
          "other nodes cannot connect to " + advertisedHost + "; use it only as listen-host");
    }
    if (getTlsDirectory().isEmpty() && !values.get(Settings.INSECURE)) {
      checkLoopback(getListenHost());
    }
  }

  /** Refuses a host on which other machines could reach a port without TLS. */
  public static void checkLoopback(String listenHost) {
    if (!isLoopback(listenHost)) {
      throw new ConfigException(
          listenHost
              + " is not a loopback address: set --tls-dir (see 'rowshard certs'), or pass"
              + " --insecure to let anyone who reaches it read and change all data");
    }
  }

  private static boolean isLoopback(String host) {
    try {
      return InetAddress.getByName(host).isLoopbackAddress();
    } catch (UnknownHostException e) {
      throw new ConfigException("cannot resolve the host to listen on: " + e.getMessage());
    }
  }

  private List<String> getDataDirectories() {
    return role == NodeRole.SERVER ? values.find(Settings.DATA_DIRS).orElse(List.of()) : List.of();
  }

  private List<Integer> listAllInstances() {
    List<String> directories = getDataDirectories();
    return IntStream.range(0, directories.size())
        .filter(index -> !directories.get(index).equals(Settings.UNUSED_DIRECTORY))
        .boxed()
        .toList();
  }

  /** Returns whether this configures a process that only runs the servers of {@link #listNodes}. */
  public boolean isSupervisor() {
    return !getDataDirectories().isEmpty() && values.find(Settings.INSTANCE).isEmpty();
  }

  /** Returns a supervisor's servers, or else this node. */
  public List<NodeConfig> listNodes() {
    return isSupervisor()
        ? listAllInstances().stream()
            .map(index -> new NodeConfig(role, values.withValue(Settings.INSTANCE, "" + index)))
            .toList()
        : List.of(this);
  }

  /** Returns this server's index in {@code data-dirs}, or else 0. */
  public int getInstance() {
    return role == NodeRole.SERVER ? values.find(Settings.INSTANCE).orElse(0) : 0;
  }

  private int getPort(Setting<Integer> setting, int defaultOffset) {
    return values.find(setting).map(port -> port + getInstance()).orElse(getPort() + defaultOffset);
  }

  private int getPort() {
    return role == NodeRole.SERVER
        ? values.get(Settings.PORT) + getInstance()
        : getAddress().port();
  }

  public NodeRole getRole() {
    return role;
  }

  /** Returns a server's address for clients, or a coordinator's address for servers. */
  public Address getAddress() {
    if (role == NodeRole.SERVER) {
      return new Address(values.get(Settings.HOST), getPort());
    }
    List<Address> coordinators = values.get(Settings.COORDINATORS);
    int index = values.get(Settings.INDEX);
    if (index >= coordinators.size()) {
      throw new ConfigException(
          "index=%d must be below the coordinator count of %d"
              .formatted(index, coordinators.size()));
    }
    return coordinators.get(index);
  }

  public String getListenHost() {
    return values.find(Settings.LISTEN_HOST).orElse(getAddress().host());
  }

  public Address getHttpAddress() {
    return new Address(getListenHost(), getHttpPort());
  }

  private int getHttpPort() {
    int offset = role == NodeRole.SERVER ? Ports.SERVER_HTTP_OFFSET : Ports.COORDINATOR_HTTP_OFFSET;
    return getPort(Settings.HTTP_PORT, offset);
  }

  private int getPeerPort() {
    return getPort(Settings.PEER_PORT, Ports.PEER_OFFSET);
  }

  /** Returns every port that the node opens: first that of its address, last the HTTP port. */
  public List<Integer> getPorts() {
    int port = getPort();
    IntStream protocolPorts =
        role == NodeRole.SERVER
            ? IntStream.of(port, getPeerPort())
            : IntStream.range(port, port + CoordinatorProcess.PORT_COUNT);
    return IntStream.concat(protocolPorts, IntStream.of(getHttpPort())).boxed().toList();
  }

  /** Fails with the address of the first port that cannot be opened. */
  public void checkPortsFree() throws IOException {
    for (int port : getPorts()) {
      boolean isZooKeeperClientPort =
          role == NodeRole.COORDINATOR
              && port == getAddress().port() + CoordinatorProcess.LOOPBACK_PORT_OFFSET;
      String host =
          isZooKeeperClientPort
              ? InetAddress.getLoopbackAddress().getHostAddress()
              : getListenHost();
      try (ServerSocket socket = new ServerSocket()) {
        socket.bind(new InetSocketAddress(host, port));
      } catch (SocketException e) {
        throw new BindException(
            "a %s cannot listen on %s: %s"
                .formatted(role, new Address(host, port), e.getMessage()));
      }
    }
  }

  /** Fails at the start, because the kernel would otherwise kill the node under load. */
  public void checkMemoryFits(long limitBytes) {
    long memoryBytes = values.get(Settings.MEMORY);
    int nodeCount = listNodes().size();
    if (memoryBytes * nodeCount > limitBytes) {
      throw new ConfigException(
          "memory=%dMiB%s exceeds the %dMiB of this machine or container"
              .formatted(
                  memoryBytes >> 20,
                  nodeCount == 1 ? "" : " for each of " + nodeCount + " servers",
                  limitBytes >> 20));
    }
  }

  public Path getDataDirectory() {
    List<String> directories = getDataDirectories();
    return directories.isEmpty()
        ? values.get(Settings.DATA_DIR)
        : Path.of(directories.get(getInstance()));
  }

  private Optional<Path> getTlsDirectory() {
    return values.find(Settings.TLS_DIR);
  }

  /** Returns the node's identity, or null without TLS. */
  public @Nullable TlsCredentials loadCredentials() throws IOException {
    Path directory = getTlsDirectory().orElse(null);
    return directory == null ? null : TlsCredentials.load(directory);
  }

  /** Returns the options of the node's JVM. */
  public List<String> getJavaOptions() {
    return isSupervisor() ? JavaOptions.SUPERVISOR_OPTIONS : JavaOptions.derive(role, values);
  }

  public ServerConfig createServerConfig() {
    Address address = getAddress();
    ServerConfig.Builder builder =
        ServerConfig.builder(
                address,
                new Address(address.host(), getPeerPort()),
                values.get(Settings.COORDINATORS))
            .listenHost(getListenHost())
            .memoryBytes(values.get(Settings.MEMORY))
            .groupIntervalNanos(values.get(Settings.GROUP_INTERVAL))
            .maxLogBytes(values.get(Settings.MAX_LOG_SIZE))
            .splitBytes(values.get(Settings.SPLIT_SIZE))
            .splitRowsPerSecond(values.get(Settings.SPLIT_RATE));
    values.find(Settings.MACHINE).ifPresent(builder::machine);
    values.find(Settings.RACK).ifPresent(builder::rack);
    return Tuning.applyAssignments(ServerConfig.class, builder.build(), getTuning());
  }

  public CoordinatorConfig createCoordinatorConfig() {
    CoordinatorConfig.Builder builder =
        CoordinatorConfig.builder(values.get(Settings.INDEX), values.get(Settings.COORDINATORS))
            .listenHost(getListenHost())
            .heapBytes(JavaOptions.getCoordinatorHeapMebibytes(values) << 20)
            .evictionEnabled(values.get(Settings.EVICTION))
            .balancingEnabled(values.get(Settings.BALANCING))
            .silenceTimeoutNanos(values.get(Settings.SILENCE_TIMEOUT))
            .slowTimeoutNanos(values.get(Settings.SLOW_TIMEOUT));
    values.find(Settings.MACHINE).ifPresent(builder::machine);
    return Tuning.applyAssignments(CoordinatorConfig.class, builder.build(), getTuning());
  }

  private List<String> getTuning() {
    return values.find(Settings.TUNING).orElse(List.of());
  }

  public List<Address> getCoordinators() {
    return values.get(Settings.COORDINATORS);
  }
}
