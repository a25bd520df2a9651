package io.rowshard.client.internal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rowshard.client.Row;
import io.rowshard.protocol.CellCursor;
import io.rowshard.protocol.MutationView;
import java.util.ArrayList;
import java.util.List;

/** Copies rows and results out of response buffers. */
final class RowDecoder {
  private final CellCursor cells = new CellCursor();
  private final List<byte[]> columns = new ArrayList<>();
  private final List<byte[]> values = new ArrayList<>();

  /**
   * Decodes the next {@code cellsLength} bytes of {@code source} as the cells of row {@code key}.
   *
   * @throws IndexOutOfBoundsException if the cell block is truncated
   */
  Row readRow(byte[] key, ByteBuf source, int cellsLength) {
    cells.wrap(source, source.readerIndex(), cellsLength);
    source.skipBytes(cellsLength);
    columns.clear();
    values.clear();
    while (cells.next()) {
      columns.add(ByteBufUtil.getBytes(source, cells.getNameOffset(), cells.getNameLength()));
      values.add(ByteBufUtil.getBytes(source, cells.getValueOffset(), cells.getValueLength()));
    }
    return new Row(key, columns.toArray(byte[][]::new), values.toArray(byte[][]::new));
  }

  /** Returns the column names of an encoded mutation. */
  static byte[][] getColumns(byte[] encoding) {
    ByteBuf source = Unpooled.wrappedBuffer(encoding);
    List<byte[]> names = new ArrayList<>(1);
    for (CellCursor cursor = new MutationView().wrap(source, 0).openCells(); cursor.next(); ) {
      names.add(ByteBufUtil.getBytes(source, cursor.getNameOffset(), cursor.getNameLength()));
    }
    return names.toArray(byte[][]::new);
  }
}
