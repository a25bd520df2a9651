package io.rowshard.testing.simulation;

import static io.rowshard.testing.history.ViolationError.checkInvariant;
import static io.rowshard.testing.simulation.StandbySimulation.TABLE;
import static io.rowshard.testing.simulation.StandbySimulation.repeatCall;

import io.rowshard.client.Put;
import io.rowshard.client.TableOptions;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.simulator.Simulation;
import io.rowshard.testing.history.Choices;
import io.rowshard.testing.history.Violation.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * Overwrites rows, and shortens their lifetimes, in a primary that has just been rolled back. The
 * standby has later writes of those rows, so it must adopt none of this, also if it loses a run and
 * needs a new copy.
 */
final class RollbackCheck {
  private static final String COLUMN = "rolled back";

  private final Simulation simulation;
  private final Choices choices;
  private final Site primary;
  private final Site standby;
  private final List<ReplicatedRow> rows;

  /** The standby must have a write of each of {@code rows} that the primary has lost. */
  RollbackCheck(Choices choices, Site primary, Site standby, List<ReplicatedRow> rows) {
    simulation = primary.cluster.getSimulation();
    this.choices = choices;
    this.primary = primary;
    this.standby = standby;
    this.rows = rows;
  }

  void overwriteRows() {
    // The site's other clients have a map from the lost future.
    ClientCore client = primary.cluster.addDefaultClient(primary + "-later-client");
    for (ReplicatedRow row : rows) {
      repeatCall(primary, () -> client.write(new Put(TABLE, row.key).add(COLUMN, row.key)));
    }
    // The command cannot succeed, but takes effect in the primary.
    var unused =
        client
            .getAdmin()
            .alterTable(TABLE, new TableOptions(Duration.ofSeconds(1), Duration.ofSeconds(1)));
    simulation.runFor(choices.chooseDuration(100, 5_000));
  }

  /** Ends the replication, because a range that cannot be copied serves no read. */
  void verifyRowsAfterLoss() {
    AsyncAdmin admin = standby.administrator.getAdmin();
    repeatCall(standby, () -> admin.flushTable(TABLE));
    simulation.runFor(Duration.ofSeconds(2));
    byte[] key = choices.chooseElement(rows).key;
    List<FileInfo> runs =
        Manifests.listRunFiles(standby.cluster.getMetadata().getRange(TABLE, key).getManifest());
    FileInfo run = runs.get(runs.size() - 1);
    // The status relies on a process to keep the replicas that it has confirmed.
    for (Node server : standby.cluster.getServers()) {
      server.getMachine().cutPower();
      ReplicaFiles.deleteReplicas(server.getMachine(), Set.of(run.getFileId()));
      server.start();
    }
    simulation.runFor(Duration.ofSeconds(5));
    repeatCall(standby, () -> admin.findDataLoss().thenCompose(admin::acceptDataLoss));
    simulation.runFor(Duration.ofSeconds(15));
    repeatCall(standby, () -> admin.getReplications().deleteReplication(TABLE, /* force= */ true));
    for (ReplicatedRow row : rows) {
      checkInvariant(
          repeatCall(standby, () -> standby.client.get(TABLE, row.key))
              .map(found -> found.getValue(COLUMN))
              .isEmpty(),
          Kind.WRONG_REPLICA,
          "site=%s has copied %s from a primary that was rolled back",
          standby,
          row);
    }
    standby.cluster.getCounts().increment("standby.losses_after_rollback");
  }
}
