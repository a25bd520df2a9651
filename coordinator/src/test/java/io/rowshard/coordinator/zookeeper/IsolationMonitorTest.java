package io.rowshard.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.proto.ElectionStatus;
import io.rowshard.protocol.proto.Reachability;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IsolationMonitorTest {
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

  private static Reachability createReachability(int serverCount, boolean isExpired) {
    return Reachability.newBuilder()
        .setCallingServerCount(serverCount)
        .setCertificateExpired(isExpired)
        .build();
  }
}
