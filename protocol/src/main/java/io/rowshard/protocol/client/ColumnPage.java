package io.rowshard.protocol.client;

import io.netty.buffer.ByteBuf;

/**
 * The flat encoding of a get's response: consecutive live cells of one snapshot of a row.
 *
 * <pre>
 * page: readId:u64  pageIndex:u32  {@linkplain ResponseCells cells}
 * </pre>
 *
 * Most rows have one page. Unless {@code readId} is {@link #NO_READ_ID}, the row continues, and the
 * client requests the next index with that ID. A server that no longer has the snapshot answers
 * with page 0 of a new one, which replaces all earlier pages. Any page may have no cell, and a row
 * without cells does not exist.
 */
public final class ColumnPage {
  public static final long NO_READ_ID = 0;
  public static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private ColumnPage() {}

  /** Returns the read ID of a well-formed page, without consuming it. */
  public static long getReadId(ByteBuf page) {
    return page.getLong(page.readerIndex());
  }

  /** Appends everything before the cells. */
  public static ByteBuf writeHeader(ByteBuf target, long readId, int pageIndex) {
    return target.writeLong(readId).writeInt(pageIndex);
  }
}
