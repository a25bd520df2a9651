package io.rowshard.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Each of these rows exceeds the memory for the large rows of flushes. */
class LargeRowFlushTest {
  private final StoreFixture fixture =
      new StoreFixture(1, StoreFixture.createSmallConfig(64 << 10).build());
  private final List<RangeStore> stores = new ArrayList<>();

  LargeRowFlushTest() {
    for (int rangeId = 2; rangeId < 10; rangeId++) {
      fixture.store = fixture.simulation.await(fixture.open(rangeId, "", "", List.of()));
      stores.add(fixture.store);
      for (int index = 0; index < 100; index++) {
        fixture.apply(TestMutation.put("row", "c" + index, "value".repeat(30)));
      }
    }
  }

  private List<CompletableFuture<Void>> startFlushes() {
    return stores.stream().map(store -> store.flush(new byte[0])).toList();
  }

  @Test
  void rowsAreWrittenOneAtATime() {
    List<CompletableFuture<Void>> flushes = startFlushes();
    List<Integer> writerCounts = new ArrayList<>();

    fixture.simulation.runUntil(
        () -> {
          writerCounts.add(fixture.files.openWriterCount);
          return flushes.stream().allMatch(CompletableFuture::isDone);
        });

    // The next row may start while the previous run's footer is written.
    assertThat(Collections.max(writerCounts)).isBetween(1, 2);
    assertThat(fixture.get("row")).hasSize(100);
  }

  @Test
  void closedStoresReleaseTheirReservations() {
    List<CompletableFuture<Void>> flushes = startFlushes();
    fixture.simulation.runUntil(() -> fixture.files.openWriterCount > 0);

    stores.subList(0, stores.size() - 1).forEach(RangeStore::close);

    fixture.simulation.await(flushes.get(stores.size() - 1));
    fixture.closeAndAssertNoLeak();
  }
}
