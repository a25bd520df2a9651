package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.backup.BackupJob;
import io.rowshard.backup.BackupRepository;
import io.rowshard.backup.ClusterCalls;
import io.rowshard.backup.RestoreJob;
import io.rowshard.backup.TransferJob;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.TableOptions;
import io.rowshard.protocol.proto.BackupLocation;
import io.rowshard.runtime.Address;
import io.rowshard.simulator.SimulatedProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    long eventMillis = restoreIntoSlowCluster(directory);
    scenario.save(createNewEvent());
    assertReplaysHaveNoEffect(eventMillis);

    List<Node> nodes = scenario.cluster.getNodes();
    nodes.forEach(Node::kill);
    nodes.forEach(Node::start);
    scenario.simulation.runFor(Duration.ofSeconds(10));
    scenario.save(Scenario.createPut("updates the client's estimate of the time"));
    assertReplaysHaveNoEffect(eventMillis);
  }

  @Test
  @ExpectedToFail(
      value = "Its event time is also that of events whose keys expired before the snapshot",
      withExceptions = AssertionError.class)
  void eventWithTheClusterTimeIsSaved(@TempDir Path directory) throws IOException {
    restoreIntoSlowCluster(directory);
    long nowMillis = scenario.observerProcess.getWallClockMillis();

    var write = scenario.client.write(createNewEvent().idempotencyKey(toBytes("new"), nowMillis));

    scenario.simulation.runUntil(write::isDone);
    assertThat(write).isCompleted();
  }

  /** Returns the time of an event whose key expired before the snapshot. */
  @CanIgnoreReturnValue
  private long restoreIntoSlowCluster(Path directory) throws IOException {
    BackupLocation location =
        BackupLocation.newBuilder().setDirectory(directory.toString()).build();
    BackupRepository repository = BackupRepository.open(location);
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
    awaitJob(new RestoreJob(connectToCluster(), location, repository.readManifest("backup")));
    return eventMillis;
  }

  private void assertReplaysHaveNoEffect(long eventMillis) {
    var replay = scenario.client.write(createOldEvent(eventMillis));
    assertThat(scenario.awaitFailure(replay).getCode()).isEqualTo(ErrorCode.KEY_EXPIRED);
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
