package io.rowshard.segment.format;

import static io.rowshard.runtime.Disk.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class RunDescriptorTest {
  private static final ReplicaName RUN = new ReplicaName(0x1000000003L, 2, ReplicaName.Kind.RUN);

  /** The stored example: the last 24 bytes of a file that holds {@link #RUN}. */
  private static final String EXAMPLE = "0000001000000003000000000000000252534401923b7dac";

  private static final int DESCRIPTOR_BYTES = 24;
  private static final int OFFSET = BLOCK_BYTES - DESCRIPTOR_BYTES;

  @Example
  void writesAndReadsTheExample() throws IOException {
    ByteBuffer tail = ByteBuffer.allocate(BLOCK_BYTES).putLong(0, -1);

    RunDescriptor.writeTail(RUN, tail);

    assertThat(tail.flip()).isEqualTo(createExample());
    assertThat(RunDescriptor.parse(createExample())).isEqualTo(RUN);
  }

  @Property(seed = "1")
  void rejectsAFlippedBit(@ForAll @IntRange(max = 8 * DESCRIPTOR_BYTES - 1) int bitIndex)
      throws IOException {
    ByteBuffer block = createExample();
    int offset = OFFSET + bitIndex / 8;
    block.put(offset, (byte) (block.get(offset) ^ (1 << (bitIndex % 8))));

    assertThat(RunDescriptor.parse(block)).isNull();
  }

  @Property(seed = "1")
  void rejectsArbitraryBytes(@ForAll @Size(DESCRIPTOR_BYTES) byte[] bytes, @ForAll boolean hasMagic)
      throws IOException {
    ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES).put(OFFSET, bytes);
    if (hasMagic) {
      block.putInt(OFFSET + 16, 0x52534401);
    }

    assertThat(RunDescriptor.parse(block)).isNull();
  }

  @Property(seed = "1")
  void rejectsARunBlockThatContainsADescriptor(
      @ForAll long fileId, @ForAll @IntRange(max = OFFSET) int offset) throws IOException {
    ByteBuffer block =
        ByteBuffer.allocate(BLOCK_BYTES).put(offset, HexFormat.of().parseHex(EXAMPLE));
    new RunFormat(fileId).writeTrailers(block, 0);

    assertThat(RunDescriptor.parse(block)).isNull();
  }

  @Example
  void refusesAnotherVersion() {
    ByteBuffer block = createExample().put(OFFSET + 19, (byte) 2);
    CRC32C checksum = new CRC32C();
    checksum.update(block.slice(OFFSET, 20));
    block.putInt(OFFSET + 20, (int) checksum.getValue());

    assertThatThrownBy(() -> RunDescriptor.parse(block))
        .isInstanceOf(IOException.class)
        .hasMessage("run descriptor has format version 2, expected 1");
  }

  private static ByteBuffer createExample() {
    return ByteBuffer.allocate(BLOCK_BYTES).put(OFFSET, HexFormat.of().parseHex(EXAMPLE));
  }
}
