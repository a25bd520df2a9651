package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.Methods;
import io.rowshard.segment.SegmentConfig;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A map update that is too large for the coordinator to send to every server itself. */
class MapDistributionScenarioTest {
  private static final String TABLE = "table";
  private static final int SERVER_COUNT = 100;
  private static final int RANGE_COUNT = 2_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new SimulatedCluster.Settings(
              coordinator -> coordinator.mapBytesPerSecond(1 << 10),
              server -> server.segment(SegmentConfig.builder().segmentBytes(64 << 10).build())));

  MapDistributionScenarioTest() {
    for (int index = 0; index < SERVER_COUNT; index++) {
      cluster.addServer("");
    }
    cluster.waitUntilAbsent(cluster::findUnavailability, Duration.ofSeconds(10));
    simulation.runFor(Duration.ofSeconds(3));
  }

  @Test
  void noNodeSendsItToMoreThanAQuarterOfTheServers() {
    List<Node> nodes = cluster.getNodes();
    long[] startBytes =
        nodes.stream().mapToLong(MapDistributionScenarioTest::getSentBytes).toArray();
    long startPageCount = countPeerPages();

    createTable();

    long updateBytes = 25L * RANGE_COUNT;
    for (int index = 0; index < nodes.size(); index++) {
      assertThat(getSentBytes(nodes.get(index)) - startBytes[index])
          .as("bytes sent by %s", nodes.get(index))
          .isLessThan(updateBytes * SERVER_COUNT / 4);
    }
    assertThat(countPeerPages() - startPageCount).isGreaterThan(SERVER_COUNT * 3 / 4);
  }

  @ParameterizedTest
  @EnumSource(names = {"RESET", "DISCARD_REST"})
  void coordinatorSendsItIfNoPeerDoes(Verdict verdict) {
    simulation
        .getNetwork()
        .setFrameFilter(
            (source, target, content) ->
                Scenario.getMethodId(content) == Methods.FETCH_MAP.id()
                    ? verdict
                    : Verdict.DELIVER);
    long startPageCount = countPeerPages();

    createTable();

    assertThat(countPeerPages()).isEqualTo(startPageCount);
    assertThat(cluster.findUnavailability()).isNull();
  }

  /** Returns when every range is open, which requires every server to have the map. */
  private void createTable() {
    simulation.await(
        new Administrator(cluster, "administrator").createTable(TABLE, RANGE_COUNT),
        Duration.ofSeconds(10));
  }

  private long countPeerPages() {
    return cluster.collectCounts().get("rowshard.server.map.peer.pages");
  }

  private static long getSentBytes(Node node) {
    return node.getMachine().getTraffic().getSentBytes();
  }
}
