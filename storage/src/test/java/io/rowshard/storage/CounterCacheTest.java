package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.append;
import static io.rowshard.storage.TestMutation.decodeLong;
import static io.rowshard.storage.TestMutation.increment;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CounterCacheTest {
  private static final int COUNTER_COUNT = 1_000;
  private static final int CACHE_BYTES = 4 << 20;
  private static final int APPEND_ROW_BYTES = 40 << 10;

  private final StoreFixture fixture = new StoreFixture(1, StorageConfig.forMemory(CACHE_BYTES));

  @AfterEach
  void assertNoLeak() {
    fixture.closeAndAssertNoLeak();
  }

  private void incrementCounters() {
    for (int index = 0; index < COUNTER_COUNT; index++) {
      // The long column name makes this run too large for the merges of the append row's runs.
      fixture.apply(increment("counter" + index, "c".repeat(500), 1));
    }
  }

  @Test
  void copiesInReplacedRunsEvictNoCounter() {
    incrementCounters();
    fixture.apply(append("events", "c", "x".repeat(APPEND_ROW_BYTES)));
    for (int count = 0; count < 2 * CACHE_BYTES / APPEND_ROW_BYTES; count++) {
      fixture.flush();
      fixture.simulation.runFor(Duration.ofSeconds(3));
      fixture.apply(append("events", "c", "y"));
    }
    long readCount = fixture.getCount("run.reads");

    incrementCounters();

    assertThat(fixture.getCount("run.reads")).isEqualTo(readCount);
    assertThat(decodeLong(fixture.get("counter7").get("c".repeat(500)))).isEqualTo(2);
  }
}
