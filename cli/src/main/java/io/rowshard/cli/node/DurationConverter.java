package io.rowshard.cli.node;

import com.google.common.collect.ImmutableMap;
import io.rowshard.node.config.ValueType;
import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a flag's duration with the units of the settings, and days. */
public final class DurationConverter implements ITypeConverter<Duration> {
  private static final ImmutableMap<String, Long> UNITS =
      ImmutableMap.<String, Long>builder()
          .put("d", Duration.ofDays(1).toNanos())
          .putAll(ValueType.TIME_UNITS)
          .buildOrThrow();

  @Override
  public Duration convert(String text) {
    try {
      return text.equals("0")
          ? Duration.ZERO
          : Duration.ofNanos(ValueType.parseQuantity(text, UNITS));
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException("'" + text + "' " + e.getMessage());
    }
  }

  /** Formats {@code duration} so that {@link #convert} reads it back. */
  public static String format(Duration duration) {
    return ValueType.formatQuantity(duration.toNanos(), UNITS);
  }
}
