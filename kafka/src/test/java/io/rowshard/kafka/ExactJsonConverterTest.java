package io.rowshard.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.storage.Converter;
import org.apache.kafka.connect.storage.SimpleHeaderConverter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ExactJsonConverterTest {
  private static final Map<String, String> SCHEMALESS = Map.of("schemas.enable", "false");

  @Test
  void refusedConvertersChangeValues() {
    assertThat(convertText(new JsonConverter(), SCHEMALESS, "18446744073709551621")).isEqualTo(5L);
    assertThat(
            convertText(new JsonConverter(), Map.of(), createEnvelope("{'type':'int64'}", "'9'")))
        .isEqualTo(0L);
    assertThat(
            new SimpleHeaderConverter().toConnectHeader("t", "id", "007".getBytes(UTF_8)).value())
        .hasToString("7");
  }

  @Test
  void everyNumberKeepsItsValue() {
    Random random = new Random(1);
    for (int i = 0; i < 5000; i++) {
      BigInteger digits = new BigInteger(1 + random.nextInt(100), random);
      BigDecimal expected =
          new BigDecimal(
              random.nextBoolean() ? digits : digits.negate(),
              random.nextBoolean() ? 0 : random.nextInt(-400, 400));

      Object row = convertExactly(SCHEMALESS, "{'a':{'b':" + expected + "}}");

      Object number = Values.getField(Values.getField(row, "a"), "b");
      assertThat(new BigDecimal(Notation.CELL.toText(number))).isEqualByComparingTo(expected);
      assertThat(Notation.CELL.toText(row))
          .isEqualTo("{\"a\":{\"b\":" + Notation.CELL.toText(number) + "}}");
    }
  }

  @Test
  void ordinaryDocumentsHaveTheTypesOfKafkasConverter() {
    String document = "{'a':1,'b':[2.5,-9223372036854775808,null,true],'c':{'d':'text'},'e':1e3}";

    assertThat(convertExactly(SCHEMALESS, document))
        .isEqualTo(convertText(new JsonConverter(), SCHEMALESS, document));
    assertThat(convertExactly(Map.of(), createEnvelope("{'type':'int8'}", "-128")))
        .isEqualTo((byte) -128);
    assertThat(convertExactly(Map.of(), createEnvelope("null", "18446744073709551621")))
        .hasToString("18446744073709551621");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "{'a':1,'a':2} | Duplicate field 'a'",
        "{'a':1}{'a':2} | Trailing token",
        "{'a':1e999999999} | the exponent of '1e999999999'",
        "{'a':1e99999999999} | not valid JSON",
        "`` | not valid JSON"
      })
  void ambiguousDocumentIsRefused(String document, String expectedMessage) {
    assertThatThrownBy(() -> convertExactly(SCHEMALESS, document))
        .isInstanceOf(DataException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "{'type':'int64'} | 18446744073709551621 | payload is '18446744073709551621'",
        "{'type':'int8'} | 128 | payload is '128'",
        "{'type':'int32'} | 2.5 | payload is '2.5'",
        "{'type':'int64'} | '9' | payload is '9'",
        "{'type':'double'} | '9' | payload is '9'",
        "{'type':'float'} | 1e60 | payload is",
        "{'type':'boolean'} | 1 | payload is '1'",
        "{'type':'string','optional':true} | 1 | payload is '1'",
        "{'type':'array','items':{'type':'int16'}} | 1 | payload is '1'",
        "{'type':'array','items':{'type':'int16'}} | [1,70000] | payload[] is '70000'",
        "{'type':'struct','fields':[{'field':'a','type':'int32'}]} | {'a':4294967297} | payload.a",
        "{'type':'map','keys':{'type':'string'},'values':{'type':'int8'}} | {'k':300} | payload.k",
        "{'type':'map','keys':{'type':'int8'},'values':{'type':'int8'}} | [[300,1]] | '300'"
      })
  void valueThatItsSchemaCannotHoldIsRefused(String schema, String payload, String expected) {
    assertThatThrownBy(() -> convertExactly(Map.of(), createEnvelope(schema, payload)))
        .isInstanceOf(DataException.class)
        .hasMessageContaining(expected);
    assertThatThrownBy(
            () -> convertExactly(Map.of("schema.content", schema.replace('\'', '"')), payload))
        .isInstanceOf(DataException.class)
        .hasMessageContaining(expected);
  }

  @Test
  void damagedDocumentIsConvertedOrRefused() {
    Converter converter = new ExactJsonConverter();
    converter.configure(SCHEMALESS, /* isKey= */ false);
    byte[] document = "{\"a\":[1.5e10,-12,null],\"b\":{\"c\":\"\\u00e9\"}}".getBytes(UTF_8);
    Random random = new Random(2);
    for (int i = 0; i < 20_000; i++) {
      byte[] damaged = document.clone();
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        damaged[random.nextInt(damaged.length)] =
            random.nextBoolean() ? (byte) random.nextInt() : document[random.nextInt(20)];
      }

      Throwable thrown =
          catchThrowable(
              () -> MalformedValue.checkAbsent(converter.toConnectData("t", damaged).value()));

      assertThat(thrown == null || thrown instanceof DataException).as("%s", thrown).isTrue();
    }
  }

  private static String createEnvelope(String schema, String payload) {
    return "{'schema':" + schema + ",'payload':" + payload + "}";
  }

  private static Object convertExactly(Map<String, String> settings, String text) {
    Object value = convertText(new ExactJsonConverter(), settings, text);
    MalformedValue.checkAbsent(value);
    return value;
  }

  private static Object convertText(
      Converter converter, Map<String, String> settings, String text) {
    converter.configure(settings, /* isKey= */ false);
    return converter.toConnectData("t", text.replace('\'', '"').getBytes(UTF_8)).value();
  }
}
