package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static io.rowshard.testing.simulation.OpenBugSteps.startWrites;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.Append;
import io.rowshard.client.Increment;
import io.rowshard.client.WriteResult;
import io.rowshard.segment.SegmentConfig;
import io.rowshard.simulator.Simulation;
import io.rowshard.storage.StorageConfig;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Appends to large cells, which a server loads one at a time, while the runs of other ranges are
 * unreachable. Durations are virtual.
 */
@ForEachSeed
final class UnreachableRunScenarioTest {
  private static final String BLOCKED_TABLE = "blocked";
  private static final int CELL_BYTES = 300 << 10;
  private static final List<byte[]> BLOCKED_KEYS = createKeys(12);
  private static final List<byte[]> HEALTHY_KEYS = createKeys(5);

  private final Scenario scenario;
  private final Simulation simulation;
  private final OpenBugSteps steps;

  UnreachableRunScenarioTest(long seed) {
    scenario =
        new Scenario(
            seed,
            Collections.nCopies(3, ""),
            server ->
                server
                    .memoryBytes(1536 << 20)
                    .storage(StorageConfig.forMemory(128 << 20))
                    .segment(SegmentConfig.builder().segmentBytes(1 << 20).build()));
    simulation = scenario.simulation;
    steps = new OpenBugSteps(scenario);
  }

  @Test
  void largeAppendsAreNotDelayedAfterTheFirstTimeout() {
    verifyHealthyAppends(Duration.ofSeconds(7));
  }

  @Test
  void largeAppendsAreNotDelayedBeforeTheFirstTimeout() {
    verifyHealthyAppends(Duration.ofMillis(500));
  }

  private void verifyHealthyAppends(Duration delay) {
    pauseHoldersOfBlockedTable();
    steps.saveRandomRows(TABLE, HEALTHY_KEYS, CELL_BYTES);
    scenario.flushTable();
    List<CompletableFuture<WriteResult>> blockedAppends =
        startWrites(scenario.client, BLOCKED_KEYS, key -> createAppend(BLOCKED_TABLE, key));
    simulation.runFor(delay);
    assertThat(blockedAppends).noneMatch(CompletableFuture::isDone);

    for (byte[] key : HEALTHY_KEYS) {
      Duration latency = steps.measureLatency(createAppend(TABLE, key));
      assertSoftly(softly -> softly.assertThat(latency).isLessThan(Duration.ofSeconds(1)));
      simulation.runFor(Duration.ofSeconds(3));
    }
  }

  private void pauseHoldersOfBlockedTable() {
    simulation.await(scenario.getAdmin().dropTable(TABLE));
    steps.createTable(BLOCKED_TABLE, BLOCKED_KEYS);
    steps.saveRandomRows(BLOCKED_TABLE, BLOCKED_KEYS, CELL_BYTES);
    simulation.await(scenario.getAdmin().flushTable(BLOCKED_TABLE));
    List<Node> holders = scenario.cluster.getServers();
    for (int index = 0; index < 4; index++) {
      scenario.cluster.addServer("");
    }
    simulation.runUntil(
        () -> scenario.cluster.getServers().stream().allMatch(scenario.cluster::isReady));
    for (Node holder : holders) {
      simulation.await(scenario.getAdmin().drainServer(SimulatedCluster.getClientAddress(holder)));
    }
    simulation.await(scenario.getAdmin().createTable(TABLE, List.of()));
    // The new owners cache the indexes, so the first read that blocks is that of a large cell.
    steps.saveRows(BLOCKED_KEYS, key -> new Increment(BLOCKED_TABLE, key).add("count", 1));
    // Both clients learn the addresses of the new servers.
    scenario.save(Scenario.createPut("first"));
    simulation.await(scenario.observer.write(Scenario.createPut("second")));
    simulation.runFor(Duration.ofSeconds(10)); // The background reads of the runs' samples end.
    holders.forEach(holder -> holder.getMachine().findProcess().pause());
    simulation.runFor(Duration.ofSeconds(10));
  }

  private static Append createAppend(String table, byte[] key) {
    return new Append(table, key).add("value", new byte[1]);
  }
}
