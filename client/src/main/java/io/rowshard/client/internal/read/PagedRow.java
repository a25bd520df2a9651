package io.rowshard.client.internal.read;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.rowshard.client.Row;
import io.rowshard.protocol.client.ColumnPage;
import io.rowshard.protocol.proto.CellSelection;
import io.rowshard.protocol.proto.GetRequest;
import java.util.Optional;

/** The {@link ColumnPage}s of one row that have arrived. They all belong to one snapshot. */
final class PagedRow {
  /** The heap that two array headers, their references and a timestamp take. */
  private static final int CELL_OVERHEAD_BYTES = 72;

  private final byte[] key;
  private final CellSelection selection;
  private final RowDecoder decoder = new RowDecoder();
  private long readId = ColumnPage.NO_READ_ID;
  private int nextPageIndex;
  private int snapshotCount;
  private long cellBytes;

  PagedRow(byte[] key, CellSelection selection) {
    this.selection = selection;
    this.key = key;
  }

  byte[] getKey() {
    return key;
  }

  /** Returns whether the server holds a snapshot for the next page. */
  boolean isOpen() {
    return readId != ColumnPage.NO_READ_ID;
  }

  /** Returns the request for the next page, without its range. */
  GetRequest.Builder createNextRequest() {
    return GetRequest.newBuilder()
        .setRowKey(ByteString.copyFrom(key))
        .setSelection(selection)
        .setReadId(readId)
        .setPageIndex(nextPageIndex);
  }

  /**
   * Adds the next page, or starts again with the first page of a new snapshot.
   *
   * @return whether the row is complete
   * @throws IndexOutOfBoundsException if the page is malformed; the next request then starts again
   */
  boolean addPage(ByteBuf page) {
    readId = ColumnPage.NO_READ_ID;
    long nextReadId = page.readLong();
    int pageIndex = page.readInt();
    if (pageIndex == 0) {
      decoder.clearCells();
      snapshotCount++;
      cellBytes = 0;
    } else if (pageIndex != nextPageIndex) {
      throw new IndexOutOfBoundsException(
          "page has index " + pageIndex + ", expected 0 or " + nextPageIndex);
    }
    cellBytes += page.readableBytes();
    decoder.addCells(page, page.readableBytes());
    readId = nextReadId;
    nextPageIndex = pageIndex + 1;
    return readId == ColumnPage.NO_READ_ID;
  }

  /** Returns whether a later snapshot has replaced that of the first page. */
  boolean hasRestarted() {
    return snapshotCount > 1;
  }

  long getMemoryBytes() {
    return cellBytes + (long) CELL_OVERHEAD_BYTES * decoder.getCellCount();
  }

  /** Returns the row, once it is complete. */
  Optional<Row> buildRow() {
    return decoder.getCellCount() == 0 ? Optional.empty() : Optional.of(decoder.buildRow(key));
  }
}
