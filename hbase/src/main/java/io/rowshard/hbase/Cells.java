package io.rowshard.hbase;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.client.Result;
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

  /** Returns a result's cell for the column of {@code cell}. */
  static Cell createResultCell(Cell cell, byte @Nullable [] value) {
    return new RowshardCell(
        CellUtil.cloneRow(cell), CellUtil.cloneFamily(cell), CellUtil.cloneQualifier(cell), value);
  }

  /**
   * Returns the selected cells of {@code row}. An empty {@code selection} selects every family, and
   * a family without qualifiers selects all its cells.
   */
  static Result toResult(
      io.rowshard.client.Row row, Map<byte[], @Nullable NavigableSet<byte[]>> selection) {
    List<Cell> cells = new ArrayList<>();
    for (byte[] column : row.getColumns()) {
      int separatorIndex = Bytes.indexOf(column, SEPARATOR);
      if (separatorIndex <= 0) {
        throw Unsupported.create(
            "reading column="
                + Bytes.toStringBinary(column)
                + ", which is not family:qualifier, as an HBase cell");
      }
      byte[] family = Arrays.copyOf(column, separatorIndex);
      byte[] qualifier = Arrays.copyOfRange(column, separatorIndex + 1, column.length);
      NavigableSet<byte[]> qualifiers = selection.get(family);
      if (selection.isEmpty()
          || (selection.containsKey(family)
              && (qualifiers == null || qualifiers.isEmpty() || qualifiers.contains(qualifier)))) {
        cells.add(
            new RowshardCell(
                row.getKey(), family, qualifier, requireNonNull(row.getValue(column))));
      }
    }
    return new RowshardResult(cells);
  }
}
