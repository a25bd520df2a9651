package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.StartPosition;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One range receives ten times the split rate, evenly over its rows. Durations are virtual. */
@ForEachSeed
final class MultiwaySplitScenarioTest {
  private static final int SERVER_COUNT = 6;
  private static final int SPLIT_ROWS_PER_SECOND = 64;
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(100);
  private static final List<String> KEYS =
      IntStream.range(10, 42).mapToObj(index -> "key" + index).toList();

  private final long seed;
  private final List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
  private Scenario scenario;
  private Simulation simulation;
  private CommittedMetadata metadata;
  private boolean isLoadRunning;
  private int roundCount;

  MultiwaySplitScenarioTest(long seed) {
    this.seed = seed;
  }

  private void startCluster(ClusterVersion version, boolean isBalancing) {
    scenario =
        new Scenario(
            seed,
            Collections.nCopies(SERVER_COUNT, ""),
            server -> server.splitRowsPerSecond(SPLIT_ROWS_PER_SECOND),
            isBalancing,
            version);
    simulation = scenario.simulation;
    metadata = scenario.cluster.getMetadata();
  }

  private void startLoad() {
    isLoadRunning = true;
    writeRounds(scenario.addClient("writer", Scenario.DELIVERY_TIMEOUT));
  }

  private void writeRounds(ClientCore writer) {
    if (isLoadRunning) {
      byte[] value = toBytes(String.valueOf(++roundCount));
      // The puts come first, so that an owner can log them before its replay.
      KEYS.forEach(
          key -> writes.add(writer.write(new Put(TABLE, toBytes(key)).add("value", value))));
      KEYS.forEach(key -> writes.add(writer.write(createIncrement(key, "rounds"))));
      simulation.schedule(ROUND_INTERVAL, () -> writeRounds(writer));
    }
  }

  private static Increment createIncrement(String key, String column) {
    return new Increment(TABLE, toBytes(key)).add(column, 1);
  }

  private static Increment createKeyedIncrement(String key) {
    return createIncrement(key, "keyed").idempotencyKey(toBytes(key));
  }

  private List<RangeRecord> listParts() {
    return metadata.getRanges().stream()
        .filter(range -> metadata.getTableName(range).equals(TABLE))
        .toList();
  }

  private void awaitSplit() {
    simulation.runUntil(() -> listParts().size() > 1);
  }

  private List<Node> listOwners() {
    return listParts().stream()
        .map(part -> scenario.cluster.findNode(requireNonNull(metadata.findOwnerHost(part))))
        .distinct()
        .toList();
  }

  private Row readRow(String table, String key) {
    return simulation.await(scenario.observer.get(table, toBytes(key))).orElseThrow();
  }

  private void finishLoad() {
    simulation.runFor(Duration.ofSeconds(2));
    isLoadRunning = false;
    writes.forEach(simulation::await);
    for (String key : KEYS) {
      Row row = readRow(TABLE, key);
      assertThat(row.getLong("rounds")).as("the value of " + key).isEqualTo(roundCount);
      assertThat(row.getValue("value"))
          .as("the value of " + key)
          .asString()
          .isEqualTo("" + roundCount);
    }
  }

  private void cutPowerAndRestart(List<Node> nodes, Duration outage) {
    nodes.forEach(node -> node.getMachine().cutPower());
    simulation.runFor(outage);
    nodes.forEach(Node::start);
  }

  /** Splits under load, with {@code fault}, and verifies each kind of the range's state. */
  private void verifySplit(Runnable fault) {
    startCluster(ClusterVersion.LATEST, /* isBalancing= */ true);
    simulation.await(scenario.getAdmin().enableChangeStream(TABLE, Duration.ofHours(1)));
    ScenarioReader reader = new ScenarioReader(scenario, StartPosition.EARLIEST);
    KEYS.forEach(key -> scenario.save(createKeyedIncrement(key)));
    simulation.await(scenario.getAdmin().createSnapshot("before", List.of(TABLE)));
    // The parent applies these, and only its parts can answer the retries.
    scenario.blockReplies();
    List<CompletableFuture<WriteResult>> unanswered =
        KEYS.stream().map(key -> scenario.client.write(createIncrement(key, "retried"))).toList();
    startLoad();

    fault.run();
    simulation.runUntil(
        () -> listParts().size() > 1 && listParts().stream().allMatch(metadata::isOpen));
    assertThat(listParts()).hasSizeGreaterThan(SERVER_COUNT);
    scenario.dropRepliesAndHeal();
    unanswered.forEach(
        write ->
            assertThat(simulation.await(write).getLong("retried"))
                .as("the value of a retry")
                .isOne());
    finishLoad();

    for (String key : KEYS) {
      assertThat(scenario.save(createKeyedIncrement(key)).isDuplicate())
          .as("the value of isDuplicate")
          .isTrue();
      assertThat(readRow(TABLE, key).getLong("retried")).as("the value of " + key).isOne();
    }
    assertThat(reader.catchUp().changes.size())
        .as("the value of the change count")
        .isEqualTo(KEYS.size() * (2 + 2 * roundCount));
    Map<String, Row> foldedRows = reader.foldRows();
    simulation.await(scenario.getAdmin().createSnapshot("after", List.of(TABLE)));
    for (String snapshot : List.of("before", "after")) {
      simulation.await(scenario.getAdmin().restoreSnapshot(snapshot, TABLE, snapshot));
    }
    for (String key : KEYS) {
      assertThat(foldedRows.get(key).getLong("rounds")).isEqualTo(roundCount);
      assertThat(readRow("after", key).getLong("rounds")).isEqualTo(roundCount);
      assertThat(readRow("before", key).getLong("keyed")).isOne();
      assertThat(readRow("before", key).getValue("rounds")).isNull();
    }
  }

  @Test
  void oneCommitSpreadsThePartsOverAllServersAndKeepsAllState() {
    verifySplit(
        () -> {
          long startNanos = simulation.getNowNanos();
          awaitSplit();
          assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
              .isLessThan(Duration.ofSeconds(5));
          assertThat(listOwners()).hasSize(SERVER_COUNT);
        });
    assertThat(scenario.getCount("coordinator.splits")).isOne();
  }

  @Test
  void ownerLosesPowerWhileItPreparesTheSplit() {
    verifySplit(
        () -> {
          Node owner = scenario.getOwner();
          long flushCount = owner.getProcessCount("rowshard.storage.flush.runs");
          simulation.runUntil(
              () -> owner.getProcessCount("rowshard.storage.flush.runs") > flushCount);
          assertThat(listParts()).hasSize(1);
          cutPowerAndRestart(List.of(owner), Duration.ofSeconds(3));
        });
  }

  @Test
  void formerOwnerLosesPowerAtTheCommit() {
    verifySplit(
        () -> {
          Node owner = scenario.getOwner();
          awaitSplit();
          cutPowerAndRestart(List.of(owner), Duration.ofSeconds(3));
        });
  }

  @Test
  void newOwnerLosesPowerBeforeItOpensItsParts() {
    verifySplit(
        () -> {
          Node formerOwner = scenario.getOwner();
          awaitSplit();
          Node newOwner =
              listOwners().stream().filter(node -> node != formerOwner).findFirst().orElseThrow();
          cutPowerAndRestart(List.of(newOwner), Duration.ofSeconds(3));
        });
  }

  @Test
  void allNodesLosePowerOnceAPartHasAPendingRecord() {
    verifySplit(
        () -> {
          awaitSplit();
          // No part can open without its commit.
          scenario.network.setFrameFilter(
              (source, target, frame) ->
                  Scenario.getMethodId(frame) == Methods.COMMIT.id()
                      ? Verdict.DISCARD_REST
                      : Verdict.DELIVER);
          long pendingCount = scenario.getCount("server.write.pending");
          simulation.runUntil(() -> scenario.getCount("server.write.pending") > pendingCount);
          simulation.runFor(Duration.ofMillis(100)); // The records are acknowledged.
          scenario.network.setFrameFilter((source, target, frame) -> Verdict.DELIVER);
          List<Node> nodes = new ArrayList<>(scenario.cluster.getServers());
          nodes.addAll(scenario.cluster.getCoordinators());
          cutPowerAndRestart(nodes, Duration.ofSeconds(1));
        });
  }

  @Test
  void coordinatorsLosePowerBeforeTheyAnnounceTheParts() {
    verifySplit(
        () -> {
          awaitSplit();
          cutPowerAndRestart(scenario.cluster.getCoordinators(), Duration.ofSeconds(1));
        });
  }

  @Test
  void partsStayOnTheirServerWithoutBalancing() {
    startCluster(ClusterVersion.LATEST, /* isBalancing= */ false);
    Node owner = scenario.getOwner();
    startLoad();
    awaitSplit();

    assertThat(listParts()).hasSizeGreaterThan(SERVER_COUNT);
    assertThat(listOwners()).containsExactly(owner);
    finishLoad();
  }

  @Test
  void rangeOnlyHalvesUntilTheUpgradeIsFinalized() {
    startCluster(ClusterVersion.V1, /* isBalancing= */ true);
    Node owner = scenario.getOwner();
    startLoad();
    awaitSplit();

    assertThat(listParts()).as("the value before the finalization").hasSize(2);
    assertThat(listOwners()).containsExactly(owner);
    scenario.finalizeUpgrade();
    simulation.runUntil(() -> listParts().size() > 2);
    assertThat(listParts()).hasSizeGreaterThan(SERVER_COUNT);
    finishLoad();
  }
}
