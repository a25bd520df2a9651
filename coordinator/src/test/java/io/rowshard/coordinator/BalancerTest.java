package io.rowshard.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.proto.RangeLoad;
import io.rowshard.protocol.proto.RangeRecord;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BalancerTest {
  @Test
  void newServersTakeTheirShareWithNoNeedlessMove() {
    ControlPlane cluster = new ControlPlane(6, 1200);
    IntStream.range(0, 6).forEach(index -> cluster.addServer());
    cluster.runForSeconds(30);
    assertThat(cluster.countOpenRanges()).allSatisfy(count -> assertThat(count).isBetween(98, 102));
    cluster.runForSeconds(60);
    assertThat(cluster.getCount("moves")).isBetween(588, 600);
  }

  @Test
  void restartedServerTakesItsShareGradually() {
    ControlPlane cluster = new ControlPlane(40, 4000);
    cluster.getServerProcess(0).kill();
    cluster.runForSeconds(1);
    cluster.startServer(0);
    cluster.runForSeconds(7);
    assertThat(cluster.countOpenRanges().get(0)).isBetween(2, 9);
    cluster.runForSeconds(20);
    assertThat(cluster.countOpenRanges()).allSatisfy(count -> assertThat(count).isBetween(98, 102));
  }

  @Test
  void serverThatWasOnlyCutOffTakesItsShareSoonAfterItsQuarantine() {
    ControlPlane cluster = new ControlPlane(40, 4000);
    cluster.getServerProcess(0).pause();
    cluster.runForSeconds(3);
    cluster.getServerProcess(0).resume();
    cluster.runForSeconds(10 + 8.5);
    assertThat(cluster.countOpenRanges().get(0)).isBetween(98, 102);
  }

  @Test
  void serverWithLateReplicasTakesItsShareOnlyOnceItRecovers() {
    ControlPlane cluster = new ControlPlane(5, 120);
    cluster.addServer();
    cluster.runForSeconds(0.5);
    int lateServerId = cluster.servers.get(5).getServerId();
    List<ModelServer> reporters = cluster.servers.subList(0, 2);
    reporters.forEach(server -> server.health.addLateServerIds(lateServerId));
    cluster.runForSeconds(5);
    int rangeCount = cluster.countOpenRanges().get(5);
    cluster.runForSeconds(30);
    assertThat(cluster.countOpenRanges().get(5)).isEqualTo(rangeCount).isLessThan(3);

    reporters.forEach(server -> server.health.clearLateServerIds());
    cluster.runForSeconds(30);
    assertThat(cluster.countOpenRanges()).containsOnly(20);
  }

  @Test
  void noRangeMovesFromAServerWithALateDisk() {
    ControlPlane cluster = new ControlPlane(5, 100);
    ModelServer lateServer = cluster.servers.get(0);
    lateServer.health.addLateServerIds(lateServer.getServerId());
    cluster.runForSeconds(1);
    cluster.addServer();
    cluster.runForSeconds(30);
    assertThat(cluster.countOpenRanges()).containsExactly(20, 16, 16, 16, 16, 16);
  }

  @Test
  void busyRangesSpreadAndThenStay() {
    ControlPlane cluster = new ControlPlane(6, 120);
    List<Long> busyIds =
        cluster.servers.get(0).getRanges().stream().limit(6).map(RangeRecord::getRangeId).toList();
    for (ModelServer server : cluster.servers) {
      server.loadModel =
          range ->
              RangeLoad.newBuilder()
                  .setRowsPerSecond(busyIds.contains(range.getRangeId()) ? 3000 : 30);
    }
    cluster.runForSeconds(60);
    assertThat(busyIds.stream().map(id -> cluster.readRange(id).getOwnerLogId()))
        .doesNotHaveDuplicates();
    assertThat(cluster.getStatus().getBusiestRangesList().subList(0, 6))
        .extracting(range -> range.getRoute().getRangeId())
        .hasSameElementsAs(busyIds);

    int moveCount = cluster.getCount("moves");
    cluster.runForSeconds(300);
    assertThat(cluster.getCount("moves")).isEqualTo(moveCount);
  }

  @Test
  void singleBusyRangeStaysOnItsServerAndTheOthersLeave() {
    ControlPlane cluster = new ControlPlane(6, 120);
    long busyId = cluster.getFirstRangeId(0);
    for (ModelServer server : cluster.servers) {
      server.loadModel =
          range ->
              RangeLoad.newBuilder().setRowsPerSecond(range.getRangeId() == busyId ? 50_000 : 30);
    }
    cluster.runForSeconds(15);
    assertThat(cluster.servers.get(0).getRanges())
        .extracting(RangeRecord::getRangeId)
        .containsExactly(busyId);
    cluster.runForSeconds(300);
    assertThat(cluster.getCount("moves")).isEqualTo(19);
  }

  @Test
  void idleRangesSpreadBesideAServerWithABusyRange() {
    ControlPlane cluster = new ControlPlane(4, 120);
    long busyId = cluster.getFirstRangeId(0);
    cluster.servers.get(0).loadModel =
        range -> RangeLoad.newBuilder().setRowsPerSecond(range.getRangeId() == busyId ? 50_000 : 0);
    cluster.runForSeconds(20);
    cluster.addServer();
    cluster.runForSeconds(40);
    assertThat(cluster.countOpenRanges()).containsOnly(24);
  }

  @Test
  void fluctuatingLoadMovesNoRange() {
    ControlPlane cluster = new ControlPlane(12, 600);
    SplittableRandom random = new SplittableRandom(1);
    for (ModelServer server : cluster.servers) {
      server.loadModel = range -> RangeLoad.newBuilder().setRowsPerSecond(random.nextInt(200));
    }
    cluster.runForSeconds(300);
    assertThat(cluster.getCount("moves")).isZero();
  }

  @Test
  void fullDiskIsPublishedAndReceivesNoRange() {
    ControlPlane cluster = new ControlPlane(4, 40);
    cluster.addServer().health.setDiskFull(true);
    cluster.runForSeconds(20);
    assertThat(cluster.readServer(4).getDiskFull()).isTrue();
    assertThat(cluster.countOpenRanges()).containsExactly(10, 10, 10, 10, 0);
  }
}
