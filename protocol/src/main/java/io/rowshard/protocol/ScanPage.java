package io.rowshard.protocol;

import io.netty.buffer.ByteBuf;

/**
 * The flat encoding of a scan's response.
 *
 * <pre>
 * page: row*  0:u16  resumeKey
 * row:  keyLength:u16  cellsLength:u32  key  cell block
 * </pre>
 *
 * The resume key extends to the end of the page. It is the next request's start key, and is empty
 * if the range has no more rows before the end key. A page may have a resume key and no row.
 */
public final class ScanPage {
  private ScanPage() {}

  /** Appends a row's header. The caller appends the key and the cell block. */
  public static ByteBuf writeRowHeader(ByteBuf target, int keyLength, int cellsLength) {
    return target.writeShort(keyLength).writeInt(cellsLength);
  }

  public static void writeTrailer(ByteBuf target, byte[] resumeKey) {
    target.writeShort(0).writeBytes(resumeKey);
  }
}
