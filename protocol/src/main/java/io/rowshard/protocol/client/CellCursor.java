package io.rowshard.protocol.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * A reusable cursor over a cell block, the encoding of cells in mutations, memtables, runs and read
 * responses. A block is a sequence of {@code nameLength:u16 valueLength:u32 name value}, in
 * strictly ascending unsigned order of name.
 */
public final class CellCursor {
  public static final int HEADER_BYTES = 6;

  private ByteBuf buffer = Unpooled.EMPTY_BUFFER;
  private int nextOffset;
  private int endOffset;
  private int nameOffset;
  private int nameLength;
  private int valueLength;

  /** Appends a cell's header. The caller appends the name and then the value. */
  public static ByteBuf writeHeader(ByteBuf target, int nameLength, int valueLength) {
    return target.writeShort(nameLength).writeInt(valueLength);
  }

  public static void writeCell(ByteBuf target, byte[] name, byte[] value) {
    writeHeader(target, name.length, value.length).writeBytes(name).writeBytes(value);
  }

  /** Positions the cursor before the first cell of a block. */
  public CellCursor wrap(ByteBuf buffer, int offset, int length) {
    this.buffer = buffer;
    nextOffset = offset;
    endOffset = offset + length;
    return this;
  }

  /**
   * Advances to the next cell, and returns false at the end of the block.
   *
   * @throws IndexOutOfBoundsException if the cell extends past the block
   */
  public boolean next() {
    if (nextOffset == endOffset) {
      return false;
    }
    nameLength = buffer.getUnsignedShort(nextOffset);
    valueLength = buffer.getInt(nextOffset + 2);
    nameOffset = nextOffset + HEADER_BYTES;
    if (valueLength < 0 || valueLength > endOffset - nameOffset - nameLength) {
      throw new IndexOutOfBoundsException("cell with valueLength " + valueLength + " is truncated");
    }
    nextOffset = nameOffset + nameLength + valueLength;
    return true;
  }

  public ByteBuf getBuffer() {
    return buffer;
  }

  public int getNameOffset() {
    return nameOffset;
  }

  public int getNameLength() {
    return nameLength;
  }

  public int getValueOffset() {
    return nameOffset + nameLength;
  }

  public int getValueLength() {
    return valueLength;
  }
}
