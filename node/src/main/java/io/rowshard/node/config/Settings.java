package io.rowshard.node.config;

import static com.google.common.base.Preconditions.checkArgument;
import static io.rowshard.node.config.NodeRole.COORDINATOR;
import static io.rowshard.node.config.NodeRole.SERVER;
import static io.rowshard.protocol.config.ValueType.SIZE_UNITS;
import static io.rowshard.protocol.config.ValueType.TIME_UNITS;
import static io.rowshard.protocol.config.ValueType.formatQuantity;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.protocol.config.ClusterSetting;
import io.rowshard.protocol.config.ValueType;
import io.rowshard.runtime.Address;
import io.rowshard.server.ServerConfig;
import java.nio.file.Path;
import java.util.List;

/**
 * Declares each setting once. The flags and {@code docs/reference/configuration.md} are generated
 * from it.
 */
public final class Settings {
  private static final Address ANY_ADDRESS = new Address("127.0.0.1", 1);
  static final ServerConfig SERVER_DEFAULTS =
      ServerConfig.builder(ANY_ADDRESS, ANY_ADDRESS, List.of(ANY_ADDRESS)).build();
  static final CoordinatorConfig COORDINATOR_DEFAULTS =
      CoordinatorConfig.builder(0, List.of(ANY_ADDRESS)).build();

  static final Setting<List<Address>> COORDINATORS =
      new Setting<>(
          "coordinators",
          null,
          ValueType.ADDRESSES,
          null,
          "Required. The coordinators' addresses, in the same order on every node.");
  static final Setting<Path> DATA_DIR =
      new Setting<>(
          "data-dir",
          null,
          ValueType.DIRECTORY,
          null,
          "Holds all of this node's state; created if absent. Required without data-dirs.");
  static final Setting<String> LISTEN_HOST =
      new Setting<>(
          "listen-host",
          null,
          ValueType.HOST,
          null,
          "The interface of all ports. Defaults to the host that other nodes connect to.");
  static final Setting<Integer> HTTP_PORT =
      new Setting<>(
          "http-port",
          null,
          ValueType.PORT,
          null,
          "Serves /metrics, /health and /ready. Defaults to the node's port plus 1000 on a server and plus 4 on a coordinator.");
  static final Setting<Path> TLS_DIR =
      new Setting<>(
          "tls-dir",
          null,
          ValueType.DIRECTORY,
          null,
          "Holds ca.crt, tls.crt and tls.key of a node identity. Requires mutual TLS on every port.");
  static final Setting<Boolean> INSECURE =
      new Setting<>(
          "insecure",
          null,
          ValueType.BOOLEAN,
          "false",
          "Permits an interface other than loopback without TLS.");
  static final Setting<Long> MEMORY =
      new Setting<>(
          "memory",
          null,
          ValueType.createSize("256MiB", "1TiB"),
          formatQuantity(SERVER_DEFAULTS.memoryBytes(), SIZE_UNITS),
          "Sizes the heap and every buffer and cache. From 256MiB.");
  static final Setting<String> LOG_LEVEL =
      new Setting<>(
          ClusterSetting.LOG_LEVEL,
          null,
          "info",
          "One of error, warn, info and debug. The log goes to standard error.");
  static final Setting<List<String>> JAVA_OPTIONS =
      new Setting<>(
          "java-options",
          null,
          ValueType.WORDS,
          null,
          "JVM options, separated by spaces, that follow and override the derived ones.");
  static final Setting<List<String>> TUNING =
      new Setting<>(
          "tuning",
          null,
          ValueType.WORDS,
          null,
          "Internal parameters as PATH=VALUE, separated by spaces. They may change between versions.");

  /** Keeps the indexes, and so the ports, of the later entries of {@link #DATA_DIRS}. */
  static final String UNUSED_DIRECTORY = "-";

  static final int MAX_INSTANCE_COUNT = 100;

  static final Setting<List<String>> DATA_DIRS =
      new Setting<>(
          "data-dirs",
          SERVER,
          new ValueType<>("DIR,...", Settings::parseDirectories),
          null,
          "Runs one server for each directory. Each has the given memory, and adds its index to the ports. An entry of - skips an index.");
  static final Setting<Integer> INSTANCE =
      new Setting<>(
          "instance",
          SERVER,
          ValueType.createInteger("N", 0, MAX_INSTANCE_COUNT - 1),
          null,
          "Runs only the server with this index in data-dirs, from 0.");
  static final Setting<String> HOST =
      new Setting<>(
          "host",
          SERVER,
          ValueType.HOST,
          "127.0.0.1",
          "The host that clients and other nodes connect to.");
  static final Setting<Integer> PORT =
      new Setting<>(
          "port",
          SERVER,
          ValueType.PORT,
          String.valueOf(Ports.DEFAULT_CLIENT_PORT),
          "The port for clients.");
  static final Setting<Integer> PEER_PORT =
      new Setting<>(
          "peer-port",
          SERVER,
          ValueType.PORT,
          null,
          "The port for other nodes. Defaults to the client port plus 500.");
  static final Setting<String> MACHINE =
      new Setting<>(
          "machine",
          null,
          ValueType.TEXT,
          null,
          "Nodes with the same machine never hold two replicas of a file, and share one vote on the time. Defaults to the host.");
  static final Setting<String> RACK =
      new Setting<>(
          "rack",
          SERVER,
          ValueType.TEXT,
          null,
          "Replicas span at least two racks, and three where possible.");
  static final Setting<Long> GROUP_INTERVAL =
      new Setting<>(
          "group-interval",
          SERVER,
          ValueType.createDuration("0us", "1s"),
          formatQuantity(SERVER_DEFAULTS.groupIntervalNanos(), TIME_UNITS),
          "A cap on how long a write waits to share a log sync. A client permits a sixth of its linger, at most 50ms.");
  static final Setting<Long> MAX_LOG_SIZE =
      new Setting<>(
          "max-log-size",
          SERVER,
          ValueType.createSize("1MiB", "64GiB"),
          formatQuantity(ServerConfig.DEFAULT_MAX_LOG_BYTES, SIZE_UNITS),
          "The log growth within which every range is flushed. Smaller shortens failover and writes more runs. At most a ninth of the memory applies.");
  static final Setting<Long> SPLIT_SIZE =
      new Setting<>(
          ClusterSetting.SPLIT_SIZE,
          SERVER,
          formatQuantity(SERVER_DEFAULTS.splitBytes(), SIZE_UNITS),
          "The least stored size at which a range splits. A hundredth of the mean stored size per server applies if that is larger.");
  static final Setting<Integer> SPLIT_RATE =
      new Setting<>(
          ClusterSetting.SPLIT_RATE,
          SERVER,
          String.valueOf((int) SERVER_DEFAULTS.splitRowsPerSecond()),
          "The rows per second at which a range splits, if some key divides its load.");

  static final Setting<Integer> INDEX =
      new Setting<>(
          "index",
          COORDINATOR,
          ValueType.createInteger("N", 0, 254),
          null,
          "Required. This coordinator's index in the list of coordinators, from 0.");
  static final Setting<Boolean> EVICTION =
      new Setting<>(
          ClusterSetting.EVICTION,
          COORDINATOR,
          String.valueOf(COORDINATOR_DEFAULTS.evictionEnabled()),
          "Whether a dead, silent or slow server loses its ranges.");
  static final Setting<Boolean> BALANCING =
      new Setting<>(
          ClusterSetting.BALANCING,
          COORDINATOR,
          String.valueOf(COORDINATOR_DEFAULTS.balancingEnabled()),
          "Whether ranges move to even out count and load, and files to even out disk use.");
  static final Setting<Long> SILENCE_TIMEOUT =
      new Setting<>(
          ClusterSetting.SILENCE_TIMEOUT,
          COORDINATOR,
          formatQuantity(COORDINATOR_DEFAULTS.silenceTimeoutNanos(), TIME_UNITS),
          "How long a server may at least be silent before its ranges move. From 200ms.");
  static final Setting<Long> SLOW_TIMEOUT =
      new Setting<>(
          ClusterSetting.SLOW_TIMEOUT,
          COORDINATOR,
          formatQuantity(COORDINATOR_DEFAULTS.slowTimeoutNanos(), TIME_UNITS),
          "How long a server may be slow before its ranges begin to move. From 1s.");

  public static final ImmutableList<Setting<?>> ALL =
      ImmutableList.of(
          COORDINATORS,
          DATA_DIR,
          MACHINE,
          LISTEN_HOST,
          HTTP_PORT,
          TLS_DIR,
          INSECURE,
          MEMORY,
          LOG_LEVEL,
          JAVA_OPTIONS,
          TUNING,
          DATA_DIRS,
          INSTANCE,
          HOST,
          PORT,
          PEER_PORT,
          RACK,
          GROUP_INTERVAL,
          MAX_LOG_SIZE,
          SPLIT_SIZE,
          SPLIT_RATE,
          INDEX,
          EVICTION,
          BALANCING,
          SILENCE_TIMEOUT,
          SLOW_TIMEOUT);

  private Settings() {}

  private static List<String> parseDirectories(String text) {
    List<String> entries = Splitter.on(',').trimResults().splitToList(text);
    checkArgument(
        entries.size() <= MAX_INSTANCE_COUNT, "must have at most %s entries", MAX_INSTANCE_COUNT);
    checkArgument(!entries.contains(""), "has an empty entry; to skip an index, write -");
    List<Path> directories =
        entries.stream()
            .filter(entry -> !entry.equals(UNUSED_DIRECTORY))
            .map(entry -> Path.of(entry).toAbsolutePath().normalize())
            .toList();
    checkArgument(!directories.isEmpty(), "must name a directory");
    for (Path directory : directories) {
      checkArgument(
          directories.stream().filter(directory::startsWith).count() == 1,
          "has %s twice, or inside another entry",
          directory);
    }
    return entries;
  }
}
