package io.rowshard.coordinator.health;

import java.util.stream.DoubleStream;

/** Separates the worst quarter of the servers from the rest. */
public final class Quartiles {
  private Quartiles() {}

  /**
   * Returns the upper quartile, or 0 without values. It is not interpolated, because among few
   * values that would include a part of the outlier.
   */
  public static double computeUpperQuartile(DoubleStream values) {
    return computeQuartile(values, 3);
  }

  /** Returns the median, or 0 without values. */
  public static double computeMedian(DoubleStream values) {
    return computeQuartile(values, 2);
  }

  private static double computeQuartile(DoubleStream values, int index) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) * index / 4];
  }
}
