package io.rowshard.testing.stress;

import com.google.common.collect.Range;
import com.google.common.primitives.Doubles;
import java.util.Map;

/** The values that one figure of a scenario may have. */
record Target(String figureName, Range<Double> permittedValues) {
  static Target atMost(String figureName, double maximum) {
    return new Target(figureName, Range.atMost(maximum));
  }

  static Target atLeast(String figureName, double minimum) {
    return new Target(figureName, Range.atLeast(minimum));
  }

  /** Returns false also if the figure is absent or not a number. */
  boolean isMetBy(Map<String, Object> figures) {
    Double value = Doubles.tryParse(String.valueOf(figures.get(figureName)));
    return value != null && permittedValues.contains(value);
  }

  @Override
  public String toString() {
    return figureName + " in " + permittedValues;
  }
}
