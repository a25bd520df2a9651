package io.rowshard.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.ClusterRecord;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.RegisterRequest;
import io.rowshard.protocol.proto.RegisterResponse;
import io.rowshard.protocol.proto.ServerInfo;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ClusterUpgradeTest {
  private static final AdminRequest FINALIZE =
      AdminRequest.newBuilder().setFinalizeUpgrade(Empty.getDefaultInstance()).build();
  private static final RegisterRequest OLD_REGISTRATION =
      RegisterRequest.newBuilder()
          .setServer(
              ServerInfo.newBuilder()
                  .setClientAddress("old:1")
                  .setPeerAddress("old:2")
                  .setMaxClusterVersion(2))
          .setToken(7)
          .build();

  private final ControlPlane cluster =
      new ControlPlane(5, 8, config -> config.initialClusterVersion(ClusterVersion.V1));

  @Test
  void onlyFinalizationRaisesTheFormat() {
    cluster.getActiveCoordinator().kill();
    cluster.runForSeconds(2);
    assertThat(cluster.readCluster())
        .returns(3, ClusterRecord::getFormatVersion)
        .returns(0, ClusterRecord::getClusterVersion);

    cluster.runCommand(FINALIZE);
    long mapVersion = cluster.readCluster().getMapVersion();
    cluster.runCommand(FINALIZE);

    assertThat(cluster.readCluster())
        .returns(6, ClusterRecord::getFormatVersion)
        .returns(3, ClusterRecord::getClusterVersion)
        .returns(mapVersion, ClusterRecord::getMapVersion);
    assertThat(cluster.getStatus().getClusterVersion()).isEqualTo(3);
  }

  @Test
  void olderServerPreventsFinalizationUntilItIsDeclaredLost() {
    String address = rollBackServer().getAddress();
    assertRefused("server " + address + " runs an older release");

    cluster.getServerProcess(0).kill();
    cluster.runForSeconds(5);
    assertRefused("server " + address + " is down, and last ran an older release");

    cluster.runCommand(AdminRequests.declareLost(address));
    cluster.runCommand(FINALIZE);
  }

  @Test
  void olderServerThatIsLeavingPreventsFinalizationWhileItRuns() {
    String address = rollBackServer().getAddress();
    cluster.runCommand(AdminRequests.setServerState(address, ServerInfo.State.DRAINING));
    assertRefused("server " + address + " runs an older release");
  }

  @Test
  void olderCoordinatorPreventsFinalization() {
    cluster.store.lastMemberVersion = ClusterVersion.V2;
    assertRefused("coordinator coordinator-2:7000 runs an older release");
  }

  @Test
  void finalizedClusterRefusesOlderServerWithoutAChange() {
    cluster.runCommand(FINALIZE);
    ClusterRecord expected = cluster.readCluster();

    assertThatThrownBy(() -> cluster.callAndWait(Methods.REGISTER, OLD_REGISTRATION))
        .hasMessageContaining("finalized at cluster version 3");

    assertThat(cluster.readCluster())
        .returns(expected.getLastServerId(), ClusterRecord::getLastServerId)
        .returns(expected.getLastLogId(), ClusterRecord::getLastLogId);
  }

  /** Both calls arrive while the store commits neither. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void firstOfFinalizationAndOlderRegistrationSucceeds(boolean finalizesFirst) {
    cluster.getStatus();
    cluster.store.mode = InMemoryMetadata.Mode.DELAYED;
    CompletableFuture<AdminResponse> early =
        finalizesFirst ? cluster.call(Methods.ADMIN, FINALIZE) : null;
    cluster.runForSeconds(0.1);
    CompletableFuture<RegisterResponse> registration =
        cluster.call(Methods.REGISTER, OLD_REGISTRATION);
    cluster.runForSeconds(0.1);
    CompletableFuture<AdminResponse> finalization =
        finalizesFirst ? early : cluster.call(Methods.ADMIN, FINALIZE);
    cluster.runForSeconds(0.1);
    cluster.store.mode = InMemoryMetadata.Mode.NORMAL;
    cluster.runForSeconds(2);

    assertThat(List.of(finalization, registration)).allMatch(CompletableFuture::isDone);
    assertThat(registration.isCompletedExceptionally()).isEqualTo(finalizesFirst);
    assertThat(finalization.isCompletedExceptionally()).isEqualTo(!finalizesFirst);
    assertThat(cluster.readCluster().getClusterVersion()).isEqualTo(finalizesFirst ? 3 : 0);
  }

  private ModelServer rollBackServer() {
    cluster.getServerProcess(0).kill();
    ModelServer server = cluster.startServer(0);
    server.setMaxClusterVersion(ClusterVersion.V2);
    cluster.runForSeconds(2);
    return server;
  }

  private void assertRefused(String cause) {
    assertThatThrownBy(() -> cluster.runCommand(FINALIZE)).hasMessageContaining(cause);
    assertThat(cluster.readCluster().getClusterVersion()).isZero();
  }
}
