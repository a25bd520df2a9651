package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.Mutation;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import io.rowshard.protocol.ClusterVersion;
import org.junit.jupiter.api.Test;

/** Idempotency keys store their event times from the finalization of an upgrade on. */
@ForEachSeed
final class EventTimeScenarioTest {
  private final Scenario scenario;
  private final long eventMillis;

  EventTimeScenarioTest(long seed) {
    scenario = new Scenario(seed, ClusterVersion.V1);
    eventMillis = scenario.observerProcess.getWallClockMillis();
  }

  @Test
  void onlyAKeyFromAfterFinalizationConflictsWithAnotherEventTime() {
    scenario.save(createEvent("before", eventMillis));
    assertThat(scenario.save(createEvent("before", eventMillis + 1)).isDuplicate()).isTrue();
    scenario.finalizeUpgrade();
    scenario.save(createEvent("after", eventMillis));
    scenario.crashOwner();

    WriteException failure =
        scenario.awaitFailure(scenario.client.write(createEvent("after", eventMillis + 1)));

    assertThat(failure.getCode()).isEqualTo(ErrorCode.KEY_CONFLICT);
    assertThat(failure.getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
    assertThat(scenario.save(createEvent("after", eventMillis)).isDuplicate()).isTrue();
    assertThat(scenario.save(createEvent("before", eventMillis + 1)).isDuplicate()).isTrue();
    assertThat(scenario.readRow().getLong("count")).isEqualTo(14);
  }

  private static Mutation createEvent(String key, long millis) {
    return createIncrement(7).idempotencyKey(toBytes(key), millis);
  }
}
