package io.rowshard.kafka;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Collection;
import java.util.Date;
import java.util.Map;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/** Reads the fields, integers and times of Connect's values, with or without a schema. */
final class Values {
  private static final int MAX_QUOTED_LENGTH = 64;

  /** From this magnitude on, a double may be the rounded form of another integer. */
  private static final double INEXACT_DOUBLE = 0x1p53;

  private static final double INEXACT_FLOAT = 0x1p24;

  private Values() {}

  static boolean hasFields(@Nullable Object value) {
    return value instanceof Struct || value instanceof Map;
  }

  /** Returns null if {@code container} has no field {@code name}. */
  static @Nullable Object getField(@Nullable Object container, String name) {
    if (container instanceof Struct struct) {
      return struct.schema().field(name) == null ? null : struct.getWithoutDefault(name);
    }
    return container instanceof Map<?, ?> map ? map.get(name) : null;
  }

  /**
   * Returns the value at {@code path}, or null. Each dot separates two names or is a part of one.
   *
   * @throws DataException if {@code path} has several values
   */
  static @Nullable Object findNestedField(@Nullable Object container, String path) {
    if (!hasFields(container)) {
      return null;
    }
    Object value = getField(container, path);
    for (int index = path.indexOf('.'); index >= 0; index = path.indexOf('.', index + 1)) {
      Object nested =
          findNestedField(getField(container, path.substring(0, index)), path.substring(index + 1));
      if (nested != null && value != null) {
        throw new DataException(
            "%s is ambiguous: it names a nested field and a field with a dot"
                .formatted(quote(path)));
      }
      value = nested != null ? nested : value;
    }
    return value;
  }

  /** Returns whether {@code value} is or contains a null whose schema has a default or is null. */
  static boolean hasNullWithDefault(@Nullable Schema schema, @Nullable Object value) {
    if (value == null) {
      return schema == null || schema.defaultValue() != null;
    }
    if (value instanceof Struct struct) {
      return struct.schema().fields().stream()
          .anyMatch(
              field -> hasNullWithDefault(field.schema(), struct.getWithoutDefault(field.name())));
    }
    Object elements = value instanceof Map<?, ?> map ? map.values() : value;
    return elements instanceof Collection<?> collection
        && collection.stream()
            .anyMatch(
                element ->
                    hasNullWithDefault(schema == null ? null : schema.valueSchema(), element));
  }

  /** Returns {@code value} as an integer, or throws an error that names {@code source}. */
  static long toLong(Object value, String source) {
    Long number = findLong(value);
    if (number == null) {
      throw new DataException(source + " is " + quote(value) + ", not an exact 64-bit integer");
    }
    return number;
  }

  /** Returns {@code value} in epoch milliseconds, or throws an error that names {@code source}. */
  static long toEpochMillis(Object value, String source) {
    Long millis =
        value instanceof Date date
            ? Long.valueOf(date.toInstant().toEpochMilli())
            : findLong(value);
    try {
      return millis != null
          ? millis
          : OffsetDateTime.parse(Notation.CELL.toText(value)).toInstant().toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new DataException(
          "%s is %s, neither epoch milliseconds nor a time like 2027-01-08T12:00:00Z"
              .formatted(source, quote(value)));
    }
  }

  static String quote(Object value) {
    return "'" + Ascii.truncate(Notation.CELL.toText(value), MAX_QUOTED_LENGTH, "...") + "'";
  }

  /** Returns null unless {@code value} is an exact 64-bit integer. */
  static @Nullable Long findLong(Object wrappedValue) {
    Object value = NumberText.unwrapNumber(wrappedValue);
    if (value instanceof Long || value instanceof Integer) {
      return ((Number) value).longValue();
    }
    if (value instanceof Double || value instanceof Float) {
      double number = ((Number) value).doubleValue();
      double limit = value instanceof Float ? INEXACT_FLOAT : INEXACT_DOUBLE;
      return number == Math.rint(number) && Math.abs(number) < limit
          ? Long.valueOf((long) number)
          : null;
    }
    if (value instanceof BigDecimal number) {
      try {
        return number.longValueExact();
      } catch (ArithmeticException e) {
        return null;
      }
    }
    return Longs.tryParse(Notation.CELL.toText(value));
  }
}
