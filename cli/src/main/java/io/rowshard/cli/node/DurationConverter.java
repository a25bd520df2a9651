package io.rowshard.cli.node;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.rowshard.protocol.config.ValueType;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a flag's duration with the units of the settings, and days. */
public final class DurationConverter implements ITypeConverter<Duration> {
  private static final ImmutableMap<String, Long> UNITS =
      ImmutableMap.<String, Long>builder()
          .put("d", Duration.ofDays(1).toNanos())
          .putAll(ValueType.TIME_UNITS)
          .buildOrThrow();

  /** A table's retention may exceed the range of nanoseconds. */
  private static final ImmutableMap<String, Long> MILLISECOND_UNITS =
      ImmutableMap.copyOf(
          Maps.filterValues(
              Maps.transformValues(UNITS, TimeUnit.NANOSECONDS::toMillis), millis -> millis > 0));

  @Override
  public Duration convert(String text) {
    try {
      long nanos = text.equals("0") ? 0 : ValueType.parseQuantity(text, UNITS);
      return nanos < Long.MAX_VALUE
          ? Duration.ofNanos(nanos)
          : Duration.ofMillis(ValueType.parseQuantity(text, MILLISECOND_UNITS));
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException("'" + text + "' " + e.getMessage());
    }
  }

  /** Formats {@code duration} so that {@link #convert} reads it back. */
  public static String format(Duration duration) {
    long nanos = TimeUnit.NANOSECONDS.convert(duration);
    return nanos < Long.MAX_VALUE
        ? ValueType.formatQuantity(nanos, UNITS)
        : ValueType.formatQuantity(duration.toMillis(), MILLISECOND_UNITS);
  }
}
