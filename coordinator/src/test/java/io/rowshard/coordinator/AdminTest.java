package io.rowshard.coordinator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.rowshard.coordinator.InMemoryMetadata.Mode;
import io.rowshard.coordinator.metadata.MetadataKeys;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.AdminResponse;
import io.rowshard.protocol.proto.HeartbeatRequest;
import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableOptions;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.simulator.SimulatedProcess;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AdminTest {
  private final ControlPlane cluster =
      new ControlPlane(5, 20, config -> config.balancingEnabled(false));

  private void assertRefused(AdminRequest request, Code expectedCode, String expectedText) {
    assertThatThrownBy(() -> cluster.runCommand(request))
        .cause()
        .hasMessageContaining(expectedText)
        .isInstanceOfSatisfying(
            RpcException.class, failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }

  @Test
  void createdRangesAreOpenContiguousAndSpread() {
    List<RangeRecord> ranges = cluster.readRanges();
    assertThat(cluster.countOpenRanges()).containsOnly(4);
    for (int index = 0; index < ranges.size(); index++) {
      RangeRecord next = ranges.get((index + 1) % ranges.size());
      assertThat(ranges.get(index).getEndKey()).isEqualTo(next.getStartKey());
      assertThat(ranges.get(index).getOwnerLogId()).isNotEqualTo(next.getOwnerLogId());
    }
    assertThat(ranges.get(0).getStartKey()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"FAIL_BEFORE_APPLYING", "FAIL_AFTER_APPLYING"})
  void creationSurvivesACommitWithAnUnknownResult(Mode mode) {
    cluster.runForSeconds(1);
    cluster.store.mode = mode;
    cluster.runCommand(AdminRequests.createTable("billing", 30));
    assertThat(cluster.getCount("terms")).isEqualTo(2);
    assertThat(cluster.countOpenRanges()).containsOnly(10);
    assertThat(cluster.getStatus().getTablesList())
        .extracting(TableInfo::getName)
        .containsExactly("billing", "events");
  }

  @Test
  void largeMapReachesEveryServerInPages() {
    IntStream.range(0, 15).forEach(index -> cluster.addServer());
    Set<Long> routedRangeIds = new HashSet<>();
    cluster.servers.get(19).mapListener =
        update -> update.getRoutesList().forEach(route -> routedRangeIds.add(route.getRangeId()));
    cluster.runForSeconds(1);
    ByteString padding = ByteString.copyFrom(new byte[4000]);
    List<ByteString> splitKeys =
        IntStream.range(0, 1499)
            .mapToObj(index -> AdminRequests.createKey(index).concat(padding))
            .toList();

    long mapVersion =
        cluster.runCommand(AdminRequests.createTable("wide", splitKeys)).getMapVersion();

    assertThat(cluster.servers).extracting(ModelServer::getMapVersion).containsOnly(mapVersion);
    assertThat(routedRangeIds).hasSize(1520);
  }

  @Test
  void invalidCommandsNameTheirCause() {
    ByteString key = AdminRequests.createKey(1);
    AdminRequest.Builder otherToken = AdminRequests.createTable("events", 1).toBuilder();
    otherToken.getCreateTableBuilder().setToken(2);
    AdminRequest.Builder negativeTimeToLive = AdminRequests.createTable("other", 1).toBuilder();
    negativeTimeToLive.getCreateTableBuilder().getOptionsBuilder().setTimeToLiveMillis(-5);
    cluster.runForSeconds(1); // The creation is recorded as enforced.
    Map<String, ByteString> entries = readEntriesWithoutExpiryTime();

    assertRefused(otherToken.build(), Code.ALREADY_EXISTS, "'events'");
    assertRefused(negativeTimeToLive.build(), Code.INVALID_ARGUMENT, "time_to_live_millis=-5");
    assertRefused(AdminRequests.createTable("", 1), Code.INVALID_ARGUMENT, "table name");
    assertRefused(
        AdminRequests.createTable("other", List.of(key, key)),
        Code.INVALID_ARGUMENT,
        "index 1 is a duplicate");
    assertRefused(
        AdminRequests.createTable("other", List.of(ByteString.EMPTY)),
        Code.INVALID_ARGUMENT,
        "has 0 bytes");
    assertRefused(AdminRequests.dropTable(9), Code.NOT_FOUND, "table_id=9");
    assertRefused(AdminRequests.splitRange(5, key), Code.INVALID_ARGUMENT, "inside range 5");
    assertRefused(AdminRequests.splitRange(99, key), Code.NOT_FOUND, "range_id=99");
    assertRefused(AdminRequests.moveRange(1, "absent:1"), Code.NOT_FOUND, "'absent:1'");
    assertRefused(AdminRequest.getDefaultInstance(), Code.INVALID_ARGUMENT, "no known command");
    assertThat(readEntriesWithoutExpiryTime()).isEqualTo(entries);
  }

  private Map<String, ByteString> readEntriesWithoutExpiryTime() {
    Map<String, ByteString> entries = new HashMap<>(cluster.store.entries);
    entries.put(
        MetadataKeys.CLUSTER,
        cluster.readCluster().toBuilder().clearExpiryTimeMillis().build().toByteString());
    return entries;
  }

  @Test
  void longerTimeToLiveKeepsTheOldCutoff() {
    for (long timeToLiveMillis : List.of(60_000L, 0L)) {
      cluster.runCommand(
          AdminRequest.newBuilder()
              .setAlterTable(
                  AdminRequest.AlterTable.newBuilder()
                      .setTableId(1)
                      .setTimeToLiveMillis(timeToLiveMillis))
              .build());
    }
    long nowMillis = cluster.getActiveCoordinator().getWallClockMillis();
    long expiryTimeMillis = cluster.readCluster().getExpiryTimeMillis();
    TableInfo table = cluster.getStatus().getTables(0);
    assertThat(table.getOptions().getTimeToLiveMillis()).isZero();
    assertThat(table.getExpiredBeforeMillis()).isEqualTo(expiryTimeMillis - 60_000);
    assertThat(nowMillis - expiryTimeMillis).isBetween(0L, 600L);
  }

  @Test
  void serverThatLacksAnAlterReceivesNoLaterExpiryTime() {
    cluster.runForSeconds(1);
    long earlierMillis = cluster.readCluster().getExpiryTimeMillis();
    cluster.getServerProcess(0).pause();
    AdminRequest.Builder request = AdminRequest.newBuilder();
    request.getAlterTableBuilder().setTableId(1).setTimeToLiveMillis(60_000);
    CompletableFuture<AdminResponse> alter = cluster.call(Methods.ADMIN, request.build());
    cluster.runForSeconds(0.5);

    assertThat(alter).isNotDone();
    assertThat(fetchExpiryTimeMillis(0)).isEqualTo(earlierMillis);
    assertThat(fetchExpiryTimeMillis(1)).isGreaterThan(earlierMillis);
  }

  private long fetchExpiryTimeMillis(int serverIndex) {
    HeartbeatRequest request =
        HeartbeatRequest.newBuilder().setLogId(cluster.servers.get(serverIndex).getLogId()).build();
    return cluster.callAndWait(Methods.HEARTBEAT, request).getExpiryTimeMillis();
  }

  @Test
  void grantReplacesTheClientsPreviousOne() {
    AdminRequest.SetGrant.Builder grant =
        AdminRequest.SetGrant.newBuilder().setTableId(1).setClientName("worker").setRead(true);
    cluster.runCommand(AdminRequest.newBuilder().setSetGrant(grant.setWrite(true)).build());
    cluster.runCommand(AdminRequest.newBuilder().setSetGrant(grant.setWrite(false)).build());
    TableOptions options = cluster.getStatus().getTables(0).getOptions();
    assertThat(options.getReadersList()).containsExactly("worker");
    assertThat(options.getWritersList()).isEmpty();
  }

  @Test
  void writeGrantOfAnEarlierClientIncludesUpdate() {
    AdminRequest.SetGrant.Builder grant =
        AdminRequest.SetGrant.newBuilder().setTableId(1).setWrite(true);
    for (AdminRequest.SetGrant command :
        List.of(
            grant.clone().setClientName("earlier").build(),
            grant.clone().setClientName("blind").setUpdate(false).build(),
            grant.clone().setClientName("blind").setRead(true).build())) {
      cluster.runCommand(AdminRequest.newBuilder().setSetGrant(command).build());
    }

    TableOptions options = cluster.getStatus().getTables(0).getOptions();
    assertThat(options.getWritersList()).containsExactly("blind", "earlier");
    assertThat(options.getBlindWritersList()).containsExactly("blind");
  }

  @Test
  void deposedCoordinatorDoesNotConfirmACommandThatChangesNothing() {
    SimulatedProcess deposed = cluster.getActiveCoordinator();
    deposed.pause();
    cluster.store.expireTerm();
    cluster.runForSeconds(0.1);
    SimulatedProcess operator = cluster.simulation.findMachine("operator").findProcess();
    RpcChannel channel =
        new RpcChannel(
            operator,
            ClusterNetwork.createForNode(operator.getNetwork(), ""),
            deposed.getMachine().getAddress(ControlPlane.PORT));
    CompletableFuture<AdminResponse> response =
        channel.call(
            Methods.ADMIN,
            AdminRequests.setServerState(
                cluster.servers.get(0).getAddress(), ServerInfo.State.ACTIVE),
            SECONDS.toNanos(1));
    deposed.resume();
    assertThatThrownBy(() -> cluster.simulation.await(response)).hasMessageContaining("standby");
  }

  @Test
  void droppedTableFreesItsNameAndItsFiles() {
    long fileId = cluster.servers.get(0).addRun(cluster.getFirstRangeId(0), List.of(1, 2, 3));
    cluster.runForSeconds(1);
    cluster.runCommand(AdminRequests.dropTable(1));
    cluster.runCommand(AdminRequests.dropTable(1));
    assertThat(cluster.readRanges()).isEmpty();
    assertThat(cluster.findGarbage(fileId)).containsExactly(fileId);

    cluster.runCommand(AdminRequests.createTable("events", 5));
    cluster.getActiveCoordinator().kill();
    assertThat(cluster.getStatus().getTablesList())
        .extracting(TableInfo::getTableId)
        .containsExactly(2);
    assertThat(cluster.servers).allSatisfy(server -> assertThat(server.getRanges()).hasSize(1));
  }

  /** A model server holds the only replica of its log. */
  @Test
  void dropWaitsForUnfencedLogUntilItsReplicasAreDeclaredLost() {
    cluster.serverMachines.get(0).cutPower();
    CompletableFuture<AdminResponse> drop = cluster.call(Methods.ADMIN, AdminRequests.dropTable(1));
    cluster.runForSeconds(30);
    assertThat(drop).isNotDone();

    cluster.runCommand(AdminRequests.declareLost(cluster.servers.get(0).getAddress()));
    cluster.simulation.await(drop);
    assertThat(cluster.readRecords(MetadataKeys.LOG, LogInfo.parser())).hasSize(4);
  }

  @Test
  void moveRaisesTheEpochAndSurvivesAFailover() {
    long rangeId = cluster.getFirstRangeId(0);
    cluster.servers.get(0).releasesRanges = false;
    CompletableFuture<AdminResponse> move =
        cluster.call(
            Methods.ADMIN, AdminRequests.moveRange(rangeId, cluster.servers.get(3).getAddress()));
    cluster.runForSeconds(1);
    assertThat(cluster.getStatus().getMovingRangeCount()).isOne();

    cluster.getActiveCoordinator().kill();
    cluster.servers.get(0).releasesRanges = true;
    cluster
        .simulation
        .getNetwork()
        .block(cluster.simulation.findMachine("operator"), cluster.coordinatorMachines.get(1));
    cluster
        .simulation
        .getNetwork()
        .block(cluster.simulation.findMachine("operator"), cluster.coordinatorMachines.get(2));
    cluster.runForSeconds(1);
    cluster.simulation.getNetwork().heal();
    cluster.simulation.await(move);

    RangeRecord range = cluster.readRange(rangeId);
    assertThat(List.of(range.getEpoch(), range.getDataEpoch())).containsOnly(2);
    assertThat(List.of(range.getOwnerLogId(), range.getDataLogId()))
        .containsOnly(cluster.servers.get(3).getLogId());
  }

  @Test
  void drainedServerStaysEmptyAcrossARestartUntilItIsActive() {
    String address = cluster.servers.get(0).getAddress();
    cluster.runCommand(AdminRequests.setServerState(address, ServerInfo.State.DRAINING));
    cluster.getServerProcess(0).kill();
    cluster.startServer(0);
    cluster.runForSeconds(1);
    assertThat(cluster.countOpenRanges()).containsExactly(0, 5, 5, 5, 5);
    assertRefused(AdminRequests.moveRange(1, address), Code.INVALID_ARGUMENT, "DRAINING");

    cluster.runCommand(AdminRequests.setServerState(address, ServerInfo.State.ACTIVE));
    cluster.runCommand(AdminRequests.moveRange(1, address));
    assertThat(cluster.countOpenRanges().get(0)).isOne();
  }

  @Test
  void decommissionWaitsUntilNoManifestReferencesTheServer() {
    long rangeId = cluster.getFirstRangeId(1);
    cluster.servers.get(1).addRun(rangeId, List.of(cluster.servers.get(0).getServerId()));
    CompletableFuture<AdminResponse> decommission =
        cluster.call(
            Methods.ADMIN,
            AdminRequests.setServerState(
                cluster.servers.get(0).getAddress(), ServerInfo.State.DECOMMISSIONED));
    cluster.runForSeconds(20);
    assertThat(decommission).isNotDone();
    assertThat(cluster.readServer(0).getState()).isEqualTo(ServerInfo.State.DECOMMISSIONING);

    cluster.servers.get(1).clearRuns(rangeId);
    cluster.simulation.await(decommission);
    assertThat(cluster.readServer(0).getState()).isEqualTo(ServerInfo.State.DECOMMISSIONED);
  }

  @Test
  void stoppedDecommissionedServerCannotBeUndrained() {
    String address = cluster.servers.get(0).getAddress();
    cluster.runCommand(AdminRequests.setServerState(address, ServerInfo.State.DECOMMISSIONED));
    cluster.getServerProcess(0).kill();
    cluster.runForSeconds(20);
    for (ServerInfo.State state : List.of(ServerInfo.State.ACTIVE, ServerInfo.State.DRAINING)) {
      assertThatThrownBy(() -> cluster.runCommand(AdminRequests.setServerState(address, state)))
          .hasStackTraceContaining("is decommissioned");
    }
    assertThat(cluster.readServer(0).getState())
        .isIn(ServerInfo.State.DECOMMISSIONING, ServerInfo.State.DECOMMISSIONED);
  }

  @Test
  void lastThreeMachinesCannotLeave() {
    for (int index = 0; index < 2; index++) {
      cluster.runCommand(
          AdminRequests.setServerState(
              cluster.servers.get(index).getAddress(), ServerInfo.State.DRAINING));
    }
    assertRefused(
        AdminRequests.setServerState(
            cluster.servers.get(2).getAddress(), ServerInfo.State.DRAINING),
        Code.INVALID_ARGUMENT,
        "only 2 machines");
  }
}
