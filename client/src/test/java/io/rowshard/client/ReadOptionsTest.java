package io.rowshard.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class ReadOptionsTest {
  /** A scanner encodes its options again for each page. */
  @Test
  void reusedArrayDoesNotChangeTheSelection() {
    byte[] buffer = {1};
    ReadOptions options =
        ReadOptions.DEFAULT
            .withColumns(List.of(buffer))
            .withColumnRange(buffer, buffer)
            .withoutRowsWhere(Condition.isEqual(buffer, buffer));

    buffer[0] = 2;

    assertThat(options.getColumnRanges())
        .hasSize(2)
        .allSatisfy(
            range -> {
              assertThat(range.start()).containsExactly(1);
              assertThat(range.end()).startsWith(1);
            });
    assertThat(options.getExclusions().get(0).getColumn()).containsExactly(1);
    assertThat(options.getExclusions().get(0).getValue()).containsExactly(1);
  }
}
