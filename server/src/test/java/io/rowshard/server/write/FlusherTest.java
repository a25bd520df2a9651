package io.rowshard.server.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FlusherTest {
  private static final long MAX_LOG_BYTES = 256 << 20;
  private static final int RANGE_COUNT = 200;

  @Test
  void eachFlushOfAnOverdueRangeRaisesTheLogLimit() {
    assertThat(
            IntStream.rangeClosed(0, RANGE_COUNT)
                .mapToObj(
                    flushedCount ->
                        Flusher.computeLogLimitBytes(
                            MAX_LOG_BYTES, RANGE_COUNT - flushedCount, RANGE_COUNT))
                .toList())
        .isSorted()
        .doesNotHaveDuplicates()
        .startsWith(MAX_LOG_BYTES * 5 / 4)
        .endsWith(2 * MAX_LOG_BYTES);
  }
}
