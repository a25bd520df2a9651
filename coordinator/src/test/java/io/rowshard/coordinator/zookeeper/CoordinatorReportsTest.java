package io.rowshard.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.proto.ElectionStatus;
import io.rowshard.protocol.proto.Reachability;
import io.rowshard.runtime.Address;
import org.junit.jupiter.api.Test;

/** The reports belong to the coordinator with index 0. */
class CoordinatorReportsTest {
  private long nowNanos;
  private final CoordinatorReports reports = new CoordinatorReports(3, () -> nowNanos);

  CoordinatorReportsTest() {
    reports.addReport(getAddress(1), createStatus(0, 2).build());
    reports.addReport(getAddress(2), createStatus(0, 1).build());
  }

  @Test
  void connectedStandbysCanElectALeader() {
    assertThat(reports.canOthersElectLeader()).isTrue();
  }

  @Test
  void partitionedStandbysCannotElectALeader() {
    reports.addReport(getAddress(1), createStatus(0).build());
    reports.addReport(getAddress(2), createStatus(0).build());

    assertThat(reports.canOthersElectLeader()).isFalse();
  }

  @Test
  void standbyThatMissedAPollIsNoVoter() {
    nowNanos += 2 * CoordinatorReports.POLL_INTERVAL_NANOS;
    reports.addReport(getAddress(1), createStatus(0, 2).build());

    assertOnlyFirstStandbyVotes();
  }

  @Test
  void standbyWithAnExpiredCertificateIsNoVoter() {
    Reachability expired = Reachability.newBuilder().setCertificateExpired(true).build();
    reports.addReport(getAddress(2), createStatus(0, 1).setReachability(expired).build());

    assertOnlyFirstStandbyVotes();
  }

  @Test
  void standbyOutsideTheQuorumIsNoVoter() {
    reports.addReport(getAddress(2), createStatus(0, 1).setDelayReason("no quorum").build());

    assertOnlyFirstStandbyVotes();
  }

  @Test
  void fiveCoordinatorsNeedThreeConnectedStandbys() {
    CoordinatorReports fiveReports = new CoordinatorReports(5, () -> nowNanos);
    fiveReports.addReport(getAddress(1), createStatus(0, 2, 3).build());
    fiveReports.addReport(getAddress(2), createStatus(0, 1, 3).build());
    assertThat(fiveReports.canOthersElectLeader()).isFalse();

    fiveReports.addReport(getAddress(3), createStatus(0, 1, 2).build());
    assertThat(fiveReports.canOthersElectLeader()).isTrue();
  }

  private void assertOnlyFirstStandbyVotes() {
    assertThat(reports.listReachableVoters()).containsExactly(getAddress(1).toString());
    assertThat(reports.canOthersElectLeader()).isFalse();
  }

  private static Address getAddress(int index) {
    return new Address("coordinator-" + index, 7000);
  }

  private static ElectionStatus.Builder createStatus(int... voterIndexes) {
    ElectionStatus.Builder status = ElectionStatus.newBuilder();
    for (int index : voterIndexes) {
      status.addReachableVoters(getAddress(index).toString());
    }
    return status;
  }
}
