package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.storage.StorageConfig;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Keys of both cluster versions keep their answers through a split and a merge. */
@ForEachSeed
final class EventTimeMergeScenarioTest {
  private static final byte[] LOWER_KEY = toBytes("lower");
  private static final List<byte[]> ROW_KEYS = List.of(LOWER_KEY, KEY);

  private final Scenario scenario;
  private final long eventMillis;

  EventTimeMergeScenarioTest(long seed) {
    scenario =
        new Scenario(
            seed,
            Collections.nCopies(5, ""),
            server ->
                server
                    .splitRowsPerSecond(8)
                    .storage(StorageConfig.builder(1 << 20).idleMillis(600_000).build())
                    .mergeIdleMillis(1_000),
            /* isBalancing= */ true,
            ClusterVersion.V1);
    eventMillis = scenario.observerProcess.getWallClockMillis();
  }

  @Test
  void replaysHaveNoEffect() {
    ROW_KEYS.forEach(rowKey -> scenario.save(createEvent(rowKey, "before", eventMillis)));
    scenario.finalizeUpgrade();
    ROW_KEYS.forEach(rowKey -> scenario.save(createEvent(rowKey, "after", eventMillis)));
    scenario.splitByLoad(new Put(TABLE, LOWER_KEY).add("value", KEY));
    scenario.cluster.waitUntilAbsent(
        () -> scenario.cluster.getMetadata().getRanges().size() == 1 ? null : "two ranges remain",
        Duration.ofMinutes(15));
    scenario.simulation.await(scenario.getAdmin().flushTable(TABLE));

    for (byte[] rowKey : ROW_KEYS) {
      for (String key : List.of("before", "after")) {
        assertIsDuplicate(createEvent(rowKey, key, eventMillis));
        assertIsDuplicate(createEvent(rowKey, key, eventMillis).idempotencyKey(toBytes(key)));
        Increment otherEvent = createEvent(rowKey, key, eventMillis + 1);
        assertThat(scenario.awaitFailure(scenario.client.write(otherEvent)).getCode())
            .isEqualTo(ErrorCode.KEY_CONFLICT);
      }
    }
    assertThat(scenario.readRow().getLong("count")).isEqualTo(2);
  }

  private void assertIsDuplicate(Increment event) {
    assertThat(scenario.save(event).isDuplicate()).isTrue();
  }

  private static Increment createEvent(byte[] rowKey, String key, long millis) {
    return new Increment(TABLE, rowKey).add("count", 1).idempotencyKey(toBytes(key), millis);
  }
}
