package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createIncrement;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.TableOptions;
import io.rowshard.client.internal.admin.AsyncAdmin;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The standby's servers reach the primary, but its coordinators do not. */
@ForEachSeed
final class StandbyCoordinatorLinkScenarioTest extends MirrorScenario {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(5);

  private final AsyncAdmin east = primary.getAdmin();

  StandbyCoordinatorLinkScenarioTest(long seed) {
    super(seed);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void promotedStandbyHasNoColumnOutsideItsSchema(boolean hasEarlierRemoval) {
    simulation.await(replaceSchema(primary.cluster, east, List.of("removed", "value")));
    createStandby();
    if (hasEarlierRemoval) {
      simulation.await(replaceSchema(primary.cluster, east, List.of("value")));
      simulation.runFor(SETTLING_TIME);
    }
    blockCoordinators(cluster, primary.cluster);
    var unused = replaceSchema(primary.cluster, east, List.of("added", "removed", "value"));
    simulation.runFor(SETTLING_TIME);
    primary.save(new Put(TABLE, KEY).add("added", KEY));
    simulation.runFor(SETTLING_TIME);
    simulation.await(promoteStandby(/* force= */ true));

    assertThat(fetchPrefixes(cluster)).doesNotContain("added");
    assertThat(readStandby(KEY).orElseThrow().getValue("added")).isNull();
  }

  @Test
  void standbyReturnsNoExpiredCellBesideALaterWrite() {
    simulation.await(east.alterTable(TABLE, createOptions(Duration.ofHours(1))));
    createStandby();
    blockCoordinators(cluster, primary.cluster);
    var unused = east.alterTable(TABLE, createOptions(Duration.ofSeconds(30)));
    simulation.runFor(Duration.ofSeconds(35));
    primary.save(new Put(TABLE, KEY).add("later", KEY));
    assertThat(primary.readText("value")).isEmpty();
    simulation.runFor(SETTLING_TIME);

    assertThat(readStandby(KEY).orElseThrow().getColumns()).hasSize(1);
    primary.network.heal();
    awaitWatermark();
    Row row = readStandby(KEY).orElseThrow();
    assertThat(row.getValue("value")).isNull();
    assertThat(row.getValue("later")).isEqualTo(KEY);
  }

  /** The outage exceeds the stream's retention, so the standby copies its range again. */
  @Test
  void eventWhoseKeyACopyHasOmittedStaysRefused() {
    Duration retention = Duration.ofMinutes(2);
    simulation.await(
        east.alterTable(TABLE, TableOptions.DEFAULT.withIdempotencyKeyRetention(retention)));
    simulation.await(east.enableChangeStream(TABLE, Duration.ofMinutes(1)));
    createStandby();
    cluster.getNodes().forEach(Node::kill);
    Increment event =
        createIncrement(1).idempotencyKey(KEY, primary.observerProcess.getWallClockMillis());
    primary.save(event);
    primary.flushTable();
    simulation.runFor(retention.multipliedBy(2));
    primary.save(createPut("after the outage"));
    primary.flushTable();
    blockCoordinators(cluster, primary.cluster);
    cluster.getNodes().forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(readStandby(KEY).orElseThrow().getLong("count")).isEqualTo(1);
    cluster.getServers().forEach(server -> server.getMachine().cutPower());
    partitionSites();
    cluster.getServers().forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(10));
    simulation.await(promoteStandby(/* force= */ true));

    assertThat(primary.awaitFailure(cluster.addDefaultClient("west-writer").write(event)).getCode())
        .isEqualTo(ErrorCode.KEY_EXPIRED);
  }
}
