package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.rowshard.client.ReplicationStatus;
import io.rowshard.client.ReplicationVerification;
import io.rowshard.client.Row;
import io.rowshard.client.RowshardException;
import io.rowshard.client.TableOptions;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.segment.SegmentConfig;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A {@link Scenario} as the primary, and a standby of four servers. Durations are virtual. */
abstract class StandbyScenario {
  static final byte[] OTHER_KEY = toBytes("other");

  final Scenario primary;
  final Simulation simulation;
  final SimulatedCluster cluster;
  final ClientCore client;
  final AsyncAdmin admin;

  StandbyScenario(long seed) {
    this(new Scenario(seed));
  }

  StandbyScenario(Scenario primary) {
    this(primary, 8 << 20);
  }

  StandbyScenario(Scenario primary, long memoryBytes) {
    this(primary, memoryBytes, ClusterVersion.LATEST);
  }

  StandbyScenario(Scenario primary, long memoryBytes, ClusterVersion standbyVersion) {
    this.primary = primary;
    simulation = primary.simulation;
    SegmentConfig segments =
        SegmentConfig.builder().segmentBytes(64 << 10).runChunkBytes(16 << 10).build();
    cluster =
        new SimulatedCluster(
            simulation,
            new SimulatedCluster.Settings(
                coordinator ->
                    coordinator.balancingEnabled(false).initialClusterVersion(standbyVersion),
                server -> server.memoryBytes(memoryBytes).segment(segments)),
            "west-");
    IntStream.range(0, 4).forEach(index -> cluster.addServer(""));
    simulation.runUntil(() -> cluster.getServers().stream().allMatch(cluster::isReady));
    client = cluster.addDefaultClient("west-client");
    admin = client.getAdmin();
  }

  static TableOptions createOptions(Duration timeToLive) {
    return new TableOptions(timeToLive, TableOptions.DEFAULT.idempotencyKeyRetention());
  }

  static String getAddress(SimulatedCluster site) {
    return SimulatedCluster.getClientAddress(site.getServers().get(0));
  }

  void createStandby() {
    simulation.await(admin.getReplications().createReplication(TABLE, getAddress(primary.cluster)));
    awaitWatermark();
  }

  void fencePrimary() {
    createStandby();
    simulation.await(promoteStandby(/* force= */ true));
    simulation.runFor(Duration.ofSeconds(2));
  }

  ReplicationVerification verifyStandby() {
    return simulation.await(
        admin.getReplications().verifyReplication(TABLE), Duration.ofMinutes(5));
  }

  ReplicationStatus getStatus() {
    return simulation.await(admin.getReplications().getStatus(TABLE)).orElseThrow();
  }

  /** Waits until the standby has all earlier writes. */
  void awaitWatermark() {
    Instant start = Instant.ofEpochMilli(primary.observerProcess.getWallClockMillis());
    cluster.waitUntilAbsent(
        () ->
            Optional.of(getStatus())
                .filter(status -> !status.watermark().orElse(start).isAfter(start))
                .map(String::valueOf)
                .orElse(null),
        Duration.ofSeconds(30));
  }

  CompletableFuture<ReplicationStatus> promoteStandby(boolean force) {
    return admin.getReplications().promoteStandby(TABLE, force);
  }

  Optional<Row> readStandby(byte[] key) {
    return simulation.await(client.get(TABLE, key));
  }

  String readStandbyValue() {
    return new String(readStandby(KEY).orElseThrow().getValue("value"), UTF_8);
  }

  static void jumpClocks(SimulatedCluster site, Duration offset) {
    site.getNodes().forEach(node -> node.getMachine().jumpWallClock(offset));
  }

  void restartWithClockOffset(SimulatedCluster site, Duration offset) {
    if (!offset.isZero()) {
      site.getNodes().forEach(node -> node.getMachine().cutPower());
      jumpClocks(site, offset);
      site.getNodes().forEach(Node::start);
      simulation.runFor(Duration.ofSeconds(30));
    }
  }

  /** Running nodes reject a step forward, and starting nodes reject a step back. */
  void stepClocks(SimulatedCluster site, Duration offset) {
    if (offset.isNegative()) {
      jumpClocks(site, offset);
      simulation.runFor(Duration.ofSeconds(30));
    } else {
      restartWithClockOffset(site, offset);
    }
  }

  /** Stalls the standby's ranges. Each coordinator still reaches the other cluster. */
  void blockServers(SimulatedCluster standby, SimulatedCluster source) {
    for (Node server : standby.getServers()) {
      source
          .getServers()
          .forEach(peer -> primary.network.block(server.getMachine(), peer.getMachine()));
    }
  }

  void partitionSites() {
    primary.network.partition(
        simulation.getMachines().stream()
            .filter(machine -> machine.getHost().startsWith("west-"))
            .toList());
  }

  void loseRuns(SimulatedCluster site, AsyncAdmin siteAdmin) {
    simulation.await(siteAdmin.flushTable(TABLE));
    simulation.runFor(Duration.ofSeconds(2));
    loseFiles(
        site,
        siteAdmin,
        site.getMetadata().getRanges().stream()
            .flatMap(range -> Manifests.listRunFiles(range.getManifest()).stream())
            .toList());
  }

  /** Flushes the table, and loses only the newest run of the range with {@code key}. */
  void loseNewestRun(SimulatedCluster site, AsyncAdmin siteAdmin, byte[] key) {
    simulation.await(siteAdmin.flushTable(TABLE));
    simulation.runFor(Duration.ofSeconds(2));
    RangeRecord range = site.getMetadata().getRange(TABLE, key);
    loseFiles(
        site, siteAdmin, List.of(Iterables.getLast(Manifests.listRunFiles(range.getManifest()))));
  }

  private void loseFiles(SimulatedCluster site, AsyncAdmin siteAdmin, List<FileInfo> files) {
    Set<Long> fileIds = files.stream().map(FileInfo::getFileId).collect(toSet());
    site.getServers().forEach(server -> ReplicaFiles.deleteReplicas(server.getMachine(), fileIds));
    simulation.await(siteAdmin.acceptDataLoss(simulation.await(siteAdmin.findDataLoss())));
  }

  void assertFailure(CompletableFuture<?> call, String expectedText) {
    assertThatThrownBy(() -> simulation.await(call, Duration.ofMinutes(5)))
        .cause()
        .isInstanceOf(RowshardException.class)
        .hasMessageContaining(expectedText);
  }
}
