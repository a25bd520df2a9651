package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.rowshard.client.Put;
import io.rowshard.node.http.StatusReport;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.LossReport;
import io.rowshard.segment.SegmentConfig;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.Simulation;
import io.rowshard.storage.StorageConfig;
import io.rowshard.testing.simulation.CommittedMetadata.Replica;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The operator's view of a table whose only run is coded. */
@Execution(CONCURRENT)
final class CodedRunScenarioTest {
  private static final String SEEDS = "io.rowshard.testing.simulation.Scenario#getSeeds";

  private final byte[] value = new byte[50_000];
  private Scenario scenario;
  private Simulation simulation;
  private SimulatedCluster cluster;

  private void start(long seed, int serverCount) {
    start(seed, Collections.nCopies(serverCount, ""));
  }

  private void start(long seed, List<String> racks) {
    startCluster(seed, racks);
    scenario.flushTable();
    simulation.runUntil(() -> Replicas.isCoded(getFile()));
    waitUntilReplicated();
  }

  private void startCluster(long seed, List<String> racks) {
    scenario =
        new Scenario(
            seed,
            racks,
            server ->
                server
                    .garbageScanIntervalNanos(SECONDS.toNanos(5))
                    .segment(
                        SegmentConfig.builder()
                            .segmentBytes(128 << 10)
                            .cellBytes(4000)
                            .checkIntervalNanos(SECONDS.toNanos(5))
                            .build())
                    .storage(StorageConfig.builder(1 << 20).maxFileBytes(256 << 10).build()));
    simulation = scenario.simulation;
    cluster = scenario.cluster;
    new Random(seed).nextBytes(value);
    scenario.save(new Put(TABLE, KEY).add("value", value));
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void threeLostShardsAreNoLossAndAreRepaired(long seed) {
    start(seed, 10);
    FileInfo file = getFile();

    deleteShards(file, 0, 3, 8);

    assertThat(simulation.await(scenario.getAdmin().findDataLoss()).getRangeCount()).isZero();
    waitUntilReplicated();
    assertThat(getFile().getShardIdsList()).filteredOn(file.getShardIdsList()::contains).hasSize(6);
    verifyValueAndGarbage();
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void fourLostShardsAreReportedAndCanBeAccepted(long seed) {
    start(seed, 10);
    FileInfo file = getFile();

    deleteShards(file, 0, 3, 7, 8);

    LossReport report = simulation.await(scenario.getAdmin().findDataLoss());
    assertThat(report.getTableNamesList()).containsExactly(TABLE);
    simulation.runFor(ofSeconds(2));
    assertThat(getStatus().getReplicas().getUnreadableRunCount()).isOne();
    assertThat(getStatus().getReplicas().getCounts().getMissingCount()).isEqualTo(4);
    assertThatThrownBy(() -> simulation.await(scenario.getAdmin().waitUntilReplicated()))
        .hasMessageContaining("1 missing");

    simulation.await(scenario.getAdmin().acceptDataLoss(report));
    waitUntilReplicated();
    simulation.runFor(ofSeconds(2));
    assertThat(StatusReport.create(getStatus()).problems()).isEmpty();
    assertThat(getStatus().getReplicas().getUnreadableFileCount()).isZero();
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void declarationWarnsOnlyAboutTheFourthHolder(long seed) {
    start(seed, 13);
    List<Node> holders =
        listHolders(getFile()).stream().filter(holder -> holder != scenario.getOwner()).toList();
    for (int count = 1; count <= 4; count++) {
      holders.get(count - 1).kill();
      simulation.runFor(ofSeconds(5));
      String[] addresses =
          holders.stream()
              .limit(count)
              .map(SimulatedCluster::getClientAddress)
              .toArray(String[]::new);

      LossReport report = simulation.await(scenario.getAdmin().previewReplicaLoss(addresses));

      assertThat(report.getRangesList().stream().mapToInt(range -> range.getRunCount()).sum())
          .isEqualTo(count == 4 ? 1 : 0);
    }
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void decommissionMovesOneShardAndThenReplicatesBelowNineMachines(long seed) {
    start(seed, 10);
    FileInfo file = getFile();

    decommissionServer(listHolders(file).get(2));
    assertThat(getFile().getShardIdsList()).filteredOn(file.getShardIdsList()::contains).hasSize(8);
    decommissionServer(listHolders(file).get(6));
    assertThat(getFile().getServerIdsList()).hasSize(3);
    verifyValueAndGarbage();

    cluster.addServer("");
    simulation.runUntil(() -> Replicas.isCoded(getFile()));
    verifyValueAndGarbage();
  }

  /** The manual advises four machines in each of three racks. */
  @ParameterizedTest
  @MethodSource(SEEDS)
  void advisedClusterKeepsARunCodedAfterTheLossOfAHolder(long seed) {
    start(seed, IntStream.range(0, 12).mapToObj(index -> "rack-" + index % 3).toList());
    List<Node> holders = listHolders(getFile());
    Node lostHolder = holders.get(simulation.getRandom().nextInt(holders.size()));

    lostHolder.retire();
    simulation.runFor(ofSeconds(5));
    simulation.await(
        scenario.getAdmin().declareReplicasLost(SimulatedCluster.getClientAddress(lostHolder)));
    waitUntilReplicated();

    assertThat(listHolders(getFile())).hasSize(9).doesNotContain(lostHolder);
    verifyValueAndGarbage();
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void halvesOfASplitRepairTheirSharedFileIndependently(long seed) {
    start(seed, 11);
    FileInfo file = getFile();
    simulation.await(scenario.startSplit());

    deleteShards(file, 0, 1, 2);
    waitUntilReplicated();
    deleteShards(getFile(), 3, 4, 5);
    waitUntilReplicated();

    verifyValueAndGarbage();
  }

  /** The run has no redundancy meanwhile, so one more fault makes it unreadable but not lost. */
  @ParameterizedTest
  @MethodSource(SEEDS)
  void runSurvivesTheLossOfAShardWhileOneOfThreeRacksIsDown(long seed) {
    start(seed, IntStream.range(0, 12).mapToObj(index -> "rack-" + index % 3).toList());
    FileInfo file = getFile();
    Node owner = scenario.getOwner();
    List<SimulatedMachine> rack = cluster.listRackMachines(owner);
    List<Node> absent =
        cluster.getServers().stream().filter(server -> rack.contains(server.getMachine())).toList();
    absent.forEach(Node::kill);
    simulation.runFor(ofSeconds(90));
    assertThat(scenario.readRow().getValue("value")).isEqualTo(value);
    assertThat(getFile()).isEqualTo(file);

    deleteShards(file, Iterables.indexOf(listHolders(file), holder -> !absent.contains(holder)));
    simulation.runFor(ofSeconds(20));
    scenario.save(new Put(TABLE, Scenario.toBytes("other")).add("value", new byte[1]));
    assertThat(simulation.await(scenario.getAdmin().findDataLoss()).getRangeCount()).isZero();
    absent.forEach(Node::start);

    simulation.runUntil(() -> absent.stream().allMatch(cluster::isReady));
    waitUntilReplicated();
    verifyValueAndGarbage();
  }

  /** No manifest names the holders yet, so their decommissions do not wait for the shards. */
  @ParameterizedTest
  @MethodSource(SEEDS)
  void runSurvivesTheRemovalOfFourHoldersBeforeItsCommit(long seed) {
    startCluster(seed, Collections.nCopies(24, ""));
    SimulatedMachine owner = scenario.getOwner().getMachine();
    scenario.network.setFrameFilter(
        (source, target, frame) ->
            source == owner && Scenario.getMethodId(frame) == Methods.COMMIT.id()
                ? Verdict.HOLD
                : Verdict.DELIVER);
    CompletableFuture<Void> unused = scenario.getAdmin().flushTable(TABLE);
    simulation.runUntil(() -> listRunHolders().size() >= 9);
    simulation.runFor(ofMillis(100));
    Map<Node, CompletableFuture<Void>> decommissions =
        Maps.toMap(
            listRunHolders().stream().filter(holder -> holder.getMachine() != owner).toList(),
            this::startDecommission);
    simulation.runUntil(() -> decommissions.values().stream().filter(Future::isDone).count() >= 4);
    Maps.filterValues(decommissions, Future::isDone).keySet().forEach(Node::retire);

    scenario.network.setFrameFilter(null);
    scenario.network.releaseHeldFrames(owner);
    simulation.runFor(ofSeconds(10));

    scenario.crashOwner();
    assertThat(scenario.readRow().getValue("value")).isEqualTo(value);
  }

  private List<Node> listRunHolders() {
    return cluster.getServers().stream()
        .filter(
            server ->
                ReplicaFiles.listFileNames(server.getMachine()).stream()
                    .anyMatch(name -> name.endsWith(".run")))
        .toList();
  }

  private FileInfo getFile() {
    List<FileInfo> files = Manifests.listRunFiles(scenario.getRange().getManifest());
    assertThat(files).hasSize(1);
    return files.get(0);
  }

  private List<Node> listHolders(FileInfo file) {
    return file.getServerIdsList().stream()
        .map(serverId -> cluster.findNode(cluster.getMetadata().getHost(serverId)))
        .toList();
  }

  private void deleteShards(FileInfo file, int... indexes) {
    IntStream.of(indexes)
        .forEach(
            index ->
                ReplicaFiles.deleteReplicas(
                    listHolders(file).get(index).getMachine(), Set.of(file.getShardIds(index))));
  }

  private void decommissionServer(Node server) {
    simulation.await(startDecommission(server));
    server.retire();
  }

  private CompletableFuture<Void> startDecommission(Node server) {
    return scenario.getAdmin().decommissionServer(SimulatedCluster.getClientAddress(server));
  }

  private ClusterStatus getStatus() {
    return simulation.await(scenario.getAdmin().getClusterStatus());
  }

  private void waitUntilReplicated() {
    simulation.await(scenario.getAdmin().waitUntilReplicated());
  }

  /** The read follows a failover, so no cache serves it. */
  private void verifyValueAndGarbage() {
    scenario.crashOwner();
    assertThat(scenario.readRow().getValue("value")).isEqualTo(value);
    simulation.runFor(ofSeconds(12));
    List<Replica> storedReplicas =
        cluster.getServers().stream()
            .flatMap(server -> ReplicaFiles.listReplicas(server.getMachine()).stream())
            .toList();
    assertThat(storedReplicas)
        .containsAll(cluster.getMetadata().listRunReplicas())
        .isSubsetOf(cluster.getMetadata().getReferencedReplicas());
  }
}
