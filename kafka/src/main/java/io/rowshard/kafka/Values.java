package io.rowshard.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.NumberOutput;
import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Base64;
import java.util.Collection;
import java.util.Date;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/**
 * Converts Connect's values, with or without a schema. Each result depends on the value alone, not
 * on the JVM or a map's order, because a replay must produce the same mutation.
 */
final class Values {
  private static final JsonFactory JSON = new JsonFactory();
  private static final int MAX_QUOTED_LENGTH = 64;

  /** From this magnitude on, a double may be the rounded form of another integer. */
  private static final double INEXACT_DOUBLE = 0x1p53;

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

  static void forEachField(Object container, BiConsumer<String, @Nullable Object> action) {
    if (container instanceof Struct struct) {
      for (Field field : struct.schema().fields()) {
        action.accept(field.name(), struct.getWithoutDefault(field.name()));
      }
    } else {
      ((Map<?, ?>) container).forEach((name, value) -> action.accept(String.valueOf(name), value));
    }
  }

  static byte[] toBytes(Object value) {
    if (value instanceof byte[] bytes) {
      return bytes;
    }
    if (value instanceof ByteBuffer buffer) {
      byte[] bytes = new byte[buffer.remaining()];
      buffer.get(buffer.position(), bytes);
      return bytes;
    }
    return toText(value).getBytes(UTF_8);
  }

  static String toText(Object value) {
    if (value instanceof String text) {
      return text;
    } else if (value instanceof byte[] || value instanceof ByteBuffer) {
      return new String(toBytes(value), UTF_8);
    } else if (value instanceof Double number) {
      return NumberOutput.toString(number.doubleValue(), /* useFastWriter= */ true);
    } else if (value instanceof Float number) {
      return NumberOutput.toString(number.floatValue(), /* useFastWriter= */ true);
    } else if (value instanceof BigDecimal number) {
      return number.toPlainString();
    } else if (value instanceof Date date) {
      return date.toInstant().toString();
    }
    return hasFields(value) || value instanceof Collection ? formatJson(value) : value.toString();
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
          : OffsetDateTime.parse(toText(value)).toInstant().toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new DataException(
          "%s is %s, neither epoch milliseconds nor a time like 2027-01-08T12:00:00Z"
              .formatted(source, quote(value)));
    }
  }

  static String quote(Object value) {
    return "'" + Ascii.truncate(toText(value), MAX_QUOTED_LENGTH, "...") + "'";
  }

  /** Returns null unless {@code value} is an exact 64-bit integer. */
  static @Nullable Long findLong(Object value) {
    if (value instanceof Long || value instanceof Integer) {
      return ((Number) value).longValue();
    }
    if (value instanceof Double || value instanceof Float) {
      double number = ((Number) value).doubleValue();
      return number == Math.rint(number) && Math.abs(number) < INEXACT_DOUBLE
          ? Long.valueOf((long) number)
          : null;
    }
    return Longs.tryParse(
        toText(value instanceof BigDecimal number ? number.stripTrailingZeros() : value));
  }

  private static String formatJson(Object value) {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = JSON.createGenerator(text)) {
      writeJson(generator, value);
    } catch (IOException e) {
      throw new DataException("a value cannot be written as JSON: " + e.getMessage(), e);
    }
    return text.toString();
  }

  private static void writeJson(JsonGenerator generator, @Nullable Object value)
      throws IOException {
    if (value == null) {
      generator.writeNull();
    } else if (hasFields(value)) {
      Map<String, @Nullable Object> fields = new TreeMap<>();
      forEachField(value, fields::put);
      generator.writeStartObject();
      for (Map.Entry<String, @Nullable Object> field : fields.entrySet()) {
        generator.writeFieldName(field.getKey());
        writeJson(generator, field.getValue());
      }
      generator.writeEndObject();
    } else if (value instanceof Collection<?> elements) {
      generator.writeStartArray();
      for (Object element : elements) {
        writeJson(generator, element);
      }
      generator.writeEndArray();
    } else if (value instanceof byte[] || value instanceof ByteBuffer) {
      generator.writeString(Base64.getEncoder().encodeToString(toBytes(value)));
    } else if (value instanceof Boolean
        || value instanceof BigDecimal
        || (value instanceof Number number && Double.isFinite(number.doubleValue()))) {
      generator.writeRawValue(toText(value));
    } else {
      generator.writeString(toText(value));
    }
  }
}
