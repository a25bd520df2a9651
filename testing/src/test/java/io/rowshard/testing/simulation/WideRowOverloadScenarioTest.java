package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.KEY;
import static io.rowshard.testing.simulation.Scenario.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.storage.StorageConfig;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The server has memory for one read of a row of 24 pages. Durations are virtual. */
@ForEachSeed
final class WideRowOverloadScenarioTest {
  private static final int COLUMN_COUNT = 24;
  private static final int PAGE_BYTES = 64;

  private final Scenario scenario;
  private final ClientCore client;

  WideRowOverloadScenarioTest(long seed) {
    StorageConfig storage =
        StorageConfig.builder(1 << 20)
            .blockBytes(PAGE_BYTES)
            .rowPageBytes(PAGE_BYTES)
            .pagedReadBytes(1 << 10)
            .build();
    scenario =
        new Scenario(
            seed,
            Collections.nCopies(4, ""),
            server -> server.memoryBytes(256 << 20).storage(storage));
    Put put = new Put(TABLE, KEY).add("value", new byte[PAGE_BYTES]);
    for (int column = 1; column < COLUMN_COUNT; column++) {
      put.add("c" + column, new byte[PAGE_BYTES]);
    }
    scenario.save(put);
    scenario.network.setLatency(Duration.ofMillis(1), Duration.ofMillis(2));
    client = scenario.addClient("reader", Duration.ofSeconds(2));
  }

  /** One read alone takes about 150 ms. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void burstFinishesWithinItsTimeout(boolean isFlushed) {
    if (isFlushed) {
      scenario.flushTable();
    }
    Row expected = scenario.readRow();
    assertThat(scenario.getCount("storage.continued.pages")).isEqualTo(COLUMN_COUNT - 1);

    List<CompletableFuture<Optional<Row>>> gets =
        Stream.generate(() -> client.get(TABLE, KEY)).limit(25).toList();

    assertThat(gets.stream().map(scenario.simulation::await)).containsOnly(Optional.of(expected));
  }

  @Test
  void offeringMoreReadsCompletesNoFewer() {
    int moderateCount = countCompletedReads(8);

    assertThat(moderateCount).isGreaterThan(countCompletedReads(1));
    assertThat(countCompletedReads(2_000)).isGreaterThan(moderateCount * 9 / 10);
  }

  /** Returns how many gets succeed in 4 s, while {@code concurrency} of them are outstanding. */
  private int countCompletedReads(int concurrency) {
    AtomicInteger completedCount = new AtomicInteger();
    long endNanos = scenario.simulation.getNowNanos() + Duration.ofSeconds(4).toNanos();
    Stream.generate(() -> repeatGet(endNanos, completedCount))
        .limit(concurrency)
        .toList()
        .forEach(scenario.simulation::await);
    scenario.simulation.runFor(Duration.ofSeconds(1));
    return completedCount.get();
  }

  private CompletableFuture<Void> repeatGet(long endNanos, AtomicInteger completedCount) {
    return client
        .get(TABLE, KEY)
        .handle((row, failure) -> failure == null)
        .thenCompose(
            isSuccessful -> {
              if (scenario.simulation.getNowNanos() >= endNanos) {
                return CompletableFuture.completedFuture(null);
              }
              completedCount.addAndGet(isSuccessful ? 1 : 0);
              return repeatGet(endNanos, completedCount);
            });
  }
}
