package io.rowshard.testing.simulation;

import static io.rowshard.testing.simulation.Scenario.TABLE;
import static io.rowshard.testing.simulation.Scenario.toBytes;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.client.Put;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.Row;
import io.rowshard.client.RowPage;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A page that a server built ahead answers only the request that it was built for. */
@ForEachSeed
final class LongScanScenarioTest {
  private static final long SCAN_ID = 7;
  private static final int ROW_LIMIT = 100;

  private final Scenario scenario;
  private byte[] nextStartKey = {};

  LongScanScenarioTest(long seed) {
    scenario = new Scenario(seed, Collections.nCopies(4, ""), 1L << 30);
  }

  /** Leaves a prefetched page with the old value of row "b". A page has one row. */
  @BeforeEach
  void readFirstPageAndChangeSecond() {
    List.of("a", "b", "c").forEach(key -> saveRow(key, "old"));
    nextStartKey = requireNonNull(readPage(new byte[0], ROW_LIMIT, SCAN_ID).nextStartKey());
    saveRow("b", "new");
  }

  private void saveRow(String key, String value) {
    scenario.save(new Put(TABLE, toBytes(key)).add("value", toBytes(value)));
  }

  private RowPage readPage(byte[] startKey, int rowLimit, long scanId) {
    return scenario.simulation.await(
        scenario.client.scanPageOnLoop(
            TABLE,
            startKey,
            new byte[0],
            ReadOptions.DEFAULT.withRowLimit(rowLimit),
            1,
            scanId,
            scenario.client.getNowNanos()));
  }

  private void assertSecondPage(int rowLimit, long scanId, String expectedValue) {
    Row row = readPage(nextStartKey, rowLimit, scanId).rows().get(0);
    assertThat(row.getKey()).isEqualTo(toBytes("b"));
    assertThat(row.getValue("value")).isEqualTo(toBytes(expectedValue));
  }

  @Test
  void sameScanGetsPrefetchedPageOnce() {
    assertSecondPage(ROW_LIMIT - 1, SCAN_ID, "old");
    assertSecondPage(ROW_LIMIT - 1, SCAN_ID, "new");
  }

  @Test
  void laterScanSeesEveryEarlierWrite() {
    assertSecondPage(ROW_LIMIT - 1, SCAN_ID + 1, "new");
    assertSecondPage(ROW_LIMIT - 1, 0, "new");
  }

  @Test
  void requestWithLowerLimitGetsItsOwnPage() {
    assertSecondPage(1, SCAN_ID, "new");
  }

  @Test
  void unusedPageExpires() {
    scenario.simulation.runFor(Duration.ofSeconds(2));
    assertSecondPage(ROW_LIMIT - 1, SCAN_ID, "new");
  }
}
