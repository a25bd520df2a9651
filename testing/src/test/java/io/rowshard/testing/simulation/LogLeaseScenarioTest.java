package io.rowshard.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.client.ClientConfig;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.node.http.StatusReport;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.protocol.proto.PendingRepairs;
import io.rowshard.segment.peer.SegmentMethods;
import io.rowshard.simulator.SimulatedDisk;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An owner that no coordinator reaches. Durations are virtual. */
@ForEachSeed
class LogLeaseScenarioTest {
  /** Covers two scans for garbage. */
  private static final Duration GARBAGE_WAIT = Duration.ofSeconds(15);

  private final Scenario scenario;
  private final Simulation simulation;

  /** The holders of the owner's current segment. */
  private final List<Node> holders;

  LogLeaseScenarioTest(long seed) {
    scenario =
        new Scenario(
            seed,
            Collections.nCopies(6, ""),
            server -> server.garbageScanIntervalNanos(Duration.ofSeconds(5).toNanos()));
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

  /** A leader that was deposed during a pause cannot commit either, and does not know it yet. */
  @Test
  void coordinatorThatCommitsNothingRenewsNoLease() {
    scenario.cluster.getStore().setExtraLatency(Duration.ofSeconds(25));
    dropConfirmations();
    simulation.runFor(Duration.ofSeconds(11));

    CompletableFuture<WriteResult> write = scenario.client.write(Scenario.createAppend("a"));
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(write).isNotDone();
  }

  @Test
  void coordinatorWithSlowCommitsRenewsLeasesWithoutGrantors() {
    scenario.cluster.getStore().setExtraLatency(Duration.ofSeconds(2));
    dropConfirmations();

    for (int index = 0; index < 30; index++) {
      simulation.runFor(Duration.ofSeconds(1));
      simulation.await(scenario.client.write(Scenario.createAppend("a")), Duration.ofSeconds(1));
    }

    assertThat(scenario.readText("list")).isEqualTo("a".repeat(30));
  }

  private void dropConfirmations() {
    scenario.network.setFrameFilter(
        (source, target, frame) ->
            Scenario.getMethodId(frame) == SegmentMethods.CONFIRM_MEMBERSHIP.id()
                ? Verdict.DISCARD_REST
                : Verdict.DELIVER);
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
  void declarationOfTheHoldersWaitsWhileTheirGrantorsAreSilent() {
    List<Node> others =
        scenario.cluster.getServers().stream().filter(node -> !holders.contains(node)).toList();
    Node grantor = others.get(0);
    partitionServers(Stream.concat(holders.stream(), Stream.of(grantor)).toList());
    String[] addresses =
        holders.stream().map(SimulatedCluster::getClientAddress).toArray(String[]::new);
    ClientCore operator =
        SimulatedCluster.createClient(
            scenario.observerProcess,
            others.subList(1, others.size()),
            ClientConfig.builder().deliveryTimeout(Duration.ofSeconds(50)),
            ClientTuning.defaults());

    assertThatThrownBy(() -> simulation.await(operator.getAdmin().declareReplicasLost(addresses)))
        .hasMessageContaining("[" + SimulatedCluster.getClientAddress(grantor) + "] may renew");

    scenario.save(Scenario.createPut("late"));
    scenario.network.heal();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(scenario.readText("value")).isEqualTo("late");
  }

  @Test
  void restartedGrantorRenewsNoLease() {
    partitionServers(holders);
    declareLost(holders);
    Node grantor = listOtherServers().get(0);
    scenario.network.heal();
    partitionHoldersWith(grantor);
    grantor.kill();
    grantor.start();

    scenario.awaitFailure(scenario.client.write(Scenario.createPut("late")));
  }

  @Test
  void earlierDeclarationsDoNotEndTheWaitForAGrantor() {
    List<Node> added = addServers(2);
    added.forEach(Node::kill);
    simulation.runFor(Duration.ofSeconds(3));
    declareLost(added);
    simulation.runFor(Duration.ofSeconds(2));
    Node grantor = listOtherServers().get(0);
    partitionHoldersWith(grantor);

    assertDeclarationWaitsFor(grantor);
  }

  @Test
  void addedServersDoNotEndTheWaitForAGrantor() {
    Node grantor = listOtherServers().get(0);
    partitionHoldersWith(grantor);
    addServers(2);

    assertDeclarationWaitsFor(grantor);
  }

  @Test
  void decommissionDoesNotEndTheWaitForAGrantor() {
    Node grantor = addServers(1).get(0);
    scenario.network.isolate(grantor.getMachine());
    SimulatedMachine owner = scenario.getOwner().getMachine();
    discardWatches(owner);
    simulation.await(
        scenario.getAdmin().decommissionServer(SimulatedCluster.getClientAddress(grantor)));
    scenario.network.heal();
    partitionHoldersWith(grantor);

    assertDeclarationWaitsFor(grantor);
  }

  @Test
  void declarationWaitsForAResponsiveGrantorWithAnOldMap() {
    Node grantor = listOtherServers().get(0);
    discardWatches(grantor.getMachine());
    addServers(1); // Completes the grantor's pending watch.
    partitionServers(holders);

    assertDeclarationWaitsFor(grantor);
  }

  @Test
  void declarationDoesNotWaitForASilentMinority() {
    Node grantor = addServers(2).get(0);
    partitionHoldersWith(grantor);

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

    simulation.await(createOperator().declareStoppedMachinesLost(listAddresses(holders)));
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

  /** Servers that are partitioned together cannot tell that from a coordinator outage. */
  @Test
  void declarationOfASilentMajorityNeedsTheAssertionThatItIsStopped() {
    String[] addresses = listAddresses(scenario.cluster.getServers());
    AsyncAdmin admin = replaceAllServers();

    assertThat(simulation.await(admin.previewReplicaLoss(addresses)).getNeedsStoppedMachines())
        .isTrue();
    assertThatThrownBy(() -> simulation.await(admin.declareReplicasLost(addresses)))
        .hasMessageContaining("--machines-are-stopped");

    scenario.save(Scenario.createPut("late"));
    scenario.network.heal();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(scenario.readText("value")).isEqualTo("late");
    assertThat(simulation.await(admin.listLosses())).isEmpty();
  }

  enum Return {
    SAME_PROCESS,
    NEW_PROCESS,
    AFTER_EMPTY_DIRECTORY
  }

  @ParameterizedTest
  @EnumSource
  void majorityThatWasNotStoppedKeepsItsFilesAndExtendsTheReports(Return kind) {
    List<Node> servers = List.copyOf(scenario.cluster.getServers());
    AsyncAdmin admin = replaceAllServers();
    acceptLossOf(admin, servers);
    simulation.runFor(Duration.ofSeconds(20));
    long writeMillis = scenario.observerProcess.getWallClockMillis();
    scenario.save(Scenario.createPut("<late>"));
    LongSupplier replicaCount = watchReplicas(servers, "<late>");
    if (kind != Return.SAME_PROCESS) {
      servers.forEach(Node::kill);
      if (kind == Return.AFTER_EMPTY_DIRECTORY) {
        runOnEmptyDirectories(servers);
      }
      servers.forEach(Node::start);
    }

    scenario.network.heal();
    simulation.runFor(GARBAGE_WAIT);
    holders.forEach(Node::kill);
    holders.forEach(Node::start);
    simulation.runFor(GARBAGE_WAIT);

    assertThat(replicaCount.getAsLong()).isGreaterThanOrEqualTo(3);
    PendingRepairs repairs = simulation.await(admin.listPendingRepairs());
    assertThat(repairs.getServersList())
        .map(PendingRepairs.Server::getAddress)
        .containsExactlyInAnyOrder(listAddresses(servers));
    assertThat(simulation.await(admin.listLosses()))
        .hasSize(2)
        .allSatisfy(
            report -> {
              assertThat(report.getReturnedServersList())
                  .containsExactlyInAnyOrder(listAddresses(servers));
              assertThat(report.getWindow().getEndMillis()).isGreaterThan(writeMillis);
              assertThat(report.getRanges(0).getWindow().getEndMillis()).isGreaterThan(writeMillis);
            });
    assertThat(simulation.await(admin.listAcceptedLosses())).hasSize(1);
    assertThat(StatusReport.create(simulation.await(admin.getClusterStatus())).problems())
        .contains("6 servers may have run after they were declared as stopped");
    simulation.await(admin.startPurge(Scenario.TABLE));
    List<String> progress = new ArrayList<>();
    CompletableFuture<?> purge = admin.finishPurge(Scenario.TABLE, progress::add);
    simulation.runFor(GARBAGE_WAIT);
    assertThat(progress).anyMatch(reason -> reason.contains("keeps its files"));
    assertThat(purge).isNotDone();
    assertThat(replicaCount.getAsLong()).isGreaterThanOrEqualTo(3);

    simulation.await(admin.finishRepair(repairs));

    assertThat(simulation.await(admin.listPendingRepairs()).getServersList()).isEmpty();
    simulation.runFor(GARBAGE_WAIT);
    assertThat(replicaCount.getAsLong()).isZero();
    simulation.await(purge);
  }

  @Test
  void majorityWithNewDisksReturnsWithoutAnExtendedReport() {
    List<Node> servers = List.copyOf(scenario.cluster.getServers());
    AsyncAdmin admin = replaceAllServers();
    servers.forEach(Node::kill);
    servers.forEach(server -> server.getMachine().getDisk().erase());
    acceptLossOf(admin, servers);

    scenario.network.heal();
    servers.forEach(Node::start);
    simulation.runFor(GARBAGE_WAIT);
    servers.forEach(Node::kill);
    servers.forEach(Node::start);
    simulation.runFor(GARBAGE_WAIT);

    assertThat(simulation.await(admin.listPendingRepairs()).getServersList()).isEmpty();
    assertThat(simulation.await(admin.listLosses()))
        .hasSize(2)
        .allMatch(report -> report.getReturnedServersCount() == 0);
  }

  /** Lets stopped {@code servers} join on empty directories, and then restores their own. */
  private void runOnEmptyDirectories(List<Node> servers) {
    List<SimulatedDisk> disks =
        servers.stream().map(server -> server.getMachine().getDisk()).toList();
    List<SimulatedDisk.Snapshot> snapshots =
        disks.stream().map(SimulatedDisk::createSnapshot).toList();
    disks.forEach(SimulatedDisk::erase);
    scenario.network.heal();
    servers.forEach(Node::start);
    simulation.runUntil(() -> servers.stream().allMatch(scenario.cluster::isReady));
    simulation.runFor(Duration.ofSeconds(2));
    servers.forEach(Node::kill);
    for (int index = 0; index < disks.size(); index++) {
      disks.get(index).restore(snapshots.get(index));
    }
  }

  private void acceptLossOf(AsyncAdmin admin, List<Node> servers) {
    simulation.await(admin.declareStoppedMachinesLost(listAddresses(servers)));
    simulation.await(admin.findDataLoss().thenCompose(admin::acceptDataLoss));
  }

  /** Cuts off all servers with the client, and returns an operator who reaches new servers. */
  private AsyncAdmin replaceAllServers() {
    List<Node> servers = List.copyOf(scenario.cluster.getServers());
    simulation.runFor(Duration.ofSeconds(2)); // The committed LSN reaches metadata.
    partitionServers(servers);
    List<Node> newServers = Stream.generate(() -> scenario.cluster.addServer("")).limit(3).toList();
    for (Node added : newServers) {
      for (SimulatedMachine machine :
          Stream.concat(servers.stream().map(Node::getMachine), Stream.of(scenario.clientMachine))
              .toList()) {
        scenario.network.block(added.getMachine(), machine);
        scenario.network.block(machine, added.getMachine());
      }
    }
    return SimulatedCluster.createClient(
            scenario.observerProcess,
            newServers,
            ClientConfig.builder().deliveryTimeout(Duration.ofMinutes(2)),
            ClientTuning.defaults())
        .getAdmin();
  }

  private static String[] listAddresses(List<Node> servers) {
    return servers.stream().map(SimulatedCluster::getClientAddress).toArray(String[]::new);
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
    simulation.await(createOperator().declareReplicasLost(listAddresses(servers)));
  }

  private AsyncAdmin createOperator() {
    return SimulatedCluster.createClient(
            scenario.observerProcess,
            listOtherServers().subList(1, 3),
            ClientConfig.builder().deliveryTimeout(Duration.ofSeconds(50)),
            ClientTuning.defaults())
        .getAdmin();
  }

  private void assertDeclarationWaitsFor(Node grantor) {
    assertThatThrownBy(() -> declareLost(holders))
        .hasMessageContaining("[" + SimulatedCluster.getClientAddress(grantor) + "] may renew");
  }

  private void discardWatches(SimulatedMachine machine) {
    scenario.network.setFrameFilter(
        (source, target, frame) ->
            source == machine && Scenario.getMethodId(frame) == Methods.WATCH.id()
                ? Verdict.DISCARD_REST
                : Verdict.DELIVER);
  }

  private void partitionHoldersWith(Node grantor) {
    partitionServers(Stream.concat(holders.stream(), Stream.of(grantor)).toList());
  }

  private void partitionServers(List<Node> servers) {
    List<SimulatedMachine> side = new ArrayList<>(List.of(scenario.clientMachine));
    servers.forEach(server -> side.add(server.getMachine()));
    scenario.network.partition(side);
  }

  static boolean hasMarker(Node server) {
    return !listFilesWithText(server, "<marker>").isEmpty();
  }

  private static List<String> listFilesWithText(Node server, String text) {
    return ReplicaFiles.listFileNames(server.getMachine()).stream()
        .filter(
            name ->
                Bytes.indexOf(server.getMachine().getDisk().readFile(name), Scenario.toBytes(text))
                    >= 0)
        .toList();
  }

  /** Returns a query for how many of the replicas that now hold {@code text} still exist. */
  private LongSupplier watchReplicas(List<Node> servers, String text) {
    Map<Node, List<String>> names = Maps.toMap(servers, server -> listFilesWithText(server, text));
    return () ->
        servers.stream()
            .filter(
                server ->
                    !Collections.disjoint(
                        names.get(server), ReplicaFiles.listFileNames(server.getMachine())))
            .count();
  }
}
