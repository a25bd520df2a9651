package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ErrorCode;
import io.rowshard.protocol.ClusterVersion;
import org.junit.jupiter.api.Test;

/** Event times in a cluster of release 0.2.0 that is not finalized. */
final class Version1EventTimeScenarioTest {
  @Test
  void keyWithAnotherEventTimeIsAConflict() {
    Scenario scenario = new Scenario(1, ClusterVersion.V1);
    long nowMillis = scenario.observerProcess.getWallClockMillis();
    scenario.save(createIncrement(7).idempotencyKey(KEY, nowMillis - 1_000));

    var reuse = scenario.client.write(createIncrement(7).idempotencyKey(KEY, nowMillis));

    assertThat(scenario.awaitFailure(reuse).getCode()).isEqualTo(ErrorCode.KEY_CONFLICT);
  }
}
