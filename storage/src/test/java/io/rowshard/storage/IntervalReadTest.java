package io.rowshard.storage;

import static io.rowshard.storage.TestMutation.encodeLong;
import static io.rowshard.storage.TestMutation.increment;
import static io.rowshard.storage.TestMutation.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.storage.RangeStore.Result;
import java.util.Map;
import java.util.function.LongFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Counts the reads of a range of 80 runs, each of which has a period of every device. */
class IntervalReadTest {
  enum TimeEncoding {
    BINARY(TestMutation::encodeLong),
    BINARY_DESCENDING(millis -> encodeLong(Long.MAX_VALUE - millis)),
    DECIMAL(Long::toString);

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    private final LongFunction<String> encoder;

    TimeEncoding(LongFunction<String> encoder) {
      this.encoder = encoder;
    }
  }

  private static final int RUN_COUNT = 80;
  private static final int DEVICE_COUNT = 10;
  private static final int ROWS_PER_PERIOD = 20;

  private final StoreFixture fixture = new StoreFixture(1, StorageConfig.forMemory(16 << 20));
  private TimeEncoding encoding = TimeEncoding.BINARY;

  @AfterEach
  void assertNoLeak() {
    fixture.closeAndAssertNoLeak();
  }

  private String getKey(int device, int second) {
    return "truck-" + device + "/" + encoding.encoder.apply(1_800_000_000_000L + 1_000L * second);
  }

  /** Leaves only the runs' intervals in memory. */
  private void writeRuns() {
    fixture.files.isClusterFull = true; // Prevents merges.
    for (int second = 0; second < RUN_COUNT * ROWS_PER_PERIOD; second++) {
      for (int device = 0; device < DEVICE_COUNT; device++) {
        fixture.apply(put(getKey(device, second), "n", encodeLong(second)));
      }
      if ((second + 1) % ROWS_PER_PERIOD == 0) {
        fixture.flush();
      }
    }
    assertThat(fixture.store.getRuns()).hasSize(RUN_COUNT);
    fixture.reopen(1, "", "");
    fixture.get("absent");
    fixture.files.readCount = 0;
  }

  @ParameterizedTest
  @EnumSource
  void getReadsOneRun(TimeEncoding timeEncoding) {
    encoding = timeEncoding;
    writeRuns();

    assertThat(fixture.get(getKey(5, 810))).isEqualTo(Map.of("n", encodeLong(810)));
    assertThat(fixture.get(getKey(5, 10_000))).isEmpty();

    assertThat(fixture.files.readCount).as("directory, partition and block").isEqualTo(3);
  }

  @Test
  void coldIncrementReadsOneRun() {
    writeRuns();

    Result.Applied result = (Result.Applied) fixture.apply(increment(getKey(5, 810), "n", 1));

    assertThat(TestMutation.toText(result.values())).isEqualTo(encodeLong(811));
    assertThat(fixture.files.readCount).as("directory, partition and block").isEqualTo(3);
  }

  @ParameterizedTest
  @EnumSource
  void shortScanReadsOnlyRunsThatItReaches(TimeEncoding timeEncoding) {
    encoding = timeEncoding;
    writeRuns();

    assertThat(scanRows(getKey(5, 810), 5)).hasSize(5).containsKey(getKey(5, 810));
    assertThat(fixture.files.readCount).as("reads of one run").isEqualTo(3);

    assertThat(scanRows(getKey(5, 410), 25)).hasSize(25);
    assertThat(fixture.files.readCount).as("and of two more").isEqualTo(9);
  }

  @Test
  void scanSeesNewerVersionAtStartOfDeferredRun() {
    writeRuns();
    fixture.apply(put(getKey(5, 812), "n", "newer"));
    fixture.apply(TestMutation.deleteRow(getKey(5, 820)));
    fixture.flush();

    assertThat(scanRows(getKey(5, 810), 15))
        .containsEntry(getKey(5, 812), Map.of("n", "newer"))
        .doesNotContainKey(getKey(5, 820))
        .containsKey(getKey(5, 825));
    assertThat(fixture.scanAll()).hasSize(RUN_COUNT * ROWS_PER_PERIOD * DEVICE_COUNT - 1);
  }

  private Map<String, Map<String, String>> scanRows(String startKey, int rowLimit) {
    return fixture.simulation.await(fixture.scanAsync(startKey, "", rowLimit, 1 << 20)).rows();
  }
}
