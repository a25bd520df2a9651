package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ClientConfig;
import io.rowshard.client.Row;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A client whose requests time out before it considers their server late. */
@ForEachSeed
final class ShortTimeoutScenarioTest {
  private final Scenario scenario;

  ShortTimeoutScenarioTest(long seed) {
    scenario = new Scenario(seed);
  }

  @Test
  void readerFindsTheSuccessorOfAPausedOwner() {
    ClientCore reader =
        SimulatedCluster.createClient(
            scenario.simulation.addMachine("reader").startProcess(),
            scenario.cluster.getServers(),
            ClientConfig.builder().deliveryTimeout(Duration.ofSeconds(1)),
            ClientTuning.defaults().toBuilder()
                .lateNanos(Duration.ofMillis(500).toNanos())
                .build());
    scenario.simulation.await(reader.get(TABLE, KEY));
    Node owner = scenario.getOwner();
    owner.getMachine().findProcess().pause();
    scenario.awaitOwnerOtherThan(owner);

    List<CompletableFuture<Optional<Row>>> reads =
        Stream.generate(() -> reader.get(TABLE, KEY)).limit(10).toList();

    reads.forEach(read -> assertThat(scenario.simulation.await(read)).isPresent());
  }
}
