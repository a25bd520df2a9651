package io.rowshard.protocol.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/**
 * A reusable cursor over the cells of a row in a read's response. The encoding is that of a stored
 * row, so a server copies it verbatim.
 *
 * <pre>
 * cells: [defaultTimestampMillis:u64  cell+]
 * cell:  (flags | nameLength):u16  valueLength:u32  [timestampMillis:u64]  name  value
 * </pre>
 */
public final class ResponseCells {
  /** The cell has its own timestamp. Other flags mean nothing to a client. */
  private static final int HAS_TIMESTAMP = 0x8000;

  private static final int NAME_LENGTH_MASK = 0x0fff;

  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private int endOffset;
  private long defaultTimestampMillis;
  private long timestampMillis;
  private int nameOffset;
  private int valueOffset;
  private int nextOffset;

  /**
   * Consumes {@code length} bytes of {@code source}, and positions the cursor before their first
   * cell. This and {@link #next} throw {@link IndexOutOfBoundsException} if they are truncated.
   */
  public ResponseCells wrap(ByteBuf source, int length) {
    if (length != 0 && length < Long.BYTES) {
      throw new IndexOutOfBoundsException("row has cellsLength " + length);
    }
    buffer = source;
    nextOffset = source.readerIndex();
    endOffset = source.skipBytes(length).readerIndex();
    if (length > 0) {
      defaultTimestampMillis = source.getLong(nextOffset);
      nextOffset += Long.BYTES;
    }
    return this;
  }

  /** Advances to the next cell, and returns false at the end. */
  public boolean next() {
    if (nextOffset == endOffset) {
      return false;
    }
    int flagsAndNameLength = buffer.getUnsignedShort(nextOffset);
    int valueLength = buffer.getInt(nextOffset + Short.BYTES);
    nameOffset = nextOffset + CellCursor.HEADER_BYTES;
    timestampMillis = defaultTimestampMillis;
    if ((flagsAndNameLength & HAS_TIMESTAMP) != 0) {
      timestampMillis = buffer.getLong(nameOffset);
      nameOffset += Long.BYTES;
    }
    valueOffset = nameOffset + (flagsAndNameLength & NAME_LENGTH_MASK);
    if (valueLength < 0 || valueLength > endOffset - valueOffset) {
      throw new IndexOutOfBoundsException("cell with valueLength " + valueLength + " is truncated");
    }
    nextOffset = valueOffset + valueLength;
    return true;
  }

  public byte[] copyName() {
    return ByteBufUtil.getBytes(buffer, nameOffset, valueOffset - nameOffset);
  }

  public byte[] copyValue() {
    return ByteBufUtil.getBytes(buffer, valueOffset, nextOffset - valueOffset);
  }

  public long getTimestampMillis() {
    return timestampMillis;
  }
}
