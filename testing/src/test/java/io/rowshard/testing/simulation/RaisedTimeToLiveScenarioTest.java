package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.Put;
import io.rowshard.client.TableOptions;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A table is restored from a snapshot that closely follows a raise of its time to live. */
@ForEachSeed
final class RaisedTimeToLiveScenarioTest {
  private static final String SNAPSHOT = "snapshot";
  private static final String RESTORED = "restored";

  private final long seed;
  private Scenario scenario;
  private Simulation simulation;

  RaisedTimeToLiveScenarioTest(long seed) {
    this.seed = seed;
  }

  @Test
  void timestampedPutIsRefusedOrExpiresOnTime() {
    restoreTable(ClusterVersion.LATEST);

    // The source table refused this age too at the time of the snapshot.
    assertRefused(createPut(55_000));
    scenario.save(createPut(4_000));
    simulation.runFor(Duration.ofSeconds(54));
    assertThat(simulation.await(scenario.observer.get(RESTORED, KEY))).isPresent();
    simulation.runFor(Duration.ofSeconds(4));
    assertThat(simulation.await(scenario.observer.get(RESTORED, KEY))).isEmpty();
  }

  /** A server that accepted a refused put later would take its retry for a saved duplicate. */
  @Test
  void refusalStartsAtFinalizationAndOutlivesTheTimeToLive() {
    restoreTable(ClusterVersion.V1);
    Put put = createPut(55_000);
    scenario.save(put);

    scenario.finalizeUpgrade();
    assertRefused(put);
    simulation.await(scenario.getAdmin().alterTable(RESTORED, TableOptions.DEFAULT));
    assertRefused(put);
  }

  private void restoreTable(ClusterVersion version) {
    scenario = new Scenario(seed, version);
    simulation = scenario.simulation;
    AsyncAdmin admin = scenario.getAdmin();
    for (int seconds : List.of(5, 60)) {
      simulation.await(
          admin.alterTable(
              TABLE, TableOptions.DEFAULT.withTimeToLive(Duration.ofSeconds(seconds))));
    }
    simulation.await(admin.createSnapshot(SNAPSHOT, List.of(TABLE)));
    simulation.runFor(Duration.ofSeconds(60));
    simulation.await(admin.restoreSnapshot(SNAPSHOT, TABLE, RESTORED));
  }

  private void assertRefused(Put put) {
    assertThat(scenario.awaitFailure(scenario.client.write(put)).getCode())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  private Put createPut(long ageMillis) {
    return new Put(RESTORED, KEY)
        .add("value", KEY)
        .timestamp(scenario.observerProcess.getWallClockMillis() - ageMillis);
  }
}
