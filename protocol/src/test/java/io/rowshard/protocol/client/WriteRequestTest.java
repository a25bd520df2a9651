package io.rowshard.protocol.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.Methods;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

final class WriteRequestTest {
  private static ByteBuf encodeRequest(MutationType type, byte[] key, String... columns) {
    ByteBuf cells = Unpooled.buffer();
    for (String column : columns) {
      CellCursor.writeHeader(cells, column.length(), 3)
          .writeBytes(column.getBytes(UTF_8))
          .writeZero(3);
    }
    ByteBuf request = Unpooled.buffer();
    WriteRequest.writeHeader(request, 0, 1, 2);
    WriteRequest.writeBatchHeader(request, 7, 1, 1, 2);
    request.writeLong(1);
    for (long sequence = 2; sequence <= 3; sequence++) {
      MutationView.writePrefix(
          request, type, sequence, 99, key, new byte[0], cells.readableBytes());
      request.writeBytes(cells.duplicate());
    }
    return request;
  }

  /** Reads a request as a server does, and returns each mutation's violation or "valid". */
  private static List<String> findViolations(ByteBuf request) throws IOException {
    List<String> violations = new ArrayList<>();
    Methods.WRITE.requestCodec().decode(request).skipBytes(WriteRequest.HEADER_BYTES);
    while (request.isReadable()) {
      for (WriteBatch batch = new WriteBatch(request);
          batch.getRemainingBytes() > 0;
          batch.advance()) {
        violations.add(
            Objects.requireNonNullElse(batch.peek(new MutationView()).findViolation(), "valid"));
      }
    }
    return violations;
  }

  @Test
  void namesEachViolation() throws IOException {
    byte[] key = {1};
    assertThat(findViolations(encodeRequest(MutationType.PUT, key, "a", "b")))
        .containsExactly("valid", "valid");
    assertThat(findViolations(encodeRequest(MutationType.PUT, key, "b", "a")))
        .containsOnly("column names are not in strictly ascending order");
    assertThat(findViolations(encodeRequest(MutationType.PUT, key)))
        .containsOnly("PUT has no column");
    assertThat(findViolations(encodeRequest(MutationType.INCREMENT, key, "a")))
        .containsOnly("INCREMENT has a value of 3 bytes, expected 8");
    assertThat(findViolations(encodeRequest(MutationType.PUT, new byte[4097], "a")))
        .containsOnly("row key of 4097 bytes exceeds the limit of 4096 bytes");
  }

  @Property(tries = 20_000, seed = "1")
  void damagedRequestIsRefusedOrReadWithinItsBounds(@ForAll long seed) {
    Random random = new Random(seed);
    ByteBuf request = encodeRequest(MutationType.PUT, new byte[] {1, 2}, "a", "b");
    for (int i = random.nextInt(4); i >= 0; i--) {
      request.setByte(
          random.nextInt(request.writerIndex()),
          random.nextBoolean() ? random.nextInt(4) : random.nextInt());
    }
    int length =
        random.nextInt(4) == 0 ? random.nextInt(request.writerIndex()) : request.writerIndex();
    try {
      assertThat(findViolations(request.copy(0, length))).hasSizeLessThan(4);
    } catch (IOException refused) {
      assertThat(refused)
          .message()
          .containsAnyOf(
              "truncated",
              "invalid header",
              "mutation type",
              "batch has",
              "follows",
              "mutations exceed the limit");
    }
  }
}
