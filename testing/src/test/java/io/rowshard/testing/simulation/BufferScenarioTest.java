package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Put;
import io.rowshard.client.WriteResult;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A client that several servers have stopped answering. */
@ForEachSeed
class BufferScenarioTest {
  private static final long DEFAULT_BUFFER_BYTES = 32 << 20;

  private final Scenario scenario;
  private final Simulation simulation;

  BufferScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
  }

  @Test
  void unreachableServersTogetherHoldHalfOfBuffer() {
    List<byte[]> keys = List.of(toBytes("a"), toBytes("b"), toBytes("c"), toBytes("d"));
    List<Node> servers = scenario.cluster.getServers();
    for (int i = 0; i < keys.size(); i++) {
      simulation.await(scenario.getAdmin().splitRange(TABLE, keys.get(i)));
      simulation.await(
          scenario
              .getAdmin()
              .moveRange(TABLE, keys.get(i), SimulatedCluster.getClientAddress(servers.get(i))));
      scenario.save(createPut(keys.get(i), 1));
    }
    servers
        .subList(1, keys.size())
        .forEach(server -> scenario.network.block(scenario.clientMachine, server.getMachine()));

    // The rows for the three unreachable servers would fill the buffer twice.
    List<CompletableFuture<WriteResult>> healthyWrites = new ArrayList<>();
    List<CompletableFuture<WriteResult>> stalledWrites = new ArrayList<>();
    for (int round = 0; round < 200; round++) {
      healthyWrites.add(scenario.client.write(createPut(keys.get(0), 100)));
      keys.subList(1, keys.size())
          .forEach(key -> stalledWrites.add(scenario.client.write(createPut(key, 110_000))));
      simulation.runFor(Duration.ofMillis(50));
      assertThat(scenario.client.whenWritable()).as("round %d", round).isCompleted();
    }

    assertThat(healthyWrites).allSatisfy(write -> assertThat(write).isCompleted());
    assertThat(stalledWrites).anyMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(scenario.client.getMetrics().getBufferedBytes())
        .isBetween(DEFAULT_BUFFER_BYTES / 4, DEFAULT_BUFFER_BYTES / 2);
  }

  private static Put createPut(byte[] key, int valueBytes) {
    return new Put(TABLE, key).add("value", new byte[valueBytes]);
  }
}
