package io.rowshard.kafka;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.components.Versioned;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.json.JsonConverterConfig;
import org.apache.kafka.connect.storage.Converter;
import org.jspecify.annotations.Nullable;

/**
 * Reads JSON with the settings and formats of Kafka's {@link JsonConverter}, but changes no value.
 * That converter keeps the low bits of a large integer, rounds fractions, reads a value of the
 * wrong type as 0, and ignores repeated fields and trailing text.
 */
public final class ExactJsonConverter implements Converter, Versioned {
  /** Bounds the length of a number in plain notation. Jackson limits its digits likewise. */
  private static final int MAX_SCALE = 1000;

  private static final ObjectReader JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .addModule(new SimpleModule().addDeserializer(Number.class, new NumberReader()))
          .build()
          .readerFor(Object.class);

  /** Yields Connect's {@code Long} or {@code Double} if that is exact, or a {@code BigDecimal}. */
  private static final class NumberReader extends JsonDeserializer<Number> {
    @Override
    public Number deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (parser.isExpectedNumberIntToken()) {
        return parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
            ? parser.getDecimalValue()
            : Long.valueOf(parser.getLongValue());
      }
      BigDecimal exact = parser.getDecimalValue();
      if (exact.scale() > MAX_SCALE || exact.scale() < -MAX_SCALE) {
        throw new DataException(
            "the exponent of %s exceeds %d".formatted(Values.quote(parser.getText()), MAX_SCALE));
      }
      Double rounded = exact.doubleValue();
      return rounded.isInfinite() || exact.compareTo(new BigDecimal(Values.toText(rounded))) != 0
          ? exact
          : rounded;
    }
  }

  private final JsonConverter kafkaConverter = new JsonConverter();
  private boolean usesSchemas;
  private boolean hasEnvelope;

  @Override
  public String version() {
    return RowshardSinkConnector.getVersion();
  }

  @Override
  public ConfigDef config() {
    return kafkaConverter.config();
  }

  @Override
  public void configure(Map<String, ?> settings, boolean isKey) {
    Map<String, Object> typedSettings = new HashMap<>(settings);
    typedSettings.put(JsonConverterConfig.TYPE_CONFIG, isKey ? "key" : "value");
    kafkaConverter.configure(typedSettings);
    JsonConverterConfig config = new JsonConverterConfig(typedSettings);
    usesSchemas = config.schemasEnabled();
    hasEnvelope = config.schemaContent() == null;
  }

  @Override
  public byte[] fromConnectData(String topic, @Nullable Schema schema, @Nullable Object value) {
    return kafkaConverter.fromConnectData(topic, schema, value);
  }

  @Override
  public SchemaAndValue toConnectData(String topic, byte @Nullable [] bytes) {
    if (bytes == null) {
      return SchemaAndValue.NULL;
    }
    Object document;
    try {
      document = JSON.readValue(bytes);
    } catch (IOException | NumberFormatException e) {
      String cause = e instanceof JsonProcessingException j ? j.getOriginalMessage() : e.toString();
      throw new DataException("the record is not valid JSON: " + cause, e);
    }
    if (!usesSchemas) {
      return new SchemaAndValue(null, document);
    }
    SchemaAndValue converted = kafkaConverter.toConnectData(topic, bytes);
    Object payload = hasEnvelope ? Values.getField(document, "payload") : document;
    if (converted.schema() == null) {
      return new SchemaAndValue(null, payload);
    }
    checkValue(converted.schema(), payload, "payload");
    return converted;
  }

  /** Throws unless {@code schema} represents {@code value}. A floating-point type may round. */
  private static void checkValue(Schema schema, @Nullable Object value, String path) {
    if (value == null) {
      return;
    }
    boolean isValid =
        switch (schema.type()) {
          case INT8 -> isInteger(value, Byte.MAX_VALUE);
          case INT16 -> isInteger(value, Short.MAX_VALUE);
          case INT32 -> isInteger(value, Integer.MAX_VALUE);
          case INT64 -> isInteger(value, Long.MAX_VALUE);
          case FLOAT32 -> value instanceof Number number && Float.isFinite(number.floatValue());
          case FLOAT64 -> value instanceof Number number && Double.isFinite(number.doubleValue());
          case BOOLEAN -> value instanceof Boolean;
          case STRING -> value instanceof String;
          case BYTES -> value instanceof String || Decimal.LOGICAL_NAME.equals(schema.name());
          case ARRAY -> value instanceof List;
          case MAP, STRUCT -> true; // JsonConverter has checked these.
        };
    if (!isValid) {
      throw new DataException(
          "%s is %s, which its type %s cannot hold"
              .formatted(path, Values.quote(value), schema.type()));
    }
    if (schema.type() == Schema.Type.STRUCT) {
      for (var field : schema.fields()) {
        checkValue(field.schema(), Values.getField(value, field.name()), path + '.' + field.name());
      }
    } else if (value instanceof Map<?, ?> map) {
      map.forEach((key, element) -> checkValue(schema.valueSchema(), element, path + '.' + key));
    } else if (value instanceof List<?> elements) {
      for (Object element : elements) {
        if (schema.type() == Schema.Type.MAP && element instanceof List<?> entry) {
          checkValue(schema.keySchema(), entry.get(0), path + "[]");
          checkValue(schema.valueSchema(), entry.get(1), path + "[]");
        } else {
          checkValue(schema.valueSchema(), element, path + "[]");
        }
      }
    }
  }

  private static boolean isInteger(Object value, long maxValue) {
    Long number = value instanceof Number ? Values.findLong(value) : null;
    return number != null && number <= maxValue && number >= -maxValue - 1;
  }
}
