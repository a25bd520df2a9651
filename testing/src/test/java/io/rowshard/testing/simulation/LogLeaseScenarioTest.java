package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.segment.peer.SegmentMethods;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An owner that no coordinator reaches. Durations are virtual. */
@ForEachSeed
class LogLeaseScenarioTest {
  private final Scenario scenario;
  private final Simulation simulation;

  /** The holders of the owner's current segment. */
  private final List<Node> holders;

  LogLeaseScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(6, ""));
    simulation = scenario.simulation;
    scenario.save(Scenario.createPut("<marker>"));
    holders =
        scenario.cluster.getServers().stream().filter(LogLeaseScenarioTest::hasMarker).toList();
    assertThat(holders).hasSize(3).contains(scenario.getOwner());
  }

  @Test
  void partitionedHoldersAcknowledgeNothingAfterTheReportOfTheirLoss() {
    partitionServers(holders);
    String[] addresses =
        holders.stream().map(SimulatedCluster::getClientAddress).toArray(String[]::new);
    CompletableFuture<LossReport> report =
        scenario
            .addClient("operator", Duration.ofMinutes(2))
            .getAdmin()
            .previewReplicaLoss(addresses);
    simulation.await(report);

    scenario.awaitFailure(scenario.client.write(Scenario.createPut("late")));
  }

  @Test
  void heldWriteTakesEffectOnceAfterThePartitionHeals() {
    scenario.cluster.getCoordinators().forEach(Node::kill);
    partitionServers(holders);
    simulation.runFor(Duration.ofSeconds(11));
    CompletableFuture<WriteResult> write = scenario.client.write(Scenario.createAppend("a"));
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(write).isNotDone();

    scenario.network.heal();

    simulation.await(write);
    assertThat(scenario.readText("list")).isEqualTo("a");
  }

  @Test
  void ownerContinuesWithoutCoordinatorsAndTwoOtherServers() {
    scenario.cluster.getCoordinators().forEach(Node::kill);
    scenario.cluster.getServers().stream()
        .filter(server -> !holders.contains(server))
        .limit(2)
        .forEach(server -> server.getMachine().cutPower());

    for (int index = 0; index < 10; index++) {
      simulation.runFor(Duration.ofSeconds(7));
      simulation.await(scenario.client.write(Scenario.createAppend("a")), Duration.ofSeconds(1));
    }

    assertThat(scenario.readText("list")).isEqualTo("a".repeat(10));
  }

  @Test
  void ownerCountsTowardsItsMajorityAndAnyServerConfirmsForItsMachine() {
    Node coordinator = scenario.cluster.getCoordinators().get(0);
    Node first = scenario.cluster.addServerBeside(coordinator, "", /* sharesName= */ true);
    simulation.runUntil(() -> scenario.cluster.isReady(first));
    Node second = scenario.cluster.addServerBeside(coordinator, "", /* sharesName= */ true);
    simulation.runFor(Duration.ofSeconds(2));
    scenario.cluster.getNodes().stream()
        .filter(node -> !holders.contains(node) && !node.equals(second))
        .forEach(Node::kill);

    simulation.runFor(Duration.ofSeconds(20));

    assertThat(scenario.readText("value")).isEqualTo("<marker>");
  }

  @Test
  void evictedServersCountAgainstTheMajority() {
    List<Node> evicted =
        scenario.cluster.getServers().stream().filter(node -> !holders.contains(node)).toList();
    for (Node server : evicted.subList(0, 2)) {
      server.kill();
      simulation.runFor(Duration.ofSeconds(15));
    }
    scenario.save(Scenario.createPut("early"));
    partitionServers(holders);

    simulation.runFor(Duration.ofSeconds(11));

    scenario.awaitFailure(scenario.client.write(Scenario.createPut("late")));
  }

  @Test
  void declarationOfTheHoldersWaitsWhileTheirWitnessesAreSilent() {
    List<Node> others =
        scenario.cluster.getServers().stream().filter(node -> !holders.contains(node)).toList();
    Node witness = others.get(0);
    partitionServers(Stream.concat(holders.stream(), Stream.of(witness)).toList());
    String[] addresses =
        holders.stream().map(SimulatedCluster::getClientAddress).toArray(String[]::new);
    ClientCore operator =
        SimulatedCluster.createClient(
            scenario.observerProcess,
            others.subList(1, others.size()),
            ClientConfig.builder().deliveryTimeout(Duration.ofSeconds(50)),
            ClientTuning.defaults());

    assertThatThrownBy(() -> simulation.await(operator.getAdmin().declareReplicasLost(addresses)))
        .hasMessageContaining("[" + SimulatedCluster.getClientAddress(witness) + "] may renew");

    scenario.save(Scenario.createPut("late"));
    scenario.network.heal();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(scenario.readText("value")).isEqualTo("late");
  }

  @Test
  void restartedWitnessRenewsNoLease() {
    partitionServers(holders);
    declareLost(holders);
    Node witness = listOtherServers().get(0);
    scenario.network.heal();
    partitionHoldersWith(witness);
    witness.kill();
    witness.start();

    scenario.awaitFailure(scenario.client.write(Scenario.createPut("late")));
  }

  @Test
  void earlierDeclarationsDoNotEndTheWaitForAWitness() {
    List<Node> added = addServers(2);
    added.forEach(Node::kill);
    simulation.runFor(Duration.ofSeconds(3));
    declareLost(added);
    simulation.runFor(Duration.ofSeconds(2));
    Node witness = listOtherServers().get(0);
    partitionHoldersWith(witness);

    assertDeclarationWaitsFor(witness);
  }

  @Test
  void addedServersDoNotEndTheWaitForAWitness() {
    Node witness = listOtherServers().get(0);
    partitionHoldersWith(witness);
    addServers(2);

    assertDeclarationWaitsFor(witness);
  }

  @Test
  void decommissionDoesNotEndTheWaitForAWitness() {
    Node witness = addServers(1).get(0);
    scenario.network.isolate(witness.getMachine());
    SimulatedMachine owner = scenario.getOwner().getMachine();
    discardWatches(owner);
    simulation.await(
        scenario.getAdmin().decommissionServer(SimulatedCluster.getClientAddress(witness)));
    scenario.network.heal();
    partitionHoldersWith(witness);

    assertDeclarationWaitsFor(witness);
  }

  @Test
  void declarationWaitsForAResponsiveWitnessWithAnOldMap() {
    Node witness = listOtherServers().get(0);
    discardWatches(witness.getMachine());
    addServers(1); // Completes the witness's pending watch.
    partitionServers(holders);

    assertDeclarationWaitsFor(witness);
  }

  @Test
  void declarationDoesNotWaitForASilentMinority() {
    Node witness = addServers(2).get(0);
    partitionHoldersWith(witness);

    declareLost(holders);

    scenario.awaitFailure(scenario.client.write(Scenario.createPut("late")));
  }

  @Test
  void ownerThatIsNotEvictedAcknowledgesNothingAfterTheDeclaration() {
    listOtherServers().get(0).kill();
    simulation.runFor(Duration.ofSeconds(3));
    declareLost(listOtherServers().subList(0, 1));
    simulation.runFor(Duration.ofSeconds(2));
    // An eviction would leave two machines. These still reach the owner, and renew its lease.
    for (Node coordinator : scenario.cluster.getCoordinators()) {
      for (Node holder : holders) {
        scenario.network.block(holder.getMachine(), coordinator.getMachine());
        scenario.network.block(coordinator.getMachine(), holder.getMachine());
      }
    }
    // The holders are most of the remaining machines, so they must not confirm each other.
    scenario.network.setFrameFilter(
        (source, target, frame) ->
            holders.stream().anyMatch(holder -> holder.getMachine() == target)
                    && Scenario.getMethodId(frame) == SegmentMethods.CONFIRM_MEMBERSHIP.id()
                    && holders.stream().anyMatch(holder -> holder.getMachine() == source)
                ? Verdict.DISCARD_REST
                : Verdict.DELIVER);

    declareLost(holders);
    partitionServers(holders);

    scenario.awaitFailure(scenario.client.write(Scenario.createPut("late")));
  }

  @Test
  void minorityOfManyMachinesLosesItsLease() {
    List<Node> added = Stream.generate(() -> scenario.cluster.addServer("")).limit(14).toList();
    simulation.runUntil(() -> added.stream().allMatch(scenario.cluster::isReady));
    simulation.runFor(Duration.ofSeconds(2));
    scenario.save(Scenario.createPut("<marker>"));
    partitionServers(
        Stream.concat(
                scenario.cluster.getServers().stream().filter(LogLeaseScenarioTest::hasMarker),
                added.stream())
            .distinct()
            .limit(10)
            .toList());
    scenario.save(Scenario.createPut("early"));

    simulation.runFor(Duration.ofSeconds(11));

    scenario.awaitFailure(scenario.client.write(Scenario.createPut("late")));
  }

  @Test
  @ExpectedToFail(
      withExceptions = AssertionError.class,
      value = "Servers that are partitioned together cannot tell that from a coordinator outage")
  void partitionOfAllServersAcknowledgesNothingAfterTheirDeclaredLoss() {
    List<Node> servers = List.copyOf(scenario.cluster.getServers());
    partitionServers(servers);
    List<Node> newServers = Stream.generate(() -> scenario.cluster.addServer("")).limit(3).toList();
    newServers.forEach(
        added ->
            servers.forEach(
                server -> {
                  scenario.network.block(added.getMachine(), server.getMachine());
                  scenario.network.block(server.getMachine(), added.getMachine());
                }));
    ClientCore operator =
        SimulatedCluster.createClient(
            scenario.observerProcess,
            newServers,
            ClientConfig.builder().deliveryTimeout(Duration.ofMinutes(2)),
            ClientTuning.defaults());
    simulation.await(
        operator
            .getAdmin()
            .declareReplicasLost(
                servers.stream().map(SimulatedCluster::getClientAddress).toArray(String[]::new)));

    scenario.awaitFailure(scenario.client.write(Scenario.createPut("late")));
  }

  private List<Node> listOtherServers() {
    return scenario.cluster.getServers().stream().filter(node -> !holders.contains(node)).toList();
  }

  @CanIgnoreReturnValue
  private List<Node> addServers(int count) {
    List<Node> added = Stream.generate(() -> scenario.cluster.addServer("")).limit(count).toList();
    simulation.runUntil(() -> added.stream().allMatch(scenario.cluster::isReady));
    simulation.runFor(Duration.ofSeconds(2));
    return added;
  }

  private void declareLost(List<Node> servers) {
    ClientCore operator =
        SimulatedCluster.createClient(
            scenario.observerProcess,
            listOtherServers().subList(1, 3),
            ClientConfig.builder().deliveryTimeout(Duration.ofSeconds(50)),
            ClientTuning.defaults());
    String[] addresses =
        servers.stream().map(SimulatedCluster::getClientAddress).toArray(String[]::new);
    simulation.await(operator.getAdmin().declareReplicasLost(addresses));
  }

  private void assertDeclarationWaitsFor(Node witness) {
    assertThatThrownBy(() -> declareLost(holders))
        .hasMessageContaining("[" + SimulatedCluster.getClientAddress(witness) + "] may renew");
  }

  private void discardWatches(SimulatedMachine machine) {
    scenario.network.setFrameFilter(
        (source, target, frame) ->
            source == machine && Scenario.getMethodId(frame) == Methods.WATCH.id()
                ? Verdict.DISCARD_REST
                : Verdict.DELIVER);
  }

  private void partitionHoldersWith(Node witness) {
    partitionServers(Stream.concat(holders.stream(), Stream.of(witness)).toList());
  }

  private void partitionServers(List<Node> servers) {
    List<SimulatedMachine> side = new ArrayList<>(List.of(scenario.clientMachine));
    servers.forEach(server -> side.add(server.getMachine()));
    scenario.network.partition(side);
  }

  private static boolean hasMarker(Node server) {
    return ReplicaFiles.listFileNames(server.getMachine()).stream()
        .map(server.getMachine().getDisk()::readFile)
        .anyMatch(content -> Bytes.indexOf(content, Scenario.toBytes("<marker>")) >= 0);
  }
}
