package io.rowshard.segment;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.segment.TestCluster.Server;
import io.rowshard.simulator.Simulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log's owner is server 1, in rack 1. */
class RackLossTest {
  private final TestCluster cluster = new TestCluster(24);
  private final Simulation simulation = cluster.simulation;

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void logLeavesALostRackWithoutMetadata(int rackCount) {
    TestLog log = openLog(rackCount);
    log.metadataAvailable = false;
    partitionRack(log.getHolders(log.getFirstSegment()).get(1).serverId % rackCount, rackCount);

    for (int second = 0; second < 30; second++) {
      log.commitGroups(1);
      simulation.runFor(ofSeconds(1));
    }

    assertThat(log.maxCommitNanos).isLessThan(ofMillis(200).toNanos());
    log.assertRecoverable(log.owner);
  }

  @Test
  void lossOfOneFollowerKeepsThreeRacks() {
    TestLog log = openLog(3);
    simulation.getNetwork().isolate(log.getHolders(log.getFirstSegment()).get(1).machine);

    log.commitGroups(200);

    assertThat(listRackCounts(log, 0)).hasSizeGreaterThan(2).containsOnly(3L);
  }

  @Test
  void newFilesAvoidALostRackUntilItReturns() {
    TestLog log = openLog(3);
    partitionRack(0, 3);
    log.commitGroups(400);
    assertThat(listRackCounts(log, 2)).containsOnly(2L);
    assertThat(writeRun(log).getServerIdsList()).extracting(id -> id % 3).containsOnly(1, 2);

    simulation.getNetwork().heal();
    simulation.runFor(ofSeconds(3));
    long returnLsn = log.lastLsn;
    log.commitGroups(100);

    assertThat(listRackCounts(log, returnLsn)).containsOnly(3L);
    assertThat(writeRun(log).getServerIdsList()).extracting(id -> id % 3).containsOnly(0, 1, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void recoveryWaitsForNoReplicaInTheOwnersRack(int rackCount) {
    TestLog log = openLog(rackCount);
    log.commitGroups(100);
    partitionRack(1, rackCount);

    log.assertComplete(simulation.await(log.recover(cluster.getServer(2), 0), ofMillis(200)));
  }

  @Test
  void ownerThatIsCutOffPlacesNoFileInItsOwnRack() {
    TestLog log = openLog(3);
    partitionRack(1, 3);
    log.append(1000);
    simulation.runFor(ofSeconds(7));
    CompletableFuture<FileInfo> run = startRun(log);
    simulation.runFor(ofSeconds(1));

    assertThat(log.committedLsn).isLessThan(log.lastLsn);
    assertThat(run).isNotCompleted();
    assertThat(log.manifest.getSegmentsList()).allMatch(segment -> countRacks(segment) > 1);
    simulation.getNetwork().heal();
    log.awaitCommit();
  }

  @Test
  void logInTwoRacksWaitsForTheEvictionOfALostRack() {
    TestLog log = openLog(2);
    partitionRack(0, 2);
    log.append(1000);
    simulation.runFor(ofSeconds(7));
    assertThat(log.committedLsn).isLessThan(log.lastLsn);

    setRackLive(0, 2, false);

    simulation.runUntil(() -> log.committedLsn == log.lastLsn, ofMillis(200));
  }

  @Test
  void filesInOneRackAreReplacedWhenAnotherRackReturns() {
    TestLog log = openLog(2);
    setRackLive(0, 2, false);
    log.commitGroups(100);
    FileInfo run = writeRun(log);
    assertThat(log.writer.getRunFiles().needsRepair(run)).isFalse();

    setRackLive(0, 2, true);
    simulation.runFor(ofMillis(200));

    assertThat(log.manifest.getSegmentsList())
        .filteredOn(segment -> !segment.getSealed())
        .isNotEmpty()
        .allMatch(
            segment ->
                segment.getReplicasList().stream().anyMatch(each -> each.getServerId() % 2 == 0));
    assertThat(log.writer.getRunFiles().needsRepair(run)).isTrue();
    simulation.runUntil(() -> log.log.getRequiredFlushLsn() == log.lastLsn, ofSeconds(6));
  }

  @Test
  void filesInTwoRacksAreRepairedOnlyOnceTheThirdResponds() {
    TestLog log = openLog(3);
    partitionRack(0, 3);
    log.commitGroups(100);
    FileInfo run = writeRun(log);
    simulation.runFor(ofSeconds(20));
    assertThat(log.writer.getRunFiles().needsRepair(run)).isFalse();
    assertThat(log.log.getRequiredFlushLsn()).isZero();

    simulation.getNetwork().heal();

    simulation.runUntil(() -> log.log.getRequiredFlushLsn() == log.lastLsn, ofSeconds(15));
    assertThat(log.writer.getRunFiles().needsRepair(run)).isTrue();
    assertThat(log.writer.getRunFiles().needsRepair(writeRun(log))).isFalse();
  }

  private void setRackLive(int rackIndex, int rackCount, boolean live) {
    cluster.servers.stream()
        .filter(server -> server.serverId % rackCount == rackIndex)
        .forEach(server -> server.publish(info -> info.setLive(live)));
  }

  private TestLog openLog(int rackCount) {
    for (Server server : cluster.servers) {
      server.publish(info -> info.setRack("rack" + server.serverId % rackCount));
    }
    return cluster.openLog(cluster.getServer(1)).warmUp();
  }

  private void partitionRack(int rackIndex, int rackCount) {
    simulation
        .getNetwork()
        .partition(
            cluster.servers.stream()
                .filter(server -> server.serverId % rackCount == rackIndex)
                .map(server -> server.machine)
                .toList());
  }

  /** Returns how many of three racks each sealed segment with a group above {@code lsn} spans. */
  private static List<Long> listRackCounts(TestLog log, long lsn) {
    return log.manifest.getSegmentsList().stream()
        .filter(segment -> segment.getSealed() && segment.getLastLsn() > lsn)
        .map(RackLossTest::countRacks)
        .toList();
  }

  private static long countRacks(SegmentInfo segment) {
    return segment.getReplicasList().stream()
        .map(each -> each.getServerId() % 3)
        .distinct()
        .count();
  }

  private FileInfo writeRun(TestLog log) {
    return simulation.await(startRun(log));
  }

  private CompletableFuture<FileInfo> startRun(TestLog log) {
    var content = log.owner.process.getNetwork().getAllocator().ioBuffer().writeZero(100);
    return log.writer.getRunFiles().createWriter(RunFiles.WriteClass.FLUSH).finish(content);
  }
}
