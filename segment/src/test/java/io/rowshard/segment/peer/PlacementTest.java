package io.rowshard.segment.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.rowshard.protocol.cluster.ClusterMap;
import io.rowshard.protocol.proto.MapUpdate;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.ServerInfo.State;
import io.rowshard.segment.SegmentConfig;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.context.SegmentMetrics;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  private final ClusterMap map = new ClusterMap();
  private final SimulatedProcess process = new Simulation(1).addMachine("host").startProcess();
  private final Placement placement =
      new Placement(
          new SegmentContext(
              SegmentConfig.defaults(),
              process,
              process.getNetwork().getAllocator(),
              new SegmentMetrics(new SimpleMeterRegistry())),
          map);

  @Test
  void boundsCopysetsAndBalancesFollowers() {
    addServers(300, server -> {});
    Set<List<Integer>> copysets = new HashSet<>();
    Multiset<Integer> replicaCounts = HashMultiset.create();

    for (int serverId = 1; serverId <= 300; serverId++) {
      placement.setLocalServerId(serverId);
      for (int rotation = 0; rotation < 20; rotation++) {
        List<Integer> serverIds = choose(rotation);
        assertThat(serverIds).startsWith(serverId);
        copysets.add(serverIds);
        replicaCounts.addAll(serverIds);
      }
    }

    assertThat(copysets).hasSize(4 * 300);
    assertThat(replicaCounts.entrySet()).allMatch(entry -> entry.getCount() == 60);
  }

  @ParameterizedTest
  @CsvSource({
    "30, 3, 0, 1.0",
    "30, 3, 10, 1.0",
    "30, 3, 1, 1.5",
    "300, 10, 0, 1.0",
    "31, 4, 0, 1.3"
  })
  void balancesFollowersAcrossRacks(
      int serverCount, int rackCount, int deadCount, double maxLoadToMeanRatio) {
    addServers(
        serverCount,
        server ->
            server
                .setRack("rack" + (server.getServerId() - 1) * rackCount / serverCount)
                .setLive(server.getServerId() > deadCount));
    Multiset<Integer> replicaCounts = HashMultiset.create();

    for (int serverId = deadCount + 1; serverId <= serverCount; serverId++) {
      placement.setLocalServerId(serverId);
      for (int rotation = 0; rotation < 4; rotation++) {
        replicaCounts.addAll(choose(rotation));
      }
    }

    assertThat(
            replicaCounts.entrySet().stream()
                .mapToInt(Multiset.Entry::getCount)
                .max()
                .orElseThrow())
        .isLessThanOrEqualTo((int) (maxLoadToMeanRatio * 4 * Placement.REPLICA_COUNT));
  }

  @ParameterizedTest
  @CsvSource({"1", "2", "3", "4", "10"})
  void spreadsALogOverEightFollowers(int rackCount) {
    addServers(60, server -> server.setRack("rack" + server.getServerId() % rackCount));

    Set<Integer> serverIds = new HashSet<>();
    for (int rotation = 0; rotation < 8; rotation++) {
      serverIds.addAll(choose(rotation));
    }

    assertThat(serverIds).hasSize(9);
  }

  @Test
  void usesThreeRacksWhenThereAreThree() {
    addServers(30, server -> server.setRack("rack" + Math.min(2, server.getServerId() / 14)));

    for (int rotation = 0; rotation < 8; rotation++) {
      assertThat(choose(rotation))
          .extracting(serverId -> map.getServer(serverId).getRack())
          .containsExactlyInAnyOrder("rack0", "rack1", "rack2");
    }
  }

  @Test
  void avoidsARackFromItsSecondFailureUntilItResponds() {
    addServers(30, server -> server.setRack("rack" + server.getServerId() % 3));

    placement.reportLate(3);
    placement.getSilentRacks().recordResponse(map.getServer(9));
    placement.reportLate(6);
    assertThat(choose(0)).extracting(serverId -> serverId % 3).containsOnly(0, 1, 2);

    placement.reportLate(9);
    assertThat(choose(0)).extracting(serverId -> serverId % 3).containsOnly(1, 2);

    placement.getSilentRacks().recordResponse(map.getServer(12));
    assertThat(choose(0)).extracting(serverId -> serverId % 3).containsOnly(0, 1, 2);
  }

  @Test
  void usesTwoRacksEvenIfAllOthersAreSilent() {
    addServers(9, server -> server.setRack("rack" + server.getServerId() % 3));
    List.of(2, 3, 5, 6, 8, 9).forEach(placement::reportFailure);

    assertThat(choose(0).stream().map(serverId -> serverId % 3).distinct()).hasSize(2);
    assertThat(placement.countRacks(placement.chooseRunReplicas(0, IntList.of()))).isEqualTo(2);
    assertThat(placement.chooseLogReplicas(0, serverId -> serverId % 3 != 1)).isEmpty();
    assertThat(placement.chooseRunReplicas(0, IntList.of(2, 3, 5, 6, 8, 9))).isEmpty();
  }

  @Test
  void usesOneRackOnceAllOthersAreEvicted() {
    addServers(
        9,
        server ->
            server
                .setRack("rack" + server.getServerId() % 3)
                .setLive(server.getServerId() % 3 == 1));

    assertThat(choose(0)).containsExactlyInAnyOrder(1, 4, 7);
  }

  @Test
  void clusterIsFullWhenOnlyOneOfTwoRacksHasSpace() {
    addServers(
        4,
        server ->
            server
                .setRack(server.getServerId() == 4 ? "full" : "free")
                .setDiskFull(server.getServerId() == 4));

    assertThat(placement.isClusterFull()).isTrue();
    assertThat(choose(0)).contains(4);
    assertThat(placement.chooseRunReplicas(0, IntList.of()))
        .extracting(SegmentReplica::getServerId)
        .contains(4);
  }

  @Test
  void machineWithConflictingLabelsCountsAsOneRack() {
    addServers(
        4,
        server ->
            server
                .setMachine("machine" + server.getServerId() % 3)
                .setRack(server.getServerId() == 4 ? "b" : "a"));

    assertThat(choose(0)).containsExactlyInAnyOrder(1, 2, 3);
    assertThat(placement.canIncreaseRackCount(List.of(1, 2, 3))).isFalse();
  }

  @Test
  void usesThreeMachinesWhenThereAreTwoRacks() {
    addServers(
        12,
        server ->
            server
                .setMachine("machine" + server.getServerId() % 3)
                .setRack("rack" + server.getServerId() % 3 % 2));

    for (int rotation = 0; rotation < 8; rotation++) {
      assertThat(choose(rotation)).extracting(serverId -> serverId % 3).containsOnly(0, 1, 2);
    }
  }

  @Test
  void usesDrainingAndThenLateServersOnlyAsALastResort() {
    addServers(
        5, server -> server.setState(server.getServerId() == 2 ? State.DRAINING : State.ACTIVE));
    placement.reportLate(3);
    assertThat(choose(0)).containsExactlyInAnyOrder(1, 4, 5);

    placement.reportFailure(4);
    assertThat(choose(0)).containsExactlyInAnyOrder(1, 2, 5);

    placement.reportFailure(5);
    assertThat(choose(0)).hasSize(3).contains(1, 2);
  }

  private void addServers(int serverCount, Consumer<ServerInfo.Builder> customizer) {
    MapUpdate.Builder update = MapUpdate.newBuilder().setVersion(serverCount);
    for (int serverId = 1; serverId <= serverCount; serverId++) {
      ServerInfo.Builder server =
          ServerInfo.newBuilder()
              .setServerId(serverId)
              .setMachine("machine" + serverId)
              .setLive(true)
              .setMapVersion(serverId);
      customizer.accept(server);
      update.addServers(server);
    }
    map.apply(update.build());
    placement.setLocalServerId(1);
  }

  private List<Integer> choose(int rotation) {
    return placement.chooseLogReplicas(rotation, serverId -> false).stream()
        .map(SegmentReplica::getServerId)
        .toList();
  }
}
