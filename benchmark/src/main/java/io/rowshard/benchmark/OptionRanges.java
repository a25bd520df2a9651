package io.rowshard.benchmark;

import static com.google.common.base.Preconditions.checkArgument;

/** Validation of numeric options. */
final class OptionRanges {
  private OptionRanges() {}

  /** Returns {@code value}, or throws an exception that names the option and its range. */
  static <T extends Number> T requireRange(String option, T value, long minimum, long maximum) {
    checkArgument(
        value.doubleValue() >= (double) minimum && value.doubleValue() <= (double) maximum,
        "%s must be from %s to %s; got %s",
        option,
        minimum,
        maximum,
        value);
    return value;
  }
}
