package io.rowshard.cli.data;

import com.google.common.primitives.Longs;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses an ISO 8601 time with an offset, or epoch milliseconds. */
final class TimestampConverter implements ITypeConverter<Long> {
  @Override
  public Long convert(String text) {
    Long millis = Longs.tryParse(text);
    try {
      return millis != null ? millis : OffsetDateTime.parse(text).toInstant().toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new TypeConversionException(
          "'" + text + "' is neither a time like 2027-01-08T12:00:00Z nor epoch milliseconds");
    }
  }
}
