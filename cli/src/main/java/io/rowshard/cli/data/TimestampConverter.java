package io.rowshard.cli.data;

import com.google.common.collect.Range;
import com.google.common.primitives.Longs;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses an ISO 8601 time with an offset, or epoch milliseconds. */
final class TimestampConverter implements ITypeConverter<Long> {
  /** The years 2001 to 2286 in seconds, and a few months of 1970 in milliseconds. */
  private static final Range<Long> EPOCH_SECONDS =
      Range.closedOpen(1_000_000_000L, 10_000_000_000L);

  @Override
  public Long convert(String text) {
    Long millis = Longs.tryParse(text);
    if (millis != null && EPOCH_SECONDS.contains(millis)) {
      throw new TypeConversionException(
          "'%s' looks like epoch seconds; pass %d000 for %s, or %s if it is in milliseconds"
              .formatted(
                  text, millis, Instant.ofEpochSecond(millis), Instant.ofEpochMilli(millis)));
    }
    try {
      return millis != null ? millis : OffsetDateTime.parse(text).toInstant().toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new TypeConversionException(
          "'" + text + "' is neither a time like 2027-01-08T12:00:00Z nor epoch milliseconds");
    }
  }
}
