package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.rowshard.protocol.ClusterVersion;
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

  /** The relays and the owner keep the map from before the eviction, unlike most witnesses. */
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
