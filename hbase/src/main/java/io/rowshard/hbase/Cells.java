package io.rowshard.hbase;

import io.rowshard.client.Row;
import io.rowshard.client.RowKeys;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellComparator;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/** Maps the HBase cell (family, qualifier) to the Rowshard column {@code family:qualifier}. */
final class Cells {
  /** HBase forbids it in family names. */
  private static final byte SEPARATOR = ':';

  private Cells() {}

  static byte[] toColumn(Cell cell) {
    byte[] column = new byte[cell.getFamilyLength() + 1 + cell.getQualifierLength()];
    int separatorIndex = CellUtil.copyFamilyTo(cell, column, 0);
    column[separatorIndex] = SEPARATOR;
    CellUtil.copyQualifierTo(cell, column, separatorIndex + 1);
    return column;
  }

  static byte[] toColumn(byte[] family, byte @Nullable [] qualifier) {
    return qualifier == null
        ? getFamilyStart(family)
        : Bytes.add(family, new byte[] {SEPARATOR}, qualifier);
  }

  /** Returns the first column of {@code family}. */
  static byte[] getFamilyStart(byte[] family) {
    return Bytes.add(family, new byte[] {SEPARATOR});
  }

  /** Returns the exclusive end of the columns of {@code family}. */
  static byte[] getFamilyEnd(byte[] family) {
    return Bytes.add(family, new byte[] {SEPARATOR + 1});
  }

  static boolean hasEmptyQualifier(byte[] column) {
    return Bytes.indexOf(column, SEPARATOR) == column.length - 1;
  }

  /** Like {@link #toCells}, for a stored row, whose columns any client may have named. */
  static List<Cell> readCells(Row row) throws DoNotRetryIOException {
    for (byte[] column : row.getColumns()) {
      if (Bytes.indexOf(column, SEPARATOR) <= 0) {
        // HBase's Thrift server passes on the message only of an IOException.
        throw new DoNotRetryIOException(
            "column='%s' of row=%s has no family, so the HBase API cannot read it; select other columns, or write it as family:qualifier"
                .formatted(Bytes.toStringBinary(column), RowKeys.abbreviate(row.getKey())));
      }
    }
    return toCells(row);
  }

  /** Returns the cells of {@code row} in HBase's order, in a mutable list. Each needs a family. */
  static List<Cell> toCells(Row row) {
    List<byte[]> columns = row.getColumns();
    List<byte[]> values = row.getValues();
    long[] timestampsMillis = row.getTimestamps();
    List<Cell> cells = new ArrayList<>(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      cells.add(
          createCell(row.getKey(), columns.get(index), timestampsMillis[index], values.get(index)));
    }
    // Rowshard orders "a1:" before "a:"; HBase orders family a first.
    cells.sort(CellComparator.getInstance());
    return cells;
  }

  private static Cell createCell(byte[] rowKey, byte[] column, long timestampMillis, byte[] value) {
    int separatorIndex = Bytes.indexOf(column, SEPARATOR);
    return new KeyValue(
        rowKey,
        0,
        rowKey.length,
        column,
        0,
        separatorIndex,
        column,
        separatorIndex + 1,
        column.length - separatorIndex - 1,
        timestampMillis,
        KeyValue.Type.Put,
        value,
        0,
        value.length);
  }
}
