package io.rowshard.kafka;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Date;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Time;
import org.apache.kafka.connect.data.Timestamp;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/**
 * Converts parsed JSON to the types of its schema, or throws a {@link DataException} if they cannot
 * hold it. A floating-point type may round. Kafka's converter must have accepted the document.
 *
 * @param replacesNull whether a null becomes its schema's default
 * @param replacesAbsent whether an absent optional field does, as a required one always does
 * @param ignoresUnknownFields whether a struct may have fields that its schema lacks
 */
record SchemaReader(boolean replacesNull, boolean replacesAbsent, boolean ignoresUnknownFields) {
  /** {@code definition} is the JSON of {@code schema}, whose default Kafka may have truncated. */
  @Nullable Object readValue(
      Schema schema, @Nullable Object definition, @Nullable Object json, String path) {
    if (json == null) {
      if (replacesNull) {
        return readDefault(schema, definition, path);
      }
      if (!schema.isOptional()) {
        throw new DataException(path + " is null, but its schema is not optional");
      }
      return null;
    }
    Object value =
        switch (schema.type()) {
          case INT8 -> isInteger(json, Byte.MAX_VALUE) ? ((Number) json).byteValue() : null;
          case INT16 -> isInteger(json, Short.MAX_VALUE) ? ((Number) json).shortValue() : null;
          case INT32 -> isInteger(json, Integer.MAX_VALUE) ? ((Number) json).intValue() : null;
          case INT64 -> isInteger(json, Long.MAX_VALUE) ? ((Number) json).longValue() : null;
          case FLOAT32 ->
              json instanceof Number number && Float.isFinite(number.floatValue())
                  ? number.floatValue()
                  : null;
          case FLOAT64 ->
              json instanceof Number number && Double.isFinite(number.doubleValue())
                  ? number.doubleValue()
                  : null;
          case BOOLEAN -> json instanceof Boolean ? json : null;
          case STRING -> json instanceof String ? json : null;
          case BYTES -> readBytes(schema, json);
          case ARRAY ->
              json instanceof List<?> elements
                  ? readArray(schema, definition, elements, path)
                  : null;
          case MAP -> readMap(schema, definition, json, path);
          case STRUCT -> readStruct(schema, definition, (Map<?, ?>) json, path);
        };
    if (value == null) {
      throw new DataException(
          "%s is %s, which its type %s cannot hold"
              .formatted(path, Values.quote(json), schema.type()));
    }
    return toLogicalValue(schema, value);
  }

  private @Nullable Object readDefault(Schema schema, @Nullable Object definition, String path) {
    Object json = Values.getField(definition, "default");
    return json == null ? null : readValue(schema, definition, json, "the default of " + path);
  }

  private Struct readStruct(
      Schema schema, @Nullable Object definition, Map<?, ?> json, String path) {
    for (Object name : json.keySet()) {
      if (!ignoresUnknownFields && schema.field((String) name) == null) {
        throw new DataException(
            "%s has the field %s, which its schema lacks".formatted(path, Values.quote(name)));
      }
    }
    List<?> definitions = (List<?>) requireNonNull(Values.getField(definition, "fields"));
    Struct struct = new Struct(schema);
    for (Field field : schema.fields()) {
      Object fieldDefinition = definitions.get(field.index());
      String fieldPath = path + '.' + field.name();
      struct.put(
          field,
          json.containsKey(field.name()) || (!replacesAbsent && field.schema().isOptional())
              ? readValue(field.schema(), fieldDefinition, json.get(field.name()), fieldPath)
              : readDefault(field.schema(), fieldDefinition, fieldPath));
    }
    return struct;
  }

  private List<@Nullable Object> readArray(
      Schema schema, @Nullable Object definition, List<?> json, String path) {
    Object itemDefinition = Values.getField(definition, "items");
    String itemPath = path + "[]";
    List<@Nullable Object> elements = new ArrayList<>(json.size());
    for (Object element : json) {
      elements.add(readValue(schema.valueSchema(), itemDefinition, element, itemPath));
    }
    return elements;
  }

  /** A map is an object if its keys are strings, and otherwise an array of pairs. */
  private Map<@Nullable Object, @Nullable Object> readMap(
      Schema schema, @Nullable Object definition, Object json, String path) {
    Object valueDefinition = Values.getField(definition, "values");
    Map<@Nullable Object, @Nullable Object> map = new HashMap<>();
    if (json instanceof Map<?, ?> fields) {
      fields.forEach(
          (key, value) ->
              map.put(
                  key, readValue(schema.valueSchema(), valueDefinition, value, path + '.' + key)));
      return map;
    }
    Object keyDefinition = Values.getField(definition, "keys");
    String entryPath = path + "[]";
    for (Object element : (List<?>) json) {
      List<?> pair = (List<?>) element;
      Object key = readValue(schema.keySchema(), keyDefinition, pair.get(0), entryPath);
      if (map.containsKey(key)) {
        throw new DataException(
            path + " repeats the key " + (key == null ? "null" : Values.quote(key)));
      }
      map.put(key, readValue(schema.valueSchema(), valueDefinition, pair.get(1), entryPath));
    }
    return map;
  }

  private static @Nullable Object readBytes(Schema schema, Object json) {
    if (json instanceof String base64) {
      try {
        return TextNode.valueOf(base64).binaryValue();
      } catch (IOException e) {
        throw new DataException(Values.quote(json) + " is not Base64", e);
      }
    }
    if (!Decimal.LOGICAL_NAME.equals(schema.name())) {
      return null;
    }
    return json instanceof Long number ? BigDecimal.valueOf(number) : json;
  }

  private static Object toLogicalValue(Schema schema, Object value) {
    return switch (String.valueOf(schema.name())) {
      case Decimal.LOGICAL_NAME ->
          value instanceof byte[] bytes ? Decimal.toLogical(schema, bytes) : value;
      case Date.LOGICAL_NAME -> Date.toLogical(schema, ((Number) value).intValue());
      case Time.LOGICAL_NAME -> Time.toLogical(schema, ((Number) value).intValue());
      case Timestamp.LOGICAL_NAME -> Timestamp.toLogical(schema, ((Number) value).longValue());
      default -> value;
    };
  }

  private static boolean isInteger(Object json, long maxValue) {
    Long number = json instanceof Number ? Values.findLong(json) : null;
    return number != null && number <= maxValue && number >= -maxValue - 1;
  }
}
