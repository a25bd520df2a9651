package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.createAppend;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts of a cluster without its range's owner. Durations are virtual. */
@ForEachSeed
class CleanStopScenarioTest {
  private final Scenario scenario;
  private final SimulatedCluster cluster;
  private final Node owner;
  private final List<Node> otherServers;

  CleanStopScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(7, ""));
    cluster = scenario.cluster;
    owner = scenario.getOwner();
    otherServers = cluster.getServers().stream().filter(server -> server != owner).toList();
    scenario.save(createAppend("a"));
    cluster.getCoordinators().forEach(Node::kill);
  }

  /** The owner may stop after all its followers, when its log can commit nothing. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1_000})
  void missingMachineNeedsNoOperator(int intervalMillis) {
    for (Node server : otherServers) {
      cluster.stopServer(server, Duration.ZERO);
      scenario.simulation.runFor(Duration.ofMillis(intervalMillis));
    }
    stopAndCutPower(List.of(owner));

    startWithoutOwner();

    assertRangeIsRecovered();
  }

  @Test
  void finalRecordsOutlastAnotherStopAndACrash() {
    stopAndCutPower(cluster.getServers());
    otherServers.forEach(Node::start);
    scenario.simulation.runFor(Duration.ofSeconds(1));
    stopAndCutPower(otherServers);
    otherServers.forEach(Node::start);
    stopAndCutPower(List.of());

    startWithoutOwner();

    assertRangeIsRecovered();
  }

  @Test
  void damagedFinalRecordsAreNoEvidence() {
    stopAndCutPower(cluster.getServers());
    otherServers.forEach(server -> server.getMachine().getDisk().flipBit("final-records", 4));

    startWithoutOwner();
    scenario.simulation.runFor(Duration.ofSeconds(60));

    assertThat(cluster.getMetadata().isOpen(scenario.getRange())).isFalse();
    owner.start();
    assertRangeIsRecovered();
  }

  private void stopAndCutPower(List<Node> stoppingServers) {
    stoppingServers.forEach(server -> cluster.stopServer(server, Duration.ZERO));
    scenario.simulation.runFor(Duration.ofSeconds(1));
    cluster.getNodes().forEach(node -> node.getMachine().cutPower());
  }

  private void startWithoutOwner() {
    cluster.getCoordinators().forEach(Node::start);
    otherServers.forEach(Node::start);
  }

  private void assertRangeIsRecovered() {
    scenario.save(createAppend("b"));
    assertThat(scenario.readText("list")).isEqualTo("ab");
  }
}
