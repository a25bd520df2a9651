package io.rowshard.coordinator.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.coordinator.ControlPlane;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.ElectionStatus;
import io.rowshard.protocol.proto.HeartbeatRequest;
import io.rowshard.protocol.proto.Reachability;
import io.rowshard.protocol.proto.RegisterRequest;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.simulator.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class IsolationMonitorTest {
  @ParameterizedTest
  @CsvSource({"2, false, true", "1, false, false", "2, true, false"})
  void resignsIfNoStandbyAndFewServersAnswer(
      int silentServerCount, boolean otherStandbyAnswers, boolean expectsResignation) {
    ControlPlane plane = new ControlPlane(3, 0);
    SimulatedProcess process = plane.getActiveCoordinator();
    CoordinatorReports reports = new CoordinatorReports(3, () -> 0);
    if (otherStandbyAnswers) {
      reports.addReport(new Address("other", 1), ElectionStatus.getDefaultInstance());
    }
    plane
        .servers
        .subList(0, silentServerCount)
        .forEach(server -> server.answersClockReads = () -> false);
    List<String> reasons = new ArrayList<>();
    Address closedPort = new Address("operator", 1);
    IsolationMonitor monitor =
        new IsolationMonitor(
            process,
            plane.getCoordinator(process),
            process.getNetwork(),
            closedPort,
            reports,
            reasons::add);

    process.execute(monitor::pollStandby);
    plane.runForSeconds(90);

    assertThat(!reasons.isEmpty()).isEqualTo(expectsResignation);
  }

  /** After a partition heals, closed connections still deliver one heartbeat of an old log each. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void resignsOnlyForServersThatCallAStandbyRepeatedly(int callCount, boolean expectsResignation) {
    ControlPlane plane = startPlaneWithUnansweredCalls(0);
    SimulatedProcess process = plane.getActiveCoordinator();
    RpcChannel channel =
        new RpcChannel(
            process,
            ClusterNetwork.createForNode(process.getNetwork(), ""),
            plane.listStandbyAddresses().get(0));
    for (int index = 0; index < 10 * callCount; index++) {
      HeartbeatRequest request =
          HeartbeatRequest.newBuilder().setLogId(100 + index / callCount).build();
      process.schedule(
          SECONDS.toNanos(10 + index),
          () -> {
            var unused = channel.call(Methods.HEARTBEAT, request, SECONDS.toNanos(1));
          });
    }

    List<String> reasons = collectResignationReasons(plane);

    assertThat(!reasons.isEmpty()).as("reasons=%s", reasons).isEqualTo(expectsResignation);
  }

  /**
   * An evicted server sends a heartbeat of its closed log when a partition heals, and registers
   * with a new log. TCP retransmits an earlier heartbeat of the closed log 9 s later.
   */
  @Test
  void leaderStaysActiveIfAStandbyReceivesALateHeartbeatOfAClosedLog() {
    ControlPlane plane = startPlaneWithUnansweredCalls(0);
    SimulatedProcess process = plane.getActiveCoordinator();
    RpcChannel channel =
        new RpcChannel(
            process,
            ClusterNetwork.createForNode(process.getNetwork(), ""),
            plane.listStandbyAddresses().get(0));
    HeartbeatRequest closedLogHeartbeat =
        HeartbeatRequest.newBuilder()
            .setLogId(100)
            .setClientAddress(plane.servers.get(0).getAddress())
            .build();
    for (long delayMillis : List.of(10_500L, 19_500L)) {
      process.schedule(
          MILLISECONDS.toNanos(delayMillis),
          () -> {
            var unused = channel.call(Methods.HEARTBEAT, closedLogHeartbeat, SECONDS.toNanos(1));
          });
    }

    assertThat(collectResignationReasons(plane)).isEmpty();
  }

  /** A registration waits 3 s for each silent coordinator before it calls the standby again. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void resignsForStartingServersThatReachOnlyOneStandby(int coordinatorCount) {
    ControlPlane plane = new ControlPlane(0, 0);
    SimulatedProcess process = plane.getActiveCoordinator();
    RpcChannel channel =
        new RpcChannel(
            process,
            ClusterNetwork.createForNode(process.getNetwork(), ""),
            plane.listStandbyAddresses().get(0));
    RegisterRequest request =
        RegisterRequest.newBuilder()
            .setServer(ServerInfo.newBuilder().setClientAddress("server:1"))
            .build();
    for (int round = 0; round < 6; round++) {
      process.schedule(
          MILLISECONDS.toNanos(3_100L * (coordinatorCount - 1) * round),
          () -> {
            var unused = channel.call(Methods.REGISTER, request, SECONDS.toNanos(1));
          });
    }

    assertThat(collectResignationReasons(plane))
        .isNotEmpty()
        .allMatch(reason -> reason.contains("call a standby"));
  }

  /** The leader calls the servers to read their clocks, and a standby to ping them. */
  @ParameterizedTest
  @CsvSource({
    "3, 0, true",
    "3, 1, true",
    "3, 2, false",
    "3, 3, false",
    "2, 1, false",
    "1, 0, false"
  })
  void resignsOnlyIfAStandbyCanCallAMajorityThatTheLeaderCannot(
      int leaderMissCount, int standbyMissCount, boolean expectsResignation) {
    ControlPlane plane = startPlaneWithUnansweredCalls(leaderMissCount);
    plane.servers.subList(0, standbyMissCount).forEach(server -> server.answersPings = false);

    List<String> reasons = collectResignationReasons(plane);

    assertThat(!reasons.isEmpty()).as("reasons=%s", reasons).isEqualTo(expectsResignation);
    assertThat(reasons).allMatch(reason -> reason.contains("answer a standby's calls"));
  }

  @Test
  @ExpectedToFail(
      value = "only a standby with as many callers as the leader is asked to ping the servers",
      withExceptions = MultipleFailuresError.class)
  void leaderThatCannotCallAnyServerResignsIfTheStandbysMissOneServer() {
    ControlPlane plane = startPlaneWithUnansweredCalls(3);
    plane.servers.get(0).callsStandbys = false;

    List<String> reasons = collectResignationReasons(plane);

    assertSoftly(softly -> softly.assertThat(reasons).as("resignations").isNotEmpty());
  }

  @ParameterizedTest
  @CsvSource({
    "0, false, 0, false, false",
    "3, false, 2, false, false",
    "2, false, 2, false, false",
    "2, false, 3, false, true",
    "5, true,  0, false, true",
    "5, true,  0, true,  false",
    "0, false, 5, true,  false"
  })
  void resignsOnlyForAStandbyThatCanServeMoreServers(
      int activeServerCount,
      boolean isActiveExpired,
      int standbyServerCount,
      boolean isStandbyExpired,
      boolean expectsResignation) {
    ElectionStatus standby =
        ElectionStatus.newBuilder()
            .setReachability(createReachability(standbyServerCount, isStandbyExpired))
            .build();

    String reason =
        IsolationMonitor.findResignationReason(
            createReachability(activeServerCount, isActiveExpired), standby, true);

    assertThat(reason != null).as("reason=%s", reason).isEqualTo(expectsResignation);
  }

  @ParameterizedTest
  @CsvSource({"true, false, false", "true, true, false", "false, false, true"})
  void leaderThatTheNextQuorumNeedsResignsOnlyWithAValidCertificate(
      boolean isActiveExpired, boolean isStandbyExpired, boolean expectsResignation) {
    ElectionStatus standby =
        ElectionStatus.newBuilder()
            .setReachability(createReachability(5, isStandbyExpired))
            .build();

    String reason =
        IsolationMonitor.findResignationReason(
            createReachability(0, isActiveExpired), standby, false);

    assertThat(reason != null).as("reason=%s", reason).isEqualTo(expectsResignation);
  }

  @Test
  void ignoresAStandbyOutsideTheQuorumOrWithoutAReport() {
    Reachability active = createReachability(0, true);
    ElectionStatus outsideQuorum =
        ElectionStatus.newBuilder()
            .setDelayReason("too few coordinators are reachable")
            .setReachability(createReachability(5, false))
            .build();

    assertThat(IsolationMonitor.findResignationReason(active, outsideQuorum, true)).isNull();
    assertThat(
            IsolationMonitor.findResignationReason(
                active, ElectionStatus.getDefaultInstance(), true))
        .isNull();
  }

  /** Servers that reach the leader call the standby too, so equal counts mean a tie. */
  @Test
  void resignsIfHalfOfTheServersReachOnlyAStandby() {
    ElectionStatus standby =
        ElectionStatus.newBuilder().setReachability(createReachability(4, false)).build();

    assertThat(IsolationMonitor.findResignationReason(createReachability(2, false), standby, true))
        .isNotNull();
  }

  /** Starts three servers, of which the first {@code leaderMissCount} do not answer the leader. */
  private static ControlPlane startPlaneWithUnansweredCalls(int leaderMissCount) {
    ControlPlane plane = new ControlPlane(3, 0);
    plane.servers.forEach(server -> server.callsStandbys = true);
    plane
        .servers
        .subList(0, leaderMissCount)
        .forEach(server -> server.answersClockReads = () -> false);
    return plane;
  }

  /** Runs the active coordinator's monitors of both standbys. */
  private static List<String> collectResignationReasons(ControlPlane plane) {
    SimulatedProcess process = plane.getActiveCoordinator();
    CoordinatorReports reports = new CoordinatorReports(3, () -> 0);
    List<String> reasons = new ArrayList<>();
    for (Address standby : plane.listStandbyAddresses()) {
      IsolationMonitor monitor =
          new IsolationMonitor(
              process,
              plane.getCoordinator(process),
              ClusterNetwork.createForNode(process.getNetwork(), ""),
              standby,
              reports,
              reasons::add);
      process.execute(monitor::pollStandby);
    }
    plane.runForSeconds(90);
    assertThat(reports.listReachableVoters()).as("the standbys that answer").hasSize(2);
    return reasons;
  }

  private static Reachability createReachability(int serverCount, boolean isExpired) {
    return Reachability.newBuilder()
        .setCallingServerCount(serverCount)
        .setCertificateExpired(isExpired)
        .build();
  }
}
