package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static io.rowshard.testing.simulation.OpenBugSteps.listRunFileIds;
import static io.rowshard.testing.simulation.OpenBugSteps.startWrites;
import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Four servers whose marks exceed their session pools of 102 KiB. Durations are virtual. */
@ForEachSeed
final class MarkSpillScenarioTest {
  private static final String LOADED_TABLE = "loaded";
  private static final int SERVER_COUNT = 4;
  private static final Duration DELIVERY_TIMEOUT = Duration.ofMinutes(3);

  /** Their marks take 3 KiB in a range, and one more doubles that. */
  private static final int WRITER_COUNT = 48;

  private final Scenario scenario;
  private final Simulation simulation;
  private final OpenBugSteps steps;
  private final List<byte[]> keys = createKeys(40 * SERVER_COUNT);

  /**
   * An increment of 5 that is saved and acknowledged, so that only its mark detects a repetition.
   */
  private final byte[] savedRequest;

  MarkSpillScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(SERVER_COUNT, ""), 512 << 10);
    simulation = scenario.simulation;
    steps = new OpenBugSteps(scenario);
    steps.createTable(LOADED_TABLE, keys);
    List<ClientCore> writers =
        IntStream.range(0, WRITER_COUNT)
            .mapToObj(index -> scenario.addClient("writer-" + index, DELIVERY_TIMEOUT))
            .toList();
    savePuts(writers, TABLE, List.of(KEY));
    savedRequest = saveAndRecordIncrement();
    simulation.runFor(Duration.ofSeconds(3));
    savePuts(writers, LOADED_TABLE, keys);
    // The range of TABLE has the oldest log records, so it is spilled first.
    assertThat(scenario.getCount("server.session.spills")).isPositive();
  }

  @Test
  void spilledMarkDetectsADuplicate() {
    assertThat(simulation.await(scenario.deliverRequest(savedRequest)))
        .containsExactly(WriteOutcome.RETRY);
    assertRepetitionHasNoEffect();
  }

  @Test
  void spilledMarkSurvivesAPurge() {
    simulation.await(scenario.getAdmin().startPurge(TABLE));
    simulation.await(scenario.getAdmin().finishPurge(TABLE, progress -> {}));
    assertRepetitionHasNoEffect();
  }

  @Test
  void spilledMarksExpireWithoutTheirRunAndRaiseTheFloor() {
    simulation.runFor(Duration.ofSeconds(1));
    steps.deleteReplicas(listRunFileIds(scenario.getRange()));
    simulation.runFor(DELIVERY_TIMEOUT.plusSeconds(30));

    assertThat(simulation.await(scenario.deliverRequest(savedRequest)))
        .containsExactly(WriteOutcome.DENIED);
    scenario.save(Scenario.createPut("later"));
  }

  @Test
  void newClientIncrementsEveryRangeOnceAndCloses() {
    steps.assertAllSucceed(
        startWrites(
            scenario.observer, keys, key -> new Increment(LOADED_TABLE, key).add("count", 1)));
    simulation.await(scenario.observer.close(Scenario.DELIVERY_TIMEOUT));
    simulation.runFor(Duration.ofSeconds(1));
    scenario.crashOwner();

    assertThat(keys)
        .map(key -> scenario.client.get(LOADED_TABLE, key))
        .map(row -> simulation.await(row).orElseThrow().getLong("count"))
        .containsOnly(1L);
  }

  private void assertRepetitionHasNoEffect() {
    simulation.runFor(Duration.ofSeconds(1));
    List<WriteOutcome> outcomes = simulation.await(scenario.deliverRequest(savedRequest));
    assertThat(outcomes).containsExactly(WriteOutcome.UNKNOWN);
    assertThat(scenario.readRow().getLong("count")).isEqualTo(5);
  }

  private void savePuts(List<ClientCore> writers, String table, List<byte[]> rowKeys) {
    steps.assertAllSucceed(
        writers.stream()
            .map(writer -> startWrites(writer, rowKeys, key -> new Put(table, key).add("v", key)))
            .flatMap(List::stream)
            .toList());
  }

  private byte[] saveAndRecordIncrement() {
    List<byte[]> requests = scenario.interceptRequests();
    CompletableFuture<WriteResult> write = scenario.client.write(createIncrement(5));
    simulation.runUntil(() -> !requests.isEmpty());
    scenario.network.setFrameFilter(null);
    scenario.dropRepliesAndHeal();
    simulation.await(write);
    return requests.get(0);
  }
}
