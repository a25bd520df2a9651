package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.collect.Lists;
import io.rowshard.client.Put;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.runtime.Disk;
import io.rowshard.simulator.SimulatedDisk;
import io.rowshard.simulator.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Restarts, expiry and repairs on three servers with small disks. Durations are virtual. */
@ForEachSeed
final class FullDiskScenarioTest {
  private static final int DISK_BYTES = 16 << 20;
  private static final int RESERVE_BYTES = DISK_BYTES / 10;
  private static final int RUN_BYTES = 200_000;

  private final Scenario scenario;
  private final Simulation simulation;
  private final OpenBugSteps steps;
  private final List<Node> servers;

  FullDiskScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(3, ""));
    simulation = scenario.simulation;
    steps = new OpenBugSteps(scenario);
    servers = scenario.cluster.getServers();
    servers.forEach(server -> getDisk(server).setCapacityBytes(DISK_BYTES));
  }

  @Test
  void rangeIsReadableAfterARestartOfAFullCluster() throws IOException {
    // A flush must leave half of the reserve of 6.4 MiB free.
    fillDisk(scenario.findOtherServer(), /* capacityBytes= */ 64 << 20, /* freeBytes= */ 1 << 20);
    assertClusterIsFull();
    assertThat(scenario.readText("value")).isEqualTo("first");

    steps.stopServers(servers);
    servers.forEach(Node::start);

    steps.assertAllSucceed(List.of(scenario.observer.get(TABLE, KEY)));
    assertThat(scenario.readText("value")).isEqualTo("first");
  }

  @Test
  void unflushedWritesAreReadableAfterRestartsWithoutSpaceForTheirFlush() throws IOException {
    List<byte[]> keys = createKeys(40);
    steps.createTable("wide", keys);
    steps.saveRows(keys, key -> new Put("wide", key).add("value", key));
    scenario.save(createIncrement(5));
    Node fullServer = scenario.findOtherServer();
    // A recovery's flush must leave 0.8 MiB free.
    fillDisk(fullServer, /* capacityBytes= */ 64 << 20, /* freeBytes= */ 100_000);
    assertClusterIsFull();

    for (int restartIndex = 0; restartIndex < 4; restartIndex++) {
      if (restartIndex % 2 == 0) {
        steps.stopServers(servers);
      } else {
        servers.forEach(Node::kill);
      }
      servers.forEach(Node::start);

      for (byte[] key : keys) {
        assertThat(readValue("wide", key)).isEqualTo(key);
      }
      assertThat(scenario.readRow().getLong("count")).isEqualTo(5);
      assertThat(scenario.cluster.getMetadata().isOpen(scenario.getRange())).isFalse();
      assertClusterIsFull();
    }

    fullServer.getMachine().findProcess().getDisk().delete("foreign");
    simulation.runFor(Duration.ofMinutes(1));
    scenario.save(createIncrement(1));
    assertThat(scenario.readRow().getLong("count")).isEqualTo(6);
    assertThat(scenario.readText("value")).isEqualTo("first");
  }

  @Test
  void replayWithoutSpaceForItsFirstFlushIsReadableAfterRestarts() throws IOException {
    scenario.save(createIncrement(1));
    simulation.runFor(Duration.ofSeconds(3));
    scenario.save(createIncrement(10));
    Node owner = scenario.getOwner();
    owner.kill();
    owner.start();
    scenario.save(createIncrement(100));
    fillDisk(scenario.findOtherServer(), /* capacityBytes= */ 64 << 20, /* freeBytes= */ 100_000);
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(scenario.getRange().getManifest().hasUnflushedReplay()).isTrue();

    for (int restartIndex = 0; restartIndex < 4; restartIndex++) {
      servers.forEach(Node::kill);
      servers.forEach(Node::start);

      assertThat(scenario.readRow().getLong("count")).isEqualTo(111);
      assertClusterIsFull();
    }
  }

  @Test
  @ExpectedToFail(
      value = "Metadata does not show that the last group has committed, so reads await the flush",
      withExceptions = MultipleFailuresError.class)
  void rangeIsReadableAfterACrashThatFollowsAWriteAtOnce() throws IOException {
    scenario.save(createPut("second"));
    fillDisk(scenario.findOtherServer(), /* capacityBytes= */ 64 << 20, /* freeBytes= */ 100_000);

    servers.forEach(Node::kill);
    servers.forEach(Node::start);

    steps.assertAllSucceedSoftly(
        List.of(scenario.observer.get(TABLE, KEY)), "exceeded delivery_timeout_ms.* is opening");
    assertThat(scenario.readText("value")).isEqualTo("second");
  }

  @Test
  @ExpectedToFail(
      value = "A server with a full disk counts among the three machines that must remain",
      withExceptions = MultipleFailuresError.class)
  void decommissionLeavesThreeMachinesWithDiskSpace() throws IOException {
    Node leavingServer = scenario.cluster.addServer("");
    simulation.runUntil(() -> scenario.cluster.isReady(leavingServer));
    fillDisk(servers.get(0), /* capacityBytes= */ 64 << 20, /* freeBytes= */ 5 << 20);
    simulation.runFor(Duration.ofSeconds(5));
    scenario.save(createPut("second"));

    // A refusal of the command is correct.
    var unused =
        steps.awaitError(
            scenario
                .getAdmin()
                .decommissionServer(SimulatedCluster.getClientAddress(leavingServer)));
    simulation.runFor(Duration.ofSeconds(5));

    steps.assertAllSucceedSoftly(
        List.of(scenario.client.write(createPut("third"))), "NOT_APPLIED.* the cluster is full");
  }

  @Test
  void commandThatAwaitsAFlushNamesTheFullCluster() throws IOException {
    fillDisk(scenario.findOtherServer(), /* capacityBytes= */ 64 << 20, /* freeBytes= */ 100_000);
    assertClusterIsFull();
    AsyncAdmin admin = scenario.addClient("operator", Duration.ofSeconds(8)).getAdmin();

    assertThatThrownBy(() -> simulation.await(admin.createSnapshot("full", List.of(TABLE))))
        .hasMessageContaining("the cluster is full");
  }

  @Test
  void purgeThatDoesNotFitFailsNoWriteOfAnotherTable() throws IOException {
    int capacityBytes = 64 << 20;
    servers.forEach(server -> getDisk(server).setCapacityBytes(capacityBytes));
    simulation.await(scenario.getAdmin().createTable("large", List.of()));
    Random random = new Random(1);
    for (byte[] key : createKeys(60)) {
      byte[] value = new byte[100_000];
      random.nextBytes(value);
      scenario.save(new Put("large", key).add("value", value));
    }
    simulation.await(scenario.getAdmin().flushTable("large"));
    simulation.runFor(Duration.ofMinutes(1));
    fillDisk(scenario.findOtherServer(), capacityBytes, capacityBytes / 10 + (5 << 20));
    simulation.runFor(Duration.ofSeconds(2)); // The server measures its free space.

    simulation.await(scenario.getAdmin().startPurge("large"));
    for (byte[] key : createKeys(500)) {
      byte[] value = new byte[4_000];
      random.nextBytes(value);
      scenario.save(new Put(TABLE, key).add("value", value));
      simulation.runFor(Duration.ofMillis(20));
    }

    CompletableFuture<?> purge = scenario.getAdmin().finishPurge("large", progress -> {});
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(purge).isNotDone();
    scenario.findOtherServer().getMachine().findProcess().getDisk().delete("foreign");
    simulation.await(purge);
  }

  @Test
  void retryOfAnAppliedWriteSucceedsInAFullCluster() throws IOException {
    CompletableFuture<WriteResult> increment = applyIncrementWithoutReplyAndFillCluster();

    scenario.dropRepliesAndHeal();

    steps.assertAllSucceed(List.of(increment));
    assertThat(scenario.readRow().getLong("count")).isEqualTo(1);
    assertClusterIsFull();
  }

  @Test
  void resolveDecidesAWriteInAFullCluster() throws IOException {
    WriteException failure = scenario.awaitFailure(applyIncrementWithoutReplyAndFillCluster());
    scenario.dropRepliesAndHeal();
    assertClusterIsFull();

    CompletableFuture<WriteResult> earlierPut = scenario.client.write(createPut("earlier"));
    CompletableFuture<WriteStatus> resolution = scenario.client.resolve(failure);
    CompletableFuture<WriteResult> laterPut = scenario.client.write(createPut("later"));

    assertThat(simulation.await(resolution)).isEqualTo(WriteStatus.SAVED);
    assertThat(scenario.awaitFailure(earlierPut)).hasMessageContaining("the cluster is full");
    assertThat(scenario.awaitFailure(laterPut)).hasMessageContaining("the cluster is full");
    assertThat(scenario.readText("value")).isEqualTo("first");
  }

  @Test
  void readsContinueAfterAResolveWithoutSpaceForTheLog() throws IOException {
    WriteException failure = scenario.awaitFailure(applyIncrementWithoutReplyAndFillCluster());
    scenario.dropRepliesAndHeal();
    restartWithoutSpaceForTheLog();

    WriteStatus status = simulation.await(scenario.client.resolve(failure));

    assertThat(scenario.readRow().getLong("count")).isEqualTo(1);
    assertThat(status).isEqualTo(WriteStatus.SAVED);
  }

  @Test
  void unappliedWriteIsResolvedOnceTheLogHasSpace() {
    WriteException failure = loseIncrement();
    restartWithoutSpaceForTheLog();

    assertThat(simulation.await(scenario.client.resolve(failure))).isEqualTo(WriteStatus.UNKNOWN);
    assertThat(scenario.readText("value")).isEqualTo("first");

    servers.forEach(server -> getDisk(server).setCapacityBytes(DISK_BYTES));
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(simulation.await(scenario.client.resolve(failure)))
        .isEqualTo(WriteStatus.NOT_APPLIED);
  }

  @Test
  @ExpectedToFail(
      value = "NOT_APPLIED needs a log record, which a full cluster does not add",
      withExceptions = MultipleFailuresError.class)
  void unappliedWriteIsResolvedInAFullCluster() throws IOException {
    WriteException failure = loseIncrement();
    fillDisk(scenario.findOtherServer(), DISK_BYTES, RESERVE_BYTES * 6 / 10);
    assertClusterIsFull();

    WriteStatus status = simulation.await(scenario.client.resolve(failure));

    assertThat(status).isIn(WriteStatus.NOT_APPLIED, WriteStatus.UNKNOWN);
    assertSoftly(softly -> softly.assertThat(status).isEqualTo(WriteStatus.NOT_APPLIED));
  }

  @Test
  void readsContinueAfterAClientClosesWithoutSpaceForTheLog() throws IOException {
    WriteException failure = scenario.awaitFailure(applyIncrementWithoutReplyAndFillCluster());
    assertThat(failure.getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    scenario.dropRepliesAndHeal();
    restartWithoutSpaceForTheLog();

    assertClusterIsFull(); // A client releases its session only on servers that it has written to.
    simulation.await(scenario.client.closeWithoutReport(Duration.ofSeconds(5)));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(scenario.readRow().getLong("count")).isEqualTo(1);
  }

  private WriteException loseIncrement() {
    scenario.save(createPut("first"));
    List<byte[]> requests = scenario.interceptRequests();
    WriteException failure = scenario.awaitFailure(scenario.client.write(createIncrement(1)));
    assertThat(requests).isNotEmpty();
    assertThat(failure.getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    scenario.network.setFrameFilter(null);
    scenario.dropRepliesAndHeal();
    return failure;
  }

  /** The segments of the new logs are empty files, to which no group can be appended. */
  private void restartWithoutSpaceForTheLog() {
    scenario.flushTable();
    getDisk(servers.get(0)).setCapacityBytes(1000);
    simulation.runFor(Duration.ofSeconds(3));
    steps.stopServers(servers);
    servers.forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(scenario.readText("value")).isEqualTo("first");
  }

  private CompletableFuture<WriteResult> applyIncrementWithoutReplyAndFillCluster()
      throws IOException {
    scenario.save(createPut("first"));
    scenario.blockReplies();
    CompletableFuture<WriteResult> increment = scenario.client.write(createIncrement(1));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(scenario.readRow().getLong("count")).isEqualTo(1);
    fillDisk(scenario.findOtherServer(), DISK_BYTES, RESERVE_BYTES * 6 / 10);
    simulation.runFor(Duration.ofSeconds(5));
    return increment;
  }

  @Test
  void snapshotsShareTheirRunsAfterADecommission() {
    writeRuns(6);
    for (int index = 0; index < 5; index++) {
      simulation.await(scenario.getAdmin().createSnapshot("snapshot-" + index, List.of(TABLE)));
    }
    int fileCount = listRunFileIds().size();
    Node addedServer = scenario.cluster.addServer("");
    simulation.runUntil(() -> scenario.cluster.isReady(addedServer));
    Set<Long> originalFileIds = listRunFileIds();

    simulation.await(
        scenario.getAdmin().decommissionServer(SimulatedCluster.getClientAddress(servers.get(0))));

    // The table and the snapshots each have one copy.
    assertThat(listRunFileIds())
        .doesNotContainAnyElementsOf(originalFileIds)
        .hasSizeLessThanOrEqualTo(2 * fileCount);
    servers.get(0).kill();
    for (int index = 0; index < 5; index++) {
      String table = "restored-" + index;
      simulation.await(scenario.getAdmin().restoreSnapshot("snapshot-" + index, TABLE, table));
      for (byte[] key : createKeys(120)) {
        assertThat(readValue(table, key)).isEqualTo(readValue(TABLE, key));
      }
    }
  }

  private byte[] readValue(String table, byte[] key) {
    return requireNonNull(
        simulation.await(scenario.observer.get(table, key)).orElseThrow().getValue("value"));
  }

  private Set<Long> listRunFileIds() {
    return scenario.cluster.getMetadata().getRanges().stream()
        .flatMap(range -> OpenBugSteps.listRunFileIds(range).stream())
        .collect(toSet());
  }

  @Test
  void shorterTimeToLiveFreesAFullCluster() throws IOException {
    scenario.save(createIncrement(1).idempotencyKey(toBytes("event")));
    writeRuns(9);
    for (Node server : servers) {
      fillDisk(server, DISK_BYTES, RESERVE_BYTES * 6 / 10);
    }
    assertClusterIsFull();

    setTimeToLive(Duration.ofSeconds(1));
    simulation.runFor(Duration.ofMinutes(1));

    steps.assertAllSucceed(List.of(scenario.client.write(createPut("second"))));
  }

  @Test
  void expiredRunsAreDroppedAfterAPutWithAFutureTimestamp() {
    setTimeToLive(Duration.ofSeconds(3));
    long futureMillis =
        scenario.observerProcess.getWallClockMillis() + Duration.ofHours(2).toMillis();
    scenario.save(createPut("future").timestamp(futureMillis));
    scenario.flushTable();

    writeRuns(6);
    simulation.runFor(Duration.ofMinutes(1));

    // The newest run stays, because it has the session checkpoint.
    assertSoftly(softly -> softly.assertThat(steps.sumRunBytes()).isLessThan(2L * RUN_BYTES));
  }

  @Test
  void repairOfARunThatSnapshotsShareDoesNotFillTheCluster() {
    writeRuns(6);
    for (int index = 0; index < 14; index++) {
      simulation.await(scenario.getAdmin().createSnapshot("snapshot-" + index, List.of(TABLE)));
    }
    Node holder = scenario.findOtherServer();
    Node addedServer = scenario.cluster.addServer("");
    getDisk(addedServer).setCapacityBytes(DISK_BYTES);
    simulation.runUntil(() -> scenario.cluster.isReady(addedServer));
    assertThat(servers).allMatch(server -> getDisk(server).getUsedBytes() < DISK_BYTES / 3);

    steps.stopServers(List.of(holder));
    simulation.runFor(Duration.ofMinutes(2));

    steps.assertAllSucceed(List.of(scenario.client.write(createPut("second"))));
  }

  @Test
  void writesSucceedWhileSnapshotsRepairTheirSharedRuns() throws IOException {
    writeRuns(6);
    for (int index = 0; index < 28; index++) {
      simulation.await(scenario.getAdmin().createSnapshot("snapshot-" + index, List.of(TABLE)));
    }
    Node holder = scenario.findOtherServer();
    Node addedServer = scenario.cluster.addServer("");
    simulation.runUntil(() -> scenario.cluster.isReady(addedServer));
    simulation.runFor(Duration.ofSeconds(5));
    Set<Long> originalFileIds = listRunFileIds();
    // The table and the snapshots need one copy each, and the logs take up to 3 MB.
    fillDisk(addedServer, 4 * DISK_BYTES, 4 * RESERVE_BYTES + 5 * 6 * RUN_BYTES);

    steps.stopServers(List.of(holder));

    for (int index = 0; index < 480; index++) {
      steps.assertAllSucceed(List.of(scenario.client.write(createPut("second"))));
      simulation.runFor(Duration.ofMillis(250));
    }
    assertThat(listRunFileIds()).doesNotContainAnyElementsOf(originalFileIds);
  }

  @Test
  void missingServerBlocksNoRecoveryAfterACleanStopWithoutFreeSpace() {
    Node owner = scenario.getOwner();
    scenario.cluster.getCoordinators().forEach(Node::kill);
    servers.forEach(server -> getDisk(server).setCapacityBytes(getDisk(server).getUsedBytes()));
    steps.stopServers(servers);

    servers.forEach(server -> getDisk(server).setCapacityBytes(DISK_BYTES));
    scenario.cluster.getNodes().stream().filter(node -> node != owner).forEach(Node::start);
    scenario.cluster.addServer("");
    simulation.runFor(Duration.ofSeconds(20));

    steps.assertAllSucceed(List.of(scenario.observer.get(TABLE, KEY)));
    assertThat(scenario.readText("value")).isEqualTo("first");
  }

  private static SimulatedDisk getDisk(Node server) {
    return server.getMachine().getDisk();
  }

  /** Writes another program's file, which leaves {@code freeBytes}. */
  private static void fillDisk(Node server, int capacityBytes, int freeBytes) throws IOException {
    getDisk(server).setCapacityBytes(capacityBytes);
    int fileBytes = Math.toIntExact(capacityBytes - getDisk(server).getUsedBytes() - freeBytes);
    try (Disk.File file =
        server.getMachine().findProcess().getDisk().create("foreign", Disk.Mode.BUFFERED)) {
      file.write(0, ByteBuffer.allocate(fileBytes));
    }
  }

  private void assertClusterIsFull() {
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(scenario.awaitFailure(scenario.client.write(createPut("refused"))))
        .hasMessageContaining("the cluster is full");
  }

  /** Writes {@code runCount} times {@link #RUN_BYTES} to distinct rows. */
  private void writeRuns(int runCount) {
    int rowsPerRun = 20;
    for (List<byte[]> keys : Lists.partition(createKeys(runCount * rowsPerRun), rowsPerRun)) {
      steps.saveRandomRows(TABLE, keys, RUN_BYTES / rowsPerRun);
      scenario.flushTable();
    }
  }

  private void setTimeToLive(Duration timeToLive) {
    simulation.await(
        scenario.getAdmin().alterTable(TABLE, TableOptions.DEFAULT.withTimeToLive(timeToLive)));
  }
}
