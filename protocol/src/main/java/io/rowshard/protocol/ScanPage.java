package io.rowshard.protocol;

import com.google.protobuf.ByteString;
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
  /** What the next request depends on. */
  public record Summary(int rowCount, ByteString resumeKey) {}

  private ScanPage() {}

  /** Summarizes a well-formed page, without consuming it. */
  public static Summary readSummary(ByteBuf page) {
    ByteBuf rows = page.slice();
    int rowCount = 0;
    for (int keyLength; (keyLength = rows.readUnsignedShort()) != 0; rowCount++) {
      rows.skipBytes(keyLength + rows.readInt());
    }
    return new Summary(rowCount, ByteString.copyFrom(rows.nioBuffer()));
  }

  /** Appends a row's header. The caller appends the key and the cell block. */
  public static ByteBuf writeRowHeader(ByteBuf target, int keyLength, int cellsLength) {
    return target.writeShort(keyLength).writeInt(cellsLength);
  }

  public static void writeTrailer(ByteBuf target, byte[] resumeKey) {
    target.writeShort(0).writeBytes(resumeKey);
  }
}
