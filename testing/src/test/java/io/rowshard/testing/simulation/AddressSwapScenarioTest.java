package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.client.ClientConfig;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.GetMetricsRequest;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.simulator.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** For a few seconds, a caller's DNS records lead to other nodes of the same cluster. */
@ForEachSeed
class AddressSwapScenarioTest {
  private static final Duration CACHE_DURATION = Duration.ofSeconds(3);

  private final Scenario scenario;

  AddressSwapScenarioTest(long seed) {
    scenario = new Scenario(seed);
  }

  @Test
  void runningClientLeavesTheWrongServer() {
    shiftRecords(scenario.clientMachine, scenario.cluster.getServers(), 1);
    scenario.network.resetConnections(scenario.clientMachine);

    assertSavedAfterCorrection(scenario.client, scenario.clientMachine);
  }

  /** Its first connections open before it knows that the bootstrap addresses are servers' own. */
  @Test
  void newClientLeavesTheWrongBootstrapServer() {
    SimulatedMachine machine = scenario.simulation.addMachine("new-client");
    shiftRecords(machine, scenario.cluster.getServers(), 1);
    ClientCore client =
        SimulatedCluster.createClient(
            machine.startProcess(),
            List.of(scenario.getOwner()),
            ClientConfig.builder(),
            ClientTuning.defaults());

    assertSavedAfterCorrection(client, machine);
  }

  @Test
  void clientReachesANewIpAddressWhileItsRecordLeadsToAnotherServer() {
    scenario.save(createIncrement(1));
    shiftRecords(
        scenario.clientMachine, List.of(scenario.getOwner(), scenario.findOtherServer()), 1);

    assertSavedAfterRestartWithNewIpAddress(scenario.getOwner());
  }

  @Test
  void clientReachesANewIpAddressWhileItsRecordLeadsToASilentMachine() {
    scenario.save(createIncrement(1));
    SimulatedMachine silent = scenario.simulation.addMachine("silent");
    scenario.network.block(scenario.clientMachine, silent);
    scenario.network.setHostRecord(
        scenario.clientMachine, scenario.getOwner().getMachine(), silent);

    assertSavedAfterRestartWithNewIpAddress(scenario.getOwner());
  }

  @Test
  void wrongCoordinatorDoesNotAnswer() {
    List<Node> coordinators = scenario.cluster.getCoordinators();
    SimulatedMachine caller = scenario.observerProcess.getMachine();
    Address address =
        coordinators.get(0).getMachine().getAddress(SimulatedCluster.COORDINATOR_PORT);
    RpcChannel channel =
        new RpcChannel(
            scenario.observerProcess,
            ClusterNetwork.createForNode(scenario.observerProcess.getNetwork(), ""),
            address);
    shiftRecords(caller, coordinators, 1);
    assertLeadsTo(fetchMetrics(channel), coordinators.get(1));

    shiftRecords(caller, coordinators, 0);
    assertThat(scenario.simulation.await(fetchMetrics(channel))).isNotNull();
  }

  @Test
  void coordinatorIsRecognizedUnderAnotherName() {
    List<Node> coordinators = scenario.cluster.getCoordinators();
    List<Address> aliases =
        IntStream.range(0, coordinators.size())
            .mapToObj(index -> addAlias("alias-" + index, coordinators.get(index)))
            .toList();
    ClusterNetwork network =
        ClusterNetwork.createForNode(scenario.observerProcess.getNetwork(), "", aliases);
    for (Address alias : aliases) {
      assertThat(scenario.simulation.await(fetchMetrics(network, alias))).isNotNull();
    }

    setAlias(aliases.get(0), coordinators.get(1));
    CompletableFuture<?> call = fetchMetrics(network, aliases.get(0));
    assertLeadsTo(call, coordinators.get(1));
    assertThatThrownBy(call::join).hasMessageContaining("differ in order");
  }

  @Test
  void coordinatorDoesNotAnswerForAServerWithItsPortNumber() {
    Node coordinator = scenario.cluster.getCoordinators().get(0);
    ClusterNetwork network = ClusterNetwork.createForClient(scenario.observerProcess.getNetwork());

    assertLeadsTo(fetchMetrics(network, addAlias("other-server", coordinator)), coordinator);
  }

  private void assertSavedAfterRestartWithNewIpAddress(Node server) {
    scenario.cluster.stopServer(server, Duration.ofMillis(300));
    scenario.simulation.runFor(Duration.ofSeconds(1));
    scenario.network.setIpAddress(server.getMachine(), "10.0.0.1");
    server.start();
    scenario.simulation.runUntil(() -> scenario.cluster.isReady(server));
    scenario.simulation.await(scenario.startMove(server));

    CompletableFuture<WriteResult> write = scenario.client.write(createIncrement(1));
    scenario.simulation.runFor(Duration.ofSeconds(10));
    assertThat(write).isCompleted();
    assertThat(scenario.getOwner()).isSameAs(server);
    assertThat(scenario.readRow().getLong("count")).isEqualTo(2);
  }

  private Address addAlias(String host, Node coordinator) {
    Address alias =
        scenario.simulation.addMachine(host).getAddress(SimulatedCluster.COORDINATOR_PORT);
    setAlias(alias, coordinator);
    return alias;
  }

  private void setAlias(Address alias, Node node) {
    scenario.network.setHostRecord(
        scenario.observerProcess.getMachine(),
        scenario.simulation.findMachine(alias.host()),
        node.getMachine());
  }

  private void assertLeadsTo(CompletableFuture<?> call, Node node) {
    assertThatThrownBy(() -> scenario.simulation.await(call))
        .rootCause()
        .hasMessageContaining("leads to the node " + node.getMachine().getHost());
  }

  private CompletableFuture<?> fetchMetrics(ClusterNetwork network, Address address) {
    return fetchMetrics(new RpcChannel(scenario.observerProcess, network, address));
  }

  private static CompletableFuture<?> fetchMetrics(RpcChannel channel) {
    return channel.call(
        Methods.GET_METRICS, GetMetricsRequest.getDefaultInstance(), CACHE_DURATION.toNanos());
  }

  private void assertSavedAfterCorrection(ClientCore client, SimulatedMachine machine) {
    CompletableFuture<WriteResult> write = client.write(createIncrement(1));
    scenario.simulation.runFor(CACHE_DURATION);
    assertThat(write).isNotDone();

    shiftRecords(machine, scenario.cluster.getServers(), 0);
    scenario.simulation.runFor(Duration.ofSeconds(5));
    assertThat(write).as("the write after the correction").isCompleted();
    assertThat(scenario.readRow().getLong("count")).isEqualTo(1);
  }

  /** Makes the name of each node lead to the one {@code offset} positions after it. */
  private void shiftRecords(SimulatedMachine caller, List<Node> nodes, int offset) {
    for (int index = 0; index < nodes.size(); index++) {
      scenario.network.setHostRecord(
          caller,
          nodes.get(index).getMachine(),
          nodes.get((index + offset) % nodes.size()).getMachine());
    }
  }
}
