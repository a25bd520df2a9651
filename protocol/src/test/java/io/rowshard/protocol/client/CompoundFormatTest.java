package io.rowshard.protocol.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.client.CompoundMutation.Check;
import io.rowshard.protocol.client.CompoundMutation.Kind;
import io.rowshard.protocol.client.CompoundMutation.Step;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stored fingerprints cover a compound's body, and sessions store its result. */
final class CompoundFormatTest {
  private static final byte[] COLUMN = "c".getBytes(UTF_8);
  private static final byte[] VALUE = "v".getBytes(UTF_8);
  private static final String CELL_HEX = "0001" + "00000001" + "63" + "76";

  @ParameterizedTest
  @CsvSource({
    "PUT, 00",
    "INCREMENT, 01",
    "APPEND, 02",
    "DELETE, 03",
    "DELETE_EXACT, 04",
    "DELETE_RANGE, 05",
    "DELETE_RANGE_EXACT, 06",
    "DELETE_ROW, 07"
  })
  void stepKeepsItsEncoding(Kind kind, String kindHex) {
    List<Step> steps =
        List.of(
            new Step(kind, 5, COLUMN, VALUE),
            new Step(kind, MutationView.NO_TIMESTAMP, COLUMN, VALUE));

    assertThat(encodeAsHex(new CompoundMutation(null, steps, true)))
        .isEqualTo(
            "0100"
                + (kindHex + "0000000000000005" + CELL_HEX)
                + (kindHex + "8000000000000000" + CELL_HEX));
  }

  @ParameterizedTest
  @CsvSource({
    "ABSENT, 00",
    "PRESENT, 01",
    "ABSENT_OR_EMPTY, 02",
    "EQUAL, 03",
    "NOT_EQUAL, 04",
    "LESS, 05",
    "LESS_OR_EQUAL, 06",
    "GREATER, 07",
    "GREATER_OR_EQUAL, 08"
  })
  void checkKeepsItsEncoding(Comparison comparison, String comparisonHex) {
    Check check = new Check(comparison, COLUMN, VALUE);

    assertThat(encodeAsHex(new CompoundMutation(check, List.of(), false)))
        .isEqualTo("0001" + comparisonHex + CELL_HEX);
  }

  @Test
  void deleteMarkerFlagKeepsItsEncoding() {
    assertThat(encodeAsHex(new CompoundMutation(null, List.of(), false, true, false)))
        .isEqualTo("0200");
  }

  @Test
  void futureTimestampsKeepTheirEncoding() {
    assertThat(encodeAsHex(new CompoundMutation(null, List.of(), false, false, true)))
        .isEqualTo("0400");
    SortedMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);
    values.put(new byte[] {1}, new byte[] {2});
    String header = "01" + "8000000000000000";

    assertThat(
            HexFormat.of()
                .formatHex(CompoundResult.withTimestamps(values, new long[] {5}).encode()))
        .isEqualTo(header + "0001" + "00000009" + "01" + "0000000000000005" + "02");
    byte[] truncated = HexFormat.of().parseHex(header + "0001" + "00000001" + "01" + "02");
    assertThatThrownBy(() -> CompoundResult.decode(Unpooled.wrappedBuffer(truncated)))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void resultKeepsItsEncoding() {
    byte[] stored = HexFormat.of().parseHex("01" + "0000000000000005" + CELL_HEX);

    CompoundResult result = CompoundResult.decode(Unpooled.wrappedBuffer(stored));

    assertThat(result.isApplied()).isTrue();
    assertThat(result.timestampMillis()).isEqualTo(5);
    assertThat(result.cells().get(COLUMN)).isEqualTo(VALUE);
    assertThat(result.encode()).isEqualTo(stored);
  }

  private static String encodeAsHex(CompoundMutation mutation) {
    ByteBuf body = Unpooled.buffer();
    mutation.encode(body);
    return ByteBufUtil.hexDump(body);
  }
}
