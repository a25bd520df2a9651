package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createAppend;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Condition;
import io.rowshard.client.Delete;
import io.rowshard.client.Put;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteResult;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.client.WriteOutcome;
import io.rowshard.protocol.cluster.FileIds;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.segment.peer.SegmentMethods;
import io.rowshard.simulator.SimulatedDisk;
import io.rowshard.simulator.SimulatedDisk.Operation;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Puts and deletes that a range acknowledges before its replay. Durations are virtual. */
@ForEachSeed
class PendingWriteScenarioTest {
  private final long seed;
  private Scenario scenario;
  private Simulation simulation;

  /** The scenario's first put may precede the table's first open. */
  private long initialPendingCount;

  PendingWriteScenarioTest(long seed) {
    this.seed = seed;
    startCluster(ClusterVersion.LATEST);
  }

  private void startCluster(ClusterVersion version) {
    scenario =
        new Scenario(
            seed, Collections.nCopies(8, ""), server -> {}, /* isBalancing= */ false, version);
    simulation = scenario.simulation;
    initialPendingCount = scenario.getCount("server.write.pending");
  }

  @Test
  void onlyPutsAndDeletesAreSavedBeforeTheReplay() {
    scenario.save(createAppend("a"));
    scenario.save(createIncrement(1));
    holdFlushes();
    killOwner();

    scenario.save(new Delete(TABLE, KEY).add("list"));
    scenario.save(createPut("pending"));
    CompletableFuture<WriteResult> increment = scenario.client.write(createIncrement(1));
    CompletableFuture<WriteResult> laterPut = scenario.client.write(createPut("later"));
    CompletableFuture<?> read = scenario.observer.get(TABLE, KEY);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(List.of(increment, laterPut, read)).noneMatch(CompletableFuture::isDone);
    assertThat(countPendingWrites()).isEqualTo(2);

    releaseFrames();
    assertThat(simulation.await(increment).getLong("count")).isEqualTo(2);
    simulation.await(laterPut);
    assertThat(scenario.readText("value")).isEqualTo("later");
    assertThat(scenario.readText("list")).isEmpty();
  }

  @Test
  void pendingPutKeepsItsTimestampAndConditionWaitsForTheReplay() {
    scenario.save(new Put(TABLE, KEY).add("a", 20, toBytes("old")).add("b", 20, toBytes("old")));
    holdFlushes();
    killOwner();

    scenario.save(
        new Put(TABLE, KEY).add("a", 19, toBytes("pending")).add("b", 21, toBytes("pending")));
    CompletableFuture<WriteResult> conditional =
        scenario.client.write(createPut("conditional").condition(Condition.isAbsent("a")));
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(conditional).isNotDone();
    assertThat(countPendingWrites()).isEqualTo(1);

    killOwner();
    releaseFrames();
    assertThat(simulation.await(conditional).isApplied()).isFalse();
    assertThat(scenario.readText("a")).isEqualTo("old");
    assertThat(scenario.readText("b")).isEqualTo("pending");
    scenario.save(new Put(TABLE, KEY).add("b", 21, toBytes("tie")));
    assertThat(scenario.readText("b")).isEqualTo("tie");
  }

  @Test
  void chainHasAtMostTwoPendingLogsAndLosesNoPut() {
    holdFlushes();
    for (String column : List.of("first", "second")) {
      killOwner();
      scenario.save(createPut(column).add(column, toBytes("saved")));
    }
    killOwner();

    CompletableFuture<WriteResult> put =
        scenario.client.write(new Put(TABLE, KEY).add("third", toBytes("saved")));
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(scenario.getRange().getPendingLogsCount()).isEqualTo(2);
    killOwner();

    releaseFrames();
    simulation.await(put);
    assertThat(scenario.readText("value")).isEqualTo("second");
    for (String column : List.of("first", "second", "third")) {
      assertThat(scenario.readText(column)).as("the value").isEqualTo("saved");
    }
    assertThat(scenario.getRange().getPendingLogsList()).isEmpty();
  }

  @Test
  void retryOfAnAppliedPutOverwritesNothing() {
    scenario.blockReplies();
    CompletableFuture<WriteResult> put = scenario.client.write(createPut("older"));
    simulation.runFor(Duration.ofMillis(50));
    simulation.await(scenario.observer.write(createPut("newer")));
    holdFlushes();
    killOwner();

    scenario.dropRepliesAndHeal();
    simulation.await(put);
    assertThat(countPendingWrites()).isEqualTo(1);

    releaseFrames();
    assertThat(scenario.readText("value")).as("the value").isEqualTo("newer");
    scenario.crashOwner();
    assertThat(scenario.readText("value")).as("the value").isEqualTo("newer");
  }

  /** The clocks go back, so that only the floor in the manifest shows that the put is too old. */
  @Test
  void putOfAnExpiredSessionIsRefused() {
    List<byte[]> requests = scenario.interceptRequests();
    CompletableFuture<WriteResult> put = scenario.client.write(createPut("older"));
    simulation.runUntil(() -> !requests.isEmpty());
    scenario.network.setFrameFilter(null);
    simulation.await(put);
    simulation.runFor(Duration.ofMinutes(1));
    simulation.await(scenario.observer.write(createPut("newer")));
    scenario.flushTable();
    simulation.await(scenario.observer.write(createAppend("unflushed")));
    jumpClocks(Duration.ofMinutes(-2));
    scenario.saveLongTail(scenario.observer); // The floor would refuse a new client's deadline.
    holdFrames(SegmentMethods.WRITE_RUN.id());
    killOwner();
    simulation.runFor(Duration.ofSeconds(1));

    List<WriteOutcome> outcomes = simulation.await(scenario.deliverRequest(requests.get(0)));

    releaseFrames();
    assertThat(scenario.readText("value")).as("the value").isEqualTo("newer");
    assertThat(outcomes).containsExactly(WriteOutcome.DENIED);
  }

  @Test
  void expiryOfAPendingPutRevealsNoOlderValue() {
    startCluster(ClusterVersion.V1);
    long olderMillis = overwriteLaterTimestampWithPendingPut();

    assertThat(scenario.readRow().getTimestamp("value"))
        .as("the value's timestamp")
        .isGreaterThanOrEqualTo(olderMillis);
    verifyNewerValueExpires();
  }

  @Test
  void pendingPutFollowsTheCorrectedClocksAndRevealsNoOlderValue() {
    long olderMillis = overwriteLaterTimestampWithPendingPut();

    assertThat(scenario.readRow().getTimestamp("value")).isLessThan(olderMillis);
    verifyNewerValueExpires();
  }

  /**
   * Returns the overwritten put's timestamp. Its owner missed a correction of the clocks, so that
   * is the later one.
   */
  private long overwriteLaterTimestampWithPendingPut() {
    Duration timeToLive = Duration.ofSeconds(60);
    simulation.await(
        scenario.getAdmin().alterTable(TABLE, new TableOptions(timeToLive, timeToLive)));
    cutOffFromCoordinators(scenario.getOwner());
    jumpClocks(Duration.ofSeconds(-20));
    scenario.save(createPut("older"));
    long olderMillis = scenario.readRow().getTimestamp("value");
    scenario.network.heal();
    holdFlushes();
    killOwner();
    scenario.save(createPut("newer"));
    releaseFrames();
    assertThat(countPendingWrites()).isEqualTo(1);
    scenario.flushTable(); // Reads skip a run whose rows have all expired.
    return olderMillis;
  }

  private void verifyNewerValueExpires() {
    String value = "newer";
    for (int second = 0; second < 100 && value.equals("newer"); second++) {
      simulation.runFor(Duration.ofSeconds(1));
      value =
          simulation
              .await(scenario.observer.get(TABLE, KEY))
              .map(row -> new String(row.getValue("value"), UTF_8))
              .orElse("expired");
    }
    assertThat(value).as("the value").isEqualTo("expired");
  }

  @Test
  void firstLogOfTheChainIsFenced() {
    // The first owner's successors would be its followers, which fence without a frame.
    simulation.await(scenario.startMove(scenario.cluster.getServers().get(3)));
    scenario.save(createPut("locates the owner"));
    evictOwnerAndHoldFences();
    killOwner();

    verifyOrderOfPuts();
  }

  @Test
  void lastLogOfTheChainIsFenced() {
    holdFlushes();
    killOwner();
    scenario.save(createPut("second owner"));
    evictOwnerAndHoldFences();

    verifyOrderOfPuts();
  }

  /** After a restart of all holders, the longest replica decides a segment's length. */
  @Test
  void groupWrittenAfterTheFenceIsNeverAdopted() {
    scenario.save(createPut("locates the owner"));
    Node suspect = scenario.getOwner();
    holdFlushes();
    scenario.network.partition(List.of(suspect.getMachine(), scenario.clientMachine));
    simulation.await(scenario.observer.write(createPut("pending")));
    CompletableFuture<WriteResult> latePut =
        scenario.client.write(createPut("late").add("list", toBytes("late")));
    simulation.runFor(Duration.ofMillis(200));
    assertThat(latePut).isNotDone();

    scenario.clientMachine.cutPower();
    scenario.cluster.getNodes().forEach(node -> node.getMachine().cutPower());
    scenario.network.heal();
    releaseFrames();
    scenario.cluster.getNodes().forEach(Node::start);

    assertThat(scenario.readText("value")).isEqualTo("pending");
    assertThat(scenario.readText("list")).as("the value").isEmpty();
  }

  /** The owner keeps running, and is the only server that the client reaches. */
  private void evictOwnerAndHoldFences() {
    Node suspect = scenario.getOwner();
    holdFlushesAndFences(scenario.getRange().getOwnerLogId());
    suspect.getMachine().setDroppingConnectRequests(true);
    cutOffFromCoordinators(suspect);
    scenario.cluster.getServers().stream()
        .filter(server -> server != suspect)
        .forEach(server -> scenario.network.block(scenario.clientMachine, server.getMachine()));
    simulation.runUntil(() -> scenario.getOwner() != suspect);
  }

  /** The observer writes to the new owner, and then the client to the evicted one. */
  private void verifyOrderOfPuts() {
    CompletableFuture<WriteResult> observerPut = scenario.observer.write(createPut("observer"));
    simulation.runFor(Duration.ofSeconds(1));
    boolean isObserverFirst = observerPut.isDone();
    CompletableFuture<WriteResult> clientPut = scenario.client.write(createPut("client"));
    simulation.runFor(Duration.ofMillis(200));
    boolean isClientFirst = clientPut.isDone() && !observerPut.isDone();

    scenario.network.heal();
    releaseFrames();
    simulation.await(CompletableFuture.allOf(observerPut, clientPut));
    assertThat(scenario.readText("value"))
        .as("the value")
        .isIn("client", "observer")
        .isNotEqualTo(isObserverFirst ? "observer" : isClientFirst ? "client" : "");
  }

  @Test
  void fullRangeRefusesPutsUntilItsReplayEnds() {
    holdFlushes();
    killOwner();

    // A range's bound is an eighth of the memtables, which get 20% of 8 MiB.
    List<CompletableFuture<WriteResult>> puts =
        IntStream.range(0, 500)
            .mapToObj(
                index ->
                    scenario.client.write(
                        new Put(TABLE, toBytes("key" + index)).add("value", new byte[1_000])))
            .toList();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(puts.stream().filter(CompletableFuture::isDone).count()).isBetween(167L, 210L);

    releaseFrames();
    puts.forEach(simulation::await);
    assertThat(
            simulation
                .await(scenario.observer.scanPage(TABLE, toBytes("key"), toBytes("kez"), 1_000))
                .rows())
        .hasSize(500);
  }

  /** The put fills the range, which would normally start a flush. */
  @Test
  void noFlushPassesAPendingRecord() {
    holdFlushes();
    killOwner();
    scenario.save(createPut("awaits the fence"));
    scenario.cluster.getStore().setExtraLatency(Duration.ofSeconds(1));
    releaseFrames();
    simulation.runFor(Duration.ofMillis(200));
    scenario.save(createPut("pending").add("padding", new byte[320_000]));
    assertThat(countPendingWrites()).isEqualTo(2);
    scenario.cluster.getStore().setExtraLatency(Duration.ZERO);
    simulation.runFor(Duration.ofSeconds(5));

    scenario.crashOwner();

    assertThat(scenario.readText("value")).as("the value").isEqualTo("pending");
  }

  @Test
  void moveWaitsUntilThePendingRecordsAreApplied() {
    holdFlushes();
    killOwner();
    scenario.save(createPut("pending"));
    Node owner = scenario.getOwner();
    Node target =
        scenario.cluster.getServers().stream()
            .filter(server -> server != owner && server.isRunning())
            .findFirst()
            .orElseThrow();

    CompletableFuture<Void> move = scenario.startMove(target);
    simulation.runFor(Duration.ofSeconds(2));
    releaseFrames();
    simulation.await(move);

    assertThat(scenario.readText("value")).isEqualTo("pending");
    assertThat(scenario.getOwner()).isSameAs(target);
    assertThat(scenario.getCount("server.log.closures")).isZero();
  }

  @Test
  void ownerThatCannotOpenTheRangePassesItsPendingRecordsOn() {
    scenario.flushTable();
    killOwner();
    Node failingOwner = scenario.getOwner();
    SimulatedMachine machine = failingOwner.getMachine();
    machine
        .getDisk()
        .setInterceptor((operation, name) -> operation == Operation.READ && name.endsWith(".run"));
    scenario.network.setFrameFilter(
        (source, target, content) ->
            source == machine && Scenario.getMethodId(content) == SegmentMethods.READ_RUN.id()
                ? Verdict.DISCARD_REST
                : Verdict.DELIVER);
    scenario.save(createPut("pending"));
    assertThat(countPendingWrites()).isEqualTo(1);

    scenario.awaitOwnerOtherThan(failingOwner);

    assertThat(scenario.readText("value")).as("the value").isEqualTo("pending");
    assertThat(scenario.getCount("server.log.closures")).isPositive();
  }

  /** The pending record is in a sealed segment, which no other range needs after its flush. */
  @Test
  void logKeepsPendingRecordsWhileOtherRangesFlush() {
    scenario.save(createAppend("a"));
    holdFrames(SegmentMethods.READ_SEGMENT.id());
    killOwner();
    Node owner = scenario.getOwner();
    owner
        .getMachine()
        .getDisk()
        .setInterceptor(
            (operation, name) -> operation == Operation.READ && ReplicaFiles.isLogReplica(name));
    scenario.save(createPut("pending"));
    simulation.await(scenario.getAdmin().createTable("other", List.of()));
    simulation.await(
        scenario.getAdmin().moveRange("other", KEY, SimulatedCluster.getClientAddress(owner)));
    for (int index = 0; index < 50; index++) {
      scenario.save(new Put("other", KEY).add("value", toBytes("filler")));
    }
    simulation.await(scenario.getAdmin().flushTable("other"));
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(scenario.cluster.getMetadata().isOpen(scenario.getRange())).isFalse();

    owner.getMachine().getDisk().setInterceptor(null);
    killOwner();
    releaseFrames();

    assertThat(scenario.readText("value")).isEqualTo("pending");
    assertThat(scenario.readText("list")).isEqualTo("a");
  }

  @Test
  void halfOfASplitKeepsItsPendingRecordsThroughACrash() {
    scenario.blockReplies();
    CompletableFuture<WriteResult> put = scenario.client.write(createPut("older"));
    simulation.runFor(Duration.ofMillis(50));
    simulation.await(scenario.observer.write(createPut("newer")));
    CompletableFuture<Void> split = scenario.startSplit();
    simulation.runUntil(() -> scenario.cluster.getMetadata().getRanges().size() == 2);
    scenario.cluster.getStore().setExtraLatency(Duration.ofSeconds(2));
    scenario.dropRepliesAndHeal();
    simulation.await(put);
    scenario.save(new Put(TABLE, KEY).add("other", toBytes("pending")));
    assertThat(countPendingWrites()).isEqualTo(2);
    scenario.cluster.getStore().setExtraLatency(Duration.ZERO);

    scenario.crashOwner();

    simulation.await(split);
    assertThat(scenario.readText("value")).isEqualTo("newer");
    assertThat(scenario.readText("other")).isEqualTo("pending");
  }

  @Test
  void acceptedLossOfARunKeepsThePendingRecords() {
    scenario.flushTable();
    scenario.save(createAppend("a"));
    deleteRuns();
    holdFrames(SegmentMethods.READ_RUN.id());
    killOwner();
    scenario.save(createPut("pending"));
    assertThat(countPendingWrites()).isEqualTo(1);
    releaseFrames();
    simulation.runFor(Duration.ofSeconds(35));

    acceptLoss();

    assertThat(scenario.readText("value")).isEqualTo("pending");
    assertThat(scenario.readText("list")).isEqualTo("a");
  }

  @Test
  void acceptedLossOfAnEarlierLogKeepsThePendingRecords() {
    scenario.save(createAppend("lost"));
    simulation.runFor(Duration.ofSeconds(2));
    int logId = scenario.getRange().getOwnerLogId();
    holdFrames(SegmentMethods.READ_SEGMENT.id());
    for (Node server : scenario.cluster.getServers()) {
      SimulatedMachine machine = server.getMachine();
      ReplicaFiles.listFileNames(machine).stream()
          .filter(ReplicaFiles::isLogReplica)
          .filter(
              name -> FileIds.getLogId(ReplicaFiles.parseReplica(machine, name).fileId()) == logId)
          .forEach(machine.getDisk()::deleteFile);
    }
    killOwner();
    scenario.save(createPut("pending"));
    assertThat(countPendingWrites()).isEqualTo(1);
    releaseFrames();
    simulation.runFor(Duration.ofSeconds(35));
    simulation.await(
        scenario
            .getAdmin()
            .declareReplicasLost(
                scenario.cluster.getMetadata().listNeededReplicas().stream()
                    .filter(replica -> FileIds.getLogId(replica.fileId()) == logId)
                    .map(replica -> scenario.cluster.findNode(replica.host()))
                    .map(SimulatedCluster::getClientAddress)
                    .distinct()
                    .toArray(String[]::new)));
    simulation.runFor(Duration.ofSeconds(10));

    acceptLoss();

    assertThat(scenario.readText("value")).isEqualTo("pending");
    assertThat(scenario.readText("list")).isEmpty();
  }

  @Test
  void cleanStopKeepsPendingRecordsWithoutTheirOwner() {
    scenario.save(createAppend("a"));
    holdFlushes();
    killOwner();
    scenario.save(createPut("pending"));
    assertThat(countPendingWrites()).isEqualTo(1);
    Node owner = scenario.getOwner();
    simulation.runFor(Duration.ofSeconds(1));
    scenario.cluster.getCoordinators().forEach(Node::kill);
    scenario.cluster.getServers().forEach(each -> scenario.cluster.stopServer(each, Duration.ZERO));
    simulation.runFor(Duration.ofSeconds(1));
    scenario.cluster.getNodes().forEach(node -> node.getMachine().cutPower());
    releaseFrames();

    scenario.cluster.getNodes().stream().filter(node -> node != owner).forEach(Node::start);

    assertThat(scenario.readText("value")).isEqualTo("pending");
    assertThat(scenario.readText("list")).isEqualTo("a");
  }

  @Test
  void dropOfATableWithPendingRecordsClosesNoLog() {
    holdFlushes();
    killOwner();
    scenario.save(createPut("pending"));
    assertThat(countPendingWrites()).isEqualTo(1);

    simulation.await(scenario.getAdmin().dropTable(TABLE));
    releaseFrames();
    simulation.await(scenario.getAdmin().createTable(TABLE, List.of()));
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(simulation.await(scenario.observer.get(TABLE, KEY))).isEmpty();
    assertThat(scenario.getCount("server.log.closures")).isZero();
  }

  private long countPendingWrites() {
    return scenario.getCount("server.write.pending") - initialPendingCount;
  }

  private void deleteRuns() {
    for (Node server : scenario.cluster.getServers()) {
      SimulatedDisk disk = server.getMachine().getDisk();
      disk.listFiles().stream().filter(name -> name.endsWith(".run")).forEach(disk::deleteFile);
    }
  }

  private void acceptLoss() {
    LossReport report = simulation.await(scenario.getAdmin().findDataLoss());
    assertThat(report.getRangeCount()).isEqualTo(1);
    simulation.await(scenario.getAdmin().acceptDataLoss(report));
  }

  private void holdFrames(int methodId) {
    scenario.network.setFrameFilter(
        (source, target, content) ->
            Scenario.getMethodId(content) == methodId ? Verdict.HOLD : Verdict.DELIVER);
  }

  /** Returns once the range has its next owner, which does not know it yet. */
  private void killOwner() {
    Node owner = scenario.getOwner();
    owner.kill();
    simulation.runUntil(() -> scenario.getOwner() != owner);
    owner.start();
  }

  /** A range with unflushed records then cannot open. */
  private void holdFlushes() {
    holdFlushesAndFences(/* logId= */ 0);
  }

  private void holdFlushesAndFences(int logId) {
    if (scenario.cluster.getMetadata().isOpen(scenario.getRange())) {
      scenario.saveLongTail();
    }
    scenario.network.setFrameFilter(
        (source, target, content) -> {
          int methodId = Scenario.getMethodId(content);
          return methodId == SegmentMethods.WRITE_RUN.id()
                  || (methodId == SegmentMethods.FENCE.id()
                      && RecoveryFaults.parseFencedLogId(content) == logId)
              ? Verdict.HOLD
              : Verdict.DELIVER;
        });
  }

  private void releaseFrames() {
    scenario.network.setFrameFilter(null);
    simulation.getMachines().forEach(scenario.network::releaseHeldFrames);
  }

  private void cutOffFromCoordinators(Node server) {
    for (Node coordinator : scenario.cluster.getCoordinators()) {
      scenario.network.block(coordinator.getMachine(), server.getMachine());
      scenario.network.block(server.getMachine(), coordinator.getMachine());
    }
  }

  private void jumpClocks(Duration offset) {
    scenario.cluster.getNodes().forEach(node -> node.getMachine().jumpWallClock(offset));
    simulation.runFor(ClockFaults.READING_LIFETIME);
  }
}
