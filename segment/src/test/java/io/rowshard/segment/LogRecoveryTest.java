package io.rowshard.segment;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.runtime.Disk;
import io.rowshard.segment.FencedLog.ReplayFilter;
import io.rowshard.segment.TestCluster.Server;
import io.rowshard.segment.format.ReplicaName;
import io.rowshard.simulator.SimulatedDisk.Operation;
import io.rowshard.simulator.SimulatedDisk.Snapshot;
import io.rowshard.simulator.Simulation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fencing, and the evidence for a log's end. Durations are in the simulator's virtual time. */
class LogRecoveryTest {
  private final TestCluster cluster = new TestCluster(6);
  private final Simulation simulation = cluster.simulation;
  private final TestLog log = cluster.openLog(cluster.getServer(1)).warmUp();
  private final SegmentInfo segment = log.getFirstSegment();
  private final List<Server> holders = log.getHolders(segment);
  private final Server newOwner =
      cluster.servers.stream()
          .filter(server -> !holders.contains(server))
          .findFirst()
          .orElseThrow();

  @Test
  void returnsOnlyRecordsAboveTheFlushedLsn() {
    log.commitGroups(39);

    assertThat(simulation.await(log.recover(newOwner, 37))).containsExactly(38L, 39L, 40L);
  }

  @Test
  void readsASegmentInSeveralPages() {
    TestCluster large =
        new TestCluster(1, 3, TestCluster.CONFIG.toBuilder().segmentBytes(8 << 20).build());
    TestLog largeLog = large.openLog(large.getServer(1));
    for (int i = 0; i < 35; i++) {
      largeLog.append(200_000);
    }
    largeLog.awaitCommit();

    largeLog.assertRecoverable(large.getServer(2));
    assertThat(large.sumCounter("recovery.loads")).isEqualTo(1);
    assertThat(large.sumCounter("recovery.scans")).isEqualTo(3);
  }

  @Test
  void deliversEachPageOnceIfTwoHoldersAreAsked() {
    long hedgeCount = 0;
    for (int delayMillis = 50; delayMillis <= 300; delayMillis += 50) {
      TestCluster large =
          new TestCluster(1, 4, TestCluster.CONFIG.toBuilder().segmentBytes(2 << 20).build());
      TestLog largeLog = large.openLog(large.getServer(1));
      for (int i = 0; i < 60; i++) {
        largeLog.append(200_000);
      }
      largeLog.awaitCommit();
      large.simulation.runFor(ofSeconds(2));
      largeLog.owner.process.kill();
      large.getServer(2).getDisk().setExtraLatency(ofMillis(delayMillis));

      largeLog.assertRecoverable(large.getServer(4));
      hedgeCount += large.sumCounter("reads.hedged");
    }
    assertThat(hedgeCount).isPositive();
  }

  @Test
  void returnsOneBufferForEachSegmentOfARangeAndSeparatesTheTail() {
    log.commitGroups(36);
    simulation.runFor(ofSeconds(2));
    log.commitGroups(3);

    List<ReplayFilter> filters =
        List.of(new ReplayFilter(TestLog.RANGE_ID, TestLog.EPOCH, 0), new ReplayFilter(99, 1, 0));

    FencedLog fenced = simulation.await(newOwner.service.openLog(log.close(), 0));
    List<FencedLog.Records> records = simulation.await(fenced.readRecords(filters, bytes -> true));

    assertThat(records.get(0).committed()).hasSize(3);
    assertThat(countBytes(List.of(records.get(0).committed(), records.get(0).tail())))
        .containsExactly(37 * 1_024, 3 * 1_024);
    assertThat(records.get(1).listAll()).isEmpty();
  }

  @Test
  void logThatEndsAtItsCommittedLsnNeedsOnlyOneReplicaWithItsGroups() {
    log.commitGroups(4);
    simulation.runFor(ofSeconds(2));
    log.commitGroups(2);
    log.owner.process.kill();
    holders.get(1).process.kill();
    holders.get(2).restart();
    LogInfo closedLog = log.close();
    List<ReplayFilter> filters = List.of(new ReplayFilter(TestLog.RANGE_ID, TestLog.EPOCH, 0));

    FencedLog fenced =
        simulation.await(
            newOwner.service.openLog(closedLog.toBuilder().setFencedLsn(5).build(), 0));

    assertThat(simulation.await(fenced.readRecords(filters, bytes -> true)))
        .extracting(records -> joinBuffers(records.listAll()).readableBytes())
        .containsExactly(5 * 1_024);
    assertThatThrownBy(
            () ->
                simulation.await(
                    newOwner.service.openLog(closedLog.toBuilder().setFencedLsn(6).build(), 0)))
        .hasMessageContaining("its length is unknown");
  }

  @Test
  void dropsTheLastRangesThatExceedTheMemoryLimit() {
    log.commitGroups(39);
    ReplayFilter large = new ReplayFilter(TestLog.RANGE_ID, TestLog.EPOCH, 0);
    ReplayFilter small = new ReplayFilter(TestLog.RANGE_ID + 1, TestLog.EPOCH, 0);

    assertThat(countBytes(readRecords(List.of(small, large), 41_920))).containsExactly(960, 40_960);
    assertThat(countBytes(readRecords(List.of(small, large), 41_919))).containsExactly(960);
    assertThat(countBytes(readRecords(List.of(large, small), 40_960))).containsExactly(40_960);
    assertThat(readRecords(List.of(large, small), 40_959)).isEmpty();
  }

  @Test
  void prefixesTogetherHoldEachRecordOnceInLogOrder() {
    log.commitGroups(99);
    FencedLog fenced = simulation.await(newOwner.service.openLog(log.close(), 0));
    List<ByteBuf> records = new ArrayList<>();
    int prefixCount = 0;

    for (OptionalLong lsn = OptionalLong.of(0); lsn.isPresent(); prefixCount++) {
      ReplayFilter filter = new ReplayFilter(TestLog.RANGE_ID, TestLog.EPOCH, lsn.getAsLong());
      FencedLog.Prefix prefix = simulation.await(fenced.readPrefix(filter, byteCount -> false));
      assertThat(prefix.records()).as("pages beyond the limit").hasSizeLessThanOrEqualTo(1);
      records.addAll(prefix.records());
      lsn = prefix.lastLsn();
    }

    assertThat(prefixCount).isGreaterThan(2);
    List<ReplayFilter> filters = List.of(new ReplayFilter(TestLog.RANGE_ID, TestLog.EPOCH, 0));
    assertThat(joinBuffers(records))
        .isEqualTo(joinBuffers(readRecords(filters, Long.MAX_VALUE).get(0)));
  }

  private static ByteBuf joinBuffers(List<ByteBuf> buffers) {
    return Unpooled.copiedBuffer(buffers.toArray(ByteBuf[]::new));
  }

  @Test
  void readsItsOwnLogFromItsOwnDisk() {
    log.commitGroups(70);
    log.owner.restart();

    log.assertRecoverable(log.owner);
    assertThat(log.owner.getCounter("recovery.scans"))
        .isEqualTo(5)
        .isEqualTo(cluster.sumCounter("recovery.scans"));
  }

  @Test
  void sendsCompressedPages() {
    log.commitGroups(70);

    log.assertRecoverable(newOwner);

    // A quarter of the bodies' bytes are zeros.
    assertThat(newOwner.getCounter("recovery.bytes")).isLessThan(71 * 850);
  }

  @Test
  void keepsCommittedGroupsWhenAllMachinesLosePower() {
    for (int i = 0; i < 100; i++) {
      log.append(3000);
      simulation.runFor(ofMillis(1).dividedBy(4));
    }
    assertThat(log.committedLsn).isBetween(1L, log.lastLsn - 1);

    cluster.servers.forEach(server -> server.machine.cutPower());
    cluster.servers.forEach(Server::start);

    log.assertRecoverable(newOwner);
  }

  @Test
  void needsNoTimeoutForAPausedOwnerAndAPausedFollower() {
    log.commitGroups(60);
    log.owner.process.pause();
    holders.get(1).process.pause();

    log.assertComplete(simulation.await(log.recover(newOwner, 0), ofMillis(100)));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6})
  void needsNoTimeoutForAHolderWithASlowDisk(int serverId) {
    log.commitGroups(140);
    log.owner.process.kill();
    cluster.getServer(serverId).getDisk().setExtraLatency(ofSeconds(2));

    log.assertComplete(simulation.await(log.recover(cluster.getServer(2), 0), ofMillis(200)));
  }

  @Test
  void leavesASlowHolderOfTheOnlySegment() {
    log.commitGroups(5);
    holders.get(1).getDisk().setExtraLatency(ofSeconds(3));

    var recovery = log.recover(newOwner, 0);
    simulation.runFor(ofSeconds(2));
    boolean isTimely = recovery.isDone();

    log.assertComplete(simulation.await(recovery));
    assertThat(isTimely).as("the recovery has ended within 2 s").isTrue();
  }

  @Test
  void readsEachSegmentOnceForAllNewOwners() {
    log.commitGroups(70);
    log.owner.process.kill();

    List<CompletableFuture<List<Long>>> recoveries =
        cluster.servers.stream().skip(1).map(server -> log.recover(server, 0)).toList();

    recoveries.forEach(recovery -> log.assertComplete(simulation.await(recovery)));
    assertThat(cluster.sumCounter("recovery.loads")).isEqualTo(5);
  }

  @Test
  void opensALogWithTheResponsesToItsFence() {
    log.commitGroups(70);
    log.owner.process.kill();
    simulation.await(newOwner.service.fenceLog(log.close()));
    simulation.runFor(ofSeconds(1));

    assertThat(newOwner.service.openLog(log.close(), 0)).isCompleted();

    assertThat(newOwner.service.openLog(log.close(), 0))
        .as("a retry calls the holders again")
        .isNotDone();
  }

  /** All fences of a restart arrive at once, so loads for them could exceed the heap. */
  @Test
  void fencesRestartedHoldersWithoutLoadingAReplica() {
    log.commitGroups(3);
    holders.forEach(Server::restart);

    assertThat(simulation.await(newOwner.service.fenceLog(log.close()))).isEqualTo(4);
    assertThat(cluster.sumCounter("recovery.loads")).isZero();
    log.assertRecoverable(newOwner);
  }

  @Test
  void fencesAnOwnerThatMissedTheFenceOnTwoReplicas() {
    simulation.getNetwork().block(newOwner.machine, holders.get(0).machine);
    simulation.getNetwork().block(newOwner.machine, holders.get(1).machine);
    log.assertRecoverable(newOwner);

    assertOwnerMakesNoProgress();
    assertThat(log.fenced).isTrue();
  }

  @Test
  void keepsTheFenceWhenEveryFencedReplicaRestartsWithItsOldDisk() {
    List<Server> followers = cluster.servers.stream().skip(1).toList();
    List<Snapshot> snapshots =
        followers.stream().map(each -> each.getDisk().createSnapshot()).toList();
    log.owner.process.pause();
    simulation.getNetwork().block(newOwner.machine, log.owner.machine);
    log.assertRecoverable(newOwner);

    for (int i = 0; i < followers.size(); i++) {
      Server follower = followers.get(i);
      Snapshot snapshot = snapshots.get(i);
      follower.restart(() -> follower.getDisk().restore(snapshot));
    }
    log.owner.process.resume();

    assertOwnerMakesNoProgress();
  }

  @Test
  void takesTheLongestReplicaOnceAnEmptyDiskIsDeclaredLost() {
    Snapshot oldDisk = holders.get(1).getDisk().createSnapshot();
    log.commitGroups(5);
    holders.get(0).restart();
    holders.get(1).restart(() -> holders.get(1).getDisk().restore(oldDisk));
    holders.get(2).restart(holders.get(2).getDisk()::erase);
    assertRecoveryWaitsFor(holders.get(2));

    log.declareReplicasLost(holders.get(2));

    log.assertRecoverable(newOwner);
  }

  @Test
  void prefersASlowRunningReplicaToTwoOldDisks() {
    Snapshot first = holders.get(0).getDisk().createSnapshot();
    Snapshot second = holders.get(1).getDisk().createSnapshot();
    log.commitGroups(5);
    holders.get(0).restart(() -> holders.get(0).getDisk().restore(first));
    holders.get(1).restart(() -> holders.get(1).getDisk().restore(second));
    holders.get(2).machine.setSendDelay(ofMillis(300));

    log.assertRecoverable(newOwner);
  }

  @Test
  void acceptsTwoRestartedReplicasOnlyOnceTheThirdIsDeclaredLost() {
    log.commitGroups(5);
    holders.get(0).machine.cutPower();
    holders.get(1).restart();
    holders.get(2).restart();
    assertRecoveryWaitsFor(holders.get(0));

    log.declareReplicasLost(holders.get(0));

    log.assertRecoverable(newOwner);
    assertThat(newOwner.getCounter("recovery.quorum")).isPositive();
  }

  @Test
  void failsWithOneRestartedAndOneEmptyReplicaUntilTheThirdReturns() {
    Snapshot oldDisk = holders.get(1).getDisk().createSnapshot();
    log.commitGroups(5);
    holders.get(0).machine.cutPower();
    holders.get(1).restart(() -> holders.get(1).getDisk().restore(oldDisk));
    holders.get(2).restart(holders.get(2).getDisk()::erase);

    assertRecoveryFails("its length is unknown", "MISSING", "no response");

    holders.get(0).start();
    log.declareReplicasLost(holders.get(2));
    log.assertRecoverable(newOwner);
  }

  @Test
  void doesNotTakeAnIoErrorForTheEnd() {
    log.commitGroups(5);
    holders.forEach(Server::restart);
    String fileId = ReplicaName.formatId(segment.getFileId());
    for (Server holder : holders.subList(0, 2)) {
      holder
          .getDisk()
          .setInterceptor(
              (operation, name) -> operation == Operation.READ && name.startsWith(fileId));
    }

    assertRecoveryFails("its length is unknown");
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 40})
  void readsAnotherReplicaAfterCorruption(int groupCount) {
    log.commitGroups(groupCount);
    corruptThirdGroup(holders.get(1));
    corruptThirdGroup(holders.get(2));

    log.assertRecoverable(newOwner);
    assertThat(cluster.sumCounter("corrupt.replicas")).isEqualTo(2);
  }

  @Test
  void usesARestartedReplicaWhenTheOthersAreEmptyAndDamaged() {
    log.commitGroups(5);
    holders.get(0).restart(holders.get(0).getDisk()::erase);
    corruptThirdGroup(holders.get(1));
    holders.get(2).machine.cutPower();
    assertRecoveryFails("no replica can be read");

    holders.get(2).start();
    log.assertRecoverable(newOwner);
  }

  @Test
  void failsWhenASealedSegmentIsCorruptEverywhere() {
    log.commitGroups(40);
    holders.forEach(this::corruptThirdGroup);

    assertRecoveryFails("no replica can be read", "has valid groups 1 to 2, expected 1 to 16");
  }

  @Test
  void failsWhenEveryReplicaLosesGroupsThatItAcknowledged() {
    log.commitGroups(5);
    holders.forEach(this::corruptThirdGroup);

    assertRecoveryFails("no replica can be read", "has valid groups 1 to 2, expected 2 to 6");
    assertRecoveryWaitsFor(holders.toArray(Server[]::new));
  }

  @Test
  void waitsForAMissingReplicaOfASpare() {
    Server spareHolder =
        log.manifest.getSegmentsList().stream()
            .flatMap(spare -> log.getHolders(spare).stream())
            .filter(server -> !holders.contains(server))
            .findFirst()
            .orElseThrow();
    cluster.servers.forEach(Server::restart);
    spareHolder.restart(spareHolder.getDisk()::erase);

    assertRecoveryWaitsFor(spareHolder);
  }

  @Test
  void usesASlowReplicaThatReturnsAfterItWasDeclaredLost() {
    log.commitGroups(5);
    holders.subList(0, 2).forEach(this::corruptThirdGroup);
    holders.forEach(Server::restart);
    log.declareReplicasLost(holders.get(2));
    holders.get(2).machine.setSendDelay(ofSeconds(1));

    log.assertRecoverable(newOwner);
  }

  @Test
  void endsBelowTheCommittedLsnOnlyOnceTheLossIsAccepted() {
    log.commitGroups(5);
    simulation.runFor(ofSeconds(1));
    holders.forEach(this::corruptThirdGroup);
    holders.forEach(Server::restart);
    holders.forEach(log::declareReplicasLost);
    assertRecoveryFails("no segment holds lsn=3, but lsn=6 is committed");

    log.acceptedSegments = log.manifest.getSegmentsList();

    assertThat(simulation.await(log.recover(newOwner, 0))).containsExactly(1L, 2L);
  }

  @Test
  void acceptedLossKeepsTheGroupsAfterACorruptSegment() {
    log.commitGroups(19);
    simulation.runFor(ofSeconds(1));
    holders.forEach(this::corruptThirdGroup);
    log.acceptedSegments = log.manifest.getSegmentsList();

    assertThat(simulation.await(log.recover(newOwner, 0)))
        .containsExactly(1L, 2L, 17L, 18L, 19L, 20L);
  }

  @Test
  void acceptedLossDoesNotCoverAnotherSealedSegment() {
    log.commitGroups(19);
    simulation.runFor(ofSeconds(1));
    holders.forEach(this::corruptThirdGroup);
    log.acceptedSegments =
        log.manifest.getSegmentsList().stream().filter(each -> !each.getSealed()).toList();

    assertRecoveryWaitsFor(holders.toArray(Server[]::new));
  }

  @Test
  void acceptedLossOfASealedSegmentDoesNotCoverTheEndOfTheLog() {
    log.commitGroups(17);
    List<Snapshot> oldDisks =
        cluster.servers.stream().map(server -> server.getDisk().createSnapshot()).toList();
    log.commitGroups(2);
    simulation.runFor(ofSeconds(1));
    log.acceptedSegments = List.of(segment);
    cluster.servers.forEach(
        server ->
            server.restart(() -> server.getDisk().restore(oldDisks.get(server.serverId - 1))));
    holders.forEach(this::corruptThirdGroup);

    assertRecoveryFails("no segment holds lsn=19, but lsn=20 is committed");
    assertThat(
            newOwner.service.getReplicaReport().getBlockedRecoveries(0).getAcceptedSegmentIdsList())
        .containsExactly(segment.getFileId());
  }

  @Test
  void registersTheCommittedLsnOnlyWhenItChanges() {
    log.commitGroups(5);
    simulation.runFor(ofSeconds(1));
    assertThat(log.manifest.getCommittedLsn()).isEqualTo(6);
    int commitCount = log.manifestCommitCount;

    simulation.await(log.confirmOwnership());
    simulation.runFor(ofSeconds(60));

    assertThat(log.manifestCommitCount).isEqualTo(commitCount);
  }

  @Test
  void reportsAGapBelowASealedSegment() {
    log.commitGroups(60);
    int index = log.manifest.getSegmentsList().indexOf(log.getFirstSegment());
    log.manifest = log.manifest.toBuilder().removeSegments(index).build();

    assertRecoveryFails("no segment holds lsn=1");
  }

  @Test
  void stopsAtTheFirstMissingLsn() {
    log.commitGroups(14);
    String fileId = ReplicaName.formatId(segment.getFileId());
    for (Server holder : holders) {
      holder
          .getDisk()
          .setInterceptor(
              (operation, name) -> name.startsWith(fileId) && operation == Operation.WRITE);
    }
    log.append(1000); // The last group of the first segment fails on every replica.
    log.append(1000);
    log.writer.close();
    simulation.runFor(ofSeconds(1));

    assertThat(simulation.await(log.recover(newOwner, 13))).containsExactly(14L, 15L);
  }

  private List<List<ByteBuf>> readRecords(List<ReplayFilter> filters, long maxBytes) {
    FencedLog fenced = simulation.await(newOwner.service.openLog(log.close(), 0));
    return simulation
        .await(fenced.readRecords(filters, byteCount -> byteCount <= maxBytes))
        .stream()
        .map(FencedLog.Records::listAll)
        .toList();
  }

  private static List<Integer> countBytes(List<List<ByteBuf>> ranges) {
    return ranges.stream()
        .map(buffers -> buffers.stream().mapToInt(ByteBuf::readableBytes).sum())
        .toList();
  }

  private void corruptThirdGroup(Server holder) {
    holder.getDisk().flipBit(holder.getFileName(segment.getFileId()), 2 * Disk.BLOCK_BYTES + 500);
  }

  private void assertOwnerMakesNoProgress() {
    long committedLsn = log.committedLsn;
    CompletableFuture<Void> confirmation = log.confirmOwnership();
    simulation.runFor(ofSeconds(30));
    log.append(10);
    simulation.runFor(ofSeconds(30));

    assertThat(confirmation).isNotDone();
    assertThat(log.committedLsn).isEqualTo(committedLsn);
  }

  private void assertRecoveryWaitsFor(Server... servers) {
    assertRecoveryFails("cannot recover segment");
    assertThat(newOwner.service.getReplicaReport().getBlockedRecoveries(0).getMissingReplicasList())
        .extracting(replica -> cluster.getServer(replica.getServerId()))
        .containsOnly(servers);
  }

  private void assertRecoveryFails(String... messageParts) {
    assertThatThrownBy(() -> simulation.await(log.recover(newOwner, 0)))
        .cause()
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll(messageParts);
  }
}
