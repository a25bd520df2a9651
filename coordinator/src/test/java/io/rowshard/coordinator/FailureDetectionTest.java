package io.rowshard.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.ServerStatus;
import io.rowshard.simulator.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Times are virtual, so they are exact and independent of the machine. */
class FailureDetectionTest {
  @Test
  void killedServerIsEvictedInOneMapUpdateWithin50Milliseconds() {
    ControlPlane cluster = new ControlPlane(6, 60);
    cluster.runForSeconds(0.1);
    List<MapUpdate> updates = new ArrayList<>();
    cluster.servers.get(1).mapListener = updates::add;

    cluster.getServerProcess(0).kill();
    cluster.runForSeconds(0.05);

    assertThat(cluster.countOpenRanges()).containsExactly(0, 12, 12, 12, 12, 12);
    assertThat(updates.get(0).getRoutesList()).hasSize(10);
    assertThat(updates.get(0).getServersList())
        .extracting(ServerInfo::getLive)
        .containsExactly(false);
  }

  @Test
  void resetConnectionEvictsNoServer() {
    ControlPlane cluster = new ControlPlane(6, 60);
    cluster.simulation.getNetwork().resetConnections(cluster.serverMachines.get(0));
    cluster.runForSeconds(5);
    assertThat(cluster.getCount("evictions")).isZero();
  }

  @Test
  void silentServerIsEvictedAfterTheStallTimeoutIfServersHaveJustJoined() {
    ControlPlane cluster = new ControlPlane(6, 60);
    cluster.getServerProcess(0).pause();
    cluster.runForSeconds(1.2);
    assertThat(cluster.getCount("evictions")).isZero();
    cluster.runForSeconds(0.5);
    assertThat(cluster.countOpenRanges()).containsExactly(0, 12, 12, 12, 12, 12);
  }

  @ParameterizedTest
  @ValueSource(doubles = {10, 10.06, 10.12, 10.18})
  void silentServerIsEvictedAfterTheSilenceTimeout(double uptimeSeconds) {
    ControlPlane cluster = new ControlPlane(6, 60);
    cluster.runForSeconds(uptimeSeconds);
    cluster.getServerProcess(0).pause();
    cluster.runForSeconds(0.33);
    assertThat(cluster.getCount("evictions")).isZero();
    cluster.runForSeconds(0.32);
    assertThat(cluster.countOpenRanges()).containsExactly(0, 12, 12, 12, 12, 12);
  }

  @Test
  void silenceTimeoutFallsToItsMinimumWhileHeartbeatsAreRegular() {
    ControlPlane cluster = new ControlPlane(6, 60);
    cluster.runForSeconds(120);
    cluster.serverMachines.get(0).cutPower();
    cluster.runForSeconds(0.1);
    assertThat(cluster.getCount("evictions")).isZero();
    cluster.runForSeconds(0.15);
    assertThat(cluster.getCount("evictions")).isOne();
  }

  /** With three of eight, pauses are common enough to lengthen the other servers' timeouts too. */
  @ParameterizedTest
  @CsvSource({"1, 0, 0", "1, 7, 1", "3, 7, 0"})
  void pausesLengthenTheSilenceTimeout(int pausingCount, int lastIndex, int expectedCount) {
    ControlPlane cluster = new ControlPlane(8, 80);
    cluster.runForSeconds(10);
    for (int round = 0; round < 12; round++) {
      for (int index = 0; index < pausingCount; index++) {
        pauseServer(cluster, index, 0.25);
      }
      cluster.runForSeconds(10);
    }
    assertThat(cluster.getCount("evictions")).isZero();

    pauseServer(cluster, lastIndex, 0.45);

    assertThat(cluster.getCount("evictions")).isEqualTo(expectedCount);
  }

  @Test
  void longPausesOfAllServersEvictNoneAndAreSoonForgotten() {
    ControlPlane cluster = new ControlPlane(8, 80);
    cluster.runForSeconds(10);
    IntStream.range(0, 8).forEach(index -> cluster.getServerProcess(index).pause());
    cluster.runForSeconds(2);
    IntStream.range(0, 8).forEach(index -> cluster.getServerProcess(index).resume());
    for (int index = 0; index < 8; index++) {
      pauseServer(cluster, index, 2);
    }
    cluster.runForSeconds(20);
    assertThat(cluster.getCount("evictions")).isZero();

    pauseServer(cluster, 0, 1.6);

    assertThat(cluster.getCount("evictions")).isOne();
  }

  private static void pauseServer(ControlPlane cluster, int index, double seconds) {
    cluster.getServerProcess(index).pause();
    cluster.runForSeconds(seconds);
    cluster.getServerProcess(index).resume();
  }

  /** Kills server 0, and returns after 1 s the index of a server that recovered a range of it. */
  private static int failOverFirstServer(ControlPlane cluster) {
    long rangeId = cluster.getFirstRangeId(0);
    cluster.getServerProcess(0).kill();
    cluster.runForSeconds(1);
    return cluster.servers.stream()
        .map(ModelServer::getLogId)
        .toList()
        .indexOf(cluster.readRange(rangeId).getOwnerLogId());
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 12})
  void crashAfterAFailedProbeEndsTheLongerTimeout(int serverCount) {
    ControlPlane cluster = new ControlPlane(serverCount, 60);
    int index = failOverFirstServer(cluster);
    cluster.serverMachines.get(index).cutPower();
    cluster.runForSeconds(2);
    assertThat(cluster.getCount("evictions")).isOne();
    cluster.serverMachines.get(index).startProcess(); // The machine now refuses connections.
    cluster.runForSeconds(0.5);
    assertThat(cluster.getCount("evictions")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 7})
  void serversEvictedJustBeforeAnOutageRecoverTheirOwnRanges(int firstStartedIndex) {
    ControlPlane cluster = new ControlPlane(12, 120);
    List<List<Long>> rangeIdsBefore = listRangeIds(cluster);
    evictThreeServersAndRestartCoordinators(cluster);
    for (int index = 0; index < 12; index++) {
      cluster.startServer((firstStartedIndex + index) % 12);
      cluster.runForSeconds(0.05);
    }
    cluster.runForSeconds(0.5);
    assertThat(listRangeIds(cluster)).isEqualTo(rangeIdsBefore);
    assertThat(cluster.getCount("moves")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 7})
  void restartReturnsOpenedRangesToServersEvictedJustBeforeIt(int firstStartedIndex) {
    ControlPlane cluster = new ControlPlane(12, 360);
    IntStream.range(0, 3).forEach(index -> cluster.getServerProcess(index).kill());
    cluster.runForSeconds(1);
    assertThat(cluster.countOpenRanges().subList(3, 12)).containsOnly(40);
    IntStream.range(3, 12).forEach(index -> cluster.getServerProcess(index).kill());
    restartCoordinators(cluster);

    for (int index = 0; index < 12; index++) {
      cluster.startServer((firstStartedIndex + index) % 12);
      cluster.runForSeconds(0.05);
    }
    cluster.runForSeconds(0.5);

    assertThat(cluster.countOpenRanges()).containsOnly(30);
    assertThat(cluster.getCount("moves")).isZero();
  }

  @Test
  void earlierPauseDoesNotDelayAServersEvictionWithItsRack() {
    ControlPlane cluster =
        new ControlPlane(12, 120, UnaryOperator.identity(), index -> "rack-" + index % 3);
    cluster.runForSeconds(10);
    // Each pause stays within the timeout, and lengthens it.
    for (double seconds : new double[] {0.3, 0.6, 1.2}) {
      cluster.getServerProcess(0).pause();
      cluster.runForSeconds(seconds);
      cluster.getServerProcess(0).resume();
      cluster.runForSeconds(0.5);
    }
    assertThat(cluster.getCount("evictions")).isZero();

    IntStream.of(0, 3, 6, 9).forEach(index -> cluster.serverMachines.get(index).cutPower());
    cluster.runForSeconds(1.2);

    assertThat(cluster.getCount("evictions")).isEqualTo(4);
  }

  @Test
  void restartWaitsOnlyBrieflyForServersEvictedJustBeforeIt() {
    ControlPlane cluster = new ControlPlane(12, 120);
    evictThreeServersAndRestartCoordinators(cluster);
    IntStream.range(3, 12).forEach(cluster::startServer);
    cluster.runForSeconds(2);
    assertThat(cluster.getStatus().getUnavailableRangeCount()).isZero();
    assertThat(cluster.countOpenRanges().subList(3, 12)).containsOnly(13, 14);
  }

  @Test
  void longSilenceTimeoutDoesNotProlongTheWaitForEvictedServers() {
    ControlPlane cluster = new ControlPlane(12, 120);
    evictThreeServersAndKillTheRest(cluster);
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getChangeSettingsBuilder().putValues("silence-timeout", "1h");
    cluster.runCommand(request.build());
    restartCoordinators(cluster);
    IntStream.range(3, 12).forEach(cluster::startServer);
    cluster.runForSeconds(2);
    assertThat(cluster.countOpenRanges().subList(3, 12)).containsOnly(13, 14);
  }

  private static void evictThreeServersAndRestartCoordinators(ControlPlane cluster) {
    evictThreeServersAndKillTheRest(cluster);
    restartCoordinators(cluster);
  }

  private static void evictThreeServersAndKillTheRest(ControlPlane cluster) {
    cluster.servers.forEach(server -> server.opensRanges = false);
    IntStream.range(0, 3).forEach(index -> cluster.getServerProcess(index).kill());
    cluster.runForSeconds(0.1);
    assertThat(cluster.getCount("evictions")).isEqualTo(3);
    IntStream.range(3, 12).forEach(index -> cluster.getServerProcess(index).kill());
  }

  private static void restartCoordinators(ControlPlane cluster) {
    for (int index = 0; index < 3; index++) {
      cluster.coordinatorMachines.get(index).cutPower();
      cluster.startCoordinator(index);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 12})
  void serverThatFallsSilentDuringRecoveriesGetsLongerTimeout(int serverCount) {
    ControlPlane cluster = new ControlPlane(serverCount, 60);
    cluster.getServerProcess(failOverFirstServer(cluster)).pause();
    cluster.runForSeconds(5);
    assertThat(cluster.getCount("evictions")).isOne();
    cluster.runForSeconds(2);
    assertThat(cluster.getCount("evictions")).isEqualTo(2);
  }

  @Test
  void fewRecoveriesDoNotLengthenTheTimeout() {
    ControlPlane cluster = new ControlPlane(30, 3000);
    cluster.runForSeconds(10);
    cluster.getServerProcess(0).kill();
    cluster.getServerProcess(1).kill();
    cluster.runForSeconds(1);
    cluster.getServerProcess(2).pause();
    cluster.runForSeconds(0.65);
    assertThat(cluster.getCount("evictions")).isEqualTo(3);
  }

  @Test
  void serverThatIndirectProbersReachIsEvictedOnlyAfterLongIsolation() {
    ControlPlane cluster = new ControlPlane(6, 60);
    cluster.coordinatorMachines.forEach(
        machine -> cluster.simulation.getNetwork().block(cluster.serverMachines.get(0), machine));
    cluster.runForSeconds(14);
    assertThat(cluster.getCount("evictions")).isZero();
    cluster.runForSeconds(2);
    assertThat(cluster.getCount("evictions")).isOne();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.3, 0.5, 0.8, 1.6, 5, 40})
  void coordinatorPauseEvictsNoServer(double pauseSeconds) {
    ControlPlane cluster = new ControlPlane(6, 60);
    cluster.runForSeconds(10);
    SimulatedProcess coordinator = cluster.getActiveCoordinator();
    coordinator.pause();
    cluster.runForSeconds(pauseSeconds);
    coordinator.resume();
    cluster.runForSeconds(30);
    assertThat(cluster.getCount("evictions") + cluster.getCount("moves")).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 0.7, 2, 14.9, 40})
  void coordinatorPartitionEvictsNoServer(double partitionSeconds) {
    ControlPlane cluster = new ControlPlane(12, 60);
    cluster.runForSeconds(10);
    cluster.simulation.getNetwork().partition(cluster.coordinatorMachines);
    cluster.runForSeconds(partitionSeconds);
    cluster.simulation.getNetwork().heal();
    cluster.runForSeconds(30);
    assertThat(cluster.getCount("evictions") + cluster.getCount("moves")).isZero();
  }

  @Test
  void failoverEvictsOnlyTheServerThatDiedWithTheCoordinator() {
    ControlPlane cluster = new ControlPlane(6, 60);
    cluster.getActiveCoordinator().getMachine().cutPower();
    cluster.serverMachines.get(0).cutPower();
    cluster.runForSeconds(3);
    assertThat(cluster.countOpenRanges()).containsExactly(0, 12, 12, 12, 12, 12);
    cluster.runForSeconds(30);
    assertThat(cluster.getCount("evictions")).isOne();
  }

  @Test
  void lostRackIsEvictedAtOnceAndSpreadEvenly() {
    ControlPlane cluster = new ControlPlane(100, 9000);
    cluster.simulation.getNetwork().partition(cluster.serverMachines.subList(0, 10));
    cluster.runForSeconds(3);
    assertThat(cluster.getCount("evictions")).isEqualTo(10);
    assertThat(cluster.countOpenRanges().subList(10, 100))
        .allSatisfy(count -> assertThat(count).isBetween(97, 103));
    cluster.runForSeconds(20);
    assertThat(cluster.getCount("moves")).isZero();
  }

  @Test
  void rangesOfOneServerGoToAtMost32AndPreferRunHolders() {
    ControlPlane cluster = new ControlPlane(50, 5000);
    ModelServer target = cluster.servers.get(0);
    ModelServer holder = cluster.servers.get(49);
    long rangeId = cluster.getFirstRangeId(0);
    target.addRun(rangeId, List.of(target.getServerId(), holder.getServerId()));
    cluster.runForSeconds(1);

    cluster.getServerProcess(0).kill();
    cluster.runForSeconds(10);

    assertThat(cluster.countOpenRanges()).filteredOn(count -> count > 100).hasSize(32);
    assertThat(cluster.readRange(rangeId).getOwnerLogId()).isEqualTo(holder.getLogId());
    assertThat(cluster.getCount("moves")).isZero();
  }

  @Test
  void recoveriesAreSpreadEvenlyOverRunHoldersAndOthersAndSpareABusyServer() {
    ControlPlane cluster = new ControlPlane(11, 2200);
    ModelServer target = cluster.servers.get(0);
    List<Integer> holderIds = List.of(target.getServerId(), cluster.servers.get(2).getServerId());
    List.copyOf(target.getRanges()).forEach(range -> target.addRun(range.getRangeId(), holderIds));
    cluster.servers.forEach(server -> server.health.setMaxWriteLatencyMillis(40));
    cluster.servers.get(1).health.setMaxWriteLatencyMillis(80);
    cluster.runForSeconds(10);

    cluster.getServerProcess(0).kill();
    cluster.runForSeconds(10);

    assertThat(cluster.countOpenRanges().get(1)).isEqualTo(200);
    assertThat(cluster.countOpenRanges().subList(2, 11)).containsOnly(222, 223);
    assertThat(cluster.getCount("moves")).isZero();
  }

  @Test
  void lossOfHalfTheServersIsActedOnAfterTheGracePeriod() {
    ControlPlane cluster = new ControlPlane(12, 120);
    IntStream.range(0, 6).forEach(index -> cluster.getServerProcess(index).kill());
    cluster.runForSeconds(9);
    assertThat(cluster.getCount("evictions")).isZero();
    cluster.runForSeconds(2);
    assertThat(cluster.countOpenRanges().subList(6, 12)).containsOnly(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rangesReturnToTheirServersAfterAGradualRestart(boolean coordinatorsRestart) {
    ControlPlane cluster = new ControlPlane(12, 120);
    List<List<Long>> rangeIdsBefore = listRangeIds(cluster);
    IntStream.range(0, 12).forEach(index -> cluster.getServerProcess(index).kill());
    for (int index = 0; coordinatorsRestart && index < 3; index++) {
      cluster.coordinatorMachines.get(index).cutPower();
      cluster.startCoordinator(index);
    }
    cluster.runForSeconds(60);
    for (int index = 0; index < 12; index++) {
      cluster.startServer(index);
      cluster.runForSeconds(3);
    }
    assertThat(listRangeIds(cluster)).isEqualTo(rangeIdsBefore);
    assertThat(cluster.countOpenRanges()).containsOnly(10);
    assertThat(cluster.getCount("evictions") + cluster.getCount("moves")).isZero();
  }

  private static List<List<Long>> listRangeIds(ControlPlane cluster) {
    return cluster.servers.stream()
        .map(server -> server.getRanges().stream().map(RangeRecord::getRangeId).toList())
        .toList();
  }

  @Test
  void serverIsNotEvictedIfFewerThanThreeMachinesWouldRemain() {
    ControlPlane cluster = new ControlPlane(3, 30);
    cluster.getServerProcess(0).kill();
    cluster.runForSeconds(30);
    assertThat(cluster.getStatus().getUnavailableRangeCount()).isEqualTo(10);
    assertThat(cluster.getStatus().getServersList())
        .filteredOn(ServerStatus::getUnreachable)
        .map(status -> status.getServer().getClientAddress())
        .containsExactly(cluster.servers.get(0).getAddress().toString());
    cluster.addServer();
    cluster.runForSeconds(2);
    assertThat(cluster.getStatus().getUnavailableRangeCount()).isZero();
  }

  @Test
  void evictionCanBeDisabled() {
    ControlPlane cluster = new ControlPlane(6, 60, config -> config.evictionEnabled(false));
    cluster.getServerProcess(0).kill();
    cluster.servers.get(1).health.setLogStallMillis(10_000).setMaxWriteLatencyMillis(5000);
    cluster.runForSeconds(60);
    assertThat(cluster.countOpenRanges()).containsOnly(10);

    cluster.runCommand(
        AdminRequests.setServerState(
            cluster.servers.get(0).getAddress(), ServerInfo.State.DRAINING));
    assertThat(cluster.getCount("evictions")).isOne();
  }

  @Test
  void failureIsPublishedWhileEvictionIsDisabled() {
    ControlPlane cluster = new ControlPlane(6, 60, config -> config.evictionEnabled(false));
    cluster.getServerProcess(0).pause();
    cluster.runForSeconds(5);
    assertThat(cluster.readServer(0).getFailed()).isTrue();

    cluster.getServerProcess(0).resume();
    cluster.runForSeconds(5);
    assertThat(cluster.readServer(0).getFailed()).isFalse();
  }

  @Test
  void stalledLogIsClosed() {
    ControlPlane cluster = new ControlPlane(6, 60);
    cluster.servers.get(0).health.setLogStallMillis(2000);
    cluster.runForSeconds(1.3);
    assertThat(cluster.countOpenRanges()).containsExactly(0, 12, 12, 12, 12, 12);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void unreadableRangesStayWhileAllTheirHoldersMayBeStalled(boolean areHoldersStalled) {
    ControlPlane cluster = new ControlPlane(6, 60);
    cluster
        .servers
        .subList(2, 6)
        .forEach(server -> server.health.setLogStallMillis(areHoldersStalled ? 10_000 : 0));
    LongStream.rangeClosed(1, 60).forEach(cluster.servers.get(0).health::addUnreadableRangeIds);

    cluster.runForSeconds(20);

    assertThat(cluster.getCount("moves") == 0).isEqualTo(areHoldersStalled);
  }

  /** Servers 3 to 5 are stalled. A holder whose reads fail at once reports no stall. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void unreadableRangesStayWhileThreeServersAreStalledIncludingAHolder(int stalledHolderCount) {
    ControlPlane cluster = new ControlPlane(6, 60);
    ModelServer owner = cluster.servers.get(0);
    addRuns(owner, cluster.servers.subList(stalledHolderCount, stalledHolderCount + 3));
    cluster.servers.subList(3, 6).forEach(server -> server.health.setLogStallMillis(10_000));
    listRangeIds(cluster).get(0).forEach(owner.health::addUnreadableRangeIds);

    cluster.runForSeconds(20);

    assertThat(cluster.getCount("moves")).isZero();
  }

  /** Reads hang on servers 3 and 4, and fail at once on the others, so no move can succeed. */
  @Test
  void unreadableRangesStayWhileTwoServersAreStalledAndAllOthersFailReads() {
    ControlPlane cluster = new ControlPlane(5, 50);
    cluster.servers.forEach(owner -> addRuns(owner, cluster.servers.subList(2, 5)));
    cluster.servers.subList(3, 5).forEach(server -> server.health.setLogStallMillis(10_000));
    for (ModelServer server : cluster.servers) {
      LongStream.rangeClosed(1, 50).forEach(server.health::addUnreadableRangeIds);
    }

    cluster.runForSeconds(20);

    assertSoftly(softly -> softly.assertThat(cluster.getCount("moves")).isZero());
  }

  @Test
  void unreadableRangesMoveWhileOnlyOtherServersAreStalled() {
    ControlPlane cluster = new ControlPlane(8, 80);
    ModelServer owner = cluster.servers.get(0);
    addRuns(owner, cluster.servers.subList(1, 4));
    cluster.servers.subList(4, 8).forEach(server -> server.health.setLogStallMillis(10_000));
    List<Long> rangeIds = listRangeIds(cluster).get(0);
    rangeIds.forEach(owner.health::addUnreadableRangeIds);

    cluster.runForSeconds(20);

    assertThat(listRangeIds(cluster).get(0)).doesNotContainAnyElementsOf(rangeIds);
  }

  private static void addRuns(ModelServer owner, List<ModelServer> holders) {
    List<Integer> holderIds = holders.stream().map(ModelServer::getServerId).toList();
    List.copyOf(owner.getRanges()).forEach(range -> owner.addRun(range.getRangeId(), holderIds));
  }

  @Test
  void clusterWideStallEvictsNoServer() {
    ControlPlane cluster = new ControlPlane(6, 60);
    cluster.servers.forEach(
        server -> server.health.setLogStallMillis(10_000).setMaxWriteLatencyMillis(10_000));
    cluster.runForSeconds(60);
    assertThat(cluster.getCount("evictions") + cluster.getCount("moves")).isZero();
  }

  @Test
  void quarantineDoublesWithEachEviction() {
    ControlPlane cluster = new ControlPlane(6, 60);
    for (int quarantineSeconds : List.of(10, 20, 40)) {
      cluster.getServerProcess(0).pause();
      cluster.runForSeconds(3);
      cluster.getServerProcess(0).resume();
      cluster.runForSeconds(quarantineSeconds - 1);
      assertThat(cluster.readServer(0).getLive()).isTrue();
      assertThat(cluster.countOpenRanges().get(0)).isZero();
      cluster.runForSeconds(5);
      assertThat(cluster.countOpenRanges().get(0)).isPositive();
      cluster.runForSeconds(6);
      assertThat(cluster.countOpenRanges()).containsOnly(10);
    }
  }
}
