package io.rowshard.client.internal.read;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.rowshard.client.Row;
import io.rowshard.protocol.RowPart;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Merges the {@link RowPart}s of one row. Adding the same part twice has no effect. */
final class RowAssembler {
  /** The heap that a map entry and two array headers take. */
  private static final int CELL_OVERHEAD_BYTES = 96;

  /** A deleted column has an empty optional, which hides its older cells. */
  private final NavigableMap<byte[], Optional<byte[]>> cells =
      new TreeMap<>(Arrays::compareUnsigned);

  private long memoryBytes;

  /**
   * Adds a part, and returns the cursor of the next, which is empty after the last.
   *
   * @throws IndexOutOfBoundsException if the part is truncated
   */
  ByteString addPart(ByteBuf part) {
    if (part.readBoolean()) {
      cells.clear();
      memoryBytes = 0;
    }
    ByteString cursor = ByteString.copyFrom(readSlice(part, part.readInt()).nioBuffer());
    while (part.isReadable()) {
      int nameLength = part.readUnsignedShort();
      int valueLength = part.readInt();
      byte[] name = ByteBufUtil.getBytes(readSlice(part, nameLength));
      Optional<ByteBuf> value =
          valueLength == RowPart.DELETED
              ? Optional.empty()
              : Optional.of(readSlice(part, valueLength));
      if (!cells.containsKey(name)) {
        cells.put(name, value.map(ByteBufUtil::getBytes));
        memoryBytes += CELL_OVERHEAD_BYTES + nameLength + valueLength;
      }
    }
    return cursor;
  }

  private static ByteBuf readSlice(ByteBuf source, int length) {
    if (length < 0) {
      throw new IndexOutOfBoundsException("row part has length " + length);
    }
    return source.readSlice(length);
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  /** Returns the row, after its last part was added. */
  Optional<Row> buildRow(byte[] key) {
    cells.values().removeIf(Optional::isEmpty);
    byte[][] values = cells.values().stream().map(Optional::orElseThrow).toArray(byte[][]::new);
    return cells.isEmpty()
        ? Optional.empty()
        : Optional.of(new Row(key, cells.keySet().toArray(byte[][]::new), values));
  }
}
