package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.UnknownFieldSet;
import com.sun.security.auth.module.UnixSystem;
import io.rowshard.backup.BackupJob;
import io.rowshard.backup.BackupRepository;
import io.rowshard.backup.BackupSummary;
import io.rowshard.backup.ClusterCalls;
import io.rowshard.backup.RestoreJob;
import io.rowshard.backup.TransferJob;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.RestoreOption;
import io.rowshard.client.Row;
import io.rowshard.client.SnapshotDescription;
import io.rowshard.client.TableOptions;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.AdminRequest.ChangeTable;
import io.rowshard.protocol.proto.BackupLocation;
import io.rowshard.protocol.proto.BackupManifest;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop.Pool;
import io.rowshard.segment.SegmentConfig;
import io.rowshard.simulator.SimulatedNetwork.Verdict;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.storage.StorageConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Backups of a table of counters with idempotency keys, and their restores in other clusters. */
@ForEachSeed
class BackupScenarioTest {
  private static final String TABLE = "billing";
  private static final int ROW_COUNT = 24;
  private static final int PAYLOAD_BYTES = 10_000;
  private static final int PART_BYTES = 5_000;
  private static final int TRANSFERS_PER_SERVER = 4;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final TableOptions OPTIONS =
      new TableOptions(Duration.ofDays(9), Duration.ofDays(3));

  @TempDir Path directory;
  private final Random random;
  private Scenario scenario;

  BackupScenarioTest(long seed) {
    random = new Random(seed);
  }

  @Test
  void jobsSurviveCrashesOfServersAndCoordinators() throws IOException {
    createSource(5, 6);
    awaitWithFaults(createBackupJob("first"));
    startCluster(4);
    awaitWithFaults(createRestoreJob("first", ""));
    verifyTable(TABLE);
    assertThat(scenario.simulation.await(scenario.getAdmin().listSnapshots())).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Each group of adjacent ranges downloads the shared run again",
      withExceptions = MultipleFailuresError.class)
  void restoreCopiesASharedRunOnce() throws IOException {
    startCluster(4);
    OpenBugSteps steps = new OpenBugSteps(scenario);
    List<byte[]> keys = OpenBugSteps.createKeys(16);
    steps.createTable(TABLE, keys.subList(0, 1));
    steps.saveRandomRows(TABLE, keys, 2_000);
    scenario.simulation.await(scenario.getAdmin().flushTable(TABLE));
    for (byte[] key : keys.subList(1, keys.size())) {
      scenario.simulation.await(scenario.getAdmin().splitRange(TABLE, key));
    }
    scenario.simulation.await(scenario.getAdmin().createSnapshot("first", List.of(TABLE)));
    awaitJob(createBackupJob("first"));
    long sourceBytes = sumDistinctRunBytes();

    startCluster(4);
    scenario.simulation.runFor(Duration.ofSeconds(30)); // Its clock passes the snapshot's time.
    // Every second range has no run, as after the deletion of its row and a compaction.
    BackupManifest.Builder manifest = openRepository().readManifest("first").toBuilder();
    manifest.getRangesBuilderList().stream()
        .filter(range -> !range.getStartKey().isEmpty() && range.getStartKey().byteAt(5) % 2 == 1)
        .forEach(range -> range.setManifest(Manifests.createManifest(List.of())));
    awaitJob(
        new RestoreJob(
            connect(scenario.observerProcess),
            getLocation(),
            RestoreJob.selectTables(manifest.build(), List.of(), "")));

    long restoredBytes = sumDistinctRunBytes();
    assertThat(restoredBytes).isGreaterThan(keys.size() * 2_000L);
    assertSoftly(softly -> softly.assertThat(restoredBytes).isLessThan(2 * sourceBytes));
  }

  private long sumDistinctRunBytes() {
    Set<Long> fileIds = new HashSet<>();
    return scenario.cluster.getMetadata().getRanges().stream()
        .flatMap(range -> Manifests.listRunFiles(range.getManifest()).stream())
        .filter(file -> fileIds.add(file.getFileId()))
        .mapToLong(FileInfo::getLength)
        .sum();
  }

  @Test
  void codedRunsAreRestoredAsReplicasOrShards() throws IOException {
    createSource(10, 1);
    FileInfo file = scenario.cluster.getMetadata().listCodedFiles().get(0);
    scenario.cluster.findNode(scenario.cluster.getMetadata().getHost(file.getServerIds(1))).kill();
    awaitJob(createBackupJob("first"));
    for (int serverCount : List.of(3, 11)) {
      startCluster(serverCount);
      awaitJob(createRestoreJob("first", ""));
      assertThat(scenario.cluster.getMetadata().listCodedFiles().isEmpty())
          .isEqualTo(serverCount == 3);
      verifyTable(TABLE);
    }
  }

  @Test
  void snapshotFromAfterFinalizationIsRestoredOnlyInAFinalizedCluster() throws IOException {
    createSource(3, 2);
    awaitJob(createBackupJob("first"));
    scenario = new Scenario(random.nextLong(), ClusterVersion.V1);

    assertThatThrownBy(() -> awaitJob(createRestoreJob("first", "")))
        .hasMessageContaining("was taken at cluster version 3")
        .hasMessageContaining("upgrade finalize");
    assertThat(scenario.simulation.await(scenario.getAdmin().listSnapshots())).isEmpty();
    scenario.finalizeUpgrade();
    awaitJob(createRestoreJob("first", ""));
    verifyTable(TABLE);
  }

  @Test
  void snapshotFromBeforeFinalizationIsRestoredInAnyCluster() throws IOException {
    scenario = new Scenario(random.nextLong(), ClusterVersion.V1);
    fillSource(2);
    createSnapshot("first");
    scenario.finalizeUpgrade();
    awaitJob(createBackupJob("first"));
    scenario = new Scenario(random.nextLong(), ClusterVersion.V1);

    awaitJob(createRestoreJob("first", ""));

    verifyTable(TABLE);
  }

  @Test
  void restoredTableNeedsARepairOnlyIfItsSnapshotDid() throws IOException {
    startCluster(5);
    fillSource(1);
    scenario.simulation.runFor(Duration.ofSeconds(2)); // The manifest is committed.
    OpenBugSteps steps = new OpenBugSteps(scenario);
    steps.stopServers(scenario.cluster.getServers());
    steps.deleteReplicas(
        scenario.cluster.getMetadata().getRanges().stream()
            .flatMap(range -> OpenBugSteps.listRunFileIds(range).stream())
            .collect(toSet()));
    scenario.cluster.getServers().forEach(Node::start);
    scenario.simulation.runFor(Duration.ofSeconds(5));
    AsyncAdmin source = scenario.getAdmin();
    scenario.simulation.await(source.findDataLoss().thenCompose(source::acceptDataLoss));
    createSnapshot("unrepaired");
    scenario.simulation.await(source.listPendingRepairs().thenCompose(source::finishRepair));
    createSnapshot("repaired");
    awaitJob(createBackupJob("unrepaired"));
    awaitJob(createBackupJob("repaired"));
    startCluster(3);
    scenario.simulation.runFor(Duration.ofSeconds(30)); // Its clocks pass the snapshots' time.

    awaitJob(createRestoreJob("unrepaired", ""));
    awaitJob(createRestoreJob("repaired", "-repaired"));

    Function<String, Increment> createReplay =
        table -> new Increment(table, getRowKey(0)).add("count", 1).idempotencyKey(toBytes("lost"));
    assertThat(scenario.awaitFailure(scenario.client.write(createReplay.apply(TABLE))).getCode())
        .isEqualTo(ErrorCode.REPAIR_PENDING);
    assertThat(scenario.save(createReplay.apply(TABLE + "-repaired")).getLong("count")).isOne();
  }

  @Test
  void snapshotOfALaterClusterVersionIsRefused() throws IOException {
    createSource(3, 1);
    awaitJob(createBackupJob("first"));
    BackupManifest.Builder manifest = openRepository().readManifest("first").toBuilder();
    manifest
        .getTablesBuilder(0)
        .setName("later")
        .setSnapshotClusterVersion(ClusterVersion.LATEST.getNumber() + 1);
    RestoreJob job =
        new RestoreJob(connect(scenario.observerProcess), getLocation(), manifest.build());

    assertThatThrownBy(() -> awaitJob(job)).hasMessageContaining("was taken at cluster version");
  }

  @Test
  void secondBackupCopiesOnlyNewRuns() throws IOException {
    createSource(5, 3);
    BackupSummary first = awaitJob(createBackupJob("first"));
    assertThat(first.snapshotTime())
        .isEqualTo(scenario.simulation.await(scenario.getAdmin().listSnapshots()).get(0).time());
    assertThat(first.copiedBytes()).isEqualTo(first.totalBytes());
    scenario.save(new Put(TABLE, getRowKey(0)).add("note", toBytes("new")));
    createSnapshot("second");
    BackupSummary second = awaitJob(createBackupJob("second"));
    assertThat(second.totalBytes()).isGreaterThan(ROW_COUNT * PAYLOAD_BYTES);
    assertThat(second.copiedBytes()).isPositive().isLessThan(PAYLOAD_BYTES);
    awaitJob(createRestoreJob("second", "2"));
    verifyTable(TABLE + "2");
    assertThat(readRow(TABLE + "2", 0).getValue("note")).isEqualTo(toBytes("new"));
  }

  @Test
  void interruptedJobsResume() throws IOException {
    createSource(3, ROW_COUNT);
    interruptJob(cluster -> new BackupJob(cluster, getLocation(), "first", PART_BYTES), "backup");
    assertThatThrownBy(() -> createRestoreJob("first", ""))
        .hasMessageContaining("no complete backup");
    BackupSummary backup = awaitJob(createBackupJob("first"));
    assertThat(backup.copiedBytes()).isPositive().isLessThan(backup.totalBytes());

    startCluster(3);
    BackupManifest manifest = openRepository().readManifest("first");
    interruptJob(cluster -> new RestoreJob(cluster, getLocation(), manifest), "restore");
    restartCoordinators();
    assertThat(scenario.simulation.await(scenario.getAdmin().listTables())).hasSize(1);
    BackupSummary restore = awaitJob(createRestoreJob("first", ""));
    assertThat(restore.copiedBytes()).isPositive().isLessThan(restore.totalBytes());
    verifyTable(TABLE);
  }

  /** An unknown field changes the serialized manifest, as another release's field order does. */
  @Test
  void restoreThatAnotherReleaseBeganResumes() throws IOException {
    createSource(3, ROW_COUNT);
    awaitJob(createBackupJob("first"));
    startCluster(3);
    BackupManifest manifest =
        openRepository().readManifest("first").toBuilder()
            .setUnknownFields(
                UnknownFieldSet.newBuilder()
                    .addField(99, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
                    .build())
            .build();
    interruptJob(cluster -> new RestoreJob(cluster, getLocation(), manifest), "restore");

    BackupSummary restore = awaitJob(createRestoreJob("first", ""));

    assertThat(restore.copiedBytes()).isPositive().isLessThan(restore.totalBytes());
    assertThat(scenario.simulation.await(scenario.getAdmin().listSnapshots())).isEmpty();
    verifyTable(TABLE);
  }

  @Test
  void repeatedRestoresOfOneRangeUseDifferentServers() throws IOException {
    createSource(6, 1);
    awaitJob(createBackupJob("first"));
    Set<Object> servers = new HashSet<>();
    scenario.network.setFrameFilter(
        (source, target, frame) -> {
          if (source == scenario.observerProcess.getMachine()
              && Scenario.getMethodId(frame) == Methods.DOWNLOAD_RUNS.id()) {
            servers.add(target);
          }
          return Verdict.DELIVER;
        });

    for (int index = 0; index < 12; index++) {
      awaitJob(createRestoreJob("first", "-" + index));
    }

    assertThat(servers).hasSizeGreaterThan(1);
  }

  @Test
  void restoreCopiesAgainWhatBecameGarbageBeforeItsImport() throws IOException {
    createSource(3, 1);
    awaitJob(createBackupJob("first"));
    startCluster(4);
    SimulatedProcess process = scenario.simulation.addMachine("restore").startProcess();
    AtomicBoolean hasPaused = new AtomicBoolean();
    RestoreJob job =
        new RestoreJob(connect(process), getLocation(), openRepository().readManifest("first"));
    scenario.network.setFrameFilter(
        (source, target, frame) -> {
          if (source == process.getMachine()
              && Scenario.getMethodId(frame) == Methods.DOWNLOAD_RUNS.id()
              && !hasPaused.getAndSet(true)) {
            scenario.simulation.schedule(Duration.ZERO, process::pause);
            scenario.simulation.schedule(Duration.ofSeconds(60), process::resume);
          }
          return Verdict.DELIVER;
        });
    BackupSummary summary =
        scenario.simulation.await(
            job.start(TRANSFERS_PER_SERVER, TIMEOUT, (completed, total) -> {}), TIMEOUT);
    assertThat(summary.copiedBytes()).isEqualTo(2 * summary.totalBytes());
    verifyTable(TABLE);
  }

  @Test
  void rangesShareRunsAfterASplitAndGetNewIds() throws IOException {
    createSource(3, 1);
    scenario.simulation.await(scenario.getAdmin().splitRange(TABLE, getRowKey(ROW_COUNT / 2)));
    createSnapshot("split");
    BackupSummary backup = awaitJob(createBackupJob("split"));
    List<RangeRecord> ranges = openRepository().readManifest("split").getRangesList();
    assertThat(Manifests.listRunFiles(ranges.get(0).getManifest()))
        .containsAnyElementsOf(Manifests.listRunFiles(ranges.get(1).getManifest()));
    startCluster(4);
    List<RangeRecord> otherRanges = List.copyOf(scenario.cluster.getMetadata().getRanges());
    assertThat(awaitJob(createRestoreJob("split", "")).copiedBytes())
        .isEqualTo(backup.totalBytes());
    assertThat(scenario.cluster.getMetadata().getRanges())
        .filteredOn(range -> range.getTableId() != otherRanges.get(0).getTableId())
        .hasSize(2)
        .allMatch(range -> range.getRangeId() > ranges.get(1).getRangeId());
    verifyTable(TABLE);
  }

  @Test
  void snapshotThatLostARunDoesNotReplaceItsBackup() throws IOException {
    createSource(3, 2);
    awaitJob(createBackupJob("first"));
    acceptLossOfNewestRun();

    assertThatThrownBy(() -> awaitJob(createBackupJob("first")))
        .hasMessageContaining("snapshot 'first' has lost runs");
    assertThat(scenario.simulation.await(scenario.getAdmin().listSnapshots()))
        .allMatch(SnapshotDescription::isDamaged);
    awaitJob(createRestoreJob("first", "2"));
    verifyTable(TABLE + "2");
  }

  @Test
  void unfinishedRestoreThatLostARunIsNotResumed() throws IOException {
    createSource(3, ROW_COUNT);
    awaitJob(createBackupJob("first"));
    startCluster(3);
    BackupManifest manifest = openRepository().readManifest("first");
    interruptJob(cluster -> new RestoreJob(cluster, getLocation(), manifest), "restore");
    acceptLossOfNewestRun();

    String name = scenario.simulation.await(scenario.getAdmin().listSnapshots()).get(0).name();
    assertThatThrownBy(() -> awaitJob(createRestoreJob("first", "")))
        .hasMessageContaining("snapshot '" + name + "' has lost runs");
    scenario.simulation.await(scenario.getAdmin().deleteSnapshot(name));
    awaitJob(createRestoreJob("first", ""));
    verifyTable(TABLE);
  }

  @Test
  void namesInUseAreRefused() throws IOException {
    createSource(3, 1);
    awaitJob(createBackupJob("first"));
    assertThatThrownBy(() -> awaitJob(createRestoreJob("first", "")))
        .hasMessageContaining("table 'billing' already exists");
    scenario.simulation.await(scenario.getAdmin().deleteSnapshot("first"));
    assertThatThrownBy(() -> awaitJob(createBackupJob("first")))
        .hasMessageContaining("snapshot 'first' does not exist");
    createSnapshot("first");
    assertThatThrownBy(() -> awaitJob(createBackupJob("first")))
        .hasMessageContaining("first.manifest belongs to another snapshot");
  }

  @Test
  void repeatedRestoreRefusesATableThatWasTruncated() throws IOException {
    createSource(3, 1);
    awaitJob(createBackupJob("first"));
    startCluster(3);
    int rangeCount = scenario.cluster.getMetadata().getRanges().size();
    SimulatedProcess process = scenario.simulation.addMachine("restore").startProcess();
    CompletableFuture<BackupSummary> restore =
        new RestoreJob(connect(process), getLocation(), openRepository().readManifest("first"))
            .start(TRANSFERS_PER_SERVER, TIMEOUT, (completed, total) -> {});
    // The import has one range, and so has the table that is created from it.
    scenario.simulation.runUntil(
        () -> scenario.cluster.getMetadata().getRanges().size() == rangeCount + 2);
    process.kill();
    assertThat(restore).isNotDone();
    AsyncAdmin admin = scenario.getAdmin();
    TableInfo table =
        scenario.simulation.await(admin.getClusterStatus()).getTablesList().stream()
            .filter(info -> info.getName().equals(TABLE) && info.getSnapshotId() == 0)
            .findAny()
            .orElseThrow();
    scenario.simulation.await(
        admin.changeTableConditionally(
            ChangeTable.newBuilder()
                .setName(TABLE)
                .setExpectedMapVersion(table.getMapVersion())
                .setTruncateTable(ChangeTable.TruncateTable.getDefaultInstance())
                .build()));

    assertThatThrownBy(() -> awaitJob(createRestoreJob("first", "")))
        .hasMessageContaining("table 'billing' already exists");
    scenario.simulation.await(admin.dropTable(TABLE));
    awaitJob(createRestoreJob("first", ""));
    verifyTable(TABLE);
  }

  @Test
  void failedRestoreCreatesNoTable() throws IOException {
    createSource(3, 1);
    AsyncAdmin admin = scenario.getAdmin();
    scenario.simulation.await(admin.createSnapshot("both", List.of(TABLE, Scenario.TABLE)));
    awaitJob(createBackupJob("both"));
    scenario.simulation.await(admin.deleteSnapshot("both"));
    int rangeCount = scenario.cluster.getMetadata().getRanges().size();
    CompletableFuture<BackupSummary> restore =
        createRestoreJob("both", "2").start(1, Duration.ofSeconds(20), (completed, total) -> {});
    scenario.simulation.runUntil(
        () -> scenario.cluster.getMetadata().getRanges().size() == rangeCount + 2);

    List<Node> nodes =
        List.of(scenario.cluster.getServers().get(2), scenario.cluster.findActiveCoordinator());
    nodes.forEach(Node::kill);
    scenario.simulation.runUntil(restore::isDone);
    nodes.forEach(Node::start);

    assertThat(scenario.simulation.await(admin.listTables()).size()).isIn(2, 4);
  }

  @Test
  void damagedSnapshotIsRestoredOnlyWithConfirmation() {
    createSource(3, 2);
    acceptLossOfNewestRun();
    AsyncAdmin admin = scenario.getAdmin();

    assertThatThrownBy(
            () -> scenario.simulation.await(admin.restoreSnapshot("first", TABLE, "copy")))
        .hasMessageContaining("has lost runs");
    scenario.simulation.await(
        admin.restoreSnapshot("first", TABLE, "copy", Set.of(RestoreOption.ALLOW_DAMAGED)));
  }

  @Test
  void purgeNamesLaterSnapshotsOfTheSourceUntilThatIsPurged() {
    createSource(3, 1);
    AsyncAdmin admin = scenario.getAdmin();
    scenario.simulation.await(admin.restoreSnapshot("first", TABLE, "copy"));
    scenario.simulation.await(admin.deleteSnapshot("first"));
    createSnapshot("later");

    assertThatThrownBy(() -> purgeTable("copy")).hasMessageContaining("snapshots [later]");

    scenario.simulation.await(admin.deleteSnapshot("later"));
    purgeTable(TABLE);
    createSnapshot("clean");
    scenario.simulation.await(admin.finishPurge("copy", progress -> {}));
  }

  @Test
  void purgeOfADroppedTableNamesLaterSnapshotsOfItsSource() {
    createSource(3, 1);
    AsyncAdmin admin = scenario.getAdmin();
    scenario.simulation.await(admin.restoreSnapshot("first", TABLE, "copy"));
    scenario.simulation.await(admin.deleteSnapshot("first"));
    scenario.simulation.await(admin.dropTable("copy"));
    createSnapshot("later");

    assertAll(
        () ->
            assertThatThrownBy(() -> purgeTable("copy")).hasMessageContaining("snapshots [later]"));
  }

  @Test
  void purgeOfAPrunedTableNamesLaterSnapshotsUntilItsSourceIsPurged() {
    createSource(3, 1);
    AsyncAdmin admin = scenario.getAdmin();
    scenario.simulation.await(admin.restoreSnapshot("first", TABLE, "copy"));
    scenario.simulation.await(admin.deleteSnapshot("first"));
    scenario.simulation.await(admin.dropTable("copy"));
    for (int index = 0; index < 20; index++) {
      scenario.simulation.await(admin.createTable("other", List.of()));
      scenario.simulation.await(admin.dropTable("other"));
    }
    scenario.cluster.getCoordinators().forEach(Node::kill);
    scenario.cluster.getCoordinators().forEach(Node::start);
    createSnapshot("later");

    purgeTable("other");
    assertThatThrownBy(() -> purgeTable("copy")).hasMessageContaining("snapshots [later]");

    scenario.simulation.await(admin.deleteSnapshot("later"));
    purgeTable(TABLE);
    createSnapshot("clean");
    purgeTable("copy");
  }

  @Test
  void purgeNamesSnapshotsAcrossARestoreWithASuffix() throws IOException {
    createSource(3, 1);
    awaitJob(createBackupJob("first"));
    awaitJob(createRestoreJob("first", "2"));
    scenario.simulation.await(scenario.getAdmin().createSnapshot("second", List.of(TABLE + "2")));
    scenario.simulation.await(scenario.getAdmin().dropTable(TABLE + "2"));

    for (String table : List.of(TABLE + "2", TABLE)) {
      assertThatThrownBy(() -> purgeTable(table)).hasMessageContaining("snapshots [first, second]");
    }
  }

  @Test
  void restoreResumesAfterItsBackupIsRepeated() throws IOException {
    createSource(3, ROW_COUNT);
    awaitJob(createBackupJob("first"));
    BackupManifest manifest =
        RestoreJob.selectTables(openRepository().readManifest("first"), List.of(), "2");
    interruptJob(cluster -> new RestoreJob(cluster, getLocation(), manifest), "restore");
    scenario.cluster.getServers().forEach(Node::kill);
    scenario.cluster.getServers().forEach(Node::start);
    scenario.simulation.runFor(Duration.ofSeconds(10));
    awaitJob(createBackupJob("first"));

    BackupSummary restore = awaitJob(createRestoreJob("first", "2"));

    assertThat(restore.copiedBytes()).isLessThan(restore.totalBytes());
    assertThat(scenario.simulation.await(scenario.getAdmin().listSnapshots())).hasSize(1);
  }

  @Test
  void jobsAvoidALiveServerThatTheyCannotReach() throws IOException {
    createSource(4, 4);
    Node server = scenario.cluster.findNode(scenario.cluster.getMetadata().getHost(1));
    Set<Integer> methodIds = Set.of(Methods.UPLOAD_PART.id(), Methods.DOWNLOAD_RUNS.id());
    scenario.network.setFrameFilter(
        (source, target, frame) ->
            source == scenario.observerProcess.getMachine()
                    && target == server.getMachine()
                    && methodIds.contains(Scenario.getMethodId(frame))
                ? Verdict.RESET
                : Verdict.DELIVER);

    awaitJob(createBackupJob("first"));
    awaitJob(createRestoreJob("first", "2"));

    verifyTable(TABLE + "2");
  }

  @Test
  void hungUploadsCountAgainstTheLimitAfterAnEviction() {
    createSource(4, 4);
    List<SimulatedProcess> processes = hangUploads();
    Node server = scenario.getOwner();
    SimulatedProcess process = processes.get(scenario.cluster.getServers().indexOf(server));
    assertThat(process.getHungTaskCount()).isEqualTo(TransferJob.MAX_TRANSFERS_PER_SERVER);
    process.pause();
    scenario.awaitOwnerOtherThan(server);
    process.resume();
    scenario.simulation.runFor(Duration.ofSeconds(10));
    assertThat(scenario.cluster.isReady(server)).isTrue();

    hangUploads();

    assertThat(process.getHungTaskCount()).isEqualTo(TransferJob.MAX_TRANSFERS_PER_SERVER);
  }

  @Test
  void hungLocationBlocksNoBackupToAnother(@TempDir Path otherDirectory) {
    createSource(4, 4);
    hangUploads().forEach(process -> process.setHungPool(null));
    directory = otherDirectory;

    assertThat(tryBackup()).isTrue();
  }

  /** Fills each server's transfer limit with uploads that never end, and returns the processes. */
  private List<SimulatedProcess> hangUploads() {
    List<SimulatedProcess> processes =
        scenario.cluster.getServers().stream()
            .map(server -> requireNonNull(server.getMachine().findProcess()))
            .toList();
    processes.forEach(process -> process.setHungPool(Pool.BACKUP));
    for (int index = 0; index < TransferJob.MAX_TRANSFERS_PER_SERVER; index++) {
      assertThat(tryBackup()).isFalse();
    }
    return processes;
  }

  private boolean tryBackup() {
    return scenario.simulation.await(
        createBackupJob("first")
            .start(TRANSFERS_PER_SERVER, Duration.ofSeconds(5), (completed, total) -> {})
            .handle((summary, failure) -> failure == null));
  }

  @Test
  void manifestThatTheLastCheckDidNotSeeIsNotReplaced() throws IOException {
    createSource(3, 1);
    Path manifest = Files.createDirectory(directory.resolve("snapshots")).resolve("first.manifest");
    // Like a file that another job creates after the check, it reads as absent but takes the name.
    Files.createSymbolicLink(manifest, directory.resolve("absent"));

    CompletableFuture<BackupSummary> backup =
        createBackupJob("first").start(1, Duration.ofSeconds(5), (completed, total) -> {});

    assertThatThrownBy(() -> scenario.simulation.await(backup))
        .hasMessageContaining("first.manifest");
    assertThat(manifest).isSymbolicLink();
  }

  @Test
  void filesAreSharedWithThoseWhoCanWriteTheLocation() throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwx---"));
    createSource(3, 1);

    awaitJob(createBackupJob("first"));

    try (Stream<Path> paths = Files.walk(directory)) {
      assertThat(paths)
          .allSatisfy(
              path ->
                  assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                      .matches("rw.rw..-."));
    }
  }

  @Test
  void filesGetTheGroupOfAGroupWritableLocation() throws IOException {
    UnixSystem user = new UnixSystem();
    OptionalLong otherGroupId =
        (user.getUid() == 0 ? LongStream.of(1, 2) : LongStream.of(user.getGroups()))
            .filter(groupId -> groupId != user.getGid())
            .findFirst();
    assumeTrue(otherGroupId.isPresent(), "the user has only one group");
    int groupId = (int) otherGroupId.getAsLong();
    Files.setAttribute(directory, "unix:gid", groupId);
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwx---"));
    createSource(3, 1);

    awaitJob(createBackupJob("first"));

    try (Stream<Path> paths = Files.walk(directory)) {
      assertThat(paths)
          .allSatisfy(path -> assertThat(Files.getAttribute(path, "unix:gid")).isEqualTo(groupId));
    }
  }

  private void purgeTable(String table) {
    scenario.simulation.await(scenario.getAdmin().startPurge(table));
    scenario.simulation.await(scenario.getAdmin().finishPurge(table, progress -> {}));
  }

  /** The example holds the rows 0 to 2 in two ranges, with payloads of 100 bytes. */
  @Test
  void storedExampleIsRestored() throws Exception {
    directory = Path.of(getClass().getResource("/backup-v1").toURI());
    startCluster(3);
    awaitJob(createRestoreJob("first", ""));
    verifyTable(TABLE, 3, 100);
  }

  private void startCluster(int serverCount) {
    scenario =
        new Scenario(
            random.nextLong(),
            Collections.nCopies(serverCount, ""),
            server ->
                server
                    .garbageScanIntervalNanos(SECONDS.toNanos(5))
                    .segment(
                        SegmentConfig.builder()
                            .segmentBytes(128 << 10)
                            .runChunkBytes(16 << 10)
                            .cellBytes(4000)
                            .build())
                    .storage(StorageConfig.builder(1 << 20).maxFileBytes(256 << 10).build()));
  }

  private void createSource(int serverCount, int rangeCount) {
    startCluster(serverCount);
    fillSource(rangeCount);
    if (serverCount > Limits.SHARD_COUNT) {
      scenario.simulation.runUntil(
          () -> !scenario.cluster.getMetadata().listCodedFiles().isEmpty());
    }
    createSnapshot("first");
  }

  private void fillSource(int rangeCount) {
    List<byte[]> splitKeys =
        IntStream.range(1, rangeCount)
            .mapToObj(index -> getRowKey(index * ROW_COUNT / rangeCount))
            .toList();
    scenario.simulation.await(scenario.getAdmin().createTable(TABLE, splitKeys, OPTIONS));
    for (int index = 0; index < ROW_COUNT; index++) {
      scenario.save(
          new Put(TABLE, getRowKey(index)).add("payload", createPayload(index, PAYLOAD_BYTES)));
      scenario.save(createEvent(TABLE, index));
    }
    scenario.simulation.await(scenario.getAdmin().flushTable(TABLE));
  }

  private void createSnapshot(String name) {
    scenario.simulation.await(scenario.getAdmin().createSnapshot(name, List.of(TABLE)));
  }

  private void verifyTable(String table) {
    verifyTable(table, ROW_COUNT, PAYLOAD_BYTES);
  }

  private void verifyTable(String table, int rowCount, int payloadBytes) {
    scenario.simulation.runFor(Duration.ofSeconds(40)); // Leases end, and garbage is collected.
    assertThat(scenario.simulation.await(scenario.getAdmin().listTables()))
        .anyMatch(each -> each.name().equals(table) && each.options().equals(OPTIONS));
    for (int index = 0; index < rowCount; index++) {
      assertThat(scenario.save(createEvent(table, index)).isDuplicate()).isTrue();
      Row row = readRow(table, index);
      assertThat(row.getLong("count")).isOne();
      assertThat(row.getValue("payload")).isEqualTo(createPayload(index, payloadBytes));
    }
  }

  private Row readRow(String table, int index) {
    return scenario.simulation.await(scenario.observer.get(table, getRowKey(index))).orElseThrow();
  }

  private BackupSummary awaitJob(TransferJob job) {
    return scenario.simulation.await(
        job.start(TRANSFERS_PER_SERVER, TIMEOUT, (completed, total) -> {}));
  }

  /**
   * Cuts the power of a server as the job starts, and that of all coordinators at its first
   * progress.
   */
  private void awaitWithFaults(TransferJob job) {
    List<Node> servers = scenario.cluster.getServers();
    Node victim = servers.get(random.nextInt(servers.size()));
    Queue<Runnable> faults =
        new ArrayDeque<>(List.of(victim.getMachine()::cutPower, this::restartCoordinators));
    scenario.simulation.await(
        job.start(
            TRANSFERS_PER_SERVER,
            TIMEOUT,
            (completed, total) -> {
              if (!faults.isEmpty()) {
                scenario.simulation.schedule(Duration.ofMillis(random.nextInt(8)), faults.remove());
              }
            }),
        TIMEOUT);
    assertThat(faults).isEmpty();
  }

  /** Kills the process of a job that has copied over half. */
  private void interruptJob(Function<ClusterCalls, TransferJob> factory, String host) {
    SimulatedProcess process = scenario.simulation.addMachine(host).startProcess();
    CompletableFuture<BackupSummary> result =
        factory
            .apply(connect(process))
            .start(
                TRANSFERS_PER_SERVER,
                TIMEOUT,
                (completed, total) -> {
                  if (completed > total * 0.55) {
                    scenario.simulation.schedule(Duration.ZERO, process::kill);
                  }
                });
    scenario.simulation.runUntil(() -> !process.isAlive());
    assertThat(result).isNotDone();
  }

  /** Deletes all replicas of a run of the range with the highest ID. */
  private void acceptLossOfNewestRun() {
    scenario.simulation.runFor(Duration.ofSeconds(2));
    RangeRecord range =
        Collections.max(
            scenario.cluster.getMetadata().getRanges(),
            Comparator.comparingLong(RangeRecord::getRangeId));
    Set<Long> fileIds = Set.of(Manifests.listRunFiles(range.getManifest()).get(0).getFileId());
    scenario
        .cluster
        .getServers()
        .forEach(server -> ReplicaFiles.deleteReplicas(server.getMachine(), fileIds));
    AsyncAdmin admin = scenario.getAdmin();
    scenario.simulation.await(admin.findDataLoss().thenCompose(admin::acceptDataLoss));
  }

  private void restartCoordinators() {
    scenario.cluster.getCoordinators().forEach(node -> node.getMachine().cutPower());
    scenario.cluster.getCoordinators().forEach(Node::start);
  }

  private BackupJob createBackupJob(String snapshot) {
    return new BackupJob(connect(scenario.observerProcess), getLocation(), snapshot, PART_BYTES);
  }

  private RestoreJob createRestoreJob(String snapshot, String suffix) throws IOException {
    return new RestoreJob(
        connect(scenario.observerProcess),
        getLocation(),
        RestoreJob.selectTables(openRepository().readManifest(snapshot), List.of(), suffix));
  }

  private ClusterCalls connect(SimulatedProcess process) {
    return new ClusterCalls(
        process,
        process.getNetwork(),
        scenario.cluster.getServers().stream()
            .map(SimulatedCluster::getClientAddress)
            .map(Address::parse)
            .toList());
  }

  private BackupLocation getLocation() {
    return BackupLocation.newBuilder().setDirectory(directory.toString()).build();
  }

  private BackupRepository openRepository() {
    return assertDoesNotThrow(() -> BackupRepository.open(getLocation()));
  }

  private static byte[] getRowKey(int index) {
    return toBytes("row%02d".formatted(index));
  }

  private static Increment createEvent(String table, int index) {
    return new Increment(table, getRowKey(index)).add("count", 1).idempotencyKey(toBytes("event"));
  }

  private static byte[] createPayload(int index, int length) {
    byte[] payload = new byte[length];
    new Random(index).nextBytes(payload);
    return payload;
  }
}
