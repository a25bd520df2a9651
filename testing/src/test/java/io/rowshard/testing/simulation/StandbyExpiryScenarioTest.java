package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createAppend;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.protocol.cluster.Manifests;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A standby hides a cell only if the primary had expired it at the standby's position. */
@ForEachSeed
class StandbyExpiryScenarioTest extends StandbyScenario {
  StandbyExpiryScenarioTest(long seed) {
    super(seed);
  }

  @Test
  void cellStaysVisibleWhileAProlongationIsNotMirrored() {
    createStandbyWithTimeToLive();
    partitionSites();
    prolongTimeToLive();
    simulation.runFor(Duration.ofSeconds(40));

    assertThat(readStandby(KEY)).isPresent();
    primary.network.heal();
    awaitWatermark();
    assertThat(readStandby(KEY)).isPresent();
  }

  /** The coordinators stay in contact, so the standby knows the primary's expiry time. */
  @Test
  void rowStaysVisibleWhileItsRenewalIsNotApplied() {
    createStandbyWithTimeToLive();
    primary.save(createAppend("a"));
    awaitWatermark();
    blockServers(cluster, primary.cluster);
    for (int count = 0; count < 8; count++) {
      simulation.runFor(Duration.ofSeconds(20));
      primary.save(createAppend("b"));
      simulation.await(admin.flushTable(TABLE));
      assertThat(readStandby(KEY).map(row -> row.getValue("list"))).contains(toBytes("a"));
    }
    primary.network.heal();
    awaitWatermark();

    assertThat(readStandby(KEY).orElseThrow().getValue("list")).isEqualTo(toBytes("abbbbbbbb"));
  }

  /** The new owner cannot know which cells its predecessor has hidden. */
  @Test
  void expiredCellDoesNotReturnAfterARestartDuringAnOutage() {
    createStandbyWithTimeToLive();
    simulation.runFor(Duration.ofSeconds(32));
    primary.save(new Put(TABLE, OTHER_KEY).add("value", KEY));
    awaitWatermark();
    assertThat(readStandby(KEY)).isEmpty();
    partitionSites();
    cluster.getNodes().forEach(node -> node.getMachine().cutPower());
    cluster.getNodes().forEach(Node::start);

    assertThat(readStandby(OTHER_KEY)).isPresent();
    assertThat(simulation.await(client.get(TABLE, KEY).exceptionally(failure -> Optional.empty())))
        .isEmpty();
    primary.network.heal();
    assertThat(readStandby(KEY)).isEmpty();
  }

  /** The standby's range covers two of the primary, and follows only that of {@code KEY}. */
  @Test
  void expiredCellIsNotReturnedBesideALaterOne() {
    createStandbyWithTimeToLive();
    Node stalled = primary.getOwner();
    simulation.await(primary.getAdmin().splitRange(TABLE, KEY));
    simulation.await(primary.startMove(primary.findOtherServer()));
    awaitWatermark();
    cluster
        .getServers()
        .forEach(server -> primary.network.block(server.getMachine(), stalled.getMachine()));
    simulation.runFor(Duration.ofSeconds(40));
    assertThat(readStandbyValue()).isEqualTo("expiring");
    primary.save(new Put(TABLE, KEY).add("later", KEY));
    simulation.runFor(Duration.ofSeconds(5));

    assertFailure(client.get(TABLE, KEY), "past its time to live");
    primary.save(new Put(TABLE, KEY).add("later", KEY));
    primary.network.heal();
    awaitWatermark();
    Row row = readStandby(KEY).orElseThrow();
    assertThat(row.getValue("value")).isNull();
    assertThat(row.getValue("later")).isEqualTo(KEY);
  }

  /** The primary keeps renewing the row, so the standby must not report it as absent. */
  @Test
  void fullStandbyDeletesExpiredRunsAndRefusesReadsUntilItHasCaughtUp() {
    createStandbyWithTimeToLive();
    primary.save(createAppend("a"));
    awaitWatermark();
    simulation.await(admin.flushTable(TABLE));
    primary.save(new Put(TABLE, OTHER_KEY).add("value", KEY));
    awaitWatermark();
    simulation.await(admin.flushTable(TABLE));
    setStandbyCapacity(1000);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(countStandbyRuns()).isEqualTo(2);
    assertThat(readStandby(KEY)).isPresent();
    for (int count = 0; count < 7; count++) {
      primary.save(createAppend("b"));
      simulation.runFor(Duration.ofSeconds(20));
    }

    assertThat(countStandbyRuns()).isEqualTo(1); // The newest run has the checkpoint.
    primary.save(createAppend("b"));
    assertFailure(client.get(TABLE, KEY), "while its cluster was full");
    setStandbyCapacity(1L << 30);
    primary.save(createPut("renewed"));
    simulation.runFor(Duration.ofSeconds(10));
    awaitWatermark();
    assertThat(readStandbyValue()).isEqualTo("renewed");
    assertThat(verifyStandby().differenceCount()).isZero();
  }

  private int countStandbyRuns() {
    return Manifests.listRunFiles(cluster.getMetadata().getRange(TABLE, KEY).getManifest()).size();
  }

  private void setStandbyCapacity(long byteCount) {
    cluster
        .getServers()
        .forEach(server -> server.getMachine().getDisk().setCapacityBytes(byteCount));
  }

  private void createStandbyWithTimeToLive() {
    simulation.await(primary.getAdmin().alterTable(TABLE, createOptions(Duration.ofSeconds(30))));
    primary.save(createPut("expiring"));
    createStandby();
  }

  /** The change takes effect in the primary, whether or not it can report that of the standby. */
  private void prolongTimeToLive() {
    var unused = primary.getAdmin().alterTable(TABLE, createOptions(Duration.ofHours(1)));
  }
}
