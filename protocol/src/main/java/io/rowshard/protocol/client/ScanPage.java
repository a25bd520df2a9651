package io.rowshard.protocol.client;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;

/**
 * The flat encoding of a scan's response.
 *
 * <pre>
 * page: row*  0:u16  resumeKeyLength:u16  resumeKey  [column page]
 * row:  keyLength:u16  cellsLength:u32  key  {@linkplain ResponseCells cells}
 * </pre>
 *
 * The resume key is the next request's start key, or its end key if the scan is reversed. It is
 * empty if the range has no more rows within the request's bounds. A page may have a resume key and
 * no row. Only such a page may end with a {@link ColumnPage}, which starts the row at the resume
 * key: the client finishes that row with gets, and resumes after it.
 */
public final class ScanPage {
  /**
   * What the next request depends on.
   *
   * @param readId that of the column page, or {@link ColumnPage#NO_READ_ID} if there is none
   */
  public record Summary(int rowCount, ByteString resumeKey, long readId) {}

  private ScanPage() {}

  /** Summarizes a well-formed page, without consuming it. */
  public static Summary readSummary(ByteBuf page) {
    ByteBuf rows = page.slice();
    int rowCount = 0;
    for (int keyLength; (keyLength = rows.readUnsignedShort()) != 0; rowCount++) {
      rows.skipBytes(keyLength + rows.readInt());
    }
    ByteBuf resumeKey = rows.readSlice(rows.readUnsignedShort());
    long readId = rows.isReadable() ? ColumnPage.getReadId(rows) : ColumnPage.NO_READ_ID;
    return new Summary(rowCount, ByteString.copyFrom(resumeKey.nioBuffer()), readId);
  }

  /** Appends a row's header. The caller appends the key and the cells. */
  public static ByteBuf writeRowHeader(ByteBuf target, int keyLength, int cellsLength) {
    return target.writeShort(keyLength).writeInt(cellsLength);
  }

  public static void writeTrailer(ByteBuf target, byte[] resumeKey) {
    target.writeShort(0).writeShort(resumeKey.length).writeBytes(resumeKey);
  }
}
