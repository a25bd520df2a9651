package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.put;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cell with a future timestamp keeps its run, and all later ones, from being dropped. */
class DeferredExpiryTest {
  private final StorageConfig config = StorageConfig.forMemory(1 << 20);
  private final StoreFixture fixture = new StoreFixture(1, config);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runCountStaysBounded(boolean hasFutureCellInEachRun) {
    fixture.setExpiry(Duration.ofSeconds(1), Duration.ofSeconds(1));
    long futureMillis = fixture.process.getWallClockMillis() + Duration.ofHours(20).toMillis();
    Set<String> expectedKeys = new TreeSet<>(Set.of("kept"));
    // All later runs together are small beside this row.
    fixture.apply(put("kept", "c", futureMillis, "v".repeat(200_000)));
    fixture.apply(put("deleted", "c", futureMillis, "future"));
    fixture.apply(put("overwritten", "c", futureMillis, "future"));
    fixture.flush();
    fixture.apply(TestMutation.deleteRow("deleted"));
    fixture.apply(put("overwritten", "c", "present"));

    for (int index = 0; index < 200; index++) {
      fixture.apply(put("present" + index, "c", "present"));
      if (hasFutureCellInEachRun) {
        fixture.apply(put("future" + index, "c", futureMillis, "future"));
        expectedKeys.add("future" + index);
      }
      fixture.flush();
      fixture.simulation.runFor(Duration.ofSeconds(3));
      fixture.compact();
      assertThat(fixture.store.getRuns().size()).isLessThanOrEqualTo(config.maxFanIn() + 2);
    }

    assertThat(fixture.scanAll()).containsOnlyKeys(expectedKeys);
    fixture.closeAndAssertNoLeak();
  }
}
