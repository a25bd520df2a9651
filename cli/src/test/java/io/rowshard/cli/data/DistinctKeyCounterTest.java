package io.rowshard.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.primitives.Ints;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class DistinctKeyCounterTest {
  private final DistinctKeyCounter counter = new DistinctKeyCounter(10_000);

  @Test
  void countIsExactUpToTheCapacity() {
    addKeys(IntStream.range(0, 30_000).map(i -> i % 10_000));

    assertThat(counter.isExact()).isTrue();
    assertThat(counter.getCount()).isEqualTo(10_000);
  }

  @Test
  void countOfSortedKeysIsExactBeyondTheCapacity() {
    addKeys(IntStream.range(0, 100_002).map(i -> i / 2));

    assertThat(counter.isExact()).isTrue();
    assertThat(counter.getCount()).isEqualTo(50_001);
  }

  @Test
  void countOfUnsortedKeysIsEstimatedBeyondTheCapacity() {
    addKeys(IntStream.range(0, 300_000).map(i -> i % 100_000));

    assertThat(counter.isExact()).isFalse();
    assertThat(counter.getCount()).isCloseTo(100_000, withinPercentage(5));
  }

  private void addKeys(IntStream keys) {
    keys.mapToObj(Ints::toByteArray).forEach(counter::addKey);
  }
}
