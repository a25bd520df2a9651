package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.TableOptions;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A table is restored from a snapshot that closely follows a raise of its time to live. */
@ForEachSeed
final class RaisedTimeToLiveScenarioTest {
  private static final String SNAPSHOT = "snapshot";
  private static final String RESTORED = "restored";

  private final Scenario scenario;
  private final Simulation simulation;

  RaisedTimeToLiveScenarioTest(long seed) {
    scenario = new Scenario(seed);
    simulation = scenario.simulation;
  }

  @Test
  @ExpectedToFail(
      value = "A cell's expiry timestamp is never below the table's expired_before_millis",
      withExceptions = MultipleFailuresError.class)
  void timestampedPutExpiresOnTime() {
    AsyncAdmin admin = scenario.getAdmin();
    for (int seconds : List.of(5, 60)) {
      simulation.await(
          admin.alterTable(
              TABLE, TableOptions.DEFAULT.withTimeToLive(Duration.ofSeconds(seconds))));
    }
    simulation.await(admin.createSnapshot(SNAPSHOT, List.of(TABLE)));
    simulation.runFor(Duration.ofSeconds(60));
    simulation.await(admin.restoreSnapshot(SNAPSHOT, TABLE, RESTORED));
    long timestampMillis = scenario.observerProcess.getWallClockMillis() - 55_000;
    scenario.save(new Put(RESTORED, KEY).add("value", KEY).timestamp(timestampMillis));

    simulation.runFor(Duration.ofSeconds(15));

    Optional<Row> row = simulation.await(scenario.observer.get(RESTORED, KEY));
    assertSoftly(softly -> softly.assertThat(row).as("the row 10 s after its expiry").isEmpty());
  }
}
