package io.rowshard.protocol.client;

import io.netty.buffer.ByteBuf;

/**
 * The flat encoding of a batched get's response.
 *
 * <pre>
 * batch: row+
 * row:   keyIndex:u16  cellsLength:i32  {@linkplain ResponseCells cells}
 * </pre>
 *
 * Rows are in any order, and {@code keyIndex} counts the keys of all ranges of the request. A
 * server that has reached its limit of memory or time leaves keys out, and the client requests them
 * again.
 */
public final class RowBatch {
  /** As {@code cellsLength}: the row is large, or its range is not readable on this server now. */
  public static final int NEEDS_SINGLE_GET = -1;

  private RowBatch() {}

  /** Appends a row's header. The caller appends the cells. */
  public static ByteBuf writeRowHeader(ByteBuf target, int keyIndex, int cellsLength) {
    return target.writeShort(keyIndex).writeInt(cellsLength);
  }
}
