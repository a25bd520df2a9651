package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKey;
import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.client.Put;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One of three racks returns while the others carry its load. Durations are virtual. */
@ForEachSeed
final class RackReturnScenarioTest {
  private static final String TABLE = "loaded";
  private static final List<byte[]> START_KEYS = createKeys(120);
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(10);

  private final Scenario scenario;
  private final Simulation simulation;
  private final OpenBugSteps steps;
  private final List<Node> rack;
  private int writeCount;

  RackReturnScenarioTest(long seed) {
    scenario =
        new Scenario(
            seed,
            List.of("a", "a", "b", "b", "c", "c"),
            server -> server.memoryBytes(64 << 20).maxLogBytes(1 << 20));
    simulation = scenario.simulation;
    steps = new OpenBugSteps(scenario);
    steps.createTable(TABLE, START_KEYS);
    rack = scenario.cluster.getServers().subList(4, 6);
    rack.forEach(server -> server.getMachine().cutPower());
    runLoad(ofSeconds(30));
  }

  @Test
  void repairsThatOnlyAddTheRackHardlyDelayWrites() {
    for (Node server : scenario.cluster.getServers()) {
      server.getMachine().setReceiveCost(Duration.ofNanos(100_000), Duration.ofNanos(1_500));
    }
    Duration usualLatency = runLoad(ofSeconds(10));

    rack.forEach(Node::start);

    assertThat(runLoad(ofSeconds(15))).isLessThan(usualLatency.multipliedBy(2));
    simulation.runFor(ofSeconds(60));
    assertThat(scenario.cluster.getMetadata().findMisplacedFiles().fileIds()).isEmpty();
  }

  /** Writes new rows to the ranges in turn, and returns the longest latency. */
  @CanIgnoreReturnValue
  private Duration runLoad(Duration duration) {
    List<CompletableFuture<Duration>> latencies = new ArrayList<>();
    for (int index = 0; index < duration.dividedBy(WRITE_INTERVAL); index++) {
      byte[] key =
          Bytes.concat(START_KEYS.get(writeCount % START_KEYS.size()), createKey(writeCount++));
      long startNanos = simulation.getNowNanos();
      latencies.add(
          scenario
              .client
              .write(new Put(TABLE, key).add("value", steps.createRandomBytes(2_000)))
              .thenApply(result -> Duration.ofNanos(simulation.getNowNanos() - startNanos)));
      simulation.runFor(WRITE_INTERVAL);
    }
    return latencies.stream().map(simulation::await).max(Duration::compareTo).orElseThrow();
  }
}
