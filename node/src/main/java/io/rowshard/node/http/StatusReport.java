package io.rowshard.node.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.google.common.collect.Lists;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.Keys;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.cluster.Topology;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.ExpiredCertificate;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.ServerStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's status as {@code rowshard status} and the status page show it.
 *
 * @param problems what an operator should look at; empty if the cluster is healthy
 */
public record StatusReport(
    String clusterId,
    int clusterVersion,
    boolean upgradeFinalized,
    List<String> problems,
    List<String> coordinators,
    List<String> coordinatorVersions,
    String activeCoordinator,
    List<String> downCoordinators,
    List<String> tables,
    int rangeCount,
    int unavailableRangeCount,
    int movingRangeCount,
    long rowsPerSecond,
    long diskTotalBytes,
    long diskFreeBytes,
    FileMoves fileMoves,
    List<Server> servers,
    List<Range> busiestRanges,
    LoadSummary load,
    ReplicaSummary replicas) {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  /** The server states that need attention. */
  private static final List<String> PROBLEM_STATES =
      List.of("down", "stalled", "disk full", "disk recently full", "slow");

  /**
   * The progress of the moves that even out disk use.
   *
   * @param excessBytes what servers store beyond their share; 0 while disk use is even
   * @param movedBytes since the active coordinator's election
   */
  public record FileMoves(long excessBytes, int movingFileCount, long movedBytes) {}

  /** One server; its load is that of its last heartbeat. */
  public record Server(
      int id,
      String address,
      String rack,
      String version,
      String state,
      int rangeCount,
      int openingRangeCount,
      long rowsPerSecond,
      int maxWriteLatencyMillis,
      ServerDelays delays,
      long diskTotalBytes,
      long diskFreeBytes,
      ReplicaSummary.Counts replicas,
      int repairBacklogRunCount,
      long compactionBacklogBytes) {}

  /**
   * One range. Its start key is null if the reader may not see keys; bytes that are not text appear
   * as {@code \xNN}.
   */
  public record Range(
      long id,
      String table,
      @Nullable String startKey,
      String server,
      long rowsPerSecond,
      long storedBytes) {}

  public static StatusReport create(ClusterStatus status) {
    return create(status, /* includesKeys= */ true);
  }

  /** {@code includesKeys} is for readers that may read every table. */
  static StatusReport create(ClusterStatus status, boolean includesKeys) {
    Map<Integer, String> tableNames = new HashMap<>();
    status.getTablesList().stream()
        .filter(table -> !table.getDropped())
        .forEach(table -> tableNames.put(table.getTableId(), table.getName()));
    Map<Integer, String> addresses = new HashMap<>();
    status
        .getServersList()
        .forEach(
            server ->
                addresses.put(
                    server.getServer().getServerId(), server.getServer().getClientAddress()));
    List<Server> servers =
        status.getServersList().stream()
            .map(StatusReport::convertServer)
            .sorted(Comparator.comparing(Server::address))
            .toList();
    ClusterVersion clusterVersion = ClusterVersion.fromNumber(status.getClusterVersion());
    return new StatusReport(
        status.getClusterId(),
        Math.max(status.getClusterVersion(), clusterVersion.getNumber()),
        clusterVersion == ClusterVersion.LATEST,
        findProblems(status),
        status.getCoordinatorAddressesList(),
        Lists.transform(status.getCoordinatorVersionsList(), StatusReport::describeVersion),
        status.getActiveCoordinatorAddress(),
        status.getMissingCoordinatorAddressesList(),
        tableNames.values().stream().sorted().toList(),
        status.getRangeCount(),
        status.getUnavailableRangeCount(),
        status.getMovingRangeCount(),
        servers.stream().mapToLong(Server::rowsPerSecond).sum(),
        servers.stream().mapToLong(Server::diskTotalBytes).sum(),
        servers.stream().mapToLong(Server::diskFreeBytes).sum(),
        new FileMoves(
            status.getFileMoves().getExcessBytes(),
            status.getFileMoves().getMovingFileCount(),
            status.getFileMoves().getMovedBytes()),
        servers,
        status.getBusiestRangesList().stream()
            .filter(range -> Math.round(range.getRowsPerSecond()) > 0)
            .map(
                range ->
                    new Range(
                        range.getRoute().getRangeId(),
                        tableNames.getOrDefault(range.getRoute().getTableId(), "(dropped)"),
                        includesKeys
                            ? Keys.formatForDisplay(range.getRoute().getStartKey().toByteArray())
                            : null,
                        addresses.getOrDefault(range.getRoute().getServerId(), "(unassigned)"),
                        Math.round(range.getRowsPerSecond()),
                        range.getStoredBytes()))
            .toList(),
        LoadSummary.create(status, tableNames, includesKeys),
        ReplicaSummary.create(
            status.getReplicas(), serverId -> requireNonNull(addresses.get(serverId))));
  }

  /**
   * Returns the servers that have had requests or are marked as slow: the latter first, and
   * otherwise by descending p99.
   */
  public List<Server> listSlowestServers() {
    Predicate<Server> isSlow = server -> server.state().equals("slow");
    return servers.stream()
        .filter(isSlow.or(server -> server.delays().getHighestP99Millis() > 0))
        .sorted(
            Comparator.comparing(isSlow::test)
                .thenComparingDouble(server -> server.delays().getHighestP99Millis())
                .reversed())
        .toList();
  }

  public JsonNode toJson() {
    return MAPPER.valueToTree(this);
  }

  private static Server convertServer(ServerStatus status) {
    ServerInfo server = status.getServer();
    return new Server(
        server.getServerId(),
        server.getClientAddress(),
        server.getRack(),
        describeVersion(status.getVersion()),
        describeState(status),
        status.getRangeCount(),
        status.getOpeningRangeCount(),
        Math.round(status.getRowsPerSecond()),
        status.getMaxWriteLatencyMillis(),
        ServerDelays.create(status.getDelays()),
        status.getDiskTotalBytes(),
        status.getDiskFreeBytes(),
        ReplicaSummary.Counts.create(status.getReplicas()),
        status.getRepairBacklogRunCount(),
        status.getCompactionBacklogBytes());
  }

  private static String describeVersion(String version) {
    return version.isEmpty() ? "unknown" : version;
  }

  private static boolean isDown(ServerStatus status) {
    return !status.getServer().getLive() || status.getUnreachable();
  }

  private static String describeState(ServerStatus status) {
    ServerInfo server = status.getServer();
    if (server.getState() != ServerInfo.State.DECOMMISSIONED) {
      if (isDown(status)) {
        return "down";
      } else if (server.getDiskFull()) {
        return "disk full";
      } else if (status.getLogStalled()) {
        return "stalled";
      } else if (status.getDiskRecentlyFull()) {
        return "disk recently full";
      } else if (status.getSlow()) {
        return "slow";
      }
    }
    return server.getState().name().toLowerCase(Locale.ROOT);
  }

  /** Applies the servers' own rule to the disks that {@code isDiskFull} selects. */
  private static boolean isClusterFull(
      List<ServerStatus> servers, Predicate<ServerStatus> isDiskFull) {
    return new Topology(
            Lists.transform(
                servers,
                server ->
                    server.getServer().toBuilder().setDiskFull(isDiskFull.test(server)).build()))
        .isClusterFull();
  }

  private static List<String> findProblems(ClusterStatus status) {
    List<ServerStatus> servers =
        status.getServersList().stream()
            .filter(server -> server.getServer().getState() != ServerInfo.State.DECOMMISSIONED)
            .toList();
    List<String> problems = new ArrayList<>();
    long machineCount =
        servers.stream()
            .filter(server -> !isDown(server) && Topology.isAvailable(server.getServer()))
            .map(server -> server.getServer().getMachine())
            .distinct()
            .count();
    if (machineCount < Limits.REPLICA_COUNT) {
      problems.add(
          "writes need " + Limits.REPLICA_COUNT + " machines, but " + machineCount + " are up");
    } else if (isClusterFull(servers, server -> server.getServer().getDiskFull())) {
      problems.add("the cluster is full, and writes fail");
    } else if (isClusterFull(servers, ServerStatus::getDiskRecentlyFull)) {
      problems.add("the cluster is nearly full, and writes can fail");
    }
    if (status.getUnavailableRangeCount() > 0) {
      problems.add(
          status.getUnavailableRangeCount()
              + " of "
              + status.getRangeCount()
              + " ranges unavailable");
    }
    for (String state : PROBLEM_STATES) {
      long count = servers.stream().filter(server -> describeState(server).equals(state)).count();
      if (count > 0) {
        problems.add(count + " of " + servers.size() + " servers " + state);
      }
    }
    status
        .getMissingCoordinatorAddressesList()
        .forEach(address -> problems.add("coordinator " + address + " down"));
    for (int index = 0; index < status.getCoordinatorMaxClusterVersionsCount(); index++) {
      int maxVersion = status.getCoordinatorMaxClusterVersions(index);
      if (maxVersion > 0 && maxVersion < status.getClusterVersion()) {
        problems.add(
            "coordinator %s is refused, because it last ran an older release"
                .formatted(status.getCoordinatorAddresses(index)));
      }
    }
    if (status.getMetadataFull()) {
      problems.add(
          "the servers' or coordinators' memory for ranges is full: raise it, or delete a table or snapshot");
    }
    for (ExpiredCertificate certificate : status.getExpiredCertificatesList()) {
      problems.add(
          "the certificate of %s expired at %s: restart the node with a new one"
              .formatted(
                  certificate.getAddress(), Instant.ofEpochMilli(certificate.getExpiryMillis())));
    }
    problems.addAll(ClockProblems.listProblems(status.getClocks()));
    problems.addAll(ReplicaSummary.findProblems(status.getReplicas()));
    return problems;
  }
}
