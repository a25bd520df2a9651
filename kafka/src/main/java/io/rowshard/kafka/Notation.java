package io.rowshard.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.NumberOutput;
import com.google.common.base.Utf8;
import io.rowshard.protocol.Limits;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Collection;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/**
 * Converts Connect's values to text and bytes. Distinct values of a type give distinct bytes, or a
 * {@link DataException}. Each result depends on the value alone, not on the JVM or a map's order,
 * because a replay must produce the same mutation.
 */
enum Notation {
  /** For cells and column names. */
  CELL,

  /**
   * For a table's name, a row key and an idempotency key. These must be the same in every release,
   * or a replayed record would count twice. So a floating-point number has Java's notation, which
   * can have an exponent, and a map's keys must be strings, integers or booleans.
   */
  KEY;

  /** Bounds the length of a number in plain notation. Jackson limits its digits likewise. */
  static final int MAX_SCALE = 1000;

  private static final JsonFactory JSON = new JsonFactory();

  byte[] toBytes(Object value) {
    if (value instanceof byte[] bytes) {
      return bytes;
    }
    if (value instanceof ByteBuffer buffer) {
      byte[] bytes = new byte[buffer.remaining()];
      buffer.get(buffer.position(), bytes);
      return bytes;
    }
    String text = toText(value);
    try {
      var unused = Utf8.encodedLength(text); // String.getBytes would substitute '?'.
    } catch (IllegalArgumentException e) {
      throw new DataException(Values.quote(text) + " is not Unicode text: " + e.getMessage(), e);
    }
    return text.getBytes(UTF_8);
  }

  /** Use {@link #toBytes} for what is stored, because this replaces bytes that are not UTF-8. */
  String toText(Object wrappedValue) {
    Object value = NumberText.unwrapNumber(wrappedValue);
    if (value instanceof String text) {
      return text;
    } else if (isBinary(value)) {
      return new String(toBytes(value), UTF_8);
    } else if (value instanceof Double number) {
      return formatFloat(NumberOutput.toString(number.doubleValue(), /* useFastWriter= */ true));
    } else if (value instanceof Float number) {
      return formatFloat(NumberOutput.toString(number.floatValue(), /* useFastWriter= */ true));
    } else if (value instanceof BigDecimal number) {
      if (!hasValidScale(number)) {
        throw new DataException(
            "a decimal has scale=%d, whose magnitude exceeds %d"
                .formatted(number.scale(), MAX_SCALE));
      }
      return number.toPlainString();
    } else if (value instanceof Date date) {
      return date.toInstant().toString();
    }
    return Values.hasFields(value) || value instanceof Collection
        ? formatJson(value)
        : value.toString();
  }

  static boolean hasValidScale(BigDecimal number) {
    return number.scale() <= MAX_SCALE && number.scale() >= -MAX_SCALE;
  }

  /** Returns the fields of a struct or the entries of a map, by name and in their order. */
  Map<String, @Nullable Object> getFields(Object container) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    if (container instanceof Struct struct) {
      for (Field field : struct.schema().fields()) {
        fields.put(field.name(), struct.getWithoutDefault(field.name()));
      }
      return fields;
    }
    for (Map.Entry<?, ?> entry : ((Map<?, ?>) container).entrySet()) {
      String name = formatName(entry.getKey());
      int fieldCount = fields.size();
      fields.put(name, entry.getValue());
      if (fields.size() == fieldCount) {
        throw new DataException("two keys of a map have the name " + Values.quote(name));
      }
    }
    return fields;
  }

  private String formatName(@Nullable Object key) {
    if (key == null) {
      throw new DataException("a map has the key null, which has no name");
    }
    boolean isPlain =
        key instanceof String
            || key instanceof Boolean
            || key instanceof Long
            || key instanceof Integer
            || key instanceof Short
            || key instanceof Byte;
    if (this == KEY && !isPlain) {
      throw new DataException(
          "a map in a row key or an idempotency key has a key of type %s; expected strings, integers or booleans"
              .formatted(key.getClass().getSimpleName()));
    }
    return isBinary(key) ? formatBase64(key) : toText(key);
  }

  private String formatFloat(String javaText) {
    if (this == KEY || javaText.indexOf('E') < 0) {
      return javaText;
    }
    BigDecimal number = new BigDecimal(javaText).stripTrailingZeros();
    return number.setScale(Math.max(1, number.scale())).toPlainString();
  }

  private String formatJson(Object value) {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = JSON.createGenerator(text)) {
      writeJson(generator, text.getBuffer(), value);
    } catch (IOException e) {
      throw new DataException("a value cannot be written as JSON: " + e.getMessage(), e);
    }
    return text.toString();
  }

  /** {@code output} has the flushed text. A number's text can be far longer than its source. */
  private void writeJson(JsonGenerator generator, CharSequence output, @Nullable Object element)
      throws IOException {
    if (output.length() > Limits.MAX_CELL_BYTES) {
      throw new DataException(
          "the JSON of a value exceeds the %d bytes of a cell".formatted(Limits.MAX_CELL_BYTES));
    }
    Object value = element == null ? null : NumberText.unwrapNumber(element);
    if (value == null) {
      generator.writeNull();
    } else if (Values.hasFields(value)) {
      generator.writeStartObject();
      for (Map.Entry<String, @Nullable Object> field : new TreeMap<>(getFields(value)).entrySet()) {
        generator.writeFieldName(field.getKey());
        writeJson(generator, output, field.getValue());
      }
      generator.writeEndObject();
    } else if (value instanceof Collection<?> elements) {
      generator.writeStartArray();
      for (Object item : elements) {
        writeJson(generator, output, item);
      }
      generator.writeEndArray();
    } else if (isBinary(value)) {
      generator.writeString(formatBase64(value));
    } else if (value instanceof Boolean
        || value instanceof BigDecimal
        || (value instanceof Number number && Double.isFinite(number.doubleValue()))) {
      generator.writeRawValue(toText(value));
    } else {
      generator.writeString(toText(value));
    }
  }

  private String formatBase64(Object binary) {
    return Base64.getEncoder().encodeToString(toBytes(binary));
  }

  private static boolean isBinary(Object value) {
    return value instanceof byte[] || value instanceof ByteBuffer;
  }
}
