package io.rowshard.testing.simulation;

import static io.rowshard.testing.history.SecretSearch.createSecret;
import static io.rowshard.testing.simulation.OpenBugSteps.listRunFileIds;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Delete;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.Quota;
import io.rowshard.client.Row;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Other mechanisms overlap a split into 30 to 64 parts. Durations are virtual. */
@ForEachSeed
final class MaximalSplitScenarioTest {
  private static final int MIN_PART_COUNT = 30;
  private static final int SPLIT_ROWS_PER_SECOND = 10;
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(500);
  private static final List<byte[]> KEYS =
      IntStream.range(100, 356).mapToObj(index -> toBytes("key" + index)).toList();

  private final Scenario scenario;
  private final Simulation simulation;
  private final AsyncAdmin admin;
  private final Random random;
  private final List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
  private boolean isLoadRunning = true;
  private int roundCount;

  MaximalSplitScenarioTest(long seed) {
    scenario =
        new Scenario(
            seed,
            Collections.nCopies(6, ""),
            server -> server.splitRowsPerSecond(SPLIT_ROWS_PER_SECOND),
            /* isBalancing= */ true);
    simulation = scenario.simulation;
    admin = scenario.getAdmin();
    random = new Random(seed);
  }

  private void startLoad(int writerCount) {
    writeRounds(
        IntStream.range(0, writerCount)
            .mapToObj(index -> scenario.addClient("writer" + index, Duration.ofMinutes(2)))
            .toList());
  }

  private void writeRounds(List<ClientCore> writers) {
    if (isLoadRunning) {
      roundCount++;
      for (byte[] key : KEYS) {
        ClientCore writer = writers.get(random.nextInt(writers.size()));
        writes.add(writer.write(new Increment(TABLE, key).add("rounds", 1)));
      }
      simulation.schedule(ROUND_INTERVAL, () -> writeRounds(writers));
    }
  }

  private List<RangeRecord> listParts() {
    CommittedMetadata metadata = scenario.cluster.getMetadata();
    return metadata.getRanges().stream()
        .filter(range -> metadata.getTableName(range).equals(TABLE))
        .toList();
  }

  private void awaitSplit() {
    simulation.runUntil(() -> listParts().size() > 1);
    assertThat(listParts()).hasSizeGreaterThanOrEqualTo(MIN_PART_COUNT);
  }

  private Row readRow(byte[] key) {
    return simulation.await(scenario.observer.get(TABLE, key)).orElseThrow();
  }

  private void finishLoad() {
    isLoadRunning = false;
    writes.forEach(simulation::await);
    KEYS.forEach(key -> assertThat(readRow(key).getLong("rounds")).isEqualTo(roundCount));
  }

  private void restartRandomNode() {
    List<Node> nodes = scenario.cluster.getNodes();
    Node node = nodes.get(random.nextInt(nodes.size()));
    node.getMachine().cutPower();
    simulation.runFor(Duration.ofMillis(random.nextInt(3_000)));
    node.start();
  }

  @Test
  void purgeThatStartsAroundTheSplitRemovesDeletedRows() {
    List<byte[]> deletedKeys =
        IntStream.range(0, 4).mapToObj(index -> toBytes("key" + (130 + 60 * index) + "-")).toList();
    deletedKeys.forEach(key -> scenario.save(new Put(TABLE, key).add("value", createSecret(1))));
    scenario.flushTable();
    deletedKeys.forEach(key -> scenario.save(new Delete(TABLE, key)));
    assertThat(scenario.cluster.findSecrets().values()).isNotEmpty();
    startLoad(1);
    simulation.runFor(Duration.ofMillis(2_000 + random.nextInt(2_500)));

    simulation.await(admin.startPurge(TABLE));
    simulation.await(admin.finishPurge(TABLE, progress -> {}));

    assertThat(scenario.cluster.findSecrets().values()).isEmpty();
    awaitSplit();
    finishLoad();
  }

  @Test
  void lossOfTheSharedRunsCountsNoRetryTwice() {
    scenario.blockReplies();
    List<CompletableFuture<WriteResult>> unanswered =
        KEYS.stream()
            .map(key -> scenario.client.write(new Increment(TABLE, key).add("retried", 1)))
            .toList();
    startLoad(1);
    awaitSplit();
    isLoadRunning = false;
    Set<Long> sharedFileIds = listRunFileIds(listParts().get(0));
    // A later value includes the unanswered increment.
    KEYS.stream()
        .map(key -> scenario.observer.write(new Increment(TABLE, key).add("retried", 10)))
        .toList()
        .forEach(simulation::await);
    List<Node> servers = scenario.cluster.getServers();
    servers.forEach(Node::kill);
    new OpenBugSteps(scenario).deleteReplicas(sharedFileIds);
    servers.forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(simulation.await(admin.findDataLoss()).getRangeCount()).isPositive();

    simulation.await(admin.findDataLoss().thenCompose(admin::acceptDataLoss));
    scenario.dropRepliesAndHeal();

    simulation.runUntil(() -> unanswered.stream().allMatch(CompletableFuture::isDone));
    for (int index = 0; index < KEYS.size(); index++) {
      assertThat(readRow(KEYS.get(index)).getLong("retried")).isEqualTo(11);
      if (unanswered.get(index).isCompletedExceptionally()) {
        assertThat(scenario.awaitFailure(unanswered.get(index)).getStatus())
            .isEqualTo(WriteStatus.UNKNOWN);
      }
    }
  }

  @Test
  void manySessionsCountOnceWhileNodesLosePower() {
    startLoad(100);
    awaitSplit();

    for (int remaining = 3; remaining > 0; remaining--) {
      simulation.runFor(Duration.ofMillis(random.nextInt(100)));
      restartRandomNode();
    }

    finishLoad();
  }

  @Test
  void partsOnAllServersShareOneQuota() {
    int quotaRowsPerSecond = 350;
    simulation.await(admin.setQuota(TABLE, Quota.ofRowsPerSecond(quotaRowsPerSecond)));
    startLoad(4);
    awaitSplit();
    long earlierCount = writes.stream().filter(CompletableFuture::isDone).count();

    simulation.runFor(Duration.ofSeconds(10));

    assertThat(writes.stream().filter(CompletableFuture::isDone).count() - earlierCount)
        .isBetween(8L * quotaRowsPerSecond, 12L * quotaRowsPerSecond);
    finishLoad();
  }
}
