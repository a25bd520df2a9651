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

/** Idempotency keys store their event times before and after the finalization of an upgrade. */
@ForEachSeed
final class EventTimeScenarioTest {
  private final Scenario scenario;
  private final long eventMillis;

  EventTimeScenarioTest(long seed) {
    scenario = new Scenario(seed, ClusterVersion.V1);
    eventMillis = scenario.observerProcess.getWallClockMillis();
  }

  @Test
  void keysOfBothClusterVersionsConflictWithAnotherEventTime() {
    scenario.save(createEvent("before", eventMillis));
    assertConflictsWithAnotherEventTime("before");
    scenario.finalizeUpgrade();
    scenario.save(createEvent("after", eventMillis));
    scenario.crashOwner();

    assertConflictsWithAnotherEventTime("after");
    assertConflictsWithAnotherEventTime("before");
    assertThat(scenario.readRow().getLong("count")).isEqualTo(14);
  }

  private void assertConflictsWithAnotherEventTime(String key) {
    WriteException failure =
        scenario.awaitFailure(scenario.client.write(createEvent(key, eventMillis + 1)));

    assertThat(failure.getCode()).isEqualTo(ErrorCode.KEY_CONFLICT);
    assertThat(failure.getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
    assertThat(scenario.save(createEvent(key, eventMillis)).isDuplicate()).isTrue();
  }

  private static Mutation createEvent(String key, long millis) {
    return createIncrement(7).idempotencyKey(toBytes(key), millis);
  }
}
