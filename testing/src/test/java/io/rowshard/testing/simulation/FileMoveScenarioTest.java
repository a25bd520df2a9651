package io.rowshard.testing.simulation;

import static io.rowshard.testing.history.SecretSearch.createSecret;
import static io.rowshard.testing.simulation.OpenBugSteps.createKey;
import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static io.rowshard.testing.simulation.SimulatedCluster.getClientAddress;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.primitives.Bytes;
import io.rowshard.backup.BackupJob;
import io.rowshard.backup.ClusterCalls;
import io.rowshard.client.Delete;
import io.rowshard.client.Put;
import io.rowshard.client.StartPosition;
import io.rowshard.client.TableOptions;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.proto.BackupLocation;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.runtime.Address;
import io.rowshard.segment.SegmentConfig;
import io.rowshard.simulator.SimulatedDisk;
import io.rowshard.simulator.Simulation;
import io.rowshard.storage.StorageConfig;
import io.rowshard.testing.simulation.CommittedMetadata.Replica;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers join a cluster whose table receives no more writes. */
@ForEachSeed
class FileMoveScenarioTest {
  private static final String TABLE = "cold";
  private static final int RANGE_COUNT = 96;
  private static final int ROWS_PER_RANGE = 4;
  private static final int VALUE_BYTES = 7_500;
  private static final int DISK_BYTES = 12 << 20;
  private static final Duration MOVE_TIME = ofSeconds(40);
  private static final List<String> FOUR_MACHINES = Collections.nCopies(4, "");
  private static final List<String> THREE_RACKS =
      List.of("a", "b", "c", "a", "b", "c", "a", "b", "c");

  private final long seed;
  private final NavigableMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);
  private Scenario scenario;
  private Simulation simulation;
  private SimulatedCluster cluster;
  private OpenBugSteps steps;

  FileMoveScenarioTest(long seed) {
    this.seed = seed;
  }

  @Test
  void replicasSpreadOverTwiceTheServersAndThenStay() {
    startCluster(FOUR_MACHINES, ClusterVersion.V1);
    saveRows();
    long storedBytes = sumStoredBytes();

    // One round moves all this data, so it must not start before the last server has joined.
    addServers(FOUR_MACHINES, DISK_BYTES);
    simulation.runFor(ofSeconds(3));
    scenario.finalizeUpgrade();
    awaitMoves();

    assertThat(getStatus().getFileMoves().getExcessBytes()).isGreaterThan(storedBytes / 10);
    assertDisksBecomeEven();
    assertThat(getStatus().getFileMoves().getExcessBytes()).isZero();
    assertThat(getStatus().getFileMoves().getMovedBytes())
        .isBetween(storedBytes * 4 / 10, storedBytes * 7 / 10);
    long moveCount = countMoves();
    assertThat(moveCount).as("about one move for each run").isLessThan(RANGE_COUNT * 5 / 4);
    simulation.runFor(Duration.ofMinutes(2));
    assertThat(countMoves()).isEqualTo(moveCount);
    assertRowsAreIntact(TABLE);
    assertNoGarbageRemains();
  }

  @Test
  void volumesBecomeEvenAlthoughTheOldOnesHaveLargerLogs() {
    startCluster(FOUR_MACHINES);
    cluster.getServers().forEach(server -> getDisk(server).setCapacityBytes(2 * DISK_BYTES));
    saveRows(3 * VALUE_BYTES);

    addServers(FOUR_MACHINES, 2 * DISK_BYTES);
    simulation.runFor(MOVE_TIME);

    List<Long> usedBytes =
        cluster.getServers().stream().map(server -> getDisk(server).getUsedBytes()).toList();
    long meanBytes = usedBytes.stream().mapToLong(bytes -> bytes).sum() / usedBytes.size();
    assertThat(usedBytes)
        .allSatisfy(bytes -> assertThat(bytes).isCloseTo(meanBytes, withinPercentage(10)));
    long moveCount = countMoves();
    simulation.runFor(MOVE_TIME);
    assertThat(countMoves()).isEqualTo(moveCount);
    assertRowsAreIntact(TABLE);
  }

  @Test
  void shardsFillLargerDisksInProportionAndKeepTheirRacks() {
    startCluster(THREE_RACKS);
    saveRows(6 * VALUE_BYTES); // Above a tenth of each disk, even after the moves.
    simulation.runUntil(() -> listLargeFiles().stream().allMatch(Replicas::isCoded));

    addServers(THREE_RACKS.subList(0, 6), 2 * DISK_BYTES);

    assertDisksBecomeEven();
    assertRowsAreIntact(TABLE);
    assertNoGarbageRemains();
  }

  /** Its share would be 1.2 shards of each file, but a machine holds at most one. */
  @Test
  void singleLargerDiskOfARackTakesAShardOfNearlyEveryFile() {
    startCluster(THREE_RACKS);
    saveRows(6 * VALUE_BYTES);
    simulation.runUntil(() -> listLargeFiles().stream().allMatch(Replicas::isCoded));
    long oldServerBytes = sumStoredBytes() / THREE_RACKS.size();

    List<Node> added = addServers(List.of("a", "b", "c"), 2 * DISK_BYTES);
    simulation.runFor(MOVE_TIME);

    assertThat(added)
        .allSatisfy(
            server ->
                assertThat(getStoredBytes(server)).isCloseTo(oldServerBytes, withinPercentage(10)));
    assertRowsAreIntact(TABLE);
  }

  @Test
  void growthOfOneRackOffloadsOnlyThatRack() {
    startCluster(List.of("a", "b", "c"));
    saveRows();

    Node added = addServers(List.of("a"), DISK_BYTES).get(0);
    simulation.runFor(MOVE_TIME);

    assertThat(computeFill(added))
        .isCloseTo(computeFill(cluster.getServers().get(0)), withinPercentage(10));
    assertThat(cluster.getMetadata().findMisplacedFiles().fileIds()).as("the racks").isEmpty();
  }

  @Test
  void snapshotsFollowTheMovesOfTheirRuns() {
    startCluster(FOUR_MACHINES);
    saveRows();
    for (String snapshot : List.of("first", "second")) {
      simulation.await(scenario.getAdmin().createSnapshot(snapshot, List.of(TABLE)));
    }
    long storedBytes = sumStoredBytes();

    addServers(FOUR_MACHINES, DISK_BYTES);
    simulation.runFor(MOVE_TIME);

    assertThat(sumStoredBytes()).as("the stored bytes").isLessThan(storedBytes * 21 / 20);
    assertDisksBecomeEven();
    simulation.await(scenario.getAdmin().dropTable(TABLE));
    addServers(List.of("", ""), DISK_BYTES);
    assertDisksBecomeEven();
    assertThat(sumStoredBytes()).as("the stored bytes").isLessThan(storedBytes * 21 / 20);
    simulation.await(scenario.getAdmin().restoreSnapshot("first", TABLE, "restored"));
    assertRowsAreIntact("restored");
  }

  @Test
  void snapshotKeepsARunThatExpiresInItsTableDuringAMove() {
    startCluster(FOUR_MACHINES);
    saveRows();
    // A range never drops its newest run.
    steps.saveRows(List.copyOf(values.keySet()), key -> new Put(TABLE, key).add("other", key));
    simulation.await(scenario.getAdmin().createSnapshot("first", List.of(TABLE)));
    addServers(FOUR_MACHINES, DISK_BYTES)
        .forEach(server -> getDisk(server).setExtraLatency(Duration.ofMillis(10)));

    awaitMoves();
    simulation.await(
        scenario.getAdmin().alterTable(TABLE, new TableOptions(ofSeconds(1), ofSeconds(1))));
    simulation.runFor(MOVE_TIME);

    assertThat(listLargeFiles()).as("the snapshot's runs").hasSize(RANGE_COUNT);
    simulation.await(scenario.getAdmin().restoreSnapshot("first", TABLE, "restored"));
    assertRowsAreIntact("restored");
  }

  @Test
  void runsOfASnapshotStayDuringABackup(@TempDir Path directory) {
    startCluster(FOUR_MACHINES);
    saveRows();
    simulation.await(scenario.getAdmin().createSnapshot("first", List.of(TABLE)));
    ClusterCalls calls =
        new ClusterCalls(
            scenario.observerProcess,
            scenario.observerProcess.getNetwork(),
            List.of(Address.parse(getClientAddress(cluster.getServers().get(0)))));
    BackupLocation location =
        BackupLocation.newBuilder().setDirectory(directory.toString()).build();
    simulation.await(
        new BackupJob(calls, location, "first", 1 << 20).start(4, MOVE_TIME, (done, total) -> {}));
    List<FileInfo> files = listLargeFiles();

    addServers(FOUR_MACHINES, DISK_BYTES);
    simulation.runFor(ofSeconds(20));

    assertThat(listLargeFiles()).isEqualTo(files);
    simulation.runFor(ofSeconds(20));
    assertDisksBecomeEven();
  }

  @Test
  void runsThatASplitSharesAreNotDuplicated() {
    startCluster(FOUR_MACHINES);
    saveRows();
    for (int index = 0; index < RANGE_COUNT; index++) {
      simulation.await(
          scenario.getAdmin().splitRange(TABLE, createKey(index * ROWS_PER_RANGE + 2)));
    }
    long storedBytes = sumStoredBytes();

    addServers(FOUR_MACHINES, DISK_BYTES);
    simulation.runFor(MOVE_TIME);

    assertThat(sumStoredBytes()).as("the stored bytes").isLessThan(storedBytes * 11 / 10);
    assertDisksBecomeEven();
    assertRowsAreIntact(TABLE);
  }

  @Test
  void changeFilesMoveAndKeepEveryChange() {
    startCluster(FOUR_MACHINES);
    simulation.await(scenario.getAdmin().enableChangeStream(Scenario.TABLE));
    List<String> changes =
        IntStream.range(0, 8)
            .mapToObj(index -> Arrays.toString(steps.createRandomBytes(20_000)))
            .toList();
    for (String change : changes) {
      scenario.save(Scenario.createPut(change));
      scenario.flushTable();
    }
    simulation.runFor(ofSeconds(10));
    var manifest = scenario.getRange().getManifest().getChanges();

    addServers(FOUR_MACHINES, DISK_BYTES);
    simulation.runFor(MOVE_TIME);

    assertThat(scenario.getRange().getManifest().getChanges()).isNotEqualTo(manifest);
    assertThat(new ScenarioReader(scenario, StartPosition.EARLIEST).catchUp().listValues())
        .isEqualTo(changes);
  }

  @Test
  void crashesAndAPurgeDuringMovesLoseAndReviveNothing() {
    startCluster(FOUR_MACHINES);
    saveRows();
    List<byte[]> deletedKeys = List.copyOf(values.keySet()).subList(0, values.size() / 4);
    steps.saveRows(deletedKeys, key -> new Delete(TABLE, key));
    for (byte[] key : deletedKeys) {
      values.remove(key);
    }

    List<Node> added = addServers(FOUR_MACHINES, DISK_BYTES);
    for (Node node : List.of(added.get(0), cluster.getServers().get(0))) {
      awaitMoves();
      node.getMachine().cutPower();
      simulation.runFor(ofSeconds(1));
      node.start();
    }
    addServers(List.of("", ""), DISK_BYTES);
    awaitMoves();
    cluster.getCoordinators().forEach(Node::kill);
    cluster.getCoordinators().forEach(Node::start);
    addServers(List.of("", ""), DISK_BYTES);
    awaitMoves();
    simulation.await(scenario.getAdmin().startPurge(TABLE));
    simulation.await(scenario.getAdmin().finishPurge(TABLE, progress -> {}));

    assertThat(cluster.findSecrets().values())
        .isNotEmpty()
        .allMatch(id -> id >= deletedKeys.size());
    deletedKeys.forEach(
        key -> assertThat(simulation.await(scenario.observer.get(TABLE, key))).isEmpty());
    assertRowsAreIntact(TABLE);
    simulation.runFor(MOVE_TIME);
    assertNoGarbageRemains();
  }

  @Test
  void fullDisksAreOffloadedByNewServers() {
    startCluster(FOUR_MACHINES);
    saveRows();
    List<Node> fullServers = List.copyOf(cluster.getServers());
    fullServers.stream()
        .map(FileMoveScenarioTest::getDisk)
        .forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes() * 21 / 20));
    simulation.runFor(ofSeconds(5));
    assertThat(getStatus().getServersList()).allMatch(each -> each.getServer().getDiskFull());

    addServers(List.of("", "", ""), DISK_BYTES);
    simulation.runFor(MOVE_TIME);

    assertThat(getStatus().getServersList()).noneMatch(each -> each.getServer().getDiskFull());
    assertRowsAreIntact(TABLE);
  }

  @Test
  void drainedServerReceivesNoFile() {
    startCluster(FOUR_MACHINES, ClusterVersion.V1);
    saveRows();
    List<Node> added = addServers(List.of("", ""), DISK_BYTES);
    simulation.runFor(ofSeconds(1)); // The map reaches the observer.
    simulation.await(scenario.getAdmin().drainServer(getClientAddress(added.get(0))));

    scenario.finalizeUpgrade();
    simulation.runFor(MOVE_TIME);

    assertThat(getStoredBytes(added.get(0))).isLessThan(VALUE_BYTES);
    assertThat(getStoredBytes(added.get(1))).isGreaterThan(sumStoredBytes() / 7);
  }

  @Test
  void noFileMovesBeforeTheUpgradeIsFinalized() {
    startCluster(FOUR_MACHINES, ClusterVersion.V1);
    saveRows();

    addServers(FOUR_MACHINES, DISK_BYTES);
    simulation.runFor(MOVE_TIME);

    assertThat(countMoves()).as("the moves").isZero();
    scenario.finalizeUpgrade();
    assertDisksBecomeEven();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotsStayIntactWhileTheirRunsMoveUnderFaults(boolean isCoded) {
    startCluster(isCoded ? THREE_RACKS : FOUR_MACHINES);
    saveRows(isCoded ? 3 * VALUE_BYTES : VALUE_BYTES);
    addServers(THREE_RACKS.subList(0, 3), DISK_BYTES);
    AsyncAdmin admin = scenario.getAdmin();
    RandomGenerator random = simulation.getRandom();
    Map<String, Map<byte[], byte[]>> valuesBySnapshot = new TreeMap<>();
    for (int round = 0; round < 4; round++) {
      String snapshot = "snapshot" + round;
      List<Node> servers = cluster.getServers();
      servers.forEach(
          each -> getDisk(each).setCapacityBytes((long) random.nextInt(2, 8) * DISK_BYTES));
      awaitMoves();
      simulation.await(admin.createSnapshot(snapshot, List.of(TABLE)));
      valuesBySnapshot.put(snapshot, new TreeMap<>(values));
      servers.forEach(
          each -> getDisk(each).setCapacityBytes((long) random.nextInt(2, 8) * DISK_BYTES));
      awaitMoves();
      simulation.runFor(Duration.ofMillis(random.nextInt(2_000)));

      List<String> snapshots = List.copyOf(valuesBySnapshot.keySet());
      String restored = snapshots.get(random.nextInt(snapshots.size()));
      CompletableFuture<?> restore = admin.restoreSnapshot(restored, TABLE, "restored");
      List<Node> nodes =
          random.nextInt(3) == 0
              ? cluster.getCoordinators()
              : List.of(servers.get(random.nextInt(servers.size())));
      simulation.runFor(Duration.ofMillis(random.nextInt(20)));
      nodes.forEach(node -> node.getMachine().cutPower());
      simulation.runFor(Duration.ofMillis(random.nextInt(4_000)));
      nodes.forEach(Node::start);
      simulation.await(restore);
      assertRowsAreIntact("restored", valuesBySnapshot.get(restored));
      simulation.await(admin.dropTable("restored"));
      if (random.nextInt(3) == 0) {
        simulation.await(admin.deleteSnapshot(restored));
        valuesBySnapshot.remove(restored);
      }
      for (byte[] key : List.copyOf(values.keySet())) {
        if (random.nextInt(40) == 0) {
          values.put(key, steps.createRandomBytes(VALUE_BYTES));
          scenario.save(new Put(TABLE, key).add("value", values.get(key)));
        }
      }
    }

    simulation.runFor(Duration.ofMinutes(6)); // Ranges are flushed and merged after 3 idle minutes.
    long moveCount = countMoves();
    simulation.runFor(Duration.ofMinutes(2));
    assertThat(countMoves()).as("the moves of an idle cluster").isEqualTo(moveCount);
    simulation.await(admin.waitUntilReplicated());
    assertNoGarbageRemains();
    assertRowsAreIntact(TABLE);
    valuesBySnapshot.forEach(
        (snapshot, expectedValues) -> {
          simulation.await(admin.restoreSnapshot(snapshot, TABLE, snapshot));
          assertRowsAreIntact(snapshot, expectedValues);
        });
  }

  private void startCluster(List<String> racks) {
    startCluster(racks, ClusterVersion.LATEST);
  }

  private void startCluster(List<String> racks, ClusterVersion version) {
    scenario =
        new Scenario(
            seed,
            racks,
            server ->
                server
                    .garbageScanIntervalNanos(SECONDS.toNanos(5))
                    .segment(SegmentConfig.builder().segmentBytes(64 << 10).cellBytes(4000).build())
                    .storage(StorageConfig.builder(1 << 20).maxFileBytes(128 << 10).build()),
            /* isBalancing= */ true,
            version);
    simulation = scenario.simulation;
    cluster = scenario.cluster;
    steps = new OpenBugSteps(scenario);
    cluster.getServers().forEach(server -> getDisk(server).setCapacityBytes(DISK_BYTES));
  }

  private void saveRows() {
    saveRows(VALUE_BYTES);
  }

  private void saveRows(int valueBytes) {
    List<byte[]> keys = createKeys(RANGE_COUNT * ROWS_PER_RANGE);
    steps.createTable(
        TABLE,
        IntStream.range(0, RANGE_COUNT)
            .mapToObj(index -> keys.get(index * ROWS_PER_RANGE))
            .toList());
    for (byte[] key : keys) {
      byte[] value = Bytes.concat(createSecret(values.size()), steps.createRandomBytes(valueBytes));
      values.put(key, value);
      scenario.save(new Put(TABLE, key).add("value", value));
    }
    simulation.await(scenario.getAdmin().flushTable(TABLE));
    simulation.runFor(ofSeconds(10));
  }

  private List<Node> addServers(List<String> racks, int diskBytes) {
    List<Node> servers = racks.stream().map(cluster::addServer).toList();
    servers.forEach(server -> getDisk(server).setCapacityBytes(diskBytes));
    simulation.runUntil(() -> servers.stream().allMatch(cluster::isReady));
    return servers;
  }

  /** Returns while a file is being copied. */
  private void awaitMoves() {
    long deadlineNanos = simulation.getNowNanos() + MOVE_TIME.toNanos();
    while (getStatus().getFileMoves().getMovingFileCount() == 0) {
      assertThat(simulation.getNowNanos()).as("the start of a move").isLessThan(deadlineNanos);
    }
  }

  private void assertDisksBecomeEven() {
    simulation.runFor(MOVE_TIME);
    List<Double> fills = cluster.getServers().stream().map(this::computeFill).toList();
    double meanFill = fills.stream().mapToDouble(fill -> fill).average().orElseThrow();
    assertThat(fills)
        .allSatisfy(fill -> assertThat(fill).isCloseTo(meanFill, withinPercentage(10)));
  }

  /** Returns the share of the space outside logs that runs take. */
  private double computeFill(Node server) {
    double storedBytes = (double) getStoredBytes(server);
    SimulatedDisk disk = getDisk(server);
    return storedBytes / (storedBytes + (double) (disk.getCapacityBytes() - disk.getUsedBytes()));
  }

  private void assertRowsAreIntact(String table) {
    assertRowsAreIntact(table, values);
  }

  private void assertRowsAreIntact(String table, Map<byte[], byte[]> expectedValues) {
    expectedValues.forEach(
        (key, value) ->
            assertThat(
                    simulation
                        .await(scenario.observer.get(table, key))
                        .orElseThrow()
                        .getValue("value"))
                .isEqualTo(value));
  }

  private void assertNoGarbageRemains() {
    assertThat(
            cluster.getServers().stream()
                .flatMap(server -> ReplicaFiles.listReplicas(server.getMachine()).stream()))
        .containsAll(cluster.getMetadata().listRunReplicas())
        .isSubsetOf(cluster.getMetadata().getReferencedReplicas());
  }

  private List<FileInfo> listFiles() {
    return cluster.getMetadata().getRanges().stream()
        .flatMap(range -> Manifests.listReplicatedFiles(range.getManifest()).stream())
        .toList();
  }

  private List<FileInfo> listLargeFiles() {
    return listFiles().stream().filter(file -> file.getLength() > 3 * VALUE_BYTES).toList();
  }

  private Map<Replica, Long> measureReplicas() {
    Map<Replica, Long> sizes = new HashMap<>();
    for (FileInfo file : listFiles()) {
      Replicas.listReplicas(file)
          .forEach(
              replica ->
                  sizes.put(
                      new Replica(
                          replica.getFileId(),
                          cluster.getMetadata().getHost(replica.getServerId())),
                      file.getLength() / Replicas.getRequiredCount(file)));
    }
    return sizes;
  }

  private long getStoredBytes(Node server) {
    return measureReplicas().entrySet().stream()
        .filter(entry -> cluster.findNode(entry.getKey().host()) == server)
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  private long sumStoredBytes() {
    return measureReplicas().values().stream().mapToLong(size -> size).sum();
  }

  private long countMoves() {
    return scenario.getCount("coordinator.files.moved");
  }

  private ClusterStatus getStatus() {
    return simulation.await(scenario.getAdmin().getClusterStatus());
  }

  private static SimulatedDisk getDisk(Node server) {
    return server.getMachine().getDisk();
  }
}
