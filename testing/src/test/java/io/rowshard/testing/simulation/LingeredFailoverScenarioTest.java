package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ClientConfig;
import io.rowshard.client.Put;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Clients write 50 rows a second with a linger, over round trips of 3 ms. Times are virtual. */
@ForEachSeed
final class LingeredFailoverScenarioTest {
  private static final String TABLE = "loaded";
  private static final List<byte[]> KEYS = createKeys(100);
  private static final Duration LINGER = Duration.ofMillis(200);
  private static final int CLIENT_COUNT = 100;
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(20).dividedBy(CLIENT_COUNT);

  /**
   * The longest gap between a client's replies, or its timer for a late one, and six round trips.
   */
  private static final Duration MAX_DELAY = Duration.ofMillis(250);

  private final Scenario scenario;
  private final Simulation simulation;
  private final Random random;
  private final List<ClientCore> clients;
  private final List<CompletableFuture<?>> writes = new ArrayList<>();
  private long lastOverdueNanos;
  private long evictionNanos;

  LingeredFailoverScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(20, ""), 256 << 20);
    simulation = scenario.simulation;
    random = new Random(seed);
    new OpenBugSteps(scenario).createTable(TABLE, KEYS);
    scenario.network.setLatency(Duration.ofMillis(1), Duration.ofMillis(2));
    clients = IntStream.range(0, CLIENT_COUNT).mapToObj(this::addClient).toList();
    simulation.runFor(Duration.ofMinutes(1));
  }

  private ClientCore addClient(int index) {
    return SimulatedCluster.createClient(
        simulation.addMachine("client-" + index).startProcess(),
        scenario.cluster.getServers(),
        ClientConfig.builder().linger(LINGER),
        ClientTuning.defaults());
  }

  @Test
  void putsResumeSoonAfterTheEviction() {
    runLoad(Duration.ofSeconds(2));
    scenario.getOwner().getMachine().cutPower();
    runLoad(Duration.ofSeconds(2));
    writes.forEach(simulation::await);

    assertThat(evictionNanos).isPositive();
    assertThat(Duration.ofNanos(lastOverdueNanos - evictionNanos))
        .isPositive()
        .isLessThan(MAX_DELAY);
  }

  private void runLoad(Duration duration) {
    for (long index = 0; index < duration.dividedBy(WRITE_INTERVAL); index++) {
      long dueNanos = simulation.getNowNanos() + 2 * LINGER.toNanos();
      Put put = new Put(TABLE, KEYS.get(random.nextInt(KEYS.size()))).add("value", new byte[1]);
      writes.add(
          clients
              .get(random.nextInt(CLIENT_COUNT))
              .write(put)
              .thenRun(
                  () -> {
                    if (simulation.getNowNanos() > dueNanos) {
                      lastOverdueNanos = simulation.getNowNanos();
                    }
                  }));
      simulation.runFor(WRITE_INTERVAL);
      if (evictionNanos == 0 && scenario.getCount("coordinator.evictions") > 0) {
        evictionNanos = simulation.getNowNanos();
      }
    }
  }
}
