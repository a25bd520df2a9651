package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rowshard.backup.BackupJob;
import io.rowshard.backup.BackupRepository;
import io.rowshard.backup.ClusterCalls;
import io.rowshard.backup.RestoreJob;
import io.rowshard.backup.TransferJob;
import io.rowshard.client.TableOptions;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.proto.BackupLocation;
import io.rowshard.protocol.proto.BackupManifest;
import io.rowshard.protocol.proto.ExpiryPause;
import io.rowshard.runtime.Address;
import io.rowshard.simulator.SimulatedProcess;
import io.rowshard.simulator.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Purges in a cluster with a table whose restore did not record its source. */
@ForEachSeed
final class UnknownOriginScenarioTest {
  private static final String COPY = "copy";
  private static final String OTHER = "other";

  private final Scenario scenario;
  private final Simulation simulation;
  private final AsyncAdmin admin;

  UnknownOriginScenarioTest(long seed) {
    scenario = new Scenario(seed, ClusterVersion.V1);
    simulation = scenario.simulation;
    admin = scenario.getAdmin();
  }

  /** The restored snapshot is deleted, so no stored record relates the copy to its source. */
  @BeforeEach
  void restoreWithoutOrigin(@TempDir Path directory) throws IOException {
    BackupLocation location =
        BackupLocation.newBuilder().setDirectory(directory.toString()).build();
    createSnapshot("restored", TABLE);
    try (BackupRepository repository = BackupRepository.open(location)) {
      awaitJob(new BackupJob(connectToCluster(), location, "restored", 1 << 20));
      BackupManifest.Builder manifest = repository.readManifest("restored").toBuilder();
      manifest
          .getTablesBuilder(0)
          .setName(COPY)
          .addExpiryPauses(0, ExpiryPause.newBuilder().setStartMillis(100).setEndMillis(200));
      awaitJob(new RestoreJob(connectToCluster(), location, manifest.build()));
    }
    simulation.await(admin.deleteSnapshot("restored"));
    simulation.await(admin.createTable(OTHER, List.of(), TableOptions.DEFAULT));
  }

  @Test
  void purgeNamesAllSnapshotsUntilTheOriginIsDeclared() {
    createSnapshot("of-other", OTHER);
    createSnapshot("of-source", TABLE);
    assertPurgeFails(COPY, "[of-other, of-source]", "[copy]", "--origin NAME");

    assertThatThrownBy(() -> declareOrigin(COPY, TABLE)).hasMessageContaining("upgrade finalize");
    scenario.finalizeUpgrade();
    declareOrigin(COPY, OTHER);
    assertPurgeFails(COPY, "[of-other]");
    declareOrigin(COPY, TABLE);
    assertPurgeFails(COPY, "[of-source]");

    simulation.await(admin.deleteSnapshot("of-source"));
    purgeTable(COPY);
  }

  @Test
  void originOfADroppedTablesSnapshotCanBeDeclared() {
    createSnapshot("of-copy", COPY);
    simulation.await(admin.dropTable(COPY));
    assertPurgeFails(OTHER, "[of-copy]", "[copy]");

    scenario.finalizeUpgrade();
    declareOrigin(COPY, TABLE);

    purgeTable(OTHER);
    assertPurgeFails(TABLE, "[of-copy]");
  }

  @Test
  void purgeOfTheDroppedTableNamesTheEarlierSnapshots() {
    createSnapshot("of-source", TABLE);
    simulation.await(admin.dropTable(COPY));

    assertPurgeFails(COPY, "[of-source]");
  }

  @Test
  void purgeOfTheDroppedTableNamesLaterSnapshotsAlsoAfterItsRecordIsPruned() {
    simulation.await(admin.dropTable(COPY));
    createSnapshot("later", TABLE);
    assertPurgeFails(COPY, "[later]");

    for (int index = 0; index < 20; index++) {
      simulation.await(admin.dropTable(OTHER));
      simulation.await(admin.createTable(OTHER, List.of(), TableOptions.DEFAULT));
    }
    assertPurgeFails(COPY, "[later]");

    simulation.await(admin.deleteSnapshot("later"));
    purgeTable(TABLE);
    createSnapshot("purged", TABLE);
    purgeTable(COPY);
  }

  @Test
  void recordedOriginCannotBeChanged() {
    scenario.finalizeUpgrade();

    assertThatThrownBy(() -> declareOrigin(OTHER, TABLE))
        .hasMessageContaining("is recorded as 'other'");
    assertThatThrownBy(() -> declareOrigin("absent", TABLE)).hasMessageContaining("not exist");
  }

  private void createSnapshot(String snapshot, String table) {
    simulation.await(admin.createSnapshot(snapshot, List.of(table)));
  }

  private void declareOrigin(String table, String origin) {
    simulation.await(admin.declareTableOrigin(table, origin));
  }

  private void purgeTable(String table) {
    simulation.await(admin.startPurge(table));
    simulation.await(admin.finishPurge(table, progress -> {}));
  }

  private void assertPurgeFails(String table, String... expectedTexts) {
    assertThatThrownBy(() -> purgeTable(table)).hasMessageContainingAll(expectedTexts);
  }

  private void awaitJob(TransferJob job) {
    simulation.await(job.start(1, Duration.ofMinutes(2), (completed, total) -> {}));
  }

  private ClusterCalls connectToCluster() {
    SimulatedProcess process = scenario.observerProcess;
    Address server = Address.parse(SimulatedCluster.getClientAddress(scenario.getOwner()));
    return new ClusterCalls(process, process.getNetwork(), List.of(server));
  }
}
