package io.rowshard.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.rowshard.protocol.proto.CellSelection;
import io.rowshard.protocol.proto.ScanRequest;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScanMemoryTest {
  private static final int RUN_COUNT = 40;
  private static final int ROWS_PER_RUN = 200;

  private final StoreFixture fixture =
      new StoreFixture(
          1,
          StorageConfig.builder(1 << 20)
              .blockBytes(256)
              .partitionBytes(2048)
              .ioBytes(16 << 10)
              .minFanIn(64)
              .build());

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void buffersOfASelectiveScanStayWithinTheEstimate(boolean isReversed) {
    Random random = new Random(1);
    byte[] value = new byte[300];
    for (int runIndex = 0; runIndex < RUN_COUNT; runIndex++) {
      for (int rowIndex = 0; rowIndex < ROWS_PER_RUN; rowIndex++) {
        random.nextBytes(value);
        fixture.apply(TestMutation.put(rowIndex + "-" + runIndex, "c", TestMutation.toText(value)));
      }
      fixture.flush();
    }
    fixture.compact();
    ScanRequest request =
        StoreFixture.createScanRequest(new byte[0], new byte[0], Integer.MAX_VALUE, 4 << 20)
            .toBuilder()
            .setReversed(isReversed)
            .setSelection(CellSelection.newBuilder().setKeysOnly(true))
            .build();
    long estimatedBytes = fixture.store.estimateScanBufferBytes(request);
    fixture.files.maxReadBytesByFileId.clear();

    assertThat(fixture.simulation.await(fixture.scanAsync(request)).rows())
        .hasSize(RUN_COUNT * ROWS_PER_RUN);

    // The source of each run keeps a buffer of the size of its longest read.
    assertThat(
            fixture.files.maxReadBytesByFileId.values().stream()
                .mapToLong(Integer::longValue)
                .sum())
        .isBetween(estimatedBytes / 4, estimatedBytes);
    fixture.closeAndAssertNoLeak();
  }
}
