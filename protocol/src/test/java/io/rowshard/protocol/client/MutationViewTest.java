package io.rowshard.protocol.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MutationViewTest {
  private static final byte[] NAME_BYTES = {0, 0, 0, 0, 0, 0, 0, 0, 1, -1};

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void acceptsExactlyTheNamesInAscendingUnsignedOrder() {
    for (int index = 0; index < 10_000; index++) {
      byte[] first = generateName();
      byte[] second = generateName();
      ByteBuf cells = Unpooled.buffer();
      CellCursor.writeHeader(cells, first.length, 0).writeBytes(first);
      CellCursor.writeHeader(cells, second.length, 1).writeBytes(second).writeByte(-1);
      ByteBuf mutation = Unpooled.buffer();
      MutationView.writePrefix(
          mutation, MutationType.PUT, 1, 1, new byte[1], new byte[0], cells.readableBytes());

      assertThat(new MutationView().wrap(mutation.writeBytes(cells), 0).findViolation() == null)
          .as("validity of the names %s and %s", Arrays.toString(first), Arrays.toString(second))
          .isEqualTo(Arrays.compareUnsigned(first, second) < 0);
    }
  }

  private byte[] generateName() {
    byte[] name = new byte[random.nextInt(12)];
    for (int index = 0; index < name.length; index++) {
      name[index] = NAME_BYTES[random.nextInt(NAME_BYTES.length)];
    }
    return name;
  }
}
