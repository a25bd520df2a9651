package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.rowshard.client.Put;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A standby's range after it has deleted expired runs to free its full cluster. */
class StandbyForcedExpiryScenarioTest extends StandbyScenario {
  StandbyForcedExpiryScenarioTest() {
    super(1);
  }

  @Test
  @ExpectedToFail(
      value = "The next owner does not know that the range has expired cells without confirmation",
      withExceptions = MultipleFailuresError.class)
  void nextOwnerDoesNotReportARenewedRowAsAbsent() {
    simulation.await(primary.getAdmin().alterTable(TABLE, createOptions(Duration.ofSeconds(30))));
    primary.save(createPut("first"));
    createStandby();
    simulation.await(admin.flushTable(TABLE));
    primary.save(new Put(TABLE, OTHER_KEY).add("value", KEY));
    awaitWatermark();
    simulation.await(admin.flushTable(TABLE));
    cluster.getServers().forEach(server -> server.getMachine().getDisk().setCapacityBytes(1000));
    simulation.runFor(Duration.ofSeconds(5));
    for (int count = 0; count < 7; count++) {
      primary.save(createPut("renewed"));
      simulation.runFor(Duration.ofSeconds(20));
    }
    partitionSites();
    for (Node server : cluster.getServers()) {
      server.getMachine().cutPower();
      server.getMachine().getDisk().setCapacityBytes(1L << 30);
    }
    cluster.getServers().forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(20));

    boolean isAbsent =
        simulation.await(
            client.get(TABLE, KEY).thenApply(Optional::isEmpty).exceptionally(failure -> false));
    assertAll(() -> assertThat(isAbsent).isFalse());
  }
}
