package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.Methods;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** The first connections that an administrative call chooses are half-open. */
@ForEachSeed
final class HalfOpenConnectionScenarioTest {
  private static final int SERVER_COUNT = 12;
  private static final int HALF_OPEN_COUNT = 4;

  private final Scenario scenario;
  private final Simulation simulation;
  private int requestCount;

  HalfOpenConnectionScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(SERVER_COUNT, ""));
    simulation = scenario.simulation;
    simulation.await(scenario.getAdmin().getNodeMetrics()); // Connects to every server.
    scenario.network.setFrameFilter(
        (source, target, content) ->
            source == scenario.observerProcess.getMachine()
                    && Scenario.getMethodId(content) == Methods.ADMIN.id()
                    && ++requestCount <= HALF_OPEN_COUNT
                ? Verdict.DISCARD_REST
                : Verdict.DELIVER);
  }

  @Test
  void commandSucceedsWithinTheDeliveryTimeout() {
    simulation.await(scenario.getAdmin().dropTable(TABLE));

    assertThat(simulation.await(scenario.getAdmin().listTables())).isEmpty();
  }

  @Test
  void statusSucceedsWithinTheDeliveryTimeout() {
    assertThat(simulation.await(scenario.getAdmin().getClusterStatus()).getServersCount())
        .isEqualTo(SERVER_COUNT);
  }
}
