package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ClientConfig;
import io.rowshard.client.Put;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A rack is cut off and returns. A client's connection that has lost a frame meanwhile stays
 * silent, as it does for tens of seconds in TCP's backoff. Times are virtual.
 */
@ForEachSeed
final class StaleConnectionScenarioTest {
  private static final String TABLE = "loaded";
  private static final int RACK_SIZE = 3;
  private static final List<byte[]> KEYS = createKeys(3 * RACK_SIZE * 4);
  private static final int CLIENT_COUNT = 50;
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(300).dividedBy(CLIENT_COUNT);

  private final Scenario scenario;
  private final Simulation simulation;
  private final Random random;
  private final List<ClientCore> clients;
  private long maxLatencyNanos;

  StaleConnectionScenarioTest(long seed) {
    List<String> racks =
        IntStream.range(0, 3 * RACK_SIZE).mapToObj(index -> "r" + index / RACK_SIZE).toList();
    scenario = new Scenario(seed, racks, server -> {}, /* isBalancing= */ true);
    simulation = scenario.simulation;
    random = new Random(seed);
    new OpenBugSteps(scenario).createTable(TABLE, KEYS);
    clients = IntStream.range(0, CLIENT_COUNT).mapToObj(this::addClient).toList();
    runLoad(Duration.ofSeconds(10));
  }

  private ClientCore addClient(int index) {
    return SimulatedCluster.createClient(
        simulation.addMachine("client-" + index).startProcess(),
        scenario.cluster.getServers(),
        ClientConfig.builder().linger(Duration.ZERO),
        ClientTuning.defaults());
  }

  @Test
  void noWriteWaitsForATimeoutAfterTheReturn() {
    List<SimulatedMachine> rack =
        scenario.cluster.getServers().stream().limit(RACK_SIZE).map(Node::getMachine).toList();
    scenario.network.partition(rack);
    for (SimulatedMachine server : rack) {
      for (SimulatedMachine other : simulation.getMachines()) {
        if (other.getHost().startsWith("client-")) { // The filter sees only unblocked frames.
          scenario.network.unblock(server, other);
          scenario.network.unblock(other, server);
        }
      }
    }
    scenario.network.setFrameFilter(
        (source, target, content) ->
            rack.contains(source) == rack.contains(target)
                ? Verdict.DELIVER
                : Verdict.DISCARD_REST);
    runLoad(Duration.ofSeconds(15));
    scenario.network.setFrameFilter(null);
    scenario.network.heal();

    maxLatencyNanos = 0;
    runLoad(Duration.ofSeconds(25));

    assertThat(KEYS.stream().map(this::findOwnerHost))
        .containsAll(rack.stream().map(SimulatedMachine::getHost).toList());
    assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(Duration.ofMillis(500));
  }

  private String findOwnerHost(byte[] key) {
    CommittedMetadata metadata = scenario.cluster.getMetadata();
    return metadata.findOwnerHost(metadata.getRange(TABLE, key));
  }

  private void runLoad(Duration duration) {
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (long index = 0; index < duration.dividedBy(WRITE_INTERVAL); index++) {
      long startNanos = simulation.getNowNanos();
      Put put = new Put(TABLE, KEYS.get(random.nextInt(KEYS.size()))).add("value", new byte[1]);
      writes.add(
          clients
              .get(random.nextInt(CLIENT_COUNT))
              .write(put)
              .thenRun(
                  () ->
                      maxLatencyNanos =
                          Math.max(maxLatencyNanos, simulation.getNowNanos() - startNanos)));
      simulation.runFor(WRITE_INTERVAL);
    }
    writes.forEach(simulation::await);
  }
}
