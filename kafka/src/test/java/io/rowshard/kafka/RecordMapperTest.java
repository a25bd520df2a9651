package io.rowshard.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rowshard.client.Delete;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.RowMutations;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Timestamp;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RecordMapperTest {
  private static final Map<String, Object> EVENT =
      Map.of(
          "id",
          "e1",
          "time",
          "1970-01-01T01:00:02+01:00",
          "cents",
          7L,
          "ratio",
          1.5,
          "huge",
          1e17,
          "empty",
          "",
          "negative",
          -1L);

  @Test
  void defaultIsAPutOfEveryFieldWithThePositionAsItsIdempotencyKey() {
    Map<String, Object> nested =
        Map.of("b", Arrays.asList(Double.valueOf("2e23"), null, true), "a", new byte[] {1});

    RowMutations compound = (RowMutations) mapValue(Map.of("speed", 80L, "gps", nested));

    assertThat(compound.getTable()).isEqualTo("events");
    assertThat(compound.getRowKey()).asString(UTF_8).isEqualTo("truck");
    assertThat(compound.getIdempotencyKey()).asString(UTF_8).isEqualTo("events/2/42/1000");
    assertThat(compound.getEventTimeMillis()).isEqualTo(1000);
    assertThat(getCells(compound.getMutations().get(0)))
        .isEqualTo(
            Map.of(
                "speed",
                "80",
                "gps",
                "{\"a\":\"AQ==\",\"b\":[200000000000000000000000.0,null,true]}"));
  }

  @Test
  @SuppressWarnings("JavaUtilDate") // Connect's logical type Timestamp has this class.
  void structHasItsLogicalTypesAsTextAndOmitsNulls() {
    Schema schema =
        SchemaBuilder.struct()
            .field("price", Decimal.schema(2))
            .field("time", Timestamp.SCHEMA)
            .field("raw", Schema.BYTES_SCHEMA)
            .field("note", SchemaBuilder.string().optional().defaultValue("default").build());
    Struct value =
        new Struct(schema)
            .put("price", new BigDecimal("1.50"))
            .put("time", Date.from(Instant.ofEpochMilli(5)))
            .put("raw", ByteBuffer.wrap("abc".getBytes(UTF_8), 1, 2));

    Put put =
        (Put)
            mapValue(
                value,
                "rowshard.exactly.once=false",
                "rowshard.timestamp=${value.time}",
                "rowshard.row.key=${key}/${value.raw}");

    assertThat(put.getIdempotencyKey()).isNull();
    assertThat(put.getRowKey()).asString(UTF_8).isEqualTo("truck/bc");
    assertThat(put.getTimestamp(0)).isEqualTo(5);
    assertThat(getCells(put))
        .isEqualTo(Map.of("price", "1.50", "time", "1970-01-01T00:00:00.005Z", "raw", "bc"));
  }

  @Test
  void incrementTakesItsKeyAndTimeFromTheRecord() {
    Increment increment =
        (Increment)
            mapValue(
                EVENT,
                "rowshard.operation=increment",
                "rowshard.table=${header.tenant.name}-billing",
                "rowshard.columns=cents, events = 1",
                "rowshard.idempotency.key=${value.id}",
                "rowshard.event.time=${value.time}");

    assertThat(increment.getTable()).isEqualTo("north-billing");
    assertThat(List.of(increment.getDelta(0), increment.getDelta(1))).containsExactly(7L, 1L);
    assertThat(increment.getIdempotencyKey()).asString(UTF_8).isEqualTo("e1");
    assertThat(increment.getEventTimeMillis()).isEqualTo(2000);
  }

  @Test
  void positionIgnoresATransformationOfTheTopic() {
    SinkRecord routed =
        createRecord(EVENT).newRecord("routed", 0, null, "truck", null, EVENT, 1000L);

    Mutation mutation = createMapper().mapRecord(routed);

    assertThat(mutation.getTable()).isEqualTo("routed");
    assertThat(mutation.getIdempotencyKey()).asString(UTF_8).isEqualTo("events/2/42/1000");
  }

  @Test
  void tombstoneFollowsItsSetting() {
    assertThat(mapValue(null, "rowshard.tombstones=ignore")).isNull();
    assertThatThrownBy(() -> mapValue(null)).isInstanceOf(DataException.class);
    Mutation delete =
        mapValue(
            null,
            "rowshard.tombstones=delete",
            "rowshard.delete.columns=a",
            "rowshard.exactly.once=false");
    assertThat(delete).isInstanceOf(Delete.class);
    assertThat(getCells(delete)).containsOnlyKeys("a");
  }

  @Test
  void valueWithoutFieldsNeedsAColumn() {
    assertThatThrownBy(() -> mapValue("{}")).hasMessageContaining("a String without fields");
    assertThatThrownBy(() -> mapValue("{}", "rowshard.row.key=${value.id}"))
        .hasMessageContaining("a value without fields");
    assertThat(
            getCells(
                mapValue("{}", "rowshard.columns=raw=${value}", "rowshard.exactly.once=false")))
        .isEqualTo(Map.of("raw", "{}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "operation=increment | columns=ratio | the delta of ratio is '1.5'",
        "operation=increment | columns=huge | not an exact 64-bit integer",
        "operation=increment | columns=cents,cnets | ${value.cnets} is absent",
        "operation=${value.id} | columns=cents | is 'e1'; expected put",
        "operation=${header.operation} | exactly.once=false | needs rowshard.exactly.once=true",
        "operation=put | columns=cnets | no value for any",
        "operation=put | row.key=a/${value.vin}/b | ${value.vin} is absent",
        "operation=put | timestamp=${value.id} | neither epoch milliseconds",
        "operation=put | event.time=${value.negative} | negative",
        "idempotency.key=${value.empty} | event.time=${value.time} | is empty"
      })
  void malformedRecordNamesItsCause(String first, String second, String expectedMessage) {
    RecordMapper mapper = createMapper("rowshard." + first, "rowshard." + second);

    assertThatThrownBy(() -> mapper.mapRecord(createRecord(EVENT)))
        .isInstanceOf(DataException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "operation=upsert | tombstones=ignore | expected put",
        "operation=append | exactly.once=false | needs rowshard.exactly.once=true",
        "operation=increment | timestamp=${timestamp} | only a put",
        "operation=put | row.key=${value.a | has no '}'",
        "operation=put | row.key=${offset} | ${offset} is unknown",
        "operation=put | row.key= | must not be empty",
        "operation=put | columns=${value.a} | expected FIELD or COLUMN=TEMPLATE",
        "operation=put | columns=a,a=1 | listed twice",
        "operation=put | event.time=time | expected a placeholder",
        "operation=increment | columns=a=x | a constant delta must be",
        "operation=delete | delete.columns=a,,b | a name is empty",
        "idempotency.key=id | event.time=${value.time} | does not identify an event",
        "idempotency.key=${value.id} | operation=increment | rowshard.event.time",
        "idempotency.key=${value.id} | exactly.once=false | has no effect"
      })
  void invalidSettingNamesItsCause(String first, String second, String expectedMessage) {
    assertThatThrownBy(() -> createMapper("rowshard." + first, "rowshard." + second))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void randomTemplateFailsOnlyWithADescribedError() {
    List<String> tokens =
        List.of(
            "${",
            "${",
            "}",
            "}",
            "$",
            "{",
            ".",
            "=",
            ",",
            "%",
            "value",
            "key",
            "header",
            "id",
            "${value.id}",
            "ø");
    Random random = new Random(1);
    int validCount = 0;
    for (int i = 0; i < 20_000; i++) {
      String text =
          Stream.generate(() -> tokens.get(random.nextInt(tokens.size())))
              .limit(random.nextInt(7))
              .collect(Collectors.joining());
      String setting = (random.nextBoolean() ? "rowshard.row.key=" : "rowshard.columns=") + text;
      Throwable thrown = catchThrowable(() -> mapValue(EVENT, setting));
      if (thrown == null) {
        validCount++;
      } else {
        assertThat(thrown).as(setting).isInstanceOfAny(ConfigException.class, DataException.class);
      }
    }
    assertThat(validCount).isPositive();
  }

  private static Mutation mapValue(Object value, String... settings) {
    return createMapper(settings).mapRecord(createRecord(value));
  }

  private static RecordMapper createMapper(String... settings) {
    return new RecordMapper(
        new SinkConfig(TestSettings.createConnectorSettings("127.0.0.1:7400", "events", settings)));
  }

  private static SinkRecord createRecord(Object value) {
    SinkRecord record =
        new SinkRecord(
            "events", 2, null, "truck", null, value, 42, 1000L, TimestampType.CREATE_TIME);
    record.headers().addString("tenant.name", "north").addString("operation", "APPEND");
    return record;
  }

  private static Map<String, String> getCells(Mutation mutation) {
    Map<String, String> cells = new HashMap<>();
    for (int i = 0; i < mutation.getColumnCount(); i++) {
      cells.put(new String(mutation.getColumn(i), UTF_8), new String(mutation.getValue(i), UTF_8));
    }
    return cells;
  }
}
