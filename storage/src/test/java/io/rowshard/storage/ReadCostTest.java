package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.deleteRow;
import static io.rowshard.storage.TestMutation.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.client.MutationType;
import io.rowshard.storage.StoreFixture.Page;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An expensive read takes few requests, and leaves the event loop. A read that is complete when the
 * call returns has done all its work in one step of the loop.
 */
class ReadCostTest {
  private static final int MUTATION_COUNT = 50_000;

  private final StoreFixture fixture = new StoreFixture(1, StorageConfig.forMemory(16 << 20));

  @AfterEach
  void assertNoLeak() {
    fixture.closeAndAssertNoLeak();
  }

  private void applyMutations(Function<String, TestMutation> createMutation) {
    for (int index = 0; index < MUTATION_COUNT; index++) {
      fixture.tryApply(createMutation.apply("key" + index).encode());
    }
  }

  private void writeLiveRow(boolean isFlushed) {
    fixture.apply(put("live", "c", "value"));
    if (isFlushed) {
      fixture.flush();
    }
  }

  private CompletableFuture<Page> scanOneRow() {
    return fixture.scanAsync("", "", 1, 128 << 10);
  }

  /** Scans twice, because only the first scan has to sort the memtable's keys. */
  private void assertOneRequestFindsLiveRow() {
    for (int scanCount = 0; scanCount < 2; scanCount++) {
      CompletableFuture<Page> page = scanOneRow();
      assertThat(page).isNotDone();
      assertThat(fixture.simulation.await(page).rows()).containsOnlyKeys("live");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scanSkipsDeletedRows(boolean isFlushed) {
    applyMutations(TestMutation::deleteRow);
    writeLiveRow(isFlushed);
    assertOneRequestFindsLiveRow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scanSkipsDeletedColumns(boolean isFlushed) {
    applyMutations(key -> put(key, "c", "value"));
    fixture.flush();
    applyMutations(
        key -> new TestMutation(MutationType.DELETE, key, new TreeMap<>(Map.of("c", "")), ""));
    writeLiveRow(isFlushed);
    assertOneRequestFindsLiveRow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scanSkipsExpiredRows(boolean isFlushed) {
    fixture.setExpiry(Duration.ofMinutes(10), Duration.ofMinutes(10));
    applyMutations(key -> put(key, "c", "value"));
    fixture.simulation.runFor(Duration.ofMinutes(6));
    writeLiveRow(isFlushed);
    fixture.simulation.runFor(Duration.ofMinutes(6));
    assertOneRequestFindsLiveRow();
  }

  @Test
  void scanOnBackgroundThreadSeesNoLaterWrite() {
    applyMutations(TestMutation::deleteRow);
    writeLiveRow(false);
    CompletableFuture<Page> page = scanOneRow();

    fixture.tryApply(put("key7", "c", "later").encode());
    fixture.tryApply(put("key7", "c", "even later").encode());
    fixture.tryApply(put("added", "c", "later").encode());
    fixture.tryApply(deleteRow("live").encode());
    fixture.store.close();

    assertThat(page).isNotDone();
    assertThat(fixture.simulation.await(page).rows())
        .isEqualTo(Map.of("live", Map.of("c", "value")));
  }

  @Test
  void scanSortsManyNewKeysOffTheEventLoop() {
    applyMutations(key -> put(key, "c", "value"));
    CompletableFuture<Page> sortingScan = scanOneRow();
    assertThat(sortingScan).isNotDone();
    fixture.simulation.await(sortingScan);

    writeLiveRow(false);

    assertThat(scanOneRow()).isCompleted();
  }

  @Test
  void getMergesWideMemtableRowOffTheEventLoop() {
    applyMutations(column -> put("wide", column, "value"));
    writeLiveRow(false);

    CompletableFuture<Integer> columnCount = fixture.getAsync("wide").thenApply(Map::size);
    fixture.tryApply(deleteRow("wide").encode());

    assertThat(columnCount).isNotDone();
    assertThat(fixture.getAsync("live")).isCompleted();
    assertThat(fixture.simulation.await(columnCount)).isEqualTo(MUTATION_COUNT);
  }
}
