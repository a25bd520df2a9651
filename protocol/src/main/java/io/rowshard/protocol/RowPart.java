package io.rowshard.protocol;

import io.netty.buffer.ByteBuf;

/**
 * The flat encoding of one part of a row that is too large for one response.
 *
 * <pre>
 * part: isFirst:u8  cursorLength:u32  cursor  cell*
 * cell: nameLength:u16  valueLength:i32  name  value
 * </pre>
 *
 * The parts hold the row's cells as they were at the first part, newest first, so only the first
 * cell of each column counts. A {@code valueLength} of {@link #DELETED} means that the column is
 * absent. The cursor names the next part, and is empty in the last. A server that can no longer
 * follow a cursor answers with a new first part, which replaces all earlier parts.
 */
public final class RowPart {
  public static final int DELETED = -1;
  public static final int HEADER_BYTES = 5;

  private RowPart() {}

  /** Appends everything before the cells. */
  public static ByteBuf writeHeader(ByteBuf target, boolean isFirst, byte[] cursor) {
    return target.writeBoolean(isFirst).writeInt(cursor.length).writeBytes(cursor);
  }
}
