package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.cluster.LogLeases;
import io.rowshard.protocol.proto.RelayedConfirmations;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.segment.peer.SegmentMethods;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Leases in a cluster that is large enough for relays. Durations are virtual. */
@ForEachSeed
final class LeaseRelayScenarioTest {
  private static final int SERVER_COUNT = 40;
  private static final int OUTAGE_SECONDS = 40;

  private final long seed;
  private final Multiset<Integer> frameCountsByMethod = HashMultiset.create();
  private Scenario scenario;
  private Simulation simulation;

  LeaseRelayScenarioTest(long seed) {
    this.seed = seed;
  }

  private void startCluster(ClusterVersion version) {
    scenario =
        new Scenario(
            seed,
            Collections.nCopies(SERVER_COUNT, ""),
            server -> {},
            /* isBalancing= */ false,
            version);
    simulation = scenario.simulation;
    scenario.network.setFrameFilter(
        (source, target, frame) -> {
          frameCountsByMethod.add(Scenario.getMethodId(frame));
          return Verdict.DELIVER;
        });
  }

  private void writeWithoutCoordinators() {
    scenario.cluster.getCoordinators().forEach(Node::kill);
    for (int second = 0; second < OUTAGE_SECONDS; second++) {
      simulation.runFor(Duration.ofSeconds(1));
      simulation.await(scenario.client.write(Scenario.createAppend("a")), Duration.ofMillis(500));
    }
  }

  private int countDirectCalls() {
    return frameCountsByMethod.count(SegmentMethods.CONFIRM_MEMBERSHIP.id());
  }

  private int countRelayCalls() {
    return frameCountsByMethod.count(SegmentMethods.RELAY_CONFIRMATIONS.id())
        + frameCountsByMethod.count(SegmentMethods.LIST_CHANGED_SERVERS.id());
  }

  /** Returns the servers in the order in which owners choose them as relays. */
  private List<Node> listServersById() {
    return scenario.cluster.getMetadata().listServers().stream()
        .map(server -> scenario.cluster.findNode(Address.parse(server.getClientAddress()).host()))
        .toList();
  }

  @Test
  void callsGrowLinearlyWithTheServers() {
    startCluster(ClusterVersion.LATEST);

    writeWithoutCoordinators();

    assertThat(countDirectCalls()).isZero();
    assertThat(countRelayCalls()).isBetween(1, 4 * SERVER_COUNT * OUTAGE_SECONDS);
  }

  @Test
  void noRelayIsCalledBeforeTheFinalization() {
    startCluster(ClusterVersion.V1);

    writeWithoutCoordinators();

    assertThat(countRelayCalls()).isZero();
  }

  @Test
  void ownerContinuesWhileAllRelaysAreSilent() {
    startCluster(ClusterVersion.LATEST);
    List<SimulatedMachine> relays =
        listServersById().stream().limit(3).map(Node::getMachine).toList();
    scenario.network.setFrameFilter(
        (source, target, frame) ->
            relays.contains(target)
                    && Scenario.getMethodId(frame) == SegmentMethods.RELAY_CONFIRMATIONS.id()
                ? Verdict.HOLD
                : Verdict.DELIVER);

    writeWithoutCoordinators();
  }

  /** The relays and the owner keep the map from before the eviction, unlike most grantors. */
  @Test
  void relayWithAnOldMapRenewsNoRevokedLease() {
    startCluster(ClusterVersion.LATEST);
    List<Node> servers = listServersById();
    Node evicted = servers.get(SERVER_COUNT - 1);
    List<SimulatedMachine> relays = servers.stream().limit(3).map(Node::getMachine).toList();
    ServerInfo entry = scenario.cluster.getMetadata().listServers().get(SERVER_COUNT - 1);
    ServerInfo otherEntry = scenario.cluster.getMetadata().listServers().get(5);
    for (Node coordinator : scenario.cluster.getCoordinators()) {
      relays.forEach(relay -> scenario.network.block(coordinator.getMachine(), relay));
    }
    evicted.kill();
    simulation.runUntil(
        () -> !scenario.cluster.getMetadata().hasOpenLog(evicted.getMachine().getHost()));
    simulation.runFor(Duration.ofMillis(100));
    scenario.cluster.getCoordinators().forEach(Node::kill);
    callFirstRelay(entry);
    simulation.runFor(Duration.ofMillis(500));

    assertThat(callFirstRelay(entry).getServerIdsCount())
        .as("the value of the confirmations")
        .isEqualTo(3);
    assertThat(callFirstRelay(otherEntry).getServerIdsCount()).isEqualTo(SERVER_COUNT - 1);
  }

  /** The relays hold fresh confirmations from all grantors when the partition starts. */
  @Test
  void relaysInAMinorityRenewNoLeaseBeyondThePartitionsFirstTenSeconds() {
    startCluster(ClusterVersion.LATEST);
    List<Node> minority = listHoldersAndRelays();
    scenario.cluster.getCoordinators().forEach(Node::kill);
    simulation.runFor(Duration.ofMillis(15_000 + new Random(seed).nextInt(2_000)));
    partitionWithClient(minority);
    scenario.save(Scenario.createPut("early"));

    simulation.runFor(Duration.ofNanos(LogLeases.DURATION_NANOS));

    scenario.awaitFailure(scenario.client.write(Scenario.createPut("late")));
  }

  /** The relays keep their old maps, and reach both the owner and the other grantors. */
  @Test
  void relaysThatBridgeAPartitionRenewNoLeaseAfterTheDeclaration() {
    startCluster(ClusterVersion.LATEST);
    // The first holders are the relays themselves.
    simulation.await(scenario.startMove(listServersById().get(SERVER_COUNT - 1)));
    List<Node> holders = listHolders();
    List<Node> connected = listHoldersAndRelays();
    List<Node> others =
        listServersById().stream().filter(server -> !connected.contains(server)).toList();
    for (Node coordinator : scenario.cluster.getCoordinators()) {
      connected.forEach(server -> disconnect(server.getMachine(), coordinator.getMachine()));
    }
    for (Node other : others) {
      holders.forEach(holder -> disconnect(holder.getMachine(), other.getMachine()));
      disconnect(scenario.clientMachine, other.getMachine());
    }
    ClientCore operator =
        SimulatedCluster.createClient(
            scenario.observerProcess,
            others,
            ClientConfig.builder().deliveryTimeout(Duration.ofMinutes(2)),
            ClientTuning.defaults());
    simulation.runFor(Duration.ofSeconds(3));

    simulation.await(
        operator
            .getAdmin()
            .declareReplicasLost(
                holders.stream().map(SimulatedCluster::getClientAddress).toArray(String[]::new)));

    assertThat(holders.containsAll(listServersById().subList(0, 3))).isFalse();
    scenario.awaitFailure(scenario.client.write(Scenario.createPut("late")));
  }

  /** Returns the holders of the owner's current segment. */
  private List<Node> listHolders() {
    scenario.save(Scenario.createPut("<marker>"));
    return listServersById().stream().filter(LogLeaseScenarioTest::hasMarker).toList();
  }

  private List<Node> listHoldersAndRelays() {
    return Stream.concat(listHolders().stream(), listServersById().stream().limit(6))
        .distinct()
        .toList();
  }

  private void partitionWithClient(List<Node> servers) {
    scenario.network.partition(
        Stream.concat(Stream.of(scenario.clientMachine), servers.stream().map(Node::getMachine))
            .toList());
  }

  private void disconnect(SimulatedMachine first, SimulatedMachine second) {
    scenario.network.block(first, second);
    scenario.network.block(second, first);
  }

  private RelayedConfirmations callFirstRelay(ServerInfo caller) {
    String peerAddress = scenario.cluster.getMetadata().listServers().get(0).getPeerAddress();
    return simulation.await(
        new RpcChannel(
                scenario.observerProcess,
                ClusterNetwork.createForNode(scenario.observerProcess.getNetwork(), ""),
                Address.parse(peerAddress))
            .call(SegmentMethods.RELAY_CONFIRMATIONS, caller, Duration.ofSeconds(1).toNanos()));
  }
}
