package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Failovers among five servers, beside four decommissioned ones. Durations are virtual. */
@ForEachSeed
final class DecommissionedServerScenarioTest {
  private final Scenario scenario;
  private final Simulation simulation;
  private final List<Node> decommissionedServers;

  DecommissionedServerScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
    decommissionedServers = Stream.generate(() -> scenario.cluster.addServer("")).limit(4).toList();
    simulation.runUntil(() -> decommissionedServers.stream().allMatch(scenario.cluster::isReady));
    for (Node server : decommissionedServers) {
      simulation.await(
          scenario.getAdmin().decommissionServer(SimulatedCluster.getClientAddress(server)));
    }
    simulation.runFor(Duration.ofSeconds(10));
  }

  @Test
  void ownerThatCrashesWithDecommissionedServersHasNoGracePeriod() {
    decommissionedServers.forEach(Node::kill);

    assertFailoverWithoutGracePeriod();
  }

  @Test
  void ownerThatCrashesAfterDecommissionedServersHasNoGracePeriod() {
    decommissionedServers.forEach(Node::kill);
    simulation.runFor(Duration.ofSeconds(12));

    assertFailoverWithoutGracePeriod();
  }

  private void assertFailoverWithoutGracePeriod() {
    Node owner = scenario.getOwner();
    owner.kill();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(scenario.getOwner()).isNotSameAs(owner);
    assertThat(scenario.readText("value")).isEqualTo("first");
  }
}
