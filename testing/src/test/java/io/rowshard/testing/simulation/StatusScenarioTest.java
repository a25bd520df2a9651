package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.rowshard.node.http.StatusReport;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What {@code status} reports while writes fail. */
@ForEachSeed
class StatusScenarioTest {
  private final Scenario scenario;
  private final Simulation simulation;

  StatusScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(4, ""));
    simulation = scenario.simulation;
  }

  @Test
  void ownerWithoutFollowersReportsNoRateAndAnUnavailableRange() {
    scenario.save(createPut("saved"));
    List<Node> stoppedServers = listOtherServers().subList(0, 2);
    stoppedServers.forEach(server -> server.getMachine().cutPower());
    for (int i = 0; i < 300; i++) {
      var unused = scenario.client.write(createPut("pending"));
      simulation.runFor(Duration.ofMillis(20));
      if (i >= 30) {
        assertThat(getReport().rowsPerSecond()).isZero();
      }
    }

    StatusReport report = getReport();
    assertThat(report.unavailableRangeCount()).isEqualTo(report.rangeCount());
    assertThat(report.busiestRanges()).isEmpty();
    assertThat(report.servers())
        .filteredOn(server -> server.rangeCount() > 0)
        .singleElement()
        .satisfies(
            owner -> {
              assertThat(owner.state()).isEqualTo("stalled");
              assertThat(owner.maxWriteLatencyMillis()).isGreaterThan(5_000);
            });

    stoppedServers.forEach(Node::start);
    scenario.save(createPut("saved again"));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(getReport().unavailableRangeCount()).isZero();
  }

  @Test
  void clusterThatWasBrieflyFullIsDegraded() {
    List<Node> servers = listOtherServers().subList(0, 2);
    servers.forEach(server -> setCapacity(server, server.getMachine().getDisk().getUsedBytes()));
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(scenario.awaitFailure(scenario.client.write(createPut("refused"))))
        .hasMessageContaining("the cluster is full");
    assertThat(getReport().problems()).contains("the cluster is full, and writes fail");

    servers.forEach(server -> setCapacity(server, 1L << 40));
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(getReport().problems())
        .containsExactly(
            "the cluster is nearly full, and writes can fail", "2 of 4 servers disk recently full");

    simulation.runFor(Duration.ofSeconds(35));
    assertThat(getReport().problems()).isEmpty();
  }

  @Test
  void stopOfADrainedServerIsNoEviction() {
    Node drained = scenario.getOwner();
    simulation.await(scenario.getAdmin().drainServer(SimulatedCluster.getClientAddress(drained)));
    drained.getMachine().cutPower();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(getReport().problems()).contains("1 of 4 servers down");
    drained.start();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(scenario.getCount("coordinator.evictions")).isZero();

    scenario.getOwner().getMachine().cutPower();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(scenario.getCount("coordinator.evictions")).isOne();
  }

  @Test
  void clocksThatSteppedBackAreAProblemAlsoAfterARestart() {
    simulation.getMachines().forEach(machine -> machine.jumpWallClock(Duration.ofHours(-1)));
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(getReport().problems()).anyMatch(problem -> problem.startsWith("most clocks are"));

    for (Node node :
        Iterables.concat(scenario.cluster.getCoordinators(), scenario.cluster.getServers())) {
      node.getMachine().cutPower();
      node.start();
    }
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(getReport().problems()).anyMatch(problem -> problem.startsWith("most clocks are"));
  }

  private static void setCapacity(Node server, long capacityBytes) {
    server.getMachine().getDisk().setCapacityBytes(capacityBytes);
  }

  private List<Node> listOtherServers() {
    Node owner = scenario.getOwner();
    return scenario.cluster.getServers().stream().filter(server -> server != owner).toList();
  }

  private StatusReport getReport() {
    return StatusReport.create(simulation.await(scenario.getAdmin().getClusterStatus()));
  }
}
