package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.listRunFileIds;
import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.primitives.Bytes;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.protocol.proto.PendingRepairs;
import io.rowshard.simulator.SimulatedDisk;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An increment is repeated after the loss of its run, although a later value includes it. */
@ForEachSeed
final class AcceptedLossScenarioTest {
  private final long seed;
  private Scenario scenario;
  private Simulation simulation;
  private OpenBugSteps steps;

  AcceptedLossScenarioTest(long seed) {
    this.seed = seed;
    startCluster(ClusterVersion.LATEST);
  }

  private void startCluster(ClusterVersion version) {
    scenario = new Scenario(seed, version);
    simulation = scenario.simulation;
    steps = new OpenBugSteps(scenario);
  }

  @Test
  void replayDoesNotCountTwice() {
    Increment increment =
        createIncrement(1)
            .idempotencyKey(toBytes("event"), scenario.observerProcess.getWallClockMillis());
    scenario.save(increment);
    loseRunBeforeIncrement(10);

    CompletableFuture<WriteResult> replay = scenario.client.write(increment);
    simulation.runUntil(replay::isDone); // A refusal is permitted.

    assertSoftly(softly -> softly.assertThat(scenario.readRow().getLong("count")).isEqualTo(11));
  }

  @Test
  void retryDoesNotCountTwice() {
    scenario.blockReplies();
    CompletableFuture<WriteResult> write = scenario.client.write(createIncrement(1));
    simulation.runFor(Duration.ofMillis(200));
    loseRunBeforeIncrement(10);
    assertThat(write).isNotDone();

    scenario.dropRepliesAndHeal();
    simulation.runUntil(write::isDone); // A refusal is permitted.

    assertSoftly(softly -> softly.assertThat(scenario.readRow().getLong("count")).isEqualTo(11));
  }

  @Test
  void retryIsUnknownAndLaterWritesOfItsClientAreSaved() {
    scenario.save(createIncrement(0));
    scenario.blockReplies();
    CompletableFuture<WriteResult> retried = scenario.client.write(createIncrement(1));
    simulation.runFor(Duration.ofMillis(200));
    loseRunBeforeIncrement(10);
    simulation.await(scenario.startSplit());
    CompletableFuture<WriteResult> later = scenario.client.write(createIncrement(100));

    scenario.dropRepliesAndHeal();

    assertThat(scenario.awaitFailure(retried).getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    simulation.await(later);
    assertThat(scenario.readRow().getLong("count")).isEqualTo(111);
  }

  @Test
  void resolveDoesNotDenyAWriteWhoseOutcomeIsLost() {
    scenario.blockReplies();
    WriteException failure = scenario.awaitFailure(scenario.client.write(createIncrement(1)));
    loseRunBeforeIncrement(10);
    scenario.dropRepliesAndHeal();

    assertThat(simulation.await(scenario.client.resolve(failure))).isEqualTo(WriteStatus.UNKNOWN);
  }

  @Test
  void restoredTableRefusesLostEventTimesAndAcceptsLaterOnes() {
    long eventMillis = scenario.observerProcess.getWallClockMillis() + 60_000;
    scenario.save(createKeyedIncrement(TABLE, eventMillis));
    loseRunBeforeIncrement(10);
    simulation.await(scenario.startSplit());
    simulation.await(scenario.getAdmin().createSnapshot("first", List.of(TABLE)));
    simulation.await(scenario.getAdmin().restoreSnapshot("first", TABLE, "copy"));

    for (String table : List.of(TABLE, "copy")) {
      assertKeyExpired(createKeyedIncrement(table, eventMillis));
      assertThat(scenario.save(createKeyedIncrement(table, eventMillis + 1)).getLong("count"))
          .isEqualTo(12);
    }
  }

  @Test
  void futureTimestampOfALostCellRefusesNoNewEvent() {
    long futureMillis = scenario.observerProcess.getWallClockMillis() + 3_600_000;
    scenario.save(Scenario.createPut("future").timestamp(futureMillis));
    scenario.save(createIncrement(1));
    loseRunBeforeIncrement(10);

    Increment increment =
        createKeyedIncrement(TABLE, scenario.observerProcess.getWallClockMillis());
    assertThat(scenario.save(increment).getLong("count")).isEqualTo(12);
  }

  @Test
  void lostSegmentCountsNeitherARetryNorAReplayTwice() {
    scenario.blockReplies();
    Increment increment =
        createIncrement(1)
            .idempotencyKey(toBytes("<lost>"), scenario.observerProcess.getWallClockMillis());
    CompletableFuture<WriteResult> write = scenario.client.write(increment);
    simulation.runFor(Duration.ofMillis(200));
    List<Node> holders =
        scenario.cluster.getServers().stream()
            .filter(server -> !listFilesWithLostKey(server).isEmpty())
            .toList();
    for (int index = 0; index < 20; index++) { // 16 groups fill a segment.
      simulation.await(scenario.observer.write(Scenario.createPut("later")));
    }
    simulation.await(scenario.observer.write(createIncrement(10)));
    simulation.runFor(Duration.ofSeconds(2));
    scenario.cluster.getServers().forEach(Node::kill);
    for (Node server : scenario.cluster.getServers()) {
      listFilesWithLostKey(server).forEach(server.getMachine().getDisk()::deleteFile);
      server.start();
    }
    simulation.runFor(Duration.ofSeconds(5));
    simulation.await(
        scenario
            .getAdmin()
            .declareReplicasLost(
                holders.stream().map(SimulatedCluster::getClientAddress).toArray(String[]::new)));
    acceptLoss(11);

    scenario.dropRepliesAndHeal();

    assertThat(scenario.awaitFailure(write).getStatus()).isEqualTo(WriteStatus.UNKNOWN);
    assertKeyExpired(increment);
    assertRepairPending(createIncrementWithoutEventTime(TABLE, "event"));
    assertThat(simulation.await(scenario.getAdmin().listAcceptedLosses()))
        .singleElement()
        .satisfies(report -> assertThat(report.getWindow().getStartMillis()).isPositive());
    assertThat(scenario.save(createIncrement(100)).getLong("count")).isEqualTo(111);
  }

  @Test
  void replayWithoutEventTimeDoesNotCountTwice() {
    Increment increment = createIncrementWithoutEventTime(TABLE, "event");
    scenario.save(increment);
    loseRunBeforeIncrement(10);

    assertRepairPending(increment);

    assertThat(scenario.readRow().getLong("count")).isEqualTo(11);
  }

  @Test
  void pendingRepairDelaysNoOtherWriteOfTheBatch() {
    scenario.save(createIncrement(1));
    loseRunBeforeIncrement(10);
    List<CompletableFuture<WriteResult>> refused =
        IntStream.range(0, 2_000)
            .mapToObj(
                index ->
                    scenario.client.write(createIncrementWithoutEventTime(TABLE, "event-" + index)))
            .toList();

    simulation.await(scenario.client.write(createIncrement(100)), Duration.ofSeconds(2));

    assertThat(refused)
        .map(write -> scenario.awaitFailure(write).getCode())
        .containsOnly(ErrorCode.REPAIR_PENDING);
    assertThat(scenario.readRow().getLong("count")).isEqualTo(111);
  }

  @Test
  void olderClientIsRefusedWithTheCauseAndSavesItsLaterWrites() {
    scenario.save(createIncrement(1));
    loseRunBeforeIncrement(10);
    ClientCore client = OlderClient.create(scenario);

    CompletableFuture<WriteResult> keyed =
        client.write(createIncrementWithoutEventTime(TABLE, "event"));
    CompletableFuture<WriteResult> later = client.write(createIncrement(100));

    assertThat(scenario.awaitFailure(keyed))
        .returns(ErrorCode.REFUSED, WriteException::getCode)
        .returns(WriteStatus.NOT_APPLIED, WriteException::getStatus)
        .hasMessageContaining("repair");
    assertThat(simulation.await(later).getLong("count")).isEqualTo(111);
  }

  /** The first attempt's outcome holds, whether the next owner reads it from the log or a run. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusalWithALostReplySurvivesAFailoverAndTheEndOfTheRepair(boolean isFlushed) {
    scenario.save(createIncrement(1));
    loseRunBeforeIncrement(10);
    scenario.save(createIncrement(0));
    AsyncAdmin operator = scenario.observer.getAdmin();
    scenario.blockReplies();
    CompletableFuture<WriteResult> refused =
        scenario.client.write(createIncrementWithoutEventTime(TABLE, "event"));
    CompletableFuture<WriteResult> later = scenario.client.write(createIncrement(100));
    simulation.runFor(Duration.ofMillis(200));
    if (isFlushed) {
      scenario.flushTable();
    }

    scenario.crashOwner();
    simulation.await(operator.listPendingRepairs().thenCompose(operator::finishRepair));
    scenario.dropRepliesAndHeal();

    WriteException failure = scenario.awaitFailure(refused);
    assertThat(failure.getCode()).isEqualTo(ErrorCode.REPAIR_PENDING);
    assertThat(failure.getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
    assertThat(simulation.await(later).getLong("count")).isEqualTo(111);
    assertThat(scenario.save(failure.getMutation()).getLong("count")).isEqualTo(112);
  }

  @Test
  void resolveReportsARefusalWhoseReplyWasLost() {
    scenario.save(createIncrement(1));
    loseRunBeforeIncrement(10);
    scenario.save(createIncrement(0));
    scenario.blockReplies();
    WriteException failure =
        scenario.awaitFailure(
            scenario.client.write(createIncrementWithoutEventTime(TABLE, "event")));
    assertThat(failure.getStatus()).isEqualTo(WriteStatus.UNKNOWN);

    scenario.crashOwner();
    scenario.dropRepliesAndHeal();

    assertThat(simulation.await(scenario.client.resolve(failure)))
        .isEqualTo(WriteStatus.NOT_APPLIED);
    assertThat(scenario.readRow().getLong("count")).isEqualTo(11);
  }

  @Test
  void repairStaysPendingThroughMovesFailoversAndChangesOfTheTable() {
    Increment increment = createIncrementWithoutEventTime(TABLE, "event");
    scenario.save(increment);
    loseRunBeforeIncrement(10);

    simulation.await(scenario.startMove(scenario.findOtherServer()));
    assertRepairPending(increment);
    scenario.cluster.getStore().expireTerm();
    scenario.getOwner().getMachine().cutPower();
    assertRepairPending(increment);
    simulation.await(
        scenario.getAdmin().alterTable(TABLE, new TableOptions(Duration.ZERO, Duration.ofDays(2))));
    assertRepairPending(increment);

    finishRepair(listPendingRepairs());
    simulation.await(
        scenario.getAdmin().alterTable(TABLE, new TableOptions(Duration.ZERO, Duration.ofDays(3))));
    assertThat(scenario.save(createIncrementWithoutEventTime(TABLE, "new")).getLong("count"))
        .isEqualTo(12);
  }

  @Test
  void repairStaysPendingInSplitRangesAndRestoredTablesUntilEachIsFinished() {
    scenario.save(createIncrement(1));
    loseRunBeforeIncrement(10);
    simulation.await(scenario.startSplit());
    simulation.await(scenario.getAdmin().createSnapshot("first", List.of(TABLE)));
    assertRepairPending(createIncrementWithoutEventTime(TABLE, "event"));

    finishRepair(listPendingRepairs());
    simulation.await(scenario.getAdmin().createSnapshot("second", List.of(TABLE)));
    simulation.await(scenario.getAdmin().restoreSnapshot("first", TABLE, "unrepaired"));
    simulation.await(scenario.getAdmin().restoreSnapshot("second", TABLE, "repaired"));

    assertRepairPending(createIncrementWithoutEventTime("unrepaired", "event"));
    assertThat(listPendingRepairs().getTablesList())
        .map(PendingRepairs.Table::getName)
        .containsExactly("unrepaired");
    for (String table : List.of(TABLE, "repaired")) {
      assertThat(scenario.save(createIncrementWithoutEventTime(table, "event")).getLong("count"))
          .isEqualTo(12);
    }
  }

  @Test
  void delayedFinishDoesNotCoverALaterLoss() {
    scenario.save(createIncrement(1));
    loseRunBeforeIncrement(10);
    PendingRepairs firstRepair = listPendingRepairs();
    scenario.flushTable();
    simulation.await(scenario.observer.write(createIncrement(-10)));
    loseRunBeforeIncrement(20);

    finishRepair(firstRepair);

    assertRepairPending(createIncrementWithoutEventTime(TABLE, "event"));
    finishRepair(listPendingRepairs());
    assertThat(scenario.save(createIncrementWithoutEventTime(TABLE, "event")).getLong("count"))
        .isEqualTo(22);
  }

  @Test
  void repairEndsWithTheRetentionOfTheLostKeys() {
    simulation.await(
        scenario
            .getAdmin()
            .alterTable(TABLE, new TableOptions(Duration.ZERO, Duration.ofMinutes(1))));
    scenario.save(createIncrement(1));
    loseRunBeforeIncrement(10);
    assertRepairPending(createIncrementWithoutEventTime(TABLE, "event"));

    simulation.runFor(Duration.ofSeconds(70));

    assertThat(scenario.save(createIncrementWithoutEventTime(TABLE, "event")).getLong("count"))
        .isEqualTo(12);
    assertThat(listPendingRepairs().getTablesList()).isEmpty();
  }

  @Test
  void lossBeforeFinalizationNeedsAFinishedRepairAfterIt() {
    startCluster(ClusterVersion.V1);
    scenario.save(createIncrement(1));
    loseRunBeforeIncrement(10);
    scenario.save(createIncrementWithoutEventTime(TABLE, "before"));

    scenario.finalizeUpgrade();

    assertRepairPending(createIncrementWithoutEventTime(TABLE, "after"));
    finishRepair(listPendingRepairs());
    assertThat(scenario.save(createIncrementWithoutEventTime(TABLE, "after")).getLong("count"))
        .isEqualTo(13);
  }

  private PendingRepairs listPendingRepairs() {
    return simulation.await(scenario.getAdmin().listPendingRepairs());
  }

  private void finishRepair(PendingRepairs repairs) {
    simulation.await(scenario.getAdmin().finishRepair(repairs));
  }

  private static Increment createIncrementWithoutEventTime(String table, String key) {
    return new Increment(table, KEY).add("count", 1).idempotencyKey(toBytes(key));
  }

  private void assertRepairPending(Increment increment) {
    WriteException failure = scenario.awaitFailure(scenario.client.write(increment));
    assertThat(failure.getCode()).isEqualTo(ErrorCode.REPAIR_PENDING);
    assertThat(failure.getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
  }

  private static List<String> listFilesWithLostKey(Node server) {
    SimulatedDisk disk = server.getMachine().getDisk();
    return ReplicaFiles.listFileNames(server.getMachine()).stream()
        .filter(name -> Bytes.indexOf(disk.readFile(name), toBytes("<lost>")) >= 0)
        .toList();
  }

  private static Increment createKeyedIncrement(String table, long eventMillis) {
    return new Increment(table, KEY)
        .add("count", 1)
        .idempotencyKey(toBytes("event-" + eventMillis), eventMillis);
  }

  private void assertKeyExpired(Increment increment) {
    assertThat(scenario.awaitFailure(scenario.client.write(increment)).getCode())
        .isEqualTo(ErrorCode.KEY_EXPIRED);
  }

  /** Flushes a count of 1, logs an increment by {@code delta}, and accepts the loss of the run. */
  private void loseRunBeforeIncrement(long delta) {
    scenario.flushTable();
    simulation.await(scenario.observer.write(createIncrement(delta)));
    Node owner = scenario.getOwner();
    owner.kill();
    steps.deleteReplicas(listRunFileIds(scenario.getRange()));
    owner.start();
    acceptLoss(1 + delta);
  }

  private void acceptLoss(long expectedCount) {
    simulation.runFor(Duration.ofSeconds(5));
    LossReport report = simulation.await(scenario.getAdmin().findDataLoss());
    assertThat(report.getRangeCount()).isOne();
    simulation.await(scenario.getAdmin().acceptDataLoss(report));
    assertThat(scenario.readRow().getLong("count")).isEqualTo(expectedCount);
  }
}
