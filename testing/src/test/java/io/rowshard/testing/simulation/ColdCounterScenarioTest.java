package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;

import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.WriteResult;
import io.rowshard.segment.SegmentConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A writer that respects backpressure replays counters that are only on busy disks. */
@ForEachSeed
final class ColdCounterScenarioTest {
  private final Scenario scenario;
  private final OpenBugSteps steps;

  ColdCounterScenarioTest(long seed) {
    SegmentConfig segment = SegmentConfig.builder().segmentBytes(4 << 20).build();
    scenario =
        new Scenario(
            seed,
            Collections.nCopies(3, ""),
            server -> server.memoryBytes(256 << 20).segment(segment));
    steps = new OpenBugSteps(scenario);
  }

  @Test
  @ExpectedToFail(
      value =
          "With FAIL_STALLED, the buffer admits more increments than a server loads in the timeout",
      withExceptions = MultipleFailuresError.class)
  void replayWaitsInsteadOfTimingOut() {
    List<byte[]> keys = new ArrayList<>(createKeys(20_000));
    steps.saveRows(
        keys,
        key ->
            new Put(TABLE, key)
                .add("count", new byte[8])
                .add("value", steps.createRandomBytes(500)));
    scenario.flushTable();
    scenario
        .cluster
        .getServers()
        .forEach(server -> server.getMachine().getDisk().setExtraLatency(Duration.ofMillis(120)));
    Collections.shuffle(keys, new Random(scenario.simulation.getSeed()));

    List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
    for (byte[] key : keys) {
      scenario.simulation.await(scenario.client.whenWritable());
      writes.add(
          scenario.client.write(new Increment(TABLE, key).add("count", 1).idempotencyKey(KEY)));
    }

    scenario.simulation.await(writes.get(keys.size() / 10)); // The server makes progress.
    steps.assertAllSucceedSoftly(writes, "exceeded delivery_timeout_ms");
  }
}
