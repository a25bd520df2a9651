package io.rowshard.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.Collections2;
import com.google.common.primitives.Longs;
import java.util.List;
import org.junit.jupiter.api.Test;

final class WriteResultTest {
  @Test
  void findsTheLastValueOfARepeatedColumn() {
    byte[] column = {1};
    var result = new WriteResult(new byte[][] {column, column, column}, new long[] {1, 2, 3});

    assertThat(result.getLong(column)).isEqualTo(3);
  }

  @Test
  void findsEachColumnInAnyOrder() {
    for (List<Long> values : Collections2.permutations(List.of(0L, 127L, 128L, 255L, 256L))) {
      var result =
          new WriteResult(
              values.stream().map(Longs::toByteArray).toArray(byte[][]::new),
              Longs.toArray(values));

      for (long value : values) {
        assertThat(result.getLong(Longs.toByteArray(value))).isEqualTo(value);
      }
      assertThatIllegalArgumentException().isThrownBy(() -> result.getLong(Longs.toByteArray(1)));
    }
  }
}
