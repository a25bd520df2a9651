package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.rowshard.client.Delete;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowPage;
import io.rowshard.client.WriteResult;
import io.rowshard.simulator.Simulation;
import io.rowshard.storage.StorageConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Interrupts a merge of unflushed ranges, while a client with the old routes writes to both. */
@Execution(CONCURRENT)
class InterruptedMergeScenarioTest {
  private static final byte[] LOWER_KEY = toBytes("lower");
  private static final byte[] DELETED_KEY = toBytes("deleted");
  private static final byte[] UNBOUNDED = new byte[0];
  private static final List<byte[]> KEYS = List.of(LOWER_KEY, KEY);

  private enum Fault {
    OWNER_POWER_LOSS,
    OWNER_POWER_LOSS_WITH_UNKNOWN_COMMITS,
    OWNER_PARTITION,
    COORDINATOR_FAILOVER,
    CLUSTER_POWER_LOSS
  }

  private final Scenario scenario =
      new Scenario(
          1,
          Collections.nCopies(5, ""),
          server ->
              server
                  .splitRowsPerSecond(8)
                  .storage(StorageConfig.builder(1 << 20).idleMillis(600_000).build())
                  .mergeIdleMillis(1_000),
          /* isBalancing= */ true);
  private final Simulation simulation = scenario.simulation;
  private final SimulatedCluster cluster = scenario.cluster;

  /** The delays span the flushes, the checkpoint, the commit and the open. */
  static Stream<Arguments> listFaultsAndDelays() {
    return Arrays.stream(Fault.values())
        .flatMap(fault -> IntStream.range(0, 8).mapToObj(step -> Arguments.of(fault, 3 * step)));
  }

  @ParameterizedTest
  @MethodSource("listFaultsAndDelays")
  void noWriteIsLostOrRepeated(Fault fault, int delayMillis) {
    scenario.save(new Put(TABLE, DELETED_KEY).add("value", KEY));
    scenario.splitByLoad(new Put(TABLE, LOWER_KEY).add("value", KEY));
    simulation.runFor(Duration.ofSeconds(10)); // The balancer separates the ranges.
    scenario.save(new Delete(TABLE, DELETED_KEY));
    KEYS.forEach(key -> scenario.save(createIncrement(key).idempotencyKey(KEY)));
    scenario.awaitMergeStart();

    List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      writes.add(scenario.client.write(createIncrement(KEYS.get(index % 2))));
    }
    injectFault(fault, Duration.ofMillis(delayMillis));

    for (int index = 0; index < writes.size(); index++) {
      assertThat(simulation.await(writes.get(index)).getLong("count")).isEqualTo(2 + index / 2);
    }
    cluster.waitUntilAbsent(
        () -> cluster.getMetadata().getRanges().size() == 1 ? null : "two ranges remain",
        Duration.ofMinutes(15));
    scenario.readRow(); // After a restart of all nodes, the recovery needs the owner.
    scenario.crashOwner();
    for (byte[] key : KEYS) {
      assertThat(scenario.save(createIncrement(key).idempotencyKey(KEY)).isDuplicate()).isTrue();
      assertThat(scenario.save(createIncrement(key)).getLong("count")).isEqualTo(5);
    }
    RowPage page = simulation.await(scenario.client.scanPage(TABLE, UNBOUNDED, UNBOUNDED, 10));
    assertThat(page.rows()).map(Row::getKey).containsExactly(LOWER_KEY, KEY);
  }

  private void injectFault(Fault fault, Duration delay) {
    Node owner = scenario.getOwner();
    cluster
        .getStore()
        .setFailureProbability(fault == Fault.OWNER_POWER_LOSS_WITH_UNKNOWN_COMMITS ? 1 : 0);
    simulation.runFor(delay);
    switch (fault) {
      case OWNER_POWER_LOSS, OWNER_POWER_LOSS_WITH_UNKNOWN_COMMITS -> owner.getMachine().cutPower();
      case OWNER_PARTITION ->
          cluster
              .getCoordinators()
              .forEach(node -> scenario.network.block(node.getMachine(), owner.getMachine()));
      case COORDINATOR_FAILOVER -> cluster.getStore().expireTerm();
      case CLUSTER_POWER_LOSS -> cluster.getNodes().forEach(node -> node.getMachine().cutPower());
    }
    cluster.getStore().setFailureProbability(0);
    simulation.runFor(Duration.ofSeconds(6));
    scenario.network.heal();
    cluster.getNodes().stream().filter(node -> !node.isRunning()).forEach(Node::start);
  }

  private static Increment createIncrement(byte[] key) {
    return new Increment(TABLE, key).add("count", 1);
  }
}
