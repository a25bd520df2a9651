package io.rowshard.client.internal.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rowshard.client.Row;
import io.rowshard.client.RowPage;
import io.rowshard.protocol.client.ResponseCells;
import io.rowshard.protocol.client.ScanPage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link ScanPage}, each decoded when it is first read. Decoding thus runs on the
 * user's thread, while the server prepares the next page. Thread-safe.
 */
public final class ScannedRows extends AbstractList<Row> {
  private final ByteBuf page;
  private final IntArrayList rowOffsets;
  private final @Nullable Row[] rows;
  private final RowDecoder decoder = new RowDecoder();

  private ScannedRows(ByteBuf page, IntArrayList rowOffsets) {
    this.page = page;
    this.rowOffsets = rowOffsets;
    rows = new Row[rowOffsets.size()];
  }

  /**
   * Copies and checks a page, and consumes it up to its column page, if it has one. The next start
   * key is null if it has no resume key.
   *
   * @throws IndexOutOfBoundsException if the page is truncated
   */
  static RowPage readPage(ByteBuf body) {
    ByteBuf page = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(body));
    IntArrayList rowOffsets = new IntArrayList();
    ResponseCells cells = new ResponseCells();
    for (int keyLength; (keyLength = page.readUnsignedShort()) != 0; ) {
      rowOffsets.add(page.readerIndex() - Short.BYTES);
      int cellsLength = page.readInt();
      cells.wrap(page.skipBytes(keyLength), cellsLength);
      while (cells.next()) {
        // The cursor checks each cell's bounds.
      }
    }
    byte[] resumeKey = ByteBufUtil.getBytes(page.readSlice(page.readUnsignedShort()));
    body.skipBytes(page.readerIndex());
    return new RowPage(new ScannedRows(page, rowOffsets), resumeKey.length == 0 ? null : resumeKey);
  }

  /** Returns the size of the response. */
  public int getSizeBytes() {
    return page.capacity();
  }

  /** Returns the rows that meet {@code predicate}, with the same {@link #getSizeBytes}. */
  ScannedRows filterRows(Predicate<Row> predicate) {
    IntArrayList includedOffsets = new IntArrayList();
    List<Row> includedRows = new ArrayList<>();
    for (int i = 0; i < size(); i++) {
      if (predicate.test(get(i))) {
        includedOffsets.add(rowOffsets.getInt(i));
        includedRows.add(get(i));
      }
    }
    ScannedRows included = new ScannedRows(page, includedOffsets);
    includedRows.toArray(included.rows);
    return included;
  }

  @Override
  public synchronized Row get(int index) {
    Row row = rows[index];
    if (row == null) {
      byte[] key = new byte[page.readerIndex(rowOffsets.getInt(index)).readUnsignedShort()];
      int cellsLength = page.readInt();
      row = decoder.readRow(key, page.readBytes(key), cellsLength);
      rows[index] = row;
    }
    return row;
  }

  @Override
  public int size() {
    return rows.length;
  }
}
