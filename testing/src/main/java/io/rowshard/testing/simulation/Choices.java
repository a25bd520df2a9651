package io.rowshard.testing.simulation;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Random choices. Sizes and durations are log-uniform, so each order of magnitude is as likely. */
record Choices(RandomGenerator random) {
  boolean isChosen(double probability) {
    return random.nextDouble() < probability;
  }

  <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  <T> List<T> chooseSubset(List<T> elements, double probability) {
    return elements.stream().filter(element -> isChosen(probability)).toList();
  }

  /** Returns a uniform value; both bounds are inclusive. */
  int chooseCount(int min, int max) {
    return random.nextInt(min, max + 1);
  }

  long chooseLong(long min, long max) {
    return Math.round(min * StrictMath.pow((double) max / min, random.nextDouble()));
  }

  int chooseInt(int min, int max) {
    return (int) chooseLong(min, max);
  }

  long chooseNanos(long minMillis, long maxMillis) {
    return chooseLong(minMillis * 1_000_000, maxMillis * 1_000_000);
  }

  Duration chooseDuration(long minMillis, long maxMillis) {
    return Duration.ofNanos(chooseNanos(minMillis, maxMillis));
  }
}
