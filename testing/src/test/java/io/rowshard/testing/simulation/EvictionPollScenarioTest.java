package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.TableOptions;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Writes whose owner reaches no coordinator, and so never learns of its eviction from the map. */
@ForEachSeed
final class EvictionPollScenarioTest {
  private final Scenario scenario;

  EvictionPollScenarioTest(long seed) {
    scenario = new Scenario(seed);
  }

  /** The owner refuses increments of an overdue cell, and each client polls a random server. */
  @Test
  void writesThatAPartitionedOwnerRefusesFollowItsEviction() {
    Duration timeToLive = Duration.ofSeconds(2);
    scenario.simulation.await(
        scenario.getAdmin().alterTable(TABLE, new TableOptions(timeToLive, timeToLive)));
    scenario.save(createIncrement(100));
    Node owner = scenario.getOwner();
    for (Node coordinator : scenario.cluster.getCoordinators()) {
      scenario.network.block(coordinator.getMachine(), owner.getMachine());
      scenario.network.block(owner.getMachine(), coordinator.getMachine());
    }
    scenario.simulation.runFor(Duration.ofSeconds(5));

    var writes =
        IntStream.range(0, 30)
            .mapToObj(
                i ->
                    scenario
                        .addClient("writer-" + i, Duration.ofSeconds(30))
                        .write(createIncrement(1)))
            .toList();

    writes.forEach(
        write -> assertThat(scenario.simulation.await(write).getLong("count")).isBetween(1L, 30L));
  }
}
