package io.rowshard.segment;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.proto.RetiredFiles;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.protocol.proto.ServerInfo.State;
import io.rowshard.segment.TestCluster.Server;
import io.rowshard.simulator.SimulatedDisk.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The owner's side of a log. Durations are in the simulator's virtual time. */
class ReplicatedLogTest {
  private final TestCluster cluster = new TestCluster(6);
  private final TestLog log = cluster.openLog(cluster.getServer(1)).warmUp();
  private final List<Server> holders = log.getHolders(log.getFirstSegment());

  @Test
  void commitsPipelinedGroupsInOrderAcrossSegments() {
    for (int i = 0; i < 200; i++) {
      log.append(i * 97 % 20_000);
    }
    log.awaitCommit();
    cluster.simulation.runFor(ofSeconds(1));

    assertThat(log.manifest.getSegmentsList())
        .filteredOn(SegmentInfo::getSealed)
        .hasSizeGreaterThan(5);
    assertThat(cluster.servers).allMatch(server -> server.process.getLiveBufferCount() == 0);
    log.assertRecoverable(cluster.getServer(2));
  }

  @Test
  void commitsAGroupOf40MiB() {
    log.append(40 << 20);
    log.commitGroups(1);

    log.assertRecoverable(cluster.getServer(2));
  }

  @Test
  void syncsEachGroupOnceOnEachReplica() {
    long syncCount = cluster.sumCounter("syncs");

    log.commitGroups(10);

    assertThat(cluster.sumCounter("syncs") - syncCount).isEqualTo(30);
  }

  @Test
  void compressesGroupsAndKeepsTheirOrder() {
    long startBytes = cluster.sumCounter("log.bytes");

    log.append(1_000_000); // Compressed in the background, so the later groups are ready first.
    log.append(10);
    log.append(100_000);
    log.awaitCommit();

    assertThat(cluster.sumCounter("log.bytes") - startBytes).isBetween(1_650_000L, 1_700_000L);
    log.assertRecoverable(cluster.getServer(2));
  }

  @Test
  void switchesAboutOnceASecondAmongStallsThatEveryServerHas() {
    cluster.servers.stream()
        .skip(1)
        .forEach(server -> server.machine.setCpuSteal(0.4, ofMillis(5), ofMillis(150)));

    commitSteadily(ofSeconds(30));

    assertThat(log.owner.getCounter("log.switches.late")).isBetween(20L, 38L);
  }

  @Test
  void switchesAtMostOnceForEachStallOfAFollower() {
    int stallCount = 0;
    for (int round = 0; round < 60; round++) {
      Server server = cluster.servers.get(1 + round % 5);
      long startBytes = server.getCounter("log.bytes");
      long switchCount = log.owner.getCounter("log.switches.late");
      log.commitGroups(1);
      int maxSwitchCount = server.getCounter("log.bytes") > startBytes ? 1 : 0;
      stallCount += maxSwitchCount;

      server.process.pause();
      cluster.simulation.schedule(ofMillis(60), server.process::resume);
      log.commitGroups(1);
      cluster.simulation.runFor(ofMillis(500));

      assertThat(log.owner.getCounter("log.switches.late") - switchCount)
          .isLessThanOrEqualTo(maxSwitchCount);
    }
    assertThat(stallCount).isPositive();
  }

  @Test
  void leavesAFailedFollowerPromptlyAfterStallsOfOthers() {
    for (int round = 0; round < 10; round++) {
      Server server = cluster.servers.get(1 + round % 5);
      server.process.pause();
      cluster.simulation.schedule(ofMillis(120), server.process::resume);
      log.commitGroups(1);
      cluster.simulation.runFor(ofSeconds(1));
    }
    log.maxCommitNanos = 0;

    findCurrentFollower().machine.cutPower();
    log.commitGroups(1);

    assertThat(Duration.ofNanos(log.maxCommitNanos)).isBetween(ofMillis(30), ofMillis(80));
  }

  @Test
  void leavesAListedSlowFollowerOnceAndReturnsWhenItIsUnlisted() {
    Server slowServer = holders.get(1);
    log.owner.service.setSlowServerIds(List.of(slowServer.serverId));
    cluster.simulation.runFor(ofSeconds(1));
    long startBytes = slowServer.getCounter("log.bytes");

    log.commitGroups(300);

    assertThat(slowServer.getCounter("log.bytes")).isEqualTo(startBytes);
    assertThat(log.owner.getCounter("log.rolls.slow")).isOne();

    log.owner.service.setSlowServerIds(List.of());
    log.commitGroups(300);

    assertThat(slowServer.getCounter("log.bytes")).isGreaterThan(startBytes);
    log.assertRecoverable(slowServer);
  }

  @Test
  void prefersFollowersThatWereLateOnceToAListedSlowOne() {
    Server slowServer = holders.get(1);
    log.owner.service.setSlowServerIds(List.of(slowServer.serverId));
    cluster.simulation.runFor(ofSeconds(1));
    for (int round = 0; round < cluster.servers.size(); round++) {
      Server follower = findCurrentFollower();
      follower.process.pause();
      cluster.simulation.schedule(ofMillis(300), follower.process::resume);
      log.commitGroups(1);
      cluster.simulation.runFor(ofMillis(400));
    }
    log.commitGroups(300);
    long startBytes = slowServer.getCounter("log.bytes");

    log.commitGroups(300);

    assertThat(slowServer.getCounter("log.bytes")).isEqualTo(startBytes);
  }

  @Test
  void prefersFasterFollowersAndMeasuresALaggingOneAgainLater() {
    Server laggingServer = holders.get(1);
    laggingServer.getDisk().setExtraLatency(ofMillis(5));
    commitSteadily(ofSeconds(25));
    long startBytes = laggingServer.getCounter("log.bytes");

    commitSteadily(ofSeconds(20));

    assertThat(laggingServer.getCounter("log.bytes")).isEqualTo(startBytes);
    assertThat(log.owner.getCounter("log.switches.late")).isZero();

    laggingServer.getDisk().setExtraLatency(Duration.ZERO);
    commitSteadily(ofSeconds(60));

    assertThat(laggingServer.getCounter("log.bytes")).isGreaterThan(startBytes);
  }

  @Test
  void keepsALaggingFollowerThatIsAloneInItsRack() {
    Server laggingServer = cluster.getServer(2);
    cluster.servers.forEach(
        server ->
            server.publish(
                info -> info.setRack(server == laggingServer ? "b" : "a" + server.serverId % 2)));
    laggingServer.getDisk().setExtraLatency(ofMillis(5));

    commitSteadily(ofSeconds(30));

    assertThat(log.manifest.getSegmentsList())
        .filteredOn(SegmentInfo::getSealed)
        .last()
        .matches(segment -> log.getHolders(segment).contains(laggingServer));
  }

  private void commitSteadily(Duration duration) {
    long endNanos = cluster.simulation.getNowNanos() + duration.toNanos();
    while (cluster.simulation.getNowNanos() < endNanos) {
      log.commitGroups(1);
      cluster.simulation.runFor(ofMillis(20));
    }
  }

  @Test
  void staysOnItsSegmentWhenAllServersAreListedAsSlow() {
    log.owner.service.setSlowServerIds(
        cluster.servers.stream().map(server -> server.serverId).toList());
    int commitCount = log.manifestCommitCount;
    cluster.simulation.runFor(ofSeconds(30));

    assertThat(log.manifestCommitCount - commitCount).isLessThan(3);
    log.commitGroups(100);
    assertThat(log.owner.getCounter("log.rolls.slow")).isZero();
  }

  /** Commits one group to find a server that receives it. */
  private Server findCurrentFollower() {
    List<Server> others = cluster.servers.subList(1, cluster.servers.size());
    List<Long> startBytes = others.stream().map(each -> each.getCounter("log.bytes")).toList();
    log.commitGroups(1);
    return others.stream()
        .filter(each -> each.getCounter("log.bytes") > startBytes.get(others.indexOf(each)))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void leavesTheOnlySlowServerEachTime() {
    holders.get(1).getDisk().setExtraLatency(ofMillis(70));

    for (int round = 0; round < 6; round++) {
      log.commitGroups(100);
      cluster.simulation.runFor(ofSeconds(11));
    }

    assertThat(log.owner.getCounter("log.switches.late")).isGreaterThan(3);
    assertThat(Duration.ofNanos(log.maxCommitNanos)).isLessThan(ofMillis(50));
  }

  @Test
  void avoidsAServerWithASlowNetworkUntilItRecovers() {
    Server slowServer = holders.get(1);
    slowServer.machine.setSendDelay(ofMillis(700));

    for (int round = 0; round < 6; round++) {
      log.commitGroups(100);
      cluster.simulation.runFor(ofSeconds(11));
      assertThat(log.owner.service.getLateServerIds()).containsExactly(slowServer.serverId);
    }
    assertThat(log.owner.getCounter("log.switches.late")).isEqualTo(1);

    slowServer.machine.setSendDelay(Duration.ZERO);
    cluster.simulation.runFor(ofSeconds(11));
    assertThat(log.owner.service.getLateServerIds()).isEmpty();
  }

  @Test
  void waitsForAThirdMachine() {
    TestCluster small = new TestCluster(3);
    small.getServer(3).publish(info -> info.setMachine("server2"));
    TestLog waiting = small.openLog(small.getServer(1));
    waiting.append(10);
    small.simulation.runFor(ofSeconds(10));

    assertThat(waiting.committedLsn).isZero();
    assertThat(waiting.log.getStallNanos()).isEqualTo(ofSeconds(10).toNanos());

    small.addServer();
    waiting.awaitCommit();
    assertThat(waiting.log.getStallNanos()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void switchesFromAStalledDiskWithoutMetadata(int replicaIndex) {
    log.metadataAvailable = false;
    holders.get(replicaIndex).getDisk().setExtraLatency(ofSeconds(3));

    log.commitGroups(20);

    assertThat(Duration.ofNanos(log.maxCommitNanos)).isLessThan(ofMillis(50));
    assertThat(log.owner.service.getLateServerIds())
        .containsExactly(holders.get(replicaIndex).serverId);
    log.assertRecoverable(holders.get((replicaIndex + 1) % 3));
  }

  @Test
  void avoidsAPausedFollowerAfterOneSwitch() {
    holders.get(1).process.pause();

    log.commitGroups(300);

    assertThat(Duration.ofNanos(log.maxCommitNanos)).isLessThan(ofMillis(50));
    assertThat(log.owner.getCounter("log.switches.late")).isEqualTo(1);
  }

  @Test
  void leavesAKilledFollowerAtOnce() {
    holders.get(2).process.kill();

    log.commitGroups(100);

    assertThat(Duration.ofNanos(log.maxCommitNanos)).isLessThan(ofMillis(25));
  }

  @Test
  void leavesAReplicaWhoseSyncFailsAndReplaysTheGroupOnce() {
    holders.get(1).getDisk().setInterceptor((operation, name) -> operation == Operation.SYNC);

    log.commitGroups(3);

    log.metadataAvailable = false;
    log.assertRecoverable(holders.get(2));
  }

  @Test
  void doesNotSwitchWhenAllReplicasAreSlow() {
    cluster.servers.forEach(server -> server.getDisk().setExtraLatency(ofMillis(100)));

    log.commitGroups(12);

    assertThat(log.owner.getCounter("log.switches.late")).isZero();
  }

  @Test
  void stopsSwitchingWhenItsOwnNetworkIsSlow() {
    log.owner.machine.setSendDelay(ofMillis(200));

    log.commitGroups(10);

    assertThat(log.owner.getCounter("log.switches.late")).isLessThanOrEqualTo(2);
  }

  @Test
  void doesNotMarkFollowersLateAfterItsOwnPause() {
    for (int i = 0; i < 12; i++) {
      log.append(10);
      cluster.simulation.runFor(Duration.ofNanos(100_000L * i));
      log.owner.process.pause();
      cluster.simulation.runFor(ofSeconds(1));
      log.owner.process.resume();
      log.awaitCommit();
    }

    assertThat(log.owner.service.getLateServerIds()).isEmpty();
  }

  @Test
  void resumesOnThreeServersAfterOneRestarts() {
    TestCluster small = new TestCluster(3);
    TestLog smallLog = small.openLog(small.getServer(1)).warmUp();
    small.getServer(2).process.kill();
    smallLog.append(10);
    small.simulation.runFor(ofSeconds(30));

    assertThat(smallLog.committedLsn).isEqualTo(1);
    assertThat(smallLog.manifest.getSegmentsCount()).isLessThan(10);

    small.getServer(2).start();
    smallLog.awaitCommit();
    smallLog.assertRecoverable(small.getServer(3));
  }

  @Test
  void keepsCommittingWhileMetadataIsUnavailable() {
    log.metadataAvailable = false;

    log.commitGroups(100); // More than the registered segments hold at their normal size.

    log.assertRecoverable(cluster.getServer(2));
  }

  @Test
  void sharesOneBarrierAndSyncsNothingForIt() {
    long syncCount = cluster.sumCounter("syncs");

    CompletableFuture<Void> first = log.confirmOwnership();
    cluster.simulation.await(log.confirmOwnership());

    assertThat(first).isCompleted();
    assertThat(log.owner.getCounter("log.barriers")).isEqualTo(1);
    assertThat(cluster.sumCounter("syncs")).isEqualTo(syncCount);
  }

  @Test
  void confirmsThroughALaterGroupAndInCallOrder() {
    List<Long> committedLsns = new ArrayList<>();
    log.append(10);
    log.log.confirmOwnership(() -> committedLsns.add(log.committedLsn));
    log.append(10);

    log.awaitCommit();

    assertThat(committedLsns).containsExactly(2L);
    assertThat(log.owner.getCounter("log.barriers")).isZero();
  }

  @Test
  void barrierOvertakesEarlierAndLaterGroups() {
    cluster.servers.forEach(server -> server.getDisk().setExtraLatency(ofMillis(10)));
    List<Long> committedLsns = new ArrayList<>();
    log.append(10);
    log.log.awaitBarrier(() -> committedLsns.add(log.committedLsn));
    log.log.awaitBarrier(() -> committedLsns.add(log.committedLsn));
    log.append(10);

    log.awaitCommit();

    assertThat(committedLsns).containsExactly(1L, 1L);
    assertThat(log.owner.getCounter("log.barriers")).isEqualTo(1);
  }

  @Test
  void sendsAnOvertakingBarrierAgainAfterASwitch() {
    holders.get(1).process.pause();
    CompletableFuture<Void> confirmation = new CompletableFuture<>();

    log.log.awaitBarrier(() -> confirmation.complete(null));

    cluster.simulation.await(confirmation, ofMillis(50));
    assertThat(log.owner.getCounter("log.barriers")).isEqualTo(2);
  }

  @Test
  void sendsABarrierAgainAfterASwitch() {
    holders.get(1).process.pause();

    assertThat(log.confirmOwnership())
        .satisfies(confirmation -> cluster.simulation.await(confirmation, ofMillis(50)));
    assertThat(log.owner.getCounter("log.barriers")).isEqualTo(2);
  }

  @Test
  void recyclesReleasedSegmentsWithoutReplayingTheirOldGroups() {
    for (int round = 0; round < 10; round++) {
      log.commitGroups(21);
      List<SegmentInfo> segments = new ArrayList<>(log.manifest.getSegmentsList());
      log.log.release(log.committedLsn - 3);
      cluster.simulation.runFor(ofMillis(100));
      List<Long> keptIds =
          log.manifest.getSegmentsList().stream().map(SegmentInfo::getFileId).toList();
      segments.removeIf(segment -> keptIds.contains(segment.getFileId()));
      for (SegmentInfo segment : segments) {
        log.getHolders(segment).forEach(holder -> holder.service.deleteFile(segment.getFileId()));
      }
    }
    assertThat(cluster.sumCounter("log.recycled")).isGreaterThan(10);

    cluster.servers.forEach(Server::restart);

    log.assertRecoverable(cluster.getServer(2));
  }

  @Test
  void retiredReplicaThatNoScanHasDeletedIsReported() {
    log.commitGroups(1);
    SegmentService service = holders.get(1).service;
    RetiredFiles retiredFiles = RetiredFiles.newBuilder().setLastLogId(Integer.MAX_VALUE).build();
    service.stopRecycling();

    assertThat(cluster.simulation.await(service.listUndeletedFiles(retiredFiles)))
        .isNotEmpty()
        .hasSize(service.listFiles().length);

    Arrays.stream(service.listFiles()).forEach(service::deleteFile);
    cluster.simulation.runFor(ofMillis(100));
    assertThat(cluster.simulation.await(service.listUndeletedFiles(retiredFiles))).isEmpty();
  }

  @Test
  void asksForAFlushAfterAHolderIsLost() {
    log.commitGroups(4);
    holders.get(1).process.kill();
    holders.get(1).publish(info -> info.setLive(false));

    cluster.simulation.runUntil(() -> log.log.getRequiredFlushLsn() == 5, ofSeconds(6));

    log.log.release(5);
    cluster.simulation.runFor(ofSeconds(1));
    assertThat(log.log.getRequiredFlushLsn()).isZero();
    assertThat(log.manifest.getSegmentsList())
        .isNotEmpty()
        .noneMatch(segment -> log.getHolders(segment).contains(holders.get(1)));
  }

  @Test
  void leavesAServerThatIsBeingDecommissioned() {
    holders.get(2).publish(info -> info.setState(State.DECOMMISSIONING));

    cluster.simulation.runUntil(() -> log.log.getRequiredFlushLsn() == 1, ofSeconds(6));

    log.log.release(1);
    cluster.simulation.runFor(ofSeconds(1));
    assertThat(log.manifest.getSegmentsList())
        .noneMatch(segment -> log.getHolders(segment).contains(holders.get(2)));
  }

  @Test
  void asksForAFlushOfOldGroups() {
    cluster.simulation.runFor(Duration.ofMinutes(45));
    log.commitGroups(1);
    assertThat(log.log.getRequiredFlushLsn()).isZero();

    cluster.simulation.runFor(Duration.ofMinutes(20));

    assertThat(log.log.getRequiredFlushLsn()).isEqualTo(1);
  }

  @Test
  void asksForAFlushWhenSmallGroupsFillManySegments() {
    log.commitGroups(16 * TestCluster.CONFIG.maxSealedCount() - 10);
    assertThat(log.log.getRequiredFlushLsn()).isZero();

    log.commitGroups(40);

    assertThat(log.log.getRequiredFlushLsn()).isBetween(log.lastLsn / 3, log.lastLsn * 2 / 3);
  }
}
