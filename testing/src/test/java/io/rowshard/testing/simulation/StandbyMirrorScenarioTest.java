package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Delete;
import io.rowshard.client.Put;
import io.rowshard.client.TableOptions;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.client.internal.admin.AsyncReplications;
import io.rowshard.protocol.proto.Replication;
import io.rowshard.protocol.proto.TableInfo;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The options, grants, schema and addresses that two clusters exchange. Durations are virtual. */
@ForEachSeed
class StandbyMirrorScenarioTest extends MirrorScenario {
  private static final String INCOMPLETE = "has taken effect in this cluster, but is incomplete";

  private final AsyncAdmin east = primary.getAdmin();

  StandbyMirrorScenarioTest(long seed) {
    super(seed);
  }

  @Test
  void revocationReturnsOnlyOnceTheStandbyEnforcesIt() {
    simulation.await(east.grant(TABLE, WORKER, READ));
    createStandby();
    partitionSites();
    assertFailure(east.revoke(TABLE, WORKER, READ), INCOMPLETE);
    assertThat(fetchTable(primary.cluster).getOptions().getReadersList()).isEmpty();
    primary.network.heal();
    simulation.await(east.revoke(TABLE, WORKER, READ));

    assertThat(fetchTable(cluster).getOptions().getReadersList()).isEmpty();
  }

  @Test
  void onlyARevocationWaitsForAReplacedPrimary() {
    simulation.await(east.grant(TABLE, WORKER, READ));
    createStandby();
    partitionSites();
    simulation.await(promoteStandby(/* force= */ true));
    simulation.await(admin.grant(TABLE, "successor", READ));
    simulation.await(admin.alterTable(TABLE, createOptions(Duration.ofHours(1))));
    assertFailure(admin.revoke(TABLE, WORKER, READ), "the former primary may still serve reads");
    primary.network.heal();
    simulation.await(admin.revoke(TABLE, WORKER, READ));

    assertThat(fetchTable(primary.cluster).getOptions().getReadersList()).isEmpty();
    assertThat(fetchTable(primary.cluster).getOptions().getTimeToLiveMillis()).isZero();
  }

  @Test
  void waitAndVerificationFailWhileTheStandbyHasOutdatedOptions() {
    simulation.await(east.alterTable(TABLE, createOptions(Duration.ofHours(1))));
    createStandby();
    blockCoordinators(cluster, primary.cluster);
    var unused = east.alterTable(TABLE, TableOptions.DEFAULT);
    simulation.runFor(Duration.ofMillis(100));
    primary.save(createPut("checkpointed"));
    AsyncReplications writer = primary.client.getAdmin().getReplications();

    assertFailure(writer.waitUntilStandbyApplied(TABLE), "does not answer");
    assertThat(readStandbyValue()).isEqualTo("checkpointed");
    assertFailure(admin.getReplications().verifyReplication(TABLE), "options, grants and schema");
    primary.network.heal();
    simulation.await(writer.waitUntilStandbyApplied(TABLE));
    assertThat(fetchTable(cluster).getOptions().getTimeToLiveMillis()).isZero();
    assertThat(verifyStandby().differenceCount()).isZero();
  }

  @Test
  void firstWaitConfirmsNoWriteToATableThatARejoinHasDropped() {
    createStandby();
    partitionSites();
    primary.save(createPut("unreplicated"));
    simulation.await(promoteStandby(/* force= */ true));
    primary.network.heal();
    simulation.runFor(Duration.ofSeconds(10));
    simulation.await(east.getReplications().rejoinReplication(TABLE));
    simulation.runFor(Duration.ofSeconds(10));
    simulation.await(east.getReplications().promoteStandby(TABLE, /* force= */ false));
    primary.save(new Put(TABLE, OTHER_KEY).add("value", KEY));

    assertFailure(
        primary.client.getAdmin().getReplications().waitUntilStandbyApplied(TABLE),
        "has been replaced");
  }

  /**
   * While the link is cut, the new history passes the positions and map versions of the lost one.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyAdoptsNothingFromARolledBackPrimary(boolean isLinkCut) {
    simulation.await(east.alterTable(TABLE, createOptions(Duration.ofMinutes(10))));
    simulation.await(east.grant(TABLE, WORKER, READ));
    createStandby();
    Runnable rollback = primary.cluster.prepareRollback();
    simulation.await(east.alterTable(TABLE, TableOptions.DEFAULT));
    simulation.await(east.revoke(TABLE, WORKER, READ));
    awaitWatermark();
    TableInfo expected = fetchTable(cluster);
    if (isLinkCut) {
      partitionSites();
    }
    rollback.run();
    simulation.runFor(Duration.ofMinutes(2));
    primary.network.heal();
    ClientCore restarted = primary.addClient("restarted", Scenario.DELIVERY_TIMEOUT);
    simulation.await(restarted.write(createPut("new history")));

    assertFailure(restarted.getAdmin().grant(TABLE, "other", READ), "rolled back");
    assertThat(getStatus().problem().orElseThrow()).contains("rolled back");
    simulation.await(promoteStandby(/* force= */ true));
    assertThat(fetchTable(cluster).getOptions()).isEqualTo(expected.getOptions());
    assertThat(readStandbyValue()).isEqualTo("first");
  }

  /** The coordinator and one range have stalled before the copy of the disks. */
  @Test
  void rollbackThatOnlyOneRangeRevealsStopsTheMirror() {
    createStandby();
    Node stalled = primary.getOwner();
    simulation.await(east.splitRange(TABLE, KEY));
    simulation.await(primary.startMove(primary.findOtherServer()));
    simulation.runFor(Duration.ofSeconds(5));
    simulation.await(admin.splitRange(TABLE, KEY));
    blockCoordinators(cluster, primary.cluster);
    cluster
        .getServers()
        .forEach(server -> primary.network.block(server.getMachine(), stalled.getMachine()));
    simulation.runFor(Duration.ofSeconds(5));
    Runnable rollback = primary.cluster.prepareRollback();
    simulation.runFor(Duration.ofSeconds(3));
    primary.save(createPut("lost by the primary"));
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(readStandbyValue()).isEqualTo("lost by the primary");
    rollback.run();
    simulation.runFor(Duration.ofSeconds(20));
    AsyncAdmin restarted = primary.addClient("restarted", Scenario.DELIVERY_TIMEOUT).getAdmin();
    CompletableFuture<Void> change =
        restarted.alterTable(TABLE, createOptions(Duration.ofSeconds(1)));
    primary.network.heal();

    assertFailure(change, "rolled back");
    assertThat(fetchTable(cluster).getOptions().getTimeToLiveMillis()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyKeepsAColumnPrefixUntilItHasItsDeletes(boolean isPromoted) {
    simulation.await(replaceSchema(primary.cluster, east, List.of("other", "value")));
    createStandby();
    blockServers(cluster, primary.cluster);
    primary.save(new Delete(TABLE, KEY).add("value"));
    simulation.await(replaceSchema(primary.cluster, east, List.of("other")));
    simulation.await(east.grant(TABLE, WORKER, READ));
    simulation.runFor(Duration.ofSeconds(3));
    if (isPromoted) {
      simulation.await(promoteStandby(/* force= */ true));
    } else {
      primary.network.heal();
      awaitWatermark();
    }

    assertThat(readStandby(KEY).isPresent()).isEqualTo(isPromoted);
    assertThat(fetchPrefixes(cluster).contains("value")).isEqualTo(isPromoted);
  }

  @Test
  void replicationSurvivesTheLossOfTheRackWithTheOldestServers() {
    List<Node> replaced = List.copyOf(cluster.getServers());
    List<Node> rack = addServers("a", 8);
    addServers("b", 3);
    addServers("c", 3);
    decommissionServers(replaced);
    simulation.runFor(Duration.ofSeconds(30));
    simulation.await(admin.waitUntilReplicated());
    createStandby();
    rack.forEach(server -> server.getMachine().cutPower());
    simulation.runFor(Duration.ofSeconds(15));
    simulation.await(admin.listTables()); // The client learns which servers are left.
    simulation.await(promoteStandby(/* force= */ true));
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(fetchTable(primary.cluster).getReplication().getRole())
        .isEqualTo(Replication.Role.FENCED);
  }

  @Test
  void primaryLearnsNewAddressesFromTheCallsOfItsStandby() {
    createStandby();
    List<Node> replaced = List.copyOf(cluster.getServers());
    blockCoordinators(primary.cluster, cluster);
    List<Node> added = addServers("", 3);
    decommissionServers(replaced);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(
            simulation.await(east.getReplications().getStatus(TABLE)).orElseThrow().peerAddresses())
        .containsExactlyInAnyOrderElementsOf(
            added.stream().map(SimulatedCluster::getClientAddress).toList());
    simulation.await(east.getReplications().waitUntilStandbyApplied(TABLE));
  }

  private void decommissionServers(List<Node> servers) {
    for (Node server : servers) {
      simulation.await(
          admin.decommissionServer(SimulatedCluster.getClientAddress(server)),
          Duration.ofMinutes(5));
    }
  }

  private List<Node> addServers(String rack, int count) {
    List<Node> servers =
        IntStream.range(0, count).mapToObj(index -> cluster.addServer(rack)).toList();
    simulation.runUntil(() -> servers.stream().allMatch(cluster::isReady));
    return servers;
  }
}
