package io.rowshard.client.internal.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.rowshard.client.RowshardException;
import io.rowshard.protocol.proto.ChangeCursorRecord;
import io.rowshard.protocol.proto.ChangeSpan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class CursorsTest {
  /** Format version 1. */
  private static final byte[] STORED_CURSOR =
      HexFormat.of()
          .parseHex(
              "08011205666c656574190700000000000000220912016d18818080c00122030a016d2a0109f58f012a");

  private static final ChangeCursorRecord CURSOR =
      ChangeCursorRecord.newBuilder()
          .setFormatVersion(1)
          .setTableName("fleet")
          .setStreamId(7)
          .addSpans(createSpan("", "m", 402_653_185))
          .addSpans(createSpan("m", "", 0))
          .addAcknowledgedLossPositions(9)
          .build();

  private static ChangeSpan createSpan(String startKey, String endKey, long position) {
    return ChangeSpan.newBuilder()
        .setStartKey(ByteString.copyFromUtf8(startKey))
        .setEndKey(ByteString.copyFromUtf8(endKey))
        .setPosition(position)
        .build();
  }

  @Test
  void decodesStoredCursor() {
    assertThat(Cursors.decodeCursor(STORED_CURSOR)).isEqualTo(CURSOR);
  }

  @Test
  void rejectsEveryTruncationAndFlippedBit() {
    for (int offset = 0; offset < STORED_CURSOR.length; offset++) {
      byte[] truncated = Arrays.copyOf(STORED_CURSOR, offset);
      byte[] flipped = STORED_CURSOR.clone();
      flipped[offset] ^= (byte) (1 << (offset % Byte.SIZE));

      assertRejected(truncated, "wrong checksum");
      assertRejected(flipped, "wrong checksum");
    }
  }

  @Test
  void rejectsNewerFormatAndOverlappingSpans() {
    assertRejected(
        Cursors.encodeCursor(CURSOR.toBuilder().setFormatVersion(2).build()),
        "format version 2, expected 1");
    assertRejected(
        Cursors.encodeCursor(CURSOR.toBuilder().setSpans(1, createSpan("l", "", 1)).build()),
        "out of order");
  }

  private static void assertRejected(byte[] bytes, String expectedMessage) {
    assertThatThrownBy(() -> Cursors.decodeCursor(bytes))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void mergeRejectsSharedKeysAndOtherStreams() {
    assertThatThrownBy(() -> Cursors.mergeCursors(List.of(CURSOR, CURSOR)))
        .hasMessageContaining("share keys");
    assertThatThrownBy(
            () -> Cursors.mergeCursors(List.of(CURSOR, CURSOR.toBuilder().setStreamId(8).build())))
        .hasMessageContaining("different streams");
  }

  @Property(tries = 3000, seed = "1", shrinking = ShrinkingMode.OFF)
  void malformedPageFailsOnlyWithAnErrorCode(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] page =
        HexFormat.of()
            .parseHex(
                "0000000018000001"
                    + "0001"
                    + "00000011"
                    + "6b"
                    + "00000001a3185c5000"
                    + "0001000000016376");
    page[random.nextInt(page.length)] = (byte) random.nextInt();
    ByteString damaged =
        ByteString.copyFrom(page, 0, page.length - random.nextInt(2) * random.nextInt(page.length));

    Throwable failure =
        catchThrowable(() -> ChangeDecoder.decodeChanges(damaged, new ArrayList<>()));

    assertThat(failure)
        .matches(
            thrown -> thrown == null || thrown instanceof RowshardException,
            "is null or a RowshardException");
  }
}
