package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ExpiryPolicy;
import io.rowshard.client.Put;
import io.rowshard.client.StartPosition;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A standby's range after it has deleted expired runs to free its full cluster. */
class StandbyForcedExpiryScenarioTest extends StandbyScenario {
  private static final String REFUSAL = "while its cluster was full";

  StandbyForcedExpiryScenarioTest() {
    super(1);
    simulation.await(primary.getAdmin().alterTable(TABLE, createOptions(Duration.ofSeconds(30))));
    primary.save(createPut("first"));
    createStandby();
    simulation.await(admin.enableChangeStream(TABLE));
    simulation.await(admin.flushTable(TABLE));
    primary.save(new Put(TABLE, OTHER_KEY).add("value", KEY));
    awaitWatermark();
    simulation.await(admin.flushTable(TABLE));
    setCapacity(1000);
    simulation.runFor(Duration.ofSeconds(5));
    for (int count = 0; count < 7; count++) {
      primary.save(createPut("renewed"));
      simulation.runFor(Duration.ofSeconds(20));
    }
    partitionSites();
    setCapacity(1L << 30);
  }

  @Test
  void nextOwnerDoesNotReportARenewedRowAsAbsent() {
    restartServers();

    assertFailure(client.get(TABLE, KEY), REFUSAL);
  }

  @Test
  void partsOfASplitDoNotReportARenewedRowAsAbsent() {
    simulation.runFor(Duration.ofSeconds(20));
    simulation.await(admin.splitRange(TABLE, KEY));

    assertFailure(client.get(TABLE, KEY), REFUSAL);
    assertFailure(client.get(TABLE, OTHER_KEY), REFUSAL);
  }

  @Test
  void nextOwnerServesReadsWithoutItsPrimaryOnceTheRangeHasCaughtUp() {
    simulation.runFor(Duration.ofSeconds(20));
    simulation.await(primary.getAdmin().flushTable(TABLE));
    primary.network.heal();
    simulation.await(primary.getAdmin().alterTable(TABLE, createOptions(Duration.ofHours(1))));
    primary.save(createPut("current"));
    awaitWatermark();
    simulation.await(admin.flushTable(TABLE));
    simulation.runFor(Duration.ofSeconds(2));
    partitionSites();
    restartServers();

    assertThat(readStandbyValue()).isEqualTo("current");
  }

  @Test
  void snapshotIsRefused() {
    simulation.runFor(Duration.ofSeconds(20));

    assertFailure(admin.createSnapshot("snapshot", List.of(TABLE)), REFUSAL);
  }

  @Test
  void fullCopyWaits() {
    var cursor = simulation.await(client.getStreams().createCursor(TABLE, StartPosition.FULL_COPY));
    var reader = client.getStreams().createReader(ExpiryPolicy.FAIL);

    assertThat(simulation.await(reader.pollChanges(cursor, Duration.ofSeconds(20))).cursor())
        .isEqualTo(cursor);
  }

  private void setCapacity(long byteCount) {
    cluster.getServers().forEach(node -> node.getMachine().getDisk().setCapacityBytes(byteCount));
  }

  private void restartServers() {
    cluster.getServers().forEach(server -> server.getMachine().cutPower());
    cluster.getServers().forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(20));
  }
}
