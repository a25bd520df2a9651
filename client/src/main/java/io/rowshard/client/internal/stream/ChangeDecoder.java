package io.rowshard.client.internal.stream;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.client.CellChange;
import io.rowshard.client.Change;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.RowshardException;
import io.rowshard.protocol.ByteStrings;
import io.rowshard.protocol.stream.ChangeFormat;
import java.util.ArrayList;
import java.util.List;

/** Decodes the {@link ChangeFormat}. */
final class ChangeDecoder {
  private ChangeDecoder() {}

  /** Adds the changes of a page to {@code target}. A malformed one is an internal error. */
  static void decodeChanges(ByteString page, List<Change> target) {
    ByteBuf input = Unpooled.wrappedBuffer(ByteStrings.getSharedArray(page));
    try {
      while (input.isReadable()) {
        long position = input.readLong();
        int keyLength = input.readUnsignedShort();
        int versionLength = input.readInt();
        byte[] rowKey = readBytes(input, keyLength);
        target.add(decodeVersion(rowKey, position, input.readSlice(versionLength)));
      }
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new RowshardException(
          ErrorCode.INTERNAL,
          "a page of changes is malformed before offset=" + input.readerIndex(),
          e);
    }
  }

  private static Change decodeVersion(byte[] rowKey, long position, ByteBuf version) {
    boolean deletesRow = (version.readByte() & ChangeFormat.DELETES_ROW) != 0;
    long writeMillis = version.readLong();
    List<CellChange> cells = new ArrayList<>();
    while (version.isReadable()) {
      int flags = version.readUnsignedShort();
      int valueLength = version.readInt();
      long timestampMillis =
          (flags & ChangeFormat.CELL_TIMESTAMP) == 0 ? writeMillis : version.readLong();
      version.skipBytes((flags & ChangeFormat.CELL_EXPIRY_TIMESTAMP) == 0 ? 0 : Long.BYTES);
      byte[] column = readBytes(version, flags & ChangeFormat.NAME_LENGTH_MASK);
      byte[] value = readBytes(version, valueLength);
      CellChange.Type type = getCellType(flags);
      cells.add(
          new CellChange(
              type,
              column,
              type == CellChange.Type.DELETION ? new byte[0] : value,
              timestampMillis));
    }
    return Change.createMutation(rowKey, position, writeMillis, deletesRow, cells);
  }

  private static CellChange.Type getCellType(int flags) {
    if ((flags & ChangeFormat.CELL_TOMBSTONE) != 0) {
      return CellChange.Type.DELETION;
    }
    if ((flags & ChangeFormat.CELL_SUFFIX) != 0) {
      return CellChange.Type.SUFFIX;
    }
    return (flags & ChangeFormat.CELL_GUARDED) != 0
        ? CellChange.Type.TIMESTAMPED_VALUE
        : CellChange.Type.VALUE;
  }

  private static byte[] readBytes(ByteBuf input, int length) {
    if (length < 0 || length > input.readableBytes()) {
      throw new IndexOutOfBoundsException("length=" + length + " exceeds the page");
    }
    byte[] bytes = new byte[length];
    input.readBytes(bytes);
    return bytes;
  }
}
