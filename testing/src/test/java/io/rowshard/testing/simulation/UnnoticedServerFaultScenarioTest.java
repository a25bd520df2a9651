package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static io.rowshard.testing.simulation.OpenBugSteps.startWrites;
import static io.rowshard.testing.simulation.SimulatedCluster.COORDINATOR_PORT;
import static io.rowshard.testing.simulation.SimulatedCluster.PEER_PORT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.Increment;
import io.rowshard.client.WriteResult;
import io.rowshard.node.http.StatusReport;
import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.runtime.Address;
import io.rowshard.segment.SegmentConfig;
import io.rowshard.segment.peer.SegmentMethods;
import io.rowshard.server.ServerConfig;
import io.rowshard.server.StorageServer;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A server is faulty, but its heartbeats arrive. Durations are virtual. */
final class UnnoticedServerFaultScenarioTest {
  private static final String TABLE = "balanced";
  private static final List<byte[]> KEYS = createKeys(30);
  private static final int MAX_PACKET_BYTES = 1400;

  private final Scenario scenario =
      new Scenario(1, Collections.nCopies(5, ""), server -> {}, /* isBalancing= */ true);
  private final Simulation simulation = scenario.simulation;
  private final SimulatedCluster cluster = scenario.cluster;
  private final OpenBugSteps steps = new OpenBugSteps(scenario);

  @BeforeEach
  void createTable() {
    steps.createTable(TABLE, KEYS);
    steps.assertAllSucceed(startIncrements());
  }

  @Test
  @ExpectedToFail(
      value = "An assignment has no deadline",
      withExceptions = MultipleFailuresError.class)
  void rangesOpenAlthoughAServerMissesItsAssignments() {
    // The records of these ranges exceed one packet.
    List<byte[]> longKeys = createKeys(30, MAX_PACKET_BYTES);
    steps.createTable("long-keys", longKeys);
    simulation.runFor(ofSeconds(10));
    List<SimulatedMachine> coordinators =
        cluster.getCoordinators().stream().map(Node::getMachine).toList();
    Node faultyServer = cluster.getServers().get(0);
    scenario.network.setFrameFilter(
        (source, target, frame) ->
            coordinators.contains(source)
                    && target == faultyServer.getMachine()
                    && frame.remaining() > MAX_PACKET_BYTES
                ? Verdict.DISCARD_REST
                : Verdict.DELIVER);

    cluster.getServers().get(1).kill();
    simulation.runFor(ofSeconds(60));

    CommittedMetadata metadata = cluster.getMetadata();
    List<String> ownersOfClosedRanges =
        metadata.getRanges().stream()
            .filter(range -> !metadata.isOpen(range))
            .map(metadata::findOwnerHost)
            .toList();
    assertThat(ownersOfClosedRanges).isSubsetOf(faultyServer.getMachine().getHost());
    assertSoftly(softly -> softly.assertThat(ownersOfClosedRanges).isEmpty());
  }

  /** The simulator blocks machines, not ports, so only the clients miss the new server. */
  @Test
  @ExpectedToFail(
      value = "Nothing verifies that clients reach a server",
      withExceptions = MultipleFailuresError.class)
  void statusReportsAServerThatNoClientReaches() {
    SimulatedMachine machine = cluster.addServer("").getMachine();
    scenario.network.block(scenario.clientMachine, machine);
    scenario.network.block(scenario.observerProcess.getMachine(), machine);
    simulation.runFor(ofSeconds(60));

    List<CompletableFuture<WriteResult>> writes = startIncrements();
    simulation.runUntil(() -> writes.stream().allMatch(CompletableFuture::isDone));

    List<String> problems =
        StatusReport.create(simulation.await(scenario.getAdmin().getClusterStatus())).problems();
    if (problems.isEmpty()) {
      steps.assertAllSucceedSoftly(writes, "TIMEOUT|delivery_timeout");
    } else {
      assertThat(problems).anyMatch(problem -> problem.contains(machine.getHost()));
    }
  }

  @Test
  @ExpectedToFail(
      value =
          "Any registration replaces a live server's log, and the replaced process registers again",
      withExceptions = MultipleFailuresError.class)
  void processesWithOneAddressStopReplacingEachOther() {
    Node original = cluster.getServers().get(0);
    SimulatedMachine machine = simulation.addMachine("duplicate");
    ServerConfig config =
        ServerConfig.builder(
                Address.parse(SimulatedCluster.getClientAddress(original)),
                original.getMachine().getAddress(PEER_PORT),
                cluster.getCoordinators().stream()
                    .map(coordinator -> coordinator.getMachine().getAddress(COORDINATOR_PORT))
                    .toList())
            .listenHost(machine.getHost())
            .memoryBytes(8 << 20)
            .segment(SegmentConfig.builder().segmentBytes(64 << 10).build())
            .build();
    Node.Program program =
        (process, registry) ->
            StorageServer.start(
                config,
                process,
                process.getNetwork(),
                process,
                process.getNetwork(),
                process.getDisk(),
                registry);
    int initialLogId = findLatestLogId();

    new Node(simulation, machine, machine.getHost(), program).start();
    simulation.runFor(ofSeconds(1));

    int newLogCount = findLatestLogId() - initialLogId;
    assertSoftly(softly -> softly.assertThat(newLogCount).isLessThan(5));
  }

  @Test
  @ExpectedToFail(
      value = "A quarantine exists only in the active coordinator's memory",
      withExceptions = MultipleFailuresError.class)
  void quarantineOutlastsAChangeOfTheActiveCoordinator() {
    simulation.await(scenario.getAdmin().flushTable(TABLE));
    Node faultyServer = cluster.addServer("");
    scenario.network.setFrameFilter(
        (source, target, frame) ->
            source == faultyServer.getMachine()
                    && Scenario.getMethodId(frame) == SegmentMethods.READ_RUN.id()
                ? Verdict.RESET
                : Verdict.DELIVER);
    simulation.runUntil(() -> ownsRange(faultyServer));
    simulation.runUntil(() -> !ownsRange(faultyServer));
    assertThat(scenario.getCount("coordinator.moves.unopened")).isPositive();
    assertThat(simulation.tryRunUntil(() -> ownsRange(faultyServer), ofSeconds(60))).isFalse();

    cluster.findActiveCoordinator().kill();

    boolean ownsRangeAgain = simulation.tryRunUntil(() -> ownsRange(faultyServer), ofSeconds(30));
    assertSoftly(softly -> softly.assertThat(ownsRangeAgain).as("owns a range again").isFalse());
  }

  @Test
  @ExpectedToFail(
      value = "The usual delay omits idle servers, so the only busy one is compared with itself",
      withExceptions = MultipleFailuresError.class)
  void onlyBusyServerShedsItsRangeWhenItIsSlow() {
    assertSlowServerShedsItsRange(KEYS.subList(0, 1));
  }

  @Test
  void slowServerShedsItsRangeIfAllServersTakeWrites() {
    assertSlowServerShedsItsRange(KEYS);
  }

  private void assertSlowServerShedsItsRange(List<byte[]> busyKeys) {
    simulation.runFor(ofSeconds(60));
    Node slowServer = findOwner(KEYS.get(0));
    slowServer.getMachine().setCpuSteal(0.9, ofMillis(20), ofMillis(250));

    long endNanos = simulation.getNowNanos() + ofSeconds(40).toNanos();
    while (simulation.getNowNanos() < endNanos && findOwner(KEYS.get(0)) == slowServer) {
      steps.saveRows(busyKeys, key -> new Increment(TABLE, key).add("count", 1));
      simulation.runFor(ofMillis(100));
    }

    assertSoftly(softly -> softly.assertThat(findOwner(KEYS.get(0))).isNotSameAs(slowServer));
  }

  private List<CompletableFuture<WriteResult>> startIncrements() {
    return startWrites(scenario.client, KEYS, key -> new Increment(TABLE, key).add("count", 1));
  }

  private int findLatestLogId() {
    return cluster.getServers().stream()
        .map(server -> cluster.getMetadata().findOpenLog(server.getMachine().getHost()))
        .filter(Objects::nonNull)
        .mapToInt(LogInfo::getLogId)
        .max()
        .orElseThrow();
  }

  private Node findOwner(byte[] key) {
    CommittedMetadata metadata = cluster.getMetadata();
    return cluster.findNode(metadata.findOwnerHost(metadata.getRange(TABLE, key)));
  }

  private boolean ownsRange(Node server) {
    CommittedMetadata metadata = cluster.getMetadata();
    return metadata.getRanges().stream()
        .map(metadata::findOwnerHost)
        .anyMatch(server.getMachine().getHost()::equals);
  }
}
