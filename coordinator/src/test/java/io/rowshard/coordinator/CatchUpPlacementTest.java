package io.rowshard.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.RangeLoad;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where ranges go while servers are behind their clients, or have not compiled their code. */
class CatchUpPlacementTest {
  @Test
  void serverThatIsBehindAttractsNoRangeWithItsLowRate() {
    ControlPlane cluster = new ControlPlane(6, 600);
    cluster.servers.forEach(server -> setRangeRate(server, 100));
    ModelServer behindServer = cluster.servers.get(0);
    behindServer.health.setBacklogMillis(15_000);
    setRangeRate(behindServer, 10);
    cluster.runForSeconds(30);
    assertThat(cluster.getCount("moves")).isZero();

    behindServer.health.clearBacklogMillis();
    setRangeRate(behindServer, 100);
    cluster.runForSeconds(30);

    assertThat(cluster.getCount("moves")).isZero();
  }

  @Test
  void noRangeMovesBetweenServersThatAllCatchUpAtDifferentRates() {
    ControlPlane cluster = new ControlPlane(6, 600);
    for (int index = 0; index < 6; index++) {
      cluster.servers.get(index).health.setBacklogMillis(5_000 + 1_000 * index);
      setRangeRate(cluster.servers.get(index), 50 + 50 * index);
    }

    cluster.runForSeconds(30);

    assertThat(cluster.getCount("moves")).isZero();
  }

  @Test
  void idleServersRelieveThoseThatAreBehind() {
    ControlPlane cluster = new ControlPlane(4, 600);
    cluster.servers.forEach(server -> server.health.setBacklogMillis(5_000));
    cluster.addServer();
    cluster.addServer();

    cluster.runForSeconds(30);

    assertThat(cluster.countOpenRanges()).allSatisfy(count -> assertThat(count).isBetween(98, 102));
  }

  @ParameterizedTest
  @CsvSource({"25, 20", "60, 0"})
  void lateFollowerTakesItsShareOnlyIfItIsFasterThanTheOwners(int delayMillis, int expectedCount) {
    ControlPlane cluster = new ControlPlane(5, 120, config -> config.balancingEnabled(false));
    ModelServer follower = cluster.addServer();
    follower.health.setLoopDelayMillis(delayMillis);
    cluster.runForSeconds(0.5);
    for (ModelServer owner : cluster.servers.subList(0, 5)) {
      owner.health.setMaxWriteLatencyMillis(40).addLateServerIds(follower.getServerId());
    }
    cluster.runForSeconds(10);

    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getChangeSettingsBuilder().putValues("balancing", "true");
    cluster.runCommand(request.build());
    cluster.runForSeconds(30);

    assertThat(cluster.countOpenRanges().get(5)).isEqualTo(expectedCount);
  }

  @Test
  void failoverSparesAServerThatIsBehind() {
    ControlPlane cluster = new ControlPlane(11, 2200);
    cluster.servers.get(1).health.setBacklogMillis(5_000);
    cluster.runForSeconds(1);

    cluster.getServerProcess(0).kill();
    cluster.runForSeconds(1);

    assertThat(cluster.countOpenRanges().get(1)).isEqualTo(200);
  }

  @Test
  void restartedServerRecoversFewRangesOfARack() {
    ControlPlane cluster = restartServersAndCutOffRack(1);

    assertThat(cluster.countOpenRanges().get(0)).isLessThan(25);
    assertThat(cluster.countOpenRanges().subList(1, 20))
        .allSatisfy(count -> assertThat(count).isBetween(300, 325));
  }

  @Test
  void manyRestartedServersTakeWhatWouldOverloadTheOthers() {
    ControlPlane cluster = restartServersAndCutOffRack(5);

    assertThat(cluster.countOpenRanges()).allSatisfy(count -> assertThat(count).isLessThan(350));
  }

  /** Restarts the first {@code restartCount} of 30 servers, 3 s before the last 10 lose power. */
  private static ControlPlane restartServersAndCutOffRack(int restartCount) {
    ControlPlane cluster =
        new ControlPlane(30, 6000, UnaryOperator.identity(), index -> "rack-" + index / 10);
    cluster.runForSeconds(10);
    IntStream.range(0, restartCount).forEach(index -> cluster.getServerProcess(index).kill());
    cluster.runForSeconds(20);
    IntStream.range(0, restartCount).forEach(cluster::startServer);
    cluster.runForSeconds(3);
    cluster.serverMachines.subList(20, 30).forEach(machine -> machine.cutPower());
    cluster.runForSeconds(3);
    assertThat(cluster.getStatus().getUnavailableRangeCount()).isZero();
    assertThat(cluster.countOpenRanges().subList(20, 30)).containsOnly(0);
    return cluster;
  }

  private static void setRangeRate(ModelServer server, int rowsPerSecond) {
    server.loadModel = range -> RangeLoad.newBuilder().setRowsPerSecond(rowsPerSecond);
  }
}
