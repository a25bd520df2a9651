package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The hosts withhold the servers' CPUs in pauses of 5 to 150 ms. Times are virtual. */
@ForEachSeed
final class CpuStealScenarioTest {
  private static final int LOAD_SECONDS = 60;

  /** A burst of four, one a second, and the doublings from 30 ms to the longest stall. */
  private static final int MAX_SWITCH_COUNT = 4 + LOAD_SECONDS + 4;

  private final Scenario scenario;

  CpuStealScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(9, ""));
  }

  @Test
  void stallsOfAllServersCauseFewSwitchesAndNoEviction() {
    List<Node> servers = scenario.cluster.getServers();
    servers.forEach(
        server ->
            server.getMachine().setCpuSteal(0.3, Duration.ofMillis(5), Duration.ofMillis(150)));
    ClientCore client = scenario.client;
    List<CompletableFuture<WriteResult>> writes = new ArrayList<>();

    for (int index = 0; index < LOAD_SECONDS * 50; index++) {
      writes.add(client.write(createIncrement(1)));
      scenario.simulation.runFor(Duration.ofMillis(20));
    }

    for (Node server : servers) {
      assertThat(server.getProcessCount("rowshard.segment.log.switches.late"))
          .as("the late switches of %s", server)
          .isLessThanOrEqualTo(MAX_SWITCH_COUNT);
    }
    assertThat(scenario.getCount("segment.log.switches.late")).isPositive();
    assertThat(scenario.getCount("coordinator.evictions")).isZero();
    writes.forEach(scenario.simulation::await);
    assertThat(scenario.readRow().getLong("count")).isEqualTo(writes.size());
  }
}
