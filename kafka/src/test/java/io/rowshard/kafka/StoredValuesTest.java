package io.rowshard.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import io.rowshard.client.Mutation;
import io.rowshard.client.RowMutations;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.converters.ByteArrayConverter;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.storage.Converter;
import org.apache.kafka.connect.storage.StringConverter;
import org.apache.kafka.connect.transforms.Cast;
import org.apache.kafka.connect.transforms.Flatten;
import org.apache.kafka.connect.transforms.HoistField;
import org.apache.kafka.connect.transforms.ReplaceField;
import org.apache.kafka.connect.transforms.Transformation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows records' bytes through the real converters and transformations to their mutations. */
final class StoredValuesTest {
  private static final String TIMESTAMP =
      "{'type':'int64','name':'org.apache.kafka.connect.data.Timestamp'}";
  private static final String DECIMAL =
      "{'type':'bytes','name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'%d'}}";
  private static final String[] KEYS_FROM_VALUE = {
    "rowshard.row.key=${value.v}", "rowshard.idempotency.key=${value.v}/${position}"
  };

  /** A schema, and a generator of JSON whose distinct texts are distinct values of it. */
  private record Type(String schema, Function<Random, String> generator) {
    @Override
    public String toString() {
      return schema;
    }
  }

  static Stream<Type> createTypes() {
    List<Type> scalars =
        List.of(
            new Type("{'type':'int64'}", random -> "" + (random.nextLong() >> random.nextInt(64))),
            new Type("{'type':'double'}", random -> "" + Math.scalb(1.5, random.nextInt(-99, 99))),
            new Type("{'type':'float'}", random -> "" + Math.scalb(1.5f, random.nextInt(-99, 99))),
            new Type(TIMESTAMP, random -> "" + (1_799_590_000_000L + random.nextInt(2000))),
            new Type(DECIMAL.formatted(2), random -> "" + BigDecimal.valueOf(random.nextInt(), 9)),
            new Type(
                "{'type':'bytes'}",
                random -> "'" + Base64.getEncoder().encodeToString(createBytes(random)) + "'"),
            new Type(
                "{'type':'string'}",
                random ->
                    Stream.generate(() -> pick(random, "a", "?", "\\ud83d", "\\ude00", "\\ufffd"))
                        .limit(1 + random.nextInt(3))
                        .collect(Collectors.joining("", "'", "'"))));
    return scalars.stream()
        .flatMap(
            type ->
                Stream.of(
                    type,
                    new Type(
                        "{'type':'array','items':" + type.schema + "}",
                        random -> "[" + type.generator.apply(random) + "]"),
                    new Type(
                        "{'type':'map','keys':" + type.schema + ",'values':{'type':'int8'}}",
                        random ->
                            (type.schema.contains("string") ? "{%s:1}" : "[[%s,1]]")
                                .formatted(type.generator.apply(random)))));
  }

  @ParameterizedTest
  @MethodSource("createTypes")
  void distinctValuesGiveDistinctBytesAndEqualOnesTheSame(Type type) {
    Random random = new Random(1);
    Map<String, String> sourcesByCell = new HashMap<>();
    Map<String, String> sourcesByRowKey = new HashMap<>();
    for (int i = 0; i < 300; i++) {
      String source = type.generator.apply(random);
      String document = createEnvelope(type.schema, source);
      try {
        String cell = getCellHex(mapRecord(convertJson(document)));
        assertThat(getCellHex(mapRecord(convertJson(document)))).isEqualTo(cell);
        assertThat(sourcesByCell.computeIfAbsent(cell, key -> source)).isEqualTo(source);
        byte[] rowKey = mapRecord(convertJson(document), KEYS_FROM_VALUE).getRowKey();
        assertThat(sourcesByRowKey.computeIfAbsent(formatHex(rowKey), key -> source))
            .isEqualTo(source);
      } catch (DataException e) {
        assertThat(e.getMessage()).containsAnyOf("surrogate", "a map in a row key");
      }
    }
    assertThat(sourcesByCell).hasSizeGreaterThan(20);
  }

  @ParameterizedTest
  @MethodSource("createTypes")
  void validValueIsTheSameAsFromKafkasConverter(Type type) {
    Random random = new Random(2);
    for (int i = 0; i < 100; i++) {
      // Jackson refuses an unpaired surrogate in a name.
      String source = type.generator.apply(random).replace("\\ud", "\\u0");
      String document = createEnvelope(type.schema, source);

      SinkRecord expected = convertValue(new JsonConverter(), Map.of(), document);

      SinkRecord actual = convertJson(document);
      assertThat(actual.valueSchema()).isEqualTo(expected.valueSchema());
      assertThat(Notation.CELL.toText(actual.value()))
          .isEqualTo(Notation.CELL.toText(expected.value()));
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {StringConverter.class, ByteArrayConverter.class})
  void binaryKeyIsUnchangedOrInvalid(Class<? extends Converter> type) throws Exception {
    Converter converter = type.getConstructor().newInstance();
    converter.configure(Map.of(), /* isKey= */ true);
    Random random = new Random(3);
    int validCount = 0;
    for (int i = 0; i < 1000; i++) {
      byte[] key = createBytes(random);
      SinkRecord record =
          createRecord(converter.toConnectData("t", key).value(), null, Map.of("v", 1));
      try {
        assertThat(mapRecord(record, "key.converter=" + type.getName()).getRowKey()).isEqualTo(key);
        validCount++;
      } catch (DataException e) {
        assertThat(e)
            .hasMessageContaining("set key.converter=" + ByteArrayConverter.class.getName());
      }
    }
    assertThat(validCount).isBetween(type == StringConverter.class ? 100 : 1000, 1000);
  }

  @Test
  void numberIsExactAndPlainAlsoAfterATransformation() {
    Random random = new Random(4);
    for (int i = 0; i < 2000; i++) {
      BigDecimal number =
          new BigDecimal(new BigInteger(1 + random.nextInt(90), random), random.nextInt(-30, 30));
      SinkRecord record = convertJson("{'a':{'b':%s},'c':[%<s,'%<s']}".formatted(number));

      Map<String, String> cells =
          getCells(transformRecord(new Flatten.Value<>(), Map.of(), record));

      String text = cells.get("a.b");
      assertThat(text).matches("\\d+(\\.\\d+)?");
      assertThat(new BigDecimal(text)).isEqualByComparingTo(number);
      assertThat(cells.get("c")).isEqualTo("[%s,\"%s\"]".formatted(text, number));
    }
    SinkRecord record = convertJson("{'v':59.899999999999999}");
    assertThat(getCells(transformRecord(new Cast.Value<>(), Map.of("spec", "v:float64"), record)))
        .isEqualTo(Map.of("v", "59.9"));
  }

  /** The expected keys are those of release 0.3.0, whose records a later release may replay. */
  @ParameterizedTest
  @CsvSource({
    "0.0004, 4.0E-4, 0.0004",
    "12345678.0, 1.2345678E7, 12345678.0",
    "1.50, 1.5, 1.5",
    "18446744073709551616, 18446744073709551616, 18446744073709551616",
    "100000000000000000000, 100000000000000000000, 100000000000000000000",
    "1.00000000000000000001e-7, 0.000000100000000000000000001, 0.000000100000000000000000001"
  })
  void keysKeepTheirNotation(String number, String expectedKey, String expectedCell) {
    SinkRecord record = convertJson("{'v':" + number + "}");

    Mutation mutation = mapRecord(record, KEYS_FROM_VALUE);

    assertThat(mutation.getRowKey()).asString(UTF_8).isEqualTo(expectedKey);
    assertThat(mutation.getIdempotencyKey()).asString(UTF_8).isEqualTo(expectedKey + "/t/0/0/1");
    assertThat(getCells(record)).isEqualTo(Map.of("v", expectedCell));
  }

  @Test
  void onlyAnAbsentFieldGetsItsDefault() {
    String document =
        """
        {'schema':{'type':'struct','fields':[
          {'field':'empty','type':'int32','optional':true,'default':1},
          {'field':'absent','type':'int32','optional':true,'default':2},
          {'field':'required','type':'int32','default':3},
          {'field':'list','type':'array','items':{'type':'int32','optional':true,'default':4}}]},
         'payload':{'empty':null,'list':[null]}}""";

    assertThat(getCells(convertJson(document)))
        .isEqualTo(Map.of("absent", "2", "required", "3", "list", "[null]"));
    assertThat(
            getCells(
                convertValue(
                    new ExactJsonConverter(),
                    Map.of("replace.null.with.default", "true"),
                    document)))
        .containsEntry("empty", "1");
  }

  /** Release 0.3.0 stored what Kafka's converter returns. */
  @ParameterizedTest
  @ValueSource(strings = {"true", "false"})
  void explicitNullSettingActsAsInKafkasConverter(String isReplaced) {
    Map<String, String> settings = Map.of("replace.null.with.default", isReplaced);
    String document = createEnvelope("{'type':'int8','optional':true,'default':5}", "null");
    for (String payload : List.of("{}", "{'v':null}", "{'v':1}")) {
      String text = document.replace("{'v':null}", payload);

      Object value = convertValue(new ExactJsonConverter(), settings, text).value();

      assertThat(value).isEqualTo(convertValue(new JsonConverter(), settings, text).value());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{'type':'struct','fields':[{'field':'a',%s}]} | {'a':null}",
        "{'type':'array','items':{%s}} | [null]",
        "{'type':'map','keys':{'type':'string'},'values':{%s}} | {'a':null}"
      })
  void keyWithAFormerlyReplacedNullNeedsAnExplicitSetting(String schema, String json) {
    String nullable = "'type':'int8','optional':true";
    SinkRecord record =
        convertJson(createEnvelope(schema.formatted(nullable + ",'default':5"), json));
    String schemas = "value.converter.schemas.enable=true";
    String setting = "value.converter.replace.null.with.default";
    String rowKey = "rowshard.row.key=${value}";

    for (String key :
        List.of(
            rowKey,
            "rowshard.row.key=a/${value.v}",
            "rowshard.idempotency.key=${value.v}/${position}")) {
      // A tolerant task would skip the record for a DataException.
      assertThatThrownBy(() -> mapRecord(record, schemas, key))
          .isExactlyInstanceOf(ConnectException.class)
          .hasMessageContaining(setting);
    }

    assertThat(getCells(record, schemas).get("v")).contains("null");
    assertThat(mapRecord(record, schemas, rowKey, setting + "=false").getRowKey())
        .asString(UTF_8)
        .contains("null");
    String[] otherConverter = {
      schemas,
      rowKey,
      setting + "=false",
      "key.converter=ExactJsonConverter",
      "key.converter.schemas.enable=true"
    };
    assertThat(mapRecord(record, otherConverter).getRowKey()).asString(UTF_8).contains("null");
    assertThatThrownBy(
            () -> mapRecord(record, ObjectArrays.concat(otherConverter, "transforms=copy")))
        .hasMessageContaining("key.converter.replace.null.with.default");
    SinkRecord withoutDefault = convertJson(createEnvelope(schema.formatted(nullable), json));
    assertThat(mapRecord(withoutDefault, schemas, rowKey).getRowKey())
        .asString(UTF_8)
        .contains("null");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{'a.b.c':1}", "{'a':{'b':{'c':1}}}", "{'a.b':{'c':1}}", "{'a':{'b.c':1}}"})
  void dotIsASeparatorOrAPartOfAName(String document) {
    assertThat(getCells(convertJson(document), "rowshard.columns=a.b.c"))
        .isEqualTo(Map.of("a.b.c", "1"));
  }

  @Test
  void valueThatWouldChangeIsInvalid() {
    String numbers = String.join(",", Collections.nCopies(20_000, "1e999"));
    String pairs = "{'type':'map','keys':{'type':'%s'},'values':{'type':'int8'}}";
    Map<String, String> messagesByDocument =
        Map.of(
            createEnvelope(DECIMAL.formatted(2_000_000_000), "'AQ=='"),
            "scale=2000000000",
            createEnvelope(pairs.formatted("int8"), "[[1,1],[1,2]]"),
            "repeats the key '1'",
            createEnvelope(pairs.formatted("bytes"), "[['AQ==',1],['AQ==',2]]"),
            "two keys",
            createEnvelope("{'type':'int8'}", "1,'w':2"),
            "'w', which its schema lacks",
            createEnvelope("{'type':'int8','default':1}", "null"),
            "is null",
            createEnvelope("{'type':'int8','default':300}", "1").replace("{'v':1}", "{}"),
            "the default of payload.v is '300'",
            "{'v':[" + numbers + "]}",
            "bytes of a cell",
            "{'v':'\\ud83d'}",
            "is not Unicode text");
    messagesByDocument.forEach(
        (document, message) -> assertInvalid(convertJson(document), message));
    assertInvalid(convertJson("{'a':{'b':1},'a.b':2}"), "is ambiguous", "rowshard.columns=a.b");
    assertInvalid(
        convertJson(createEnvelope("{'type':'float'}", "16777217")),
        "not an exact 64-bit integer",
        "rowshard.operation=increment");
  }

  @Test
  void transformationDoesNotHideAMalformedDocument() {
    SinkRecord record = convertJson("{'a':1,'a':2}");
    String[] constantDelta = {"rowshard.operation=increment", "rowshard.columns=trips=1"};

    assertInvalid(record, "Duplicate field", constantDelta);
    assertInvalid(
        transformRecord(new HoistField.Value<>(), Map.of("field", "f"), record),
        "Duplicate field",
        constantDelta);
    assertThatThrownBy(
            () -> transformRecord(new ReplaceField.Value<>(), Map.of("include", "b"), record))
        .hasMessageContaining("Duplicate field");
  }

  @Test
  void exactlyOnceNeedsReadCommitted() {
    SinkRecord record = convertJson("{'v':1}");
    String setting = "consumer.override.isolation.level=read_uncommitted";

    assertThatThrownBy(() -> mapRecord(record, setting))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("set it to read_committed");
    assertThat(mapRecord(record, setting, "rowshard.exactly.once=false")).isNotNull();
  }

  private static void assertInvalid(SinkRecord record, String message, String... settings) {
    assertThatThrownBy(() -> mapRecord(record, settings))
        .isInstanceOf(DataException.class)
        .hasMessageContaining(message);
  }

  private static String createEnvelope(String fieldSchema, String fieldValue) {
    return "{'schema':{'type':'struct','fields':[{'field':'v',%s]},'payload':{'v':%s}}"
        .formatted(fieldSchema.substring(1), fieldValue);
  }

  private static SinkRecord convertJson(String document) {
    Map<String, ?> settings = Map.of("schemas.enable", document.startsWith("{'schema':"));
    return convertValue(new ExactJsonConverter(), settings, document);
  }

  private static SinkRecord convertValue(
      Converter converter, Map<String, ?> settings, String document) {
    converter.configure(settings, /* isKey= */ false);
    SchemaAndValue value =
        converter.toConnectData("t", document.replace('\'', '"').getBytes(UTF_8));
    return createRecord("key", value.schema(), value.value());
  }

  private static SinkRecord createRecord(Object key, Schema schema, Object value) {
    return new SinkRecord("t", 0, null, key, schema, value, 0, 1L, TimestampType.CREATE_TIME);
  }

  private static SinkRecord transformRecord(
      Transformation<SinkRecord> transformation, Map<String, ?> settings, SinkRecord record) {
    transformation.configure(settings);
    return transformation.apply(record);
  }

  private static Mutation mapRecord(SinkRecord record, String... settings) {
    var properties = TestSettings.createConnectorSettings("127.0.0.1:7400", "t", settings);
    return new RecordMapper(new SinkConfig(properties)).mapRecord(record);
  }

  private static Map<String, String> getCells(SinkRecord record, String... settings) {
    Mutation put = ((RowMutations) mapRecord(record, settings)).getMutations().get(0);
    Map<String, String> cells = new TreeMap<>();
    for (int i = 0; i < put.getColumnCount(); i++) {
      cells.put(new String(put.getColumn(i), UTF_8), new String(put.getValue(i), UTF_8));
    }
    return cells;
  }

  private static String getCellHex(Mutation mutation) {
    return formatHex(((RowMutations) mutation).getMutations().get(0).getValue(0));
  }

  private static String formatHex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }

  private static byte[] createBytes(Random random) {
    byte[] bytes = new byte[1 + random.nextInt(2)];
    random.nextBytes(bytes);
    return bytes;
  }

  private static String pick(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
