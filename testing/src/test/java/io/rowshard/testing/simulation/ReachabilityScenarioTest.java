package io.rowshard.testing.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.proto.ElectionRequest;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** Real servers produce the counts for which {@code IsolationMonitorTest} expects a resignation. */
@ForEachSeed
final class ReachabilityScenarioTest {
  private final Scenario scenario;

  ReachabilityScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(4, ""));
  }

  @Test
  void standbyCountsAllServersIfHalfOfThemMissTheActiveCoordinator() {
    Node active = requireNonNull(scenario.cluster.findActiveCoordinator());
    for (Node server : scenario.cluster.getServers().subList(0, 2)) {
      scenario.network.block(server.getMachine(), active.getMachine());
      scenario.network.block(active.getMachine(), server.getMachine());
    }
    scenario.simulation.runFor(Duration.ofSeconds(10));

    for (int pollIndex = 0; pollIndex < 10; pollIndex++) {
      for (Node coordinator : scenario.cluster.getCoordinators()) {
        assertThat(countCallingServers(coordinator)).isEqualTo(coordinator.equals(active) ? 2 : 4);
      }
      scenario.simulation.runFor(Duration.ofSeconds(1));
    }
  }

  private int countCallingServers(Node coordinator) {
    return scenario
        .callElection(coordinator, ElectionRequest.getDefaultInstance())
        .getReachability()
        .getCallingServerCount();
  }
}
