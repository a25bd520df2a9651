package io.rowshard.coordinator.service;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.health.Liveness;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.MetadataStore;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.HeartbeatRequest;
import io.rowshard.protocol.proto.MetadataPressure;
import io.rowshard.protocol.proto.RangeStatus;
import io.rowshard.protocol.proto.ServerStatus;
import io.rowshard.protocol.proto.TableSize;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.runtime.Address;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Summarizes the cluster for operators, without a pass over all ranges. */
public final class ClusterReport {
  private static final int BUSIEST_RANGE_COUNT = 20;

  private ClusterReport() {}

  static List<Range> selectBusiestRanges(Stream<Range> ranges) {
    return ranges.collect(
        Comparators.greatest(
            BUSIEST_RANGE_COUNT,
            Comparator.<Range>comparingDouble(range -> range.rowsPerSecond)
                .thenComparingLong(range -> -range.id)));
  }

  /** Returns the number of the server's ranges that take no write now, or whose reads fail. */
  public static int countUnavailableRanges(Server server) {
    int rangeCount = server.getRanges().size();
    // A snapshot's range serves no request, and opens again whenever one of its runs has moved.
    int openingCount =
        server.log == null
            ? 0
            : server.log.openingRangeCount - server.log.openingSnapshotRangeCount;
    // The count of unreadable ranges is up to one tick old.
    return canCommit(server)
        ? Math.min(rangeCount, openingCount + server.unreadableRangeCount)
        : rangeCount;
  }

  private static boolean canCommit(Server server) {
    return !isUnreachable(server) && !server.contact.isLogStalled();
  }

  private static boolean isUnreachable(Server server) {
    return server.log != null && server.contact.getLiveness().isAtLeast(Liveness.UNREACHABLE);
  }

  static ClusterStatus buildStatus(
      CoordinatorConfig config,
      ClusterNetwork network,
      Metadata metadata,
      int moveCount,
      MetadataStore.Term term) {
    Collection<Server> servers = metadata.getServers();
    ClusterStatus.Builder status =
        ClusterStatus.newBuilder()
            .setClusterId(metadata.getClusterId())
            .setActiveCoordinatorAddress(config.getAddress().toString())
            .setClusterVersion(metadata.getClusterVersion().getNumber())
            .setRangeCount(metadata.getRangeCount())
            .setMetadataFull(metadata.getBudget().getPressure() != MetadataPressure.NO_PRESSURE)
            .setUnavailableRangeCount(
                servers.stream().mapToInt(ClusterReport::countUnavailableRanges).sum())
            .setMovingRangeCount(moveCount);
    config
        .coordinators()
        .forEach(
            address ->
                status
                    .addCoordinatorAddresses(address.toString())
                    .addCoordinatorVersions(network.getReleaseVersion(address)));
    for (int index = 0; index < config.coordinators().size(); index++) {
      status.addCoordinatorMaxClusterVersions(term.getMaxClusterVersion(index));
    }
    term.listMissingMembers()
        .forEach(
            index ->
                status.addMissingCoordinatorAddresses(config.coordinators().get(index).toString()));
    servers.forEach(server -> status.addServers(buildServerStatus(network, server)));
    for (Table table : metadata.getTables()) {
      status.addTables(table.getInfo());
      status.putTableSizes(
          table.getInfo().getTableId(),
          TableSize.newBuilder()
              .setRangeCount(table.ranges.size())
              .setStoredBytes(table.getStoredBytes())
              .build());
    }
    status.setLoad(
        LoadReports.sumReports(
            servers.stream()
                .filter(server -> server.log != null && canCommit(server))
                .map(server -> requireNonNull(server.log).load)
                .toList()));
    Stream<Range> candidates =
        servers.stream()
            .filter(ClusterReport::canCommit)
            .flatMap(server -> server.busiestRanges.stream().filter(server.getRanges()::contains));
    for (Range range : selectBusiestRanges(candidates)) {
      status.addBusiestRanges(
          describeRange(range).setRoute(Metadata.toRoute(range.decodeRecord(), range.getOwner())));
    }
    return status.build();
  }

  static RangeStatus.Builder describeRange(Range range) {
    return RangeStatus.newBuilder()
        .setRowsPerSecond(canCommit(range.getOwner().server) ? (float) range.rowsPerSecond : 0)
        .setStoredBytes(range.getStoredBytes());
  }

  private static ServerStatus buildServerStatus(ClusterNetwork network, Server server) {
    HeartbeatRequest heartbeat =
        server.log == null || isUnreachable(server)
            ? HeartbeatRequest.getDefaultInstance()
            : server.contact.getHeartbeat();
    return ServerStatus.newBuilder()
        .setServer(server.info)
        .setVersion(network.getReleaseVersion(Address.parse(server.info.getPeerAddress())))
        .setRangeCount(server.getRanges().size())
        .setOpeningRangeCount(server.getOpeningRangeCount())
        .setUnreachable(isUnreachable(server))
        .setSlow(server.isReportedSlow())
        .setRowsPerSecond(heartbeat.getRowsPerSecond())
        .setLogStalled(server.contact.isLogStalled())
        .setDiskRecentlyFull(server.contact.wasDiskRecentlyFull())
        // A write that still waits for its commit has no measured latency yet.
        .setMaxWriteLatencyMillis(
            Math.max(heartbeat.getMaxWriteLatencyMillis(), heartbeat.getLogStallMillis()))
        .setDelays(heartbeat.getDelays())
        .setDiskTotalBytes(heartbeat.getDiskTotalBytes())
        .setDiskFreeBytes(heartbeat.getDiskFreeBytes())
        .setRepairBacklogRunCount(heartbeat.getRepairBacklogRunCount())
        .setCompactionBacklogBytes(heartbeat.getCompactionBacklogBytes())
        .build();
  }
}
