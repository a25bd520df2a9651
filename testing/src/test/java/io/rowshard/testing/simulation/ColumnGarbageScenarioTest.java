package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.OpenBugSteps.createKeys;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.Delete;
import io.rowshard.client.Put;
import io.rowshard.simulator.Simulation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An idle table takes less than twice its live size after some of its columns became garbage. */
@ForEachSeed
final class ColumnGarbageScenarioTest {
  private static final List<byte[]> KEYS = createKeys(100);
  private static final int STATE_BYTES = 1_000;

  private final Scenario scenario;
  private final Simulation simulation;
  private final OpenBugSteps steps;

  ColumnGarbageScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(3, ""), 256 << 20);
    simulation = scenario.simulation;
    steps = new OpenBugSteps(scenario);
  }

  @Test
  void overwrittenColumnIsRemovedIfEachPutAlsoAddsAColumn() {
    for (int version = 0; version < 8; version++) {
      String column = "event-" + version;
      steps.saveRows(KEYS, key -> createStatePut(key).add(column, new byte[8]));
      scenario.flushTable();
    }

    assertGarbageIsRemoved();
  }

  @Test
  void deletedLargeColumnIsRemovedBesideManySmallOnes() {
    List<byte[]> smallColumns = createKeys(40);
    steps.saveRows(
        KEYS,
        key -> {
          Put put = createStatePut(key).add("photo", steps.createRandomBytes(10 * STATE_BYTES));
          smallColumns.forEach(column -> put.add(column, new byte[1]));
          return put;
        });
    scenario.flushTable();
    steps.saveRows(KEYS, key -> new Delete(TABLE, key).add("photo"));
    scenario.flushTable();

    assertGarbageIsRemoved();
  }

  private Put createStatePut(byte[] key) {
    return new Put(TABLE, key).add("state", steps.createRandomBytes(STATE_BYTES));
  }

  /** The live columns other than {@code state} compress to a few bytes. */
  private void assertGarbageIsRemoved() {
    simulation.runFor(Duration.ofSeconds(210)); // A range is idle after 180 s.
    assertSoftly(
        softly ->
            softly.assertThat(steps.sumRunBytes()).isLessThan(2L * KEYS.size() * STATE_BYTES));
  }
}
