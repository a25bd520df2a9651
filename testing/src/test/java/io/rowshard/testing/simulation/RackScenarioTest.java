package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.createAppend;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.node.http.StatusReport;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.segment.SegmentConfig;
import io.rowshard.simulator.SimulatedDisk.Operation;
import io.rowshard.simulator.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.EnumSource.Mode;

/** Rack labels, from the servers' settings to the files on their disks. */
@ForEachSeed
class RackScenarioTest {
  private static final List<String> RACKS = List.of("a", "a", "a", "b", "b", "b", "c", "c");

  private static final List<String> NINE_SERVER_RACKS =
      List.of("a", "a", "a", "b", "b", "b", "c", "c", "c");

  private static final List<String> SINGLE_SERVER_SECOND_RACK = List.of("a", "a", "a", "a", "b");

  private static final String SPREAD_TABLE = "spread";
  private static final List<byte[]> SPREAD_KEYS =
      IntStream.range(0, 10).mapToObj(index -> new byte[] {(byte) index}).toList();

  private final long seed;

  RackScenarioTest(long seed) {
    this.seed = seed;
  }

  @Test
  void everyRunHasOneReplicaInEachRack() {
    Scenario scenario = new Scenario(seed, RACKS);
    Map<Long, List<String>> racksByFileId = new TreeMap<>();
    for (Node server : scenario.cluster.getServers()) {
      scenario.simulation.await(scenario.startMove(server));
      scenario.save(createAppend("a"));
      scenario.flushTable();
      // Later, garbage collection may have deleted some replicas of a compacted run.
      for (RunInfo run : Manifests.listRuns(scenario.getRange().getManifest())) {
        long fileId = run.getFile().getFileId();
        racksByFileId.put(fileId, listHolderRacks(scenario, fileId));
      }
    }

    assertThat(racksByFileId.values())
        .hasSizeGreaterThanOrEqualTo(RACKS.size())
        .allSatisfy(racks -> assertThat(racks).containsExactly("a", "b", "c"));
  }

  @Test
  void onlyServerOfARackHoldsFilesAgainOnceItsDelayIsNormal() {
    Scenario scenario = new Scenario(seed, List.of("a", "b", "c", "a"));
    Node server = scenario.cluster.getServers().get(1);
    server.getMachine().setCpuSteal(0.9, Duration.ofMillis(20), Duration.ofMillis(250));
    for (int round = 0; round < 10; round++) {
      scenario.save(createAppend("a"));
      scenario.flushTable();
    }
    assertThat(scenario.cluster.getMetadata().findMisplacedFiles().fileIds()).isNotEmpty();

    server.getMachine().clearCpuSteal();

    scenario.simulation.await(scenario.getAdmin().waitUntilReplicated());
    assertThat(scenario.cluster.getMetadata().findMisplacedFiles().fileIds()).isEmpty();
  }

  @Test
  void briefPartitionDuringAFlushLeavesNoFileThatDependsOnOneRack() {
    Scenario scenario = new Scenario(seed, NINE_SERVER_RACKS);
    List<SimulatedMachine> rack = scenario.cluster.listRackMachines(scenario.getOwner());
    scenario.save(createAppend("a"));
    CompletableFuture<?> flush = scenario.getAdmin().flushTable(Scenario.TABLE);
    CompletableFuture<?> write = scenario.client.write(createAppend("b"));
    cutOffServers(scenario, rack);
    scenario.simulation.runFor(Duration.ofSeconds(1));
    scenario.network.heal();
    scenario.simulation.await(CompletableFuture.allOf(flush, write));

    scenario.simulation.await(scenario.getAdmin().waitUntilReplicated());

    assertThat(scenario.cluster.getMetadata().findMisplacedFiles().fileIds()).isEmpty();
    rack.forEach(SimulatedMachine::cutPower);
    assertThat(scenario.readText("list")).isEqualTo("ab");
  }

  @Test
  void filesFromBeforeOtherRacksExistedAreReportedAndRepaired() {
    Scenario scenario = new Scenario(seed, List.of("a", "a", "a"));
    List<SimulatedMachine> rack = scenario.cluster.listRackMachines(scenario.getOwner());
    scenario.save(createAppend("a"));
    scenario.flushTable();
    scenario.save(createAppend("b"));

    List.of("b", "b", "c").forEach(scenario.cluster::addServer);
    scenario.simulation.runFor(Duration.ofSeconds(1));

    assertThat(listProblems(scenario)).anyMatch(each -> each.contains("on fewer racks"));
    scenario.simulation.await(scenario.getAdmin().waitUntilReplicated());
    assertThat(scenario.cluster.getMetadata().findMisplacedFiles().fileIds()).isEmpty();
    assertThat(listProblems(scenario)).isEmpty();
    rack.forEach(SimulatedMachine::cutPower);
    ClientCore reader = scenario.cluster.addDefaultClient("reader");
    Row row = scenario.simulation.await(reader.get(Scenario.TABLE, Scenario.KEY)).orElseThrow();
    assertThat(row.getValue("list")).isEqualTo(Scenario.toBytes("ab"));
  }

  /** Every log depends on that server until it is evicted. */
  @ParameterizedTest
  @EnumSource(mode = Mode.EXCLUDE, names = "FULL_DISK")
  void writesContinueAfterAFaultOfTheOnlyServerInTheSecondRack(LastingFault fault) {
    Scenario scenario = new Scenario(seed, SINGLE_SERVER_SECOND_RACK);
    injectFaultIntoSecondRack(scenario, fault);

    writeToEveryRange(scenario, 60);
  }

  /**
   * A server without a label is a rack of its own that is never silent. With a hung disk, it fails
   * only once per RPC timeout.
   */
  @Test
  void hungDiskInTheSecondRackIsEvictedAlthoughEachSuspicionExpires() {
    SegmentConfig config =
        SegmentConfig.builder()
            .segmentBytes(64 << 10)
            .runChunkBytes(16 << 10)
            .rpcTimeoutNanos(Duration.ofSeconds(3).toNanos())
            .avoidNanos(Duration.ofSeconds(1).toNanos())
            .build();
    Scenario scenario =
        new Scenario(seed, List.of("a", "a", "a", "a", ""), server -> server.segment(config));
    // Without ranges, the server's own log cannot stall and cause its eviction.
    scenario.simulation.await(
        scenario
            .getAdmin()
            .drainServer(SimulatedCluster.getClientAddress(scenario.cluster.getServers().get(4))));
    injectFaultIntoSecondRack(scenario, LastingFault.HUNG_DISK);
    long startNanos = scenario.simulation.getNowNanos();

    writeToEveryRange(scenario, 1);

    assertThat(scenario.simulation.getNowNanos() - startNanos)
        .isLessThan(4 * config.rpcTimeoutNanos());
  }

  /**
   * An idle log waits for no disk, so only two of the four servers find the second rack unusable.
   * With the hung one, three logs stall, which is too many for an eviction with {@code LOG_STALL}.
   */
  @Test
  void hungDiskInTheSecondRackIsEvictedAlthoughHalfOfTheFirstIsIdle() {
    verifyEvictionBesideIdleServers(LastingFault.HUNG_DISK);
  }

  @Test
  void failedDiskInTheSecondRackIsEvictedAlthoughHalfOfTheFirstIsIdle() {
    verifyEvictionBesideIdleServers(LastingFault.FAILED_DISK);
  }

  /** The range opens without a flush, and its log then reports the rack. */
  @Test
  void rangeRecoversFromASecondRackWhoseDisksAllFail() {
    verifyRecoveryFromFailedSecondRack(ClusterVersion.LATEST, /* hasLongTail= */ false);
  }

  @ParameterizedTest
  @EnumSource
  void rangeThatMustFlushRecoversFromASecondRackWhoseDisksAllFail(ClusterVersion version) {
    verifyRecoveryFromFailedSecondRack(version, /* hasLongTail= */ version != ClusterVersion.V1);
  }

  private void verifyRecoveryFromFailedSecondRack(ClusterVersion version, boolean hasLongTail) {
    Scenario scenario =
        new Scenario(
            seed,
            List.of("a", "a", "a", "a", "b", "b"),
            server -> server.segment(SegmentConfig.builder().build()),
            /* isBalancing= */ false,
            version);
    List<Node> secondRack = scenario.cluster.getServers().subList(4, 6);
    scenario.simulation.await(scenario.startMove(secondRack.get(0)));
    scenario.save(Scenario.createIncrement(1));
    scenario.simulation.runFor(Duration.ofSeconds(10));
    if (hasLongTail) {
      scenario.saveLongTail();
    }
    secondRack.forEach(
        server ->
            server
                .getMachine()
                .getDisk()
                .setInterceptor((operation, name) -> operation == Operation.WRITE));

    new OpenBugSteps(scenario)
        .assertAllSucceedSoftly(
            List.of(scenario.client.write(Scenario.createIncrement(1))),
            "exceeded delivery_timeout_ms.* is opening");
  }

  private void verifyEvictionBesideIdleServers(LastingFault fault) {
    Scenario scenario = new Scenario(seed, SINGLE_SERVER_SECOND_RACK);
    List<Node> servers = scenario.cluster.getServers();
    scenario.simulation.await(scenario.getAdmin().createTable(SPREAD_TABLE, SPREAD_KEYS));
    for (byte[] key : SPREAD_KEYS) {
      scenario.simulation.await(
          scenario
              .getAdmin()
              .moveRange(
                  SPREAD_TABLE, key, SimulatedCluster.getClientAddress(servers.get(key[0] % 2))));
    }
    scenario.simulation.runFor(Duration.ofSeconds(10));
    fault.inject(scenario.cluster, servers.get(4));
    long startNanos = scenario.simulation.getNowNanos();

    writeToEveryRange(scenario, 1);

    assertThat(scenario.simulation.getNowNanos() - startNanos)
        .isLessThan(3 * SegmentConfig.builder().build().rpcTimeoutNanos());
  }

  @Test
  void fullDiskInTheSecondRackRefusesWritesAndServesReads() {
    Scenario scenario = new Scenario(seed, SINGLE_SERVER_SECOND_RACK);
    Runnable repair = injectFaultIntoSecondRack(scenario, LastingFault.FULL_DISK);

    for (int round = 0; round < 20; round++) {
      scenario.simulation.runFor(Duration.ofSeconds(3));
      WriteException refusal = scenario.awaitFailure(scenario.client.write(createAppend("a")));
      assertThat(refusal.getStatus()).isEqualTo(WriteStatus.NOT_APPLIED);
      assertThat(refusal).hasMessageContaining("the cluster is full");
      assertThat(scenario.readText("value")).isEqualTo("first");
    }
    assertThat(listProblems(scenario)).contains("the cluster is full, and writes fail");

    repair.run();
    scenario.simulation.runFor(Duration.ofSeconds(5));
    scenario.save(createAppend("b"));
    assertThat(scenario.readText("list")).isEqualTo("b");
  }

  /** Creates {@link #SPREAD_TABLE} first, and returns the action that ends the fault. */
  private static Runnable injectFaultIntoSecondRack(Scenario scenario, LastingFault fault) {
    scenario.simulation.await(scenario.getAdmin().createTable(SPREAD_TABLE, SPREAD_KEYS));
    scenario.simulation.runFor(Duration.ofSeconds(10));
    return fault.inject(scenario.cluster, scenario.cluster.getServers().get(4));
  }

  private static void writeToEveryRange(Scenario scenario, int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      SPREAD_KEYS.stream()
          .map(key -> scenario.client.write(new Put(SPREAD_TABLE, key).add("value", key)))
          .toList()
          .forEach(scenario.simulation::await);
      scenario.simulation.runFor(Duration.ofSeconds(1));
    }
  }

  private static List<String> listHolderRacks(Scenario scenario, long fileId) {
    List<Node> servers = scenario.cluster.getServers();
    return IntStream.range(0, RACKS.size())
        .filter(
            index ->
                ReplicaFiles.listReplicas(servers.get(index).getMachine()).stream()
                    .anyMatch(replica -> replica.fileId() == fileId))
        .mapToObj(RACKS::get)
        .toList();
  }

  /** Clients and coordinators still reach {@code rack}, so that the flush starts. */
  private static void cutOffServers(Scenario scenario, List<SimulatedMachine> rack) {
    for (Node server : scenario.cluster.getServers()) {
      if (!rack.contains(server.getMachine())) {
        rack.forEach(machine -> scenario.network.block(machine, server.getMachine()));
      }
    }
  }

  private static List<String> listProblems(Scenario scenario) {
    return StatusReport.create(scenario.simulation.await(scenario.getAdmin().getClusterStatus()))
        .problems();
  }
}
