package io.rowshard.testing.history;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Random choices. Sizes and durations are log-uniform, so each order of magnitude is as likely. */
public record Choices(RandomGenerator random) {
  public boolean isChosen(double probability) {
    return random.nextDouble() < probability;
  }

  public <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  public <T> List<T> chooseSubset(List<T> elements, double probability) {
    return elements.stream().filter(element -> isChosen(probability)).toList();
  }

  /** Returns a uniform value; both bounds are inclusive. */
  public int chooseCount(int min, int max) {
    return random.nextInt(min, max + 1);
  }

  public long chooseLong(long min, long max) {
    return Math.round(min * StrictMath.pow((double) max / min, random.nextDouble()));
  }

  public int chooseInt(int min, int max) {
    return (int) chooseLong(min, max);
  }

  public long chooseNanos(long minMillis, long maxMillis) {
    return chooseLong(minMillis * 1_000_000, maxMillis * 1_000_000);
  }

  public Duration chooseDuration(long minMillis, long maxMillis) {
    return Duration.ofNanos(chooseNanos(minMillis, maxMillis));
  }
}
