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
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.components.Versioned;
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
 * wrong type as 0, replaces a null by a default, and ignores repeated fields and trailing text.
 *
 * <p>For a document that it rejects, it returns a map whose every access throws the cause.
 */
public final class ExactJsonConverter implements Converter, Versioned {
  private static final ObjectReader SCHEMALESS_JSON =
      createReader(new NumberReader(NumberText::wrapNumber, ExactJsonConverter::convertFraction));
  private static final ObjectReader DECIMAL_JSON =
      createReader(new NumberReader(number -> number, number -> number));

  /** Yields a {@code Long} for an integer of 64 bits, and converts every other number. */
  private static final class NumberReader extends JsonDeserializer<Object> {
    private final Function<BigDecimal, Object> integerConversion;
    private final Function<BigDecimal, Object> fractionConversion;

    NumberReader(
        Function<BigDecimal, Object> integerConversion,
        Function<BigDecimal, Object> fractionConversion) {
      this.integerConversion = integerConversion;
      this.fractionConversion = fractionConversion;
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (parser.isExpectedNumberIntToken()
          && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
        return parser.getLongValue();
      }
      BigDecimal exact = parser.getDecimalValue();
      if (!Notation.hasValidScale(exact)) {
        throw new DataException(
            "the exponent of %s exceeds %d"
                .formatted(Values.quote(parser.getText()), Notation.MAX_SCALE));
      }
      return (parser.isExpectedNumberIntToken() ? integerConversion : fractionConversion)
          .apply(exact);
    }
  }

  private final JsonConverter kafkaConverter = new JsonConverter();

  /** Null without schemas. */
  private @Nullable SchemaReader schemaReader;

  /** The JSON of {@code schema.content}, or null if each document has an envelope. */
  private @Nullable Object fixedDefinition;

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
    JsonConverterConfig config = new JsonConverterConfig(typedSettings);
    byte[] schemaContent = config.schemaContent();
    fixedDefinition = schemaContent == null ? null : parseJson(DECIMAL_JSON, schemaContent);
    // Without the setting, a null stays null, unlike in Kafka's converter.
    boolean isExplicit = settings.containsKey(JsonConverterConfig.REPLACE_NULL_WITH_DEFAULT_CONFIG);
    schemaReader =
        config.schemasEnabled()
            ? new SchemaReader(
                /* replacesNull= */ isExplicit && config.replaceNullWithDefault(),
                /* replacesAbsent= */ config.replaceNullWithDefault(),
                /* ignoresUnknownFields= */ schemaContent != null)
            : null;
    // With false, Kafka's converter would refuse an absent required field that has a default.
    typedSettings.put(JsonConverterConfig.REPLACE_NULL_WITH_DEFAULT_CONFIG, true);
    kafkaConverter.configure(typedSettings);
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
    try {
      return convertDocument(topic, bytes);
    } catch (RuntimeException e) {
      return new SchemaAndValue(null, new MalformedValue(e));
    }
  }

  private SchemaAndValue convertDocument(String topic, byte[] bytes) {
    if (schemaReader == null) {
      return new SchemaAndValue(null, parseJson(SCHEMALESS_JSON, bytes));
    }
    Object document = parseJson(DECIMAL_JSON, bytes);
    Schema schema = kafkaConverter.toConnectData(topic, bytes).schema();
    if (schema == null) {
      return new SchemaAndValue(
          null, Values.getField(parseJson(SCHEMALESS_JSON, bytes), "payload"));
    }
    Object definition =
        fixedDefinition != null ? fixedDefinition : Values.getField(document, "schema");
    Object payload = fixedDefinition != null ? document : Values.getField(document, "payload");
    return new SchemaAndValue(
        schema, schemaReader.readValue(schema, definition, payload, "payload"));
  }

  private static @Nullable Object parseJson(ObjectReader reader, byte[] bytes) {
    try {
      return reader.readValue(bytes);
    } catch (IOException | NumberFormatException e) {
      String cause = e instanceof JsonProcessingException j ? j.getOriginalMessage() : e.toString();
      throw new DataException("the record is not valid JSON: " + cause, e);
    }
  }

  @SuppressWarnings("unchecked") // Jackson stores a number in an untyped value without a cast.
  private static ObjectReader createReader(NumberReader numberReader) {
    Class<Object> numberClass = (Class<Object>) (Class<?>) Number.class;
    return JsonMapper.builder()
        .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
        .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
        .addModule(new SimpleModule().addDeserializer(numberClass, numberReader))
        .build()
        .readerFor(Object.class);
  }

  /** Yields Connect's {@code Double} if that is exact, or a {@link NumberText}. */
  private static Object convertFraction(BigDecimal exact) {
    Double rounded = exact.doubleValue();
    return rounded.isInfinite()
            || exact.compareTo(new BigDecimal(Notation.KEY.toText(rounded))) != 0
        ? NumberText.wrapNumber(exact)
        : rounded;
  }
}
