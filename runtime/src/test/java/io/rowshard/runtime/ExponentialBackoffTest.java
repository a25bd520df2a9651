package io.rowshard.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ExponentialBackoffTest {
  @Test
  void delayDoublesUpToTheMaximumWithoutOverflow() {
    ExponentialBackoff backoff = new ExponentialBackoff(10, 50);

    assertThat(
            IntStream.of(0, 1, 2, 3, 63, 64, Integer.MAX_VALUE).mapToLong(backoff::getDelayNanos))
        .containsExactly(10L, 20L, 40L, 50L, 50L, 50L, 50L);
    assertThat(ExponentialBackoff.withMaxDoublings(10, 3).getDelayNanos(9)).isEqualTo(80);
  }

  @Test
  void jitterCoversTheWholeDelay() {
    ExponentialBackoff backoff = new ExponentialBackoff(2, 50);
    RandomGenerator random = new SplittableRandom(1);

    assertThat(LongStream.generate(() -> backoff.getJitteredDelayNanos(1, random)).limit(100))
        .containsOnly(0L, 1L, 2L, 3L);
  }
}
