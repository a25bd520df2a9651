package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.segment.SegmentConfig;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each referral to a peer for the map delays a failover by two commits and three syncs. */
class RackLossMapScenarioTest {
  private static final int SERVER_COUNT = 30;
  private static final int RANGE_COUNT = 200 * SERVER_COUNT;

  /** An update's total size grows with the square of the server count, so this equals 8 MiB/s. */
  private static final int MAP_BYTES_PER_SECOND =
      (8 << 20) / (300 * 300) * SERVER_COUNT * SERVER_COUNT;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new SimulatedCluster.Settings(
              coordinator -> coordinator.mapBytesPerSecond(MAP_BYTES_PER_SECOND),
              server -> server.segment(SegmentConfig.builder().segmentBytes(64 << 10).build())));

  @Test
  void coordinatorSendsTheMovedRoutesOfAThirdOfTheServersItself() {
    for (int index = 0; index < SERVER_COUNT; index++) {
      cluster.addServer("rack-" + index % 3);
    }
    cluster.waitUntilAbsent(cluster::findUnavailability, Duration.ofSeconds(10));
    simulation.runFor(Duration.ofSeconds(3));
    simulation.await(
        new Administrator(cluster, "administrator").createTable("table", RANGE_COUNT),
        Duration.ofSeconds(10));
    simulation.runFor(Duration.ofSeconds(12));
    long startPageCount = countPeerPages();

    List<Node> servers = cluster.getServers();
    for (int index = 0; index < SERVER_COUNT; index += 3) {
      servers.get(index).retire();
    }
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(cluster.findUnavailability()).isNull();
    assertThat(countPeerPages()).isEqualTo(startPageCount);
  }

  private long countPeerPages() {
    return cluster.collectCounts().get("rowshard.server.map.peer.pages");
  }
}
