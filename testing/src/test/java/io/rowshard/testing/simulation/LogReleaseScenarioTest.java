package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A log keeps no segment that no range needs. */
@ForEachSeed
final class LogReleaseScenarioTest {
  private final Scenario scenario;

  LogReleaseScenarioTest(long seed) {
    scenario = new Scenario(seed);
  }

  @Test
  void idleServerReleasesTheSegmentsOfADroppedTable() {
    for (int index = 0; index < 50; index++) {
      scenario.save(Scenario.createPut("value" + index));
    }
    scenario.simulation.runFor(Duration.ofSeconds(30));
    assertThat(scenario.cluster.getMetadata().countSealedSegments()).isPositive();

    scenario.simulation.await(scenario.getAdmin().dropTable(Scenario.TABLE));
    scenario.simulation.runFor(Duration.ofSeconds(5));

    assertThat(scenario.cluster.getMetadata().countSealedSegments()).isZero();
  }
}
