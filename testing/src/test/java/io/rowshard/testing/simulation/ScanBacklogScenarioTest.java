package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.storage.StorageConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Scans of rows that take several pages each accumulate in a client while it is cut off. */
@ForEachSeed
final class ScanBacklogScenarioTest {
  private static final int SCAN_COUNT = 400;
  private static final int ROW_COUNT = 10;
  private static final int COLUMN_COUNT = 60;
  private static final int PAGE_BYTES = 16;
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  private final long seed;

  ScanBacklogScenarioTest(long seed) {
    this.seed = seed;
  }

  @Test
  void backlogEndsInTimeWithMemoryForSeveralRows() {
    verifyBacklogEnds(/* pagedReadBytes= */ 32 << 10);
  }

  @Test
  @ExpectedToFail(
      value = "A read holds its memory for all of its round trips, so the rows are read in turn",
      withExceptions = MultipleFailuresError.class)
  void backlogEndsInTimeWithMemoryForOneRow() {
    verifyBacklogEnds(/* pagedReadBytes= */ 1 << 10);
  }

  private void verifyBacklogEnds(long pagedReadBytes) {
    StorageConfig storage =
        StorageConfig.builder(1 << 20)
            .ioBytes(8 << 10)
            .blockBytes(PAGE_BYTES)
            .rowPageBytes(PAGE_BYTES)
            .pagedReadBytes(pagedReadBytes)
            .build();
    Scenario scenario =
        new Scenario(
            seed,
            Collections.nCopies(4, ""),
            server -> server.memoryBytes(256 << 20).storage(storage));
    List<byte[]> keys = OpenBugSteps.createKeys(ROW_COUNT);
    OpenBugSteps steps = new OpenBugSteps(scenario);
    steps.saveRows(keys, ScanBacklogScenarioTest::createWidePut);
    scenario.flushTable();
    scenario.network.setLatency(Duration.ofMillis(2), Duration.ofMillis(4));
    scenario.blockReplies();
    List<CompletableFuture<List<Row>>> scans =
        Stream.generate(() -> scanRows(scenario, keys.get(0), new ArrayList<>()))
            .limit(SCAN_COUNT)
            .toList();
    scenario.simulation.runFor(Duration.ofSeconds(5));

    scenario.dropRepliesAndHeal();
    long startNanos = scenario.simulation.getNowNanos();
    for (CompletableFuture<List<Row>> scan : scans) {
      if (steps.awaitError(scan).isEmpty()) {
        assertThat(scan.join()).map(Row::getKey).containsExactlyElementsOf(keys);
      }
    }
    Duration duration = Duration.ofNanos(scenario.simulation.getNowNanos() - startNanos);

    steps.assertAllSucceedSoftly(scans, "exceeded delivery_timeout_ms");
    assertSoftly(softly -> softly.assertThat(duration).isLessThan(RECOVERY_TIMEOUT));
  }

  private static Put createWidePut(byte[] key) {
    Put put = new Put(TABLE, key);
    for (int column = 0; column < COLUMN_COUNT; column++) {
      put.add("c" + column, new byte[PAGE_BYTES]);
    }
    return put;
  }

  private static CompletableFuture<List<Row>> scanRows(
      Scenario scenario, byte[] startKey, List<Row> rows) {
    return scenario
        .client
        .scanPage(TABLE, startKey, Scenario.KEY, /* rowLimit= */ 1)
        .thenCompose(
            page -> {
              rows.addAll(page.rows());
              return page.nextStartKey() == null
                  ? CompletableFuture.completedFuture(rows)
                  : scanRows(scenario, page.nextStartKey(), rows);
            });
  }
}
