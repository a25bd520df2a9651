package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Delete;
import io.rowshard.client.PurgeResult;
import io.rowshard.client.Put;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.testing.history.SecretSearch;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Purges while the roles of two clusters change. Durations are virtual. */
@ForEachSeed
class StandbyPurgeScenarioTest extends MirrorScenario {
  private final AsyncAdmin east = primary.getAdmin();

  StandbyPurgeScenarioTest(long seed) {
    super(seed);
    primary.save(new Put(TABLE, OTHER_KEY).add("value", SecretSearch.createSecret(1)));
    createStandby();
    simulation.await(admin.flushTable(TABLE));
  }

  @Test
  void purgeFailsOnceItsPrimaryIsFenced() {
    partitionSites();
    startPurge(primary.client);
    CompletableFuture<PurgeResult> purge = finishPurge(east);
    simulation.runFor(Duration.ofSeconds(8));
    simulation.await(promoteStandby(/* force= */ true));
    primary.network.heal();

    assertFailure(purge, "is fenced, because it was replaced by the primary at west-server-");
  }

  @Test
  void resumedPurgeCoversTheFormerPrimaryAfterASwitchover() {
    simulation.await(east.createSnapshot("east", List.of(TABLE)));
    simulation.await(admin.createSnapshot("west", List.of(TABLE)));
    startPurge(primary.client);
    assertFailure(finishPurge(east), "the snapshots [east]");
    simulation.await(promoteStandby(/* force= */ false));
    simulation.await(admin.deleteSnapshot("west"));

    assertFailure(finishPurge(admin), "in the standby's cluster, the snapshots [east]");
    simulation.await(east.deleteSnapshot("east"));
    assertPurgeSucceeds(admin);
  }

  @Test
  void resumedPurgeCoversAStandbyThatHasRejoinedSinceItsStart() {
    simulation.await(promoteStandby(/* force= */ true));
    startPurge(client);
    assertFailure(finishPurge(admin), "the standby has not purged");
    String snapshot = simulation.await(east.getReplications().rejoinReplication(TABLE));
    awaitWatermark();

    assertFailure(finishPurge(admin), snapshot);
    simulation.await(east.deleteSnapshot(snapshot));
    assertPurgeSucceeds(admin);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeIsIncompleteIfItsReplicationHasEnded(boolean isStandbyDropped) {
    blockServers(cluster, primary.cluster);
    startPurge(primary.client);
    CompletableFuture<PurgeResult> purge = finishPurge(east);
    simulation.await(
        isStandbyDropped
            ? admin.dropTable(TABLE)
            : east.getReplications().deleteReplication(TABLE, /* force= */ false));

    assertFailure(purge, "its replication has ended");
    assertFailure(finishPurge(east), "the cluster at west-server-");
    simulation.await(east.startPurge(TABLE));
    simulation.await(finishPurge(east));
    assertThat(primary.cluster.findSecrets().values()).isEmpty();
  }

  /** The lost history has higher positions, and with a purge also a higher purge version. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeOfARolledBackPrimaryDoesNotCountTheLostHistory(boolean hasLostPurge) {
    Runnable rollback = primary.cluster.prepareRollback();
    List<byte[]> splitKeys =
        IntStream.range(0, 100).mapToObj(index -> toBytes("k" + index)).toList();
    simulation.await(east.createTable("other", splitKeys));
    if (hasLostPurge) {
      simulation.await(east.startPurge(TABLE));
      simulation.await(finishPurge(east));
    }
    awaitWatermark();
    rollback.run();
    ClientCore restarted = primary.addClient("restarted", Scenario.DELIVERY_TIMEOUT);
    startPurge(restarted);

    assertFailure(finishPurge(restarted.getAdmin()), "rolled back");
    assertThat(readStandby(OTHER_KEY)).isPresent();
  }

  @Test
  void purgeNamesTheServersOfTheStandbyThatItCannotSweep() {
    Node stopped = cluster.getServers().get(3);
    String address = SimulatedCluster.getClientAddress(stopped);
    stopped.getMachine().cutPower();
    simulation.runFor(Duration.ofSeconds(10));
    startPurge(primary.client);

    assertFailure(
        finishPurge(east), "in the standby's cluster, the unreachable servers [" + address);
    simulation.await(admin.declareReplicasLost(address));
    assertThat(simulation.await(finishPurge(east)).removedServers()).containsExactly(address);
  }

  private void startPurge(ClientCore caller) {
    simulation.await(caller.write(new Delete(TABLE, OTHER_KEY)));
    simulation.await(caller.getAdmin().startPurge(TABLE));
  }

  private static CompletableFuture<PurgeResult> finishPurge(AsyncAdmin caller) {
    return caller.finishPurge(TABLE, progress -> {});
  }

  private void assertPurgeSucceeds(AsyncAdmin caller) {
    simulation.await(finishPurge(caller));
    assertThat(cluster.findSecrets().values()).isEmpty();
    assertThat(primary.cluster.findSecrets().values()).isEmpty();
  }
}
