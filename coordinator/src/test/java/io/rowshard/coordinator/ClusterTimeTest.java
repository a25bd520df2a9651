package io.rowshard.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.ClockStatus;
import io.rowshard.protocol.proto.ClusterTime;
import io.rowshard.protocol.proto.HeartbeatRequest;
import io.rowshard.protocol.proto.HeartbeatResponse;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.simulator.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ClusterTimeTest {
  private final ControlPlane cluster = new ControlPlane(7, 7);

  @Test
  void skewedServerAndStandbyAreReportedUntilCorrected() {
    List<SimulatedMachine> machines =
        List.of(cluster.coordinatorMachines.get(2), cluster.serverMachines.get(1));
    machines.forEach(machine -> machine.jumpWallClock(Duration.ofHours(-3)));
    cluster.runForSeconds(3);

    List<ClockStatus.Skew> skews = cluster.getStatus().getClocks().getSkewsList();
    assertThat(skews)
        .extracting(ClockStatus.Skew::getAddress)
        .containsExactly("coordinator-2:7000", "server-1:7000");
    assertThat(skews)
        .allSatisfy(skew -> assertThat(skew.getSkewMillis()).isBetween(-10_800_010L, -10_799_990L));

    machines.forEach(machine -> machine.jumpWallClock(Duration.ofHours(3)));
    cluster.runForSeconds(3);
    assertThat(cluster.getStatus().getClocks().getSkewsList()).isEmpty();
  }

  @Test
  void backwardStepOfAllClocksIsReportedUntilCorrected() {
    List<SimulatedMachine> machines = List.copyOf(cluster.simulation.getMachines());
    machines.forEach(machine -> machine.jumpWallClock(Duration.ofHours(-1)));
    cluster.runForSeconds(3);
    assertThat(cluster.getStatus().getClocks().getBackwardStepMillis())
        .isBetween(3_590_000L, 3_600_000L);

    machines.forEach(machine -> machine.jumpWallClock(Duration.ofHours(1)));
    cluster.runForSeconds(3);
    assertThat(cluster.getStatus().getClocks().getBackwardStepMillis()).isZero();
  }

  @Test
  void newTermGivesNoInitialTimeUntilItHasCommittedTheExpiryTime() {
    HeartbeatRequest request =
        HeartbeatRequest.newBuilder().setLogId(cluster.servers.get(0).getLogId()).build();
    cluster.getActiveCoordinator().kill();
    cluster
        .simulation
        .getMachines()
        .forEach(machine -> machine.jumpWallClock(Duration.ofMinutes(8)));
    cluster.store.mode = InMemoryMetadata.Mode.DELAYED;
    cluster.runForSeconds(1);
    ClusterTime time = cluster.callAndWait(Methods.HEARTBEAT, request).getTime();
    assertThat(time.getEarliestMillis()).isPositive();
    assertThat(time.getInitialMillis()).isZero();

    cluster.store.mode = InMemoryMetadata.Mode.NORMAL;
    cluster.runForSeconds(0.1);
    HeartbeatResponse response = cluster.callAndWait(Methods.HEARTBEAT, request);
    assertThat(response.getTime().getInitialMillis() - response.getExpiryTimeMillis())
        .isBetween(0L, 700L);
  }

  @Test
  void serversLearnNoTimeBeyondALongOutageUntilItsConfirmationHasCommitted() {
    HeartbeatRequest request =
        HeartbeatRequest.newBuilder().setLogId(cluster.servers.get(0).getLogId()).build();
    long outageMillis = Duration.ofDays(8).toMillis();
    cluster.runForSeconds(1);
    cluster.getActiveCoordinator().kill();
    cluster.simulation.getMachines().forEach(machine -> machine.jumpWallClock(Duration.ofDays(8)));
    cluster.runForSeconds(2);
    cluster.store.mode = InMemoryMetadata.Mode.DELAYED;
    AdminRequest.Builder command = AdminRequest.newBuilder();
    command.getConfirmTimeBuilder();
    CompletableFuture<?> confirmation = cluster.call(Methods.ADMIN, command.build());
    cluster.runForSeconds(0.5);
    HeartbeatResponse response = cluster.callAndWait(Methods.HEARTBEAT, request);
    assertThat(response.getTime().getInitialMillis() - response.getExpiryLimitMillis())
        .isGreaterThan(outageMillis - 1_000);
    assertThat(response.getExpiryTimeMillis()).isLessThanOrEqualTo(response.getExpiryLimitMillis());

    cluster.store.mode = InMemoryMetadata.Mode.NORMAL;
    cluster.runForSeconds(1);
    assertThat(confirmation).isCompleted();
    response = cluster.callAndWait(Methods.HEARTBEAT, request);
    assertThat(response.getTime().getInitialMillis() - response.getExpiryTimeMillis())
        .isBetween(0L, 700L);
    assertThat(response.getTime().getMeasuredMillis()).as("a field of version 1").isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void majorityIsMissingUntilLostServersAreRemovedAndExpiryStaysOnTime(boolean isDeclaredLost) {
    cluster.serverMachines.subList(0, 4).forEach(SimulatedMachine::cutPower);
    cluster.coordinatorMachines.get(2).cutPower();
    cluster.runForSeconds(40);

    assertThat(cluster.getStatus().getClocks())
        .isEqualTo(
            ClockStatus.newBuilder()
                .setMachineCount(10)
                .setRespondingMachineCount(5)
                .setMajorityMissing(true)
                .build());
    assertExpiryIsOnTime();

    // Five of nine machines then respond, but only three of six servers.
    removeServer(1, isDeclaredLost);
    assertThat(cluster.getStatus().getClocks().getMajorityMissing()).isTrue();
    assertExpiryIsOnTime();

    removeServer(0, isDeclaredLost);
    assertThat(cluster.getStatus().getClocks().getMajorityMissing()).isFalse();
    assertExpiryIsOnTime();
  }

  private void assertExpiryIsOnTime() {
    assertThat(
            cluster.getActiveCoordinator().getWallClockMillis()
                - cluster.readCluster().getExpiryTimeMillis())
        .isBetween(0L, 700L);
  }

  @Test
  void deadCoordinatorOfAnEarlierTermCountsAsItsMachine() {
    ControlPlane shared = new ControlPlane(5, 5, config -> config.machine("server-0:7000"));
    shared.runForSeconds(1);
    assertThat(shared.getStatus().getClocks().getMachineCount()).isEqualTo(5);

    shared.getActiveCoordinator().kill();
    shared.runForSeconds(3);

    assertThat(shared.getStatus().getClocks().getMachineCount()).isEqualTo(5);
  }

  private void removeServer(int index, boolean isDeclaredLost) {
    String address = cluster.servers.get(index).getAddress();
    cluster.runCommand(
        isDeclaredLost
            ? AdminRequests.declareLost(address)
            : AdminRequests.setServerState(address, ServerInfo.State.DECOMMISSIONED));
    cluster.runForSeconds(1);
  }
}
