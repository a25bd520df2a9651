package io.rowshard.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.cluster.ChangeFile;
import io.rowshard.protocol.proto.ChangeSpan;
import io.rowshard.protocol.proto.ChangeStream;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.stream.ChangeFormat;
import io.rowshard.protocol.stream.Positions;
import io.rowshard.storage.entry.Version;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Reads the stored examples of redo format 5 and of a change file, intact and damaged. */
class ChangeFormatTest {
  private static final long FIRST_POSITION = Positions.getTickStart(3) + 1;
  private static final long LAST_POSITION = FIRST_POSITION + 2;
  private static final int INDEX_BYTES = 23;
  private static final TableInfo TABLE =
      TableInfo.newBuilder()
          .setChangeStream(
              ChangeStream.newBuilder()
                  .setStreamId(1)
                  .setStartPosition(1)
                  .setRetentionMillis(Long.MAX_VALUE / 2))
          .build();

  private static StoreFixture createFixture() {
    StoreFixture fixture = RunFormatTest.createFixture();
    fixture.table = fixture.table.toBuilder().mergeFrom(TABLE).build();
    return fixture;
  }

  private static byte[] readStoredFile() {
    return RunFormatTest.readResource("changes-v1.hex").get(0);
  }

  private static byte[] readStoredChanges() {
    return RunFormatTest.readResource("changes-v1.hex").get(1);
  }

  private static StoreFixture openFile(byte[] bytes) {
    StoreFixture fixture = createFixture();
    ChangeFile file = new ChangeFile(fixture.files.addFile(bytes), LAST_POSITION, 1, INDEX_BYTES);
    fixture.store =
        fixture.simulation.await(
            fixture.open(
                2,
                "",
                "",
                RangeManifest.newBuilder()
                    .setChanges(ChangeFile.createManifest(List.of(file), 0))));
    return fixture;
  }

  private static ChangeRead createRead(String startKey, String endKey) {
    ChangeSpan span =
        ChangeSpan.newBuilder()
            .setStartKey(ByteString.copyFromUtf8(startKey))
            .setEndKey(ByteString.copyFromUtf8(endKey))
            .setPosition(1)
            .build();
    return new ChangeRead(span, LAST_POSITION, 1 << 20);
  }

  private static byte[] readChanges(StoreFixture fixture, String startKey, String endKey) {
    ChangeRead read = createRead(startKey, endKey);
    fixture.simulation.await(requireNonNull(fixture.store.getChanges()).readChanges(read));
    assertThat(read.isComplete()).isTrue();
    return read.getOutput().toByteArray();
  }

  @Test
  void replayRestoresRowsAndChangesWithTheirPositions() {
    StoreFixture fixture = createFixture();

    fixture.simulation.await(
        fixture.store.replay(
            RunFormatTest.readResource("redo-v5.hex").stream()
                .map(Unpooled::wrappedBuffer)
                .toList()));

    assertThat(fixture.get("truck-1")).isEqualTo(Map.of("fuel", "full".repeat(40) + "!"));
    assertThat(readChanges(fixture, "", "")).isEqualTo(readStoredChanges());
    assertThat(ByteBuffer.wrap(readStoredChanges()).getLong()).isEqualTo(FIRST_POSITION);
  }

  @Test
  void readsStoredFileWithinAKeyInterval() {
    StoreFixture fixture = openFile(readStoredFile());

    assertThat(readChanges(fixture, "", "")).isEqualTo(readStoredChanges());
    assertThat(readChanges(fixture, "counter", "truck-1"))
        .asString(ISO_8859_1)
        .contains("counter")
        .doesNotContain("truck-1", "invoice-1");
  }

  @Test
  void detectsFlippedBitInEveryByte() {
    for (int offset = 0; offset < readStoredFile().length; offset++) {
      byte[] damaged = readStoredFile();
      damaged[offset] ^= (byte) (1 << (offset % Byte.SIZE));
      StoreFixture fixture = openFile(damaged);

      assertThatThrownBy(() -> readChanges(fixture, "", ""))
          .as("a flip at offset %d", offset)
          .hasMessageContaining("wrong checksum");
    }
  }

  /**
   * A block with a valid checksum and invalid contents may fail the read, but never the process.
   */
  @Property(tries = 3000, seed = "1", shrinking = ShrinkingMode.OFF)
  void survivesMalformedBlock(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] block = readStoredChanges();
    block[random.nextInt(block.length)] = (byte) random.nextInt();
    byte[] damaged =
        Arrays.copyOf(block, block.length - random.nextInt(2) * random.nextInt(block.length));
    ChangeRead read = createRead("a", "z");

    Throwable failure =
        catchThrowable(
            () -> {
              read.readBlock(damaged);
              read.getFirstTimestampMillis();
            });

    assertThat(failure)
        .matches(
            thrown -> thrown == null || thrown instanceof IOException, "is null or an IOException");
  }

  @Test
  void clientsUseTheFlagsOfTheMemtable() {
    assertThat(
            List.of(
                ChangeFormat.DELETES_ROW,
                ChangeFormat.CELL_TIMESTAMP,
                ChangeFormat.CELL_TOMBSTONE,
                ChangeFormat.CELL_SUFFIX,
                ChangeFormat.CELL_GUARDED,
                ChangeFormat.CELL_EXPIRY_TIMESTAMP))
        .containsExactly(
            Version.HIDES_OLDER,
            Version.CELL_TIMESTAMP,
            Version.CELL_TOMBSTONE,
            Version.CELL_SUFFIX,
            Version.CELL_GUARDED,
            Version.CELL_EXPIRY_TIMESTAMP);
  }
}
