package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createAppend;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Put;
import io.rowshard.client.TableOptions;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A standby's cursor through copies, accepted losses and merges. */
@ForEachSeed
class StandbyCursorScenarioTest extends StandbyScenario {
  StandbyCursorScenarioTest(long seed) {
    super(
        new Scenario(
            seed,
            Collections.nCopies(5, ""),
            server -> server.splitRowsPerSecond(8).mergeIdleMillis(60_000),
            /* isBalancing= */ true));
  }

  /**
   * The standby's coordinator is cut off, so only the primary's servers can detect the rollback.
   */
  @Test
  void copyAfterALossKeepsTheRowsThatARolledBackPrimaryLacks() {
    createStandby();
    Runnable rollback = primary.cluster.prepareRollback();
    simulation.runFor(Duration.ofSeconds(5));
    primary.save(createIncrement(1).idempotencyKey(KEY));
    awaitWatermark();
    simulation.await(admin.flushTable(TABLE));
    primary.save(new Put(TABLE, OTHER_KEY).add("value", KEY));
    awaitWatermark();
    for (Node coordinator : cluster.getCoordinators()) {
      primary
          .cluster
          .getNodes()
          .forEach(peer -> primary.network.block(coordinator.getMachine(), peer.getMachine()));
    }
    rollback.run();
    loseNewestRun(cluster, admin, KEY);
    simulation.runFor(Duration.ofSeconds(30));
    simulation.await(admin.getReplications().deleteReplication(TABLE, /* force= */ true));

    assertThat(readStandby(KEY).orElseThrow().getValue("count")).isNotNull();
    assertThat(readStandby(KEY).orElseThrow().getLong("count")).isEqualTo(1);
  }

  @Test
  void snapshotWaitsUntilTheCopyIsComplete() {
    blockServers(cluster, primary.cluster);
    simulation.await(admin.getReplications().createReplication(TABLE, getAddress(primary.cluster)));
    assertFailure(admin.createSnapshot("early", List.of(TABLE)), "is being copied");
    primary.network.heal();
    awaitWatermark();
    simulation.await(admin.createSnapshot("late", List.of(TABLE)));
    simulation.await(admin.restoreSnapshot("late", TABLE, "restored"));

    assertThat(simulation.await(client.get("restored", KEY))).isPresent();
  }

  /** The lower range has had an accepted loss, so the cursors have different loss numbers. */
  @Test
  void mergeOnAFormerPrimaryAppliesEachChangeOnce() {
    simulation.await(
        primary
            .getAdmin()
            .alterTable(TABLE, new TableOptions(Duration.ZERO, Duration.ofSeconds(1))));
    Put lowerPut = new Put(TABLE, OTHER_KEY).add("value", KEY);
    primary.splitByLoad(lowerPut);
    primary.save(lowerPut);
    loseNewestRun(primary.cluster, primary.getAdmin(), OTHER_KEY);
    simulation.await(
        primary.getAdmin().finishRepair(simulation.await(primary.getAdmin().listPendingRepairs())));
    simulation.runFor(Duration.ofSeconds(2));
    simulation.await(primary.getAdmin().enableChangeStream(TABLE, Duration.ofSeconds(1)));
    createStandby();
    simulation.await(admin.enableChangeStream(TABLE, Duration.ofHours(1)));
    primary.save(createAppend("a"));
    simulation.await(promoteStandby(/* force= */ false));
    simulation.await(client.write(lowerPut));
    simulation.await(client.write(createAppend("b")));
    simulation.await(admin.getReplications().waitUntilStandbyApplied(TABLE));
    primary.flushTable();
    assertThat(primary.cluster.getMetadata().getRanges()).hasSize(2);
    simulation.runUntil(
        () -> primary.cluster.getMetadata().getRanges().size() == 1, Duration.ofMinutes(10));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(primary.readText("list")).isEqualTo("ab");
    assertThat(
            simulation
                .await(primary.getAdmin().getReplications().verifyReplication(TABLE))
                .differenceCount())
        .isZero();
  }
}
