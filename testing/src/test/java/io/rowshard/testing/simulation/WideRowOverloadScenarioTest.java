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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The server has memory for one read of a row of 24 pages. Durations are virtual. */
@ForEachSeed
final class WideRowOverloadScenarioTest {
  private static final int COLUMN_COUNT = 24;
  private static final int PAGE_BYTES = 64;
  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(2);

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
    client = scenario.addClient("reader", DELIVERY_TIMEOUT);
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
    int moderateCount = countCompletedReads(List.of(client), 8);

    assertThat(moderateCount).isGreaterThan(countCompletedReads(List.of(client), 1));
    assertThat(countCompletedReads(List.of(client), 2_000)).isGreaterThan(moderateCount * 9 / 10);
    List<ClientCore> clients =
        IntStream.range(0, 50)
            .mapToObj(i -> scenario.addClient("reader-" + i, DELIVERY_TIMEOUT))
            .toList();
    assertThat(countCompletedReads(clients, 500)).isGreaterThan(moderateCount * 9 / 10);
  }

  /** Returns how many gets succeed in 4 s, while {@code concurrency} of them are outstanding. */
  private int countCompletedReads(List<ClientCore> clients, int concurrency) {
    AtomicInteger completedCount = new AtomicInteger();
    long endNanos = scenario.simulation.getNowNanos() + Duration.ofSeconds(4).toNanos();
    IntStream.range(0, concurrency)
        .mapToObj(i -> repeatGet(clients.get(i % clients.size()), endNanos, completedCount))
        .toList()
        .forEach(scenario.simulation::await);
    scenario.simulation.runFor(Duration.ofSeconds(1));
    return completedCount.get();
  }

  private CompletableFuture<Void> repeatGet(
      ClientCore reader, long endNanos, AtomicInteger completedCount) {
    return reader
        .get(TABLE, KEY)
        .handle((row, failure) -> failure == null)
        .thenCompose(
            isSuccessful -> {
              if (scenario.simulation.getNowNanos() >= endNanos) {
                return CompletableFuture.completedFuture(null);
              }
              completedCount.addAndGet(isSuccessful ? 1 : 0);
              return repeatGet(reader, endNanos, completedCount);
            });
  }
}
