package io.rowshard.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.Collections2;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class WriteResultTest {
  @Test
  void findsTheLastValueOfARepeatedColumn() {
    byte[] column = {1};
    var result = new WriteResult(new byte[][] {column, column, column}, new long[] {1, 2, 3});

    assertThat(result.getLong(column)).isEqualTo(3);
  }

  /** A linear search from either end would stop at a column that is overwritten with the target. */
  @Test
  void lookupInAscendingColumnsIsNotLinear() {
    long[] values = LongStream.range(0, 1000).toArray();
    byte[][] columns = Arrays.stream(values).mapToObj(Longs::toByteArray).toArray(byte[][]::new);
    var result = new WriteResult(columns, values);
    byte[] target = Longs.toByteArray(700);
    System.arraycopy(target, 0, columns[0], 0, Long.BYTES);
    System.arraycopy(target, 0, columns[999], 0, Long.BYTES);

    assertThat(result.getLong(target)).isEqualTo(700);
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
