package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Increment;
import io.rowshard.client.WriteResult;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A store that closes between two steps of a queued task. */
@ForEachSeed
class StoreClosureScenarioTest {
  private static final int COUNTER_COUNT = 2_000;

  private final Scenario scenario;

  StoreClosureScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(5, ""), 512 << 20);
  }

  @Test
  void dropDuringALoadOfColdCountersStopsNoServer() {
    incrementCounters().forEach(scenario.simulation::await);
    scenario.simulation.await(scenario.startMove(scenario.findOtherServer()));
    scenario.save(Scenario.createPut("locates the owner"));
    Node owner = scenario.getOwner();
    owner.getMachine().setExtraTaskDelay(Duration.ofMillis(400));
    long parkCount = scenario.getCount("server.write.parks");
    List<CompletableFuture<WriteResult>> writes = incrementCounters();
    scenario.simulation.runUntil(() -> scenario.getCount("server.write.parks") > parkCount);

    scenario.simulation.await(scenario.getAdmin().dropTable(TABLE));

    scenario.simulation.runUntil(() -> writes.stream().allMatch(CompletableFuture::isDone));
    scenario.simulation.runFor(Duration.ofSeconds(5));
    assertThat(owner.isRunning()).isTrue();
  }

  /** The keys are long, so that the read-ahead of one batch takes several steps. */
  private List<CompletableFuture<WriteResult>> incrementCounters() {
    return IntStream.range(0, COUNTER_COUNT)
        .mapToObj(index -> Scenario.toBytes("%0500d".formatted(index)))
        .map(key -> scenario.client.write(new Increment(TABLE, key).add("count", 1)))
        .toList();
  }
}
