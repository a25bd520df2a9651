package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.DELIVERY_TIMEOUT;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An owner with a faulty disk keeps answering its clients, but stores no newer map. */
@ForEachSeed
final class DiskFailoverScenarioTest {
  private final Scenario scenario;
  private final Simulation simulation;

  DiskFailoverScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
  }

  /** Each client polls a random server, and the former owner holds a poll for 2 s. */
  @ParameterizedTest
  @EnumSource(names = {"FAILED_DISK", "HUNG_DISK"})
  void everyClientFindsTheNextOwnerWithin3Seconds(LastingFault fault) {
    List<ClientCore> clients =
        IntStream.range(0, 30)
            .mapToObj(index -> scenario.addClient("writer-" + index, DELIVERY_TIMEOUT))
            .toList();
    clients.forEach(client -> simulation.await(client.write(createIncrement(1))));
    Node owner = scenario.getOwner();
    Runnable unusedRepair = fault.inject(scenario.cluster, owner);

    List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
    for (ClientCore client : clients) {
      simulation.runFor(Duration.ofMillis(100));
      writes.add(client.write(createIncrement(1)));
    }
    scenario.awaitOwnerOtherThan(owner);
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(writes).allSatisfy(write -> assertThat(write).isCompleted());
    assertThat(scenario.readRow().getLong("count")).isEqualTo(2L * clients.size());
  }
}
