package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static io.rowshard.testing.simulation.OpenBugSteps.startWrites;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Put;
import io.rowshard.client.internal.ClientCore;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Three servers whose marks briefly exceed their session pools of 26 KiB. Durations are virtual.
 */
@ForEachSeed
final class MarkShortageScenarioTest {
  private static final String TABLE = "loaded";
  private static final int SERVER_COUNT = 3;

  private final Scenario scenario;
  private final OpenBugSteps steps;
  private final List<byte[]> keys = createKeys(14 * SERVER_COUNT);

  MarkShortageScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(SERVER_COUNT, ""), 128 << 10);
    steps = new OpenBugSteps(scenario);
    steps.createTable(TABLE, keys);
  }

  @Test
  void spillsEndAfterAShortage() {
    List<ClientCore> writers =
        IntStream.range(0, 25)
            .mapToObj(index -> scenario.addClient("writer-" + index, Duration.ofSeconds(20)))
            .toList();
    savePuts(writers);
    // Their marks take 1.5 KiB in each range, and 82% of each pool.
    List<ClientCore> liveWriters = writers.subList(0, 13);
    for (int round = 0; round < 5; round++) {
      scenario.simulation.runFor(Duration.ofSeconds(10));
      savePuts(liveWriters);
    }
    long spillCount = scenario.getCount("server.session.spills");

    scenario.simulation.runFor(Duration.ofSeconds(10));
    savePuts(liveWriters);

    assertThat(scenario.getCount("server.session.spills")).isPositive().isEqualTo(spillCount);
    assertThat(scenario.getCount("coordinator.moves")).as("moves to equally full servers").isZero();
  }

  private void savePuts(List<ClientCore> writers) {
    steps.assertAllSucceed(
        writers.stream()
            .map(writer -> startWrites(writer, keys, key -> new Put(TABLE, key).add("v", key)))
            .flatMap(List::stream)
            .toList());
  }
}
