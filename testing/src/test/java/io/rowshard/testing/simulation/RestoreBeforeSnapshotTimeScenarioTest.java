package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.backup.BackupJob;
import io.rowshard.backup.BackupRepository;
import io.rowshard.backup.ClusterCalls;
import io.rowshard.backup.RestoreJob;
import io.rowshard.backup.TransferJob;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.RestoreOption;
import io.rowshard.client.TableOptions;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.node.http.StatusReport;
import io.rowshard.protocol.cluster.TimeGap;
import io.rowshard.protocol.proto.BackupLocation;
import io.rowshard.protocol.proto.ClusterStatus;
import io.rowshard.runtime.Address;
import io.rowshard.simulator.SimulatedProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster rejects the correction of its slow clocks, and restores a backup from its future. */
@ForEachSeed
final class RestoreBeforeSnapshotTimeScenarioTest {
  private static final String TABLE = "billing";
  private static final Duration LIFETIME = Duration.ofSeconds(30);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final long seed;
  private Scenario scenario;

  RestoreBeforeSnapshotTimeScenarioTest(long seed) {
    this.seed = seed;
    scenario = new Scenario(seed);
  }

  @Test
  void replayCountsOnce(@TempDir Path directory) throws IOException {
    long eventMillis = restoreIntoSlowCluster(directory, /* allowsFutureSnapshot= */ true);
    scenario.save(createNewEvent());
    assertReplaysHaveNoEffect(eventMillis, ErrorCode.TIME_UNCONFIRMED);

    List<Node> nodes = scenario.cluster.getNodes();
    nodes.forEach(Node::kill);
    nodes.forEach(Node::start);
    scenario.simulation.runFor(Duration.ofSeconds(10));
    scenario.save(Scenario.createPut("updates the client's estimate of the time"));
    assertReplaysHaveNoEffect(eventMillis, ErrorCode.KEY_EXPIRED);
  }

  @Test
  void currentTimesAreRefusedInsteadOfDropped(@TempDir Path directory) throws IOException {
    restoreIntoSlowCluster(directory, /* allowsFutureSnapshot= */ true);
    Put put = new Put(TABLE, Scenario.KEY).add("value", Scenario.KEY);
    scenario.save(put);
    long nowMillis = scenario.observerProcess.getWallClockMillis();

    for (Mutation mutation : List.of(createOldEvent(nowMillis), put.timestamp(nowMillis))) {
      assertThat(scenario.awaitFailure(scenario.client.write(mutation)).getCode())
          .isEqualTo(ErrorCode.TIME_UNCONFIRMED);
    }
    ClusterStatus status = scenario.simulation.await(scenario.getAdmin().getClusterStatus());
    assertThat(StatusReport.create(status).problems())
        .anyMatch(problem -> problem.contains("'billing' was restored from a snapshot"));
  }

  @Test
  void restoreIsRefusedUntilTheClusterHasTheCorrectTime(@TempDir Path directory)
      throws IOException {
    assertThatThrownBy(() -> restoreIntoSlowCluster(directory, /* allowsFutureSnapshot= */ false))
        .hasMessageContaining("--allow-future-snapshot");
    assertThat(scenario.simulation.await(scenario.getAdmin().listSnapshots())).isEmpty();

    scenario.simulation.await(scenario.getAdmin().confirmTime(/* discardsStep= */ false));
    scenario.simulation.runFor(Duration.ofSeconds(10));
    scenario.save(Scenario.createPut("updates the client's estimate of the time"));
    awaitJob(createRestoreJob(directory));

    long nowMillis = scenario.readRow().getTimestamp("value");
    scenario.save(createNewEvent().idempotencyKey(toBytes("new"), nowMillis));
  }

  @Test
  void restoreDuringAGapIsRefusedBeforeItCopiesAFile(@TempDir Path directory) throws IOException {
    AsyncAdmin admin = scenario.getAdmin();
    scenario.simulation.await(admin.createTable(TABLE, List.of()));
    scenario.save(createNewEvent());
    scenario.simulation.await(admin.createSnapshot("backup", List.of(TABLE)));
    awaitJob(new BackupJob(connectToCluster(), createLocation(directory), "backup", 1 << 20));
    scenario = new Scenario(seed);
    List<Node> nodes = scenario.cluster.getNodes();
    nodes.forEach(Node::kill);
    nodes.forEach(node -> node.getMachine().jumpWallClock(Duration.ofDays(1)));
    nodes.forEach(Node::start);
    scenario.simulation.runFor(Duration.ofSeconds(15));

    List<Long> progressReports = new ArrayList<>();
    CompletableFuture<?> restore =
        createRestoreJob(directory)
            .start(1, TIMEOUT, (completed, total) -> progressReports.add(completed));
    assertThatThrownBy(() -> scenario.simulation.await(restore))
        .hasMessageContaining("a restore " + TimeGap.ADVICE);
    assertThat(progressReports).isEmpty();

    scenario.simulation.await(scenario.getAdmin().confirmTime(/* discardsStep= */ false));
    awaitJob(createRestoreJob(directory));
    ClientCore client = scenario.addClient("later-client", Scenario.DELIVERY_TIMEOUT);
    assertThat(scenario.simulation.await(client.write(createNewEvent())).isDuplicate()).isTrue();
  }

  @Test
  void snapshotFromBeforeAClockCorrectionNeedsTheOption() {
    List<Node> nodes = scenario.cluster.getNodes();
    nodes.forEach(Node::kill);
    nodes.forEach(node -> node.getMachine().jumpWallClock(Duration.ofDays(1)));
    nodes.forEach(Node::start);
    scenario.simulation.runFor(Duration.ofSeconds(15));
    AsyncAdmin admin = scenario.getAdmin();
    scenario.simulation.await(admin.createSnapshot("early", List.of(Scenario.TABLE)));
    nodes.forEach(node -> node.getMachine().jumpWallClock(Duration.ofDays(-1)));
    scenario.simulation.runFor(ClockFaults.READING_LIFETIME);

    assertThatThrownBy(
            () -> scenario.simulation.await(admin.restoreSnapshot("early", Scenario.TABLE, TABLE)))
        .hasMessageContaining("--allow-future-snapshot");
    scenario.simulation.await(
        admin.restoreSnapshot(
            "early", Scenario.TABLE, TABLE, Set.of(RestoreOption.ALLOW_FUTURE_SNAPSHOT)));
    assertThat(scenario.simulation.await(scenario.observer.get(TABLE, Scenario.KEY))).isPresent();
  }

  /** Returns the time of an event whose key expired before the snapshot. */
  @CanIgnoreReturnValue
  private long restoreIntoSlowCluster(Path directory, boolean allowsFutureSnapshot)
      throws IOException {
    BackupLocation location = createLocation(directory);
    TableOptions options = new TableOptions(LIFETIME.multipliedBy(10), LIFETIME);
    scenario.simulation.await(
        scenario.getAdmin().createTable(TABLE, List.of(toBytes("m")), options));
    long eventMillis = scenario.observerProcess.getWallClockMillis();
    scenario.save(createOldEvent(eventMillis));
    scenario.simulation.runFor(LIFETIME.multipliedBy(4));
    scenario.simulation.await(scenario.getAdmin().createSnapshot("backup", List.of(TABLE)));
    awaitJob(new BackupJob(connectToCluster(), location, "backup", 1 << 20));

    scenario = new Scenario(seed);
    List<Node> nodes = scenario.cluster.getNodes();
    scenario.simulation.runFor(ClockFaults.READING_LIFETIME);
    nodes.forEach(node -> node.getMachine().jumpWallClock(Duration.ofMinutes(3)));
    scenario.simulation.runFor(ClockFaults.READING_LIFETIME);
    awaitJob(createRestoreJob(directory).setAllowsFutureSnapshot(allowsFutureSnapshot));
    return eventMillis;
  }

  private static BackupLocation createLocation(Path directory) {
    return BackupLocation.newBuilder().setDirectory(directory.toString()).build();
  }

  private RestoreJob createRestoreJob(Path directory) throws IOException {
    BackupLocation location = createLocation(directory);
    try (BackupRepository repository = BackupRepository.open(location)) {
      return new RestoreJob(connectToCluster(), location, repository.readManifest("backup"));
    }
  }

  private void assertReplaysHaveNoEffect(long eventMillis, ErrorCode expectedCode) {
    var replay = scenario.client.write(createOldEvent(eventMillis));
    assertThat(scenario.awaitFailure(replay).getCode()).isEqualTo(expectedCode);
    assertThat(scenario.save(createNewEvent()).isDuplicate()).isTrue();
  }

  private static Increment createOldEvent(long eventMillis) {
    return new Increment(TABLE, toBytes("a"))
        .add("count", 1)
        .idempotencyKey(toBytes("old"), eventMillis);
  }

  /** Its range has no run, from which it could take the snapshot's time. */
  private static Increment createNewEvent() {
    return new Increment(TABLE, toBytes("z")).add("count", 1).idempotencyKey(toBytes("new"));
  }

  private void awaitJob(TransferJob job) {
    scenario.simulation.await(job.start(1, TIMEOUT, (completed, total) -> {}));
  }

  private ClusterCalls connectToCluster() {
    SimulatedProcess process = scenario.observerProcess;
    Address server = Address.parse(SimulatedCluster.getClientAddress(scenario.getOwner()));
    return new ClusterCalls(process, process.getNetwork(), List.of(server));
  }
}
