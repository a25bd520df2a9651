package io.rowshard.hbase;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellComparator;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.filter.FilterList;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Applies the filter and the limits per family of one get or scan to its rows. It calls the filter
 * as HBase's {@code RegionScannerImpl} and {@code StoreScanner} do. Not thread-safe.
 */
final class RowEvaluator {
  private static final CellComparator COMPARATOR = CellComparator.getInstance();

  private final Filter filter;
  private final boolean isPassThrough;
  private final boolean isReversed;
  private final int familyOffset;
  private final long familyEnd;

  /** In HBase each family has its own scanner, which a hint moves. */
  private final Map<byte[], Cell> hintsByFamily = new TreeMap<>(Bytes.BYTES_COMPARATOR);

  private boolean isFinished;

  RowEvaluator(Scan scan) throws IOException {
    isReversed = scan.isReversed();
    familyOffset = Math.max(0, scan.getRowOffsetPerColumnFamily());
    int familyLimit = scan.getMaxResultsPerColumnFamily();
    familyEnd = familyLimit < 0 ? Long.MAX_VALUE : (long) familyOffset + Math.max(1, familyLimit);
    isPassThrough = !scan.hasFilter() && familyOffset == 0 && familyLimit < 0;
    filter = scan.hasFilter() ? Filters.copyFilter(scan.getFilter()) : new FilterList();
    filter.setReversed(isReversed);
  }

  /** Returns whether the filter rejects all further rows. */
  boolean isFinished() {
    return isFinished;
  }

  /** Returns the accepted cells of the next row, whose mutable {@code cells} are sorted. */
  List<Cell> evaluateRow(List<Cell> cells) throws IOException {
    if (isPassThrough) {
      return cells;
    }
    cells.removeIf(this::isBeforeHint);
    List<Cell> accepted = new ArrayList<>();
    if (cells.isEmpty()) {
      return accepted;
    }
    if (!filter.filterAllRemaining() && !filter.filterRowKey(cells.get(0))) {
      for (int start = 0, end = 1; start < cells.size(); end++) {
        if (end == cells.size() || !CellUtil.matchingFamily(cells.get(start), cells.get(end))) {
          evaluateFamily(cells.subList(start, end), accepted);
          start = end;
        }
      }
      if (filter.hasFilterRow()) {
        filter.filterRowCells(accepted);
      }
      if (!accepted.isEmpty() && filter.filterRow()) {
        accepted.clear();
      }
    }
    filter.reset();
    isFinished = filter.filterAllRemaining();
    return accepted;
  }

  private void evaluateFamily(List<Cell> cells, List<Cell> accepted) throws IOException {
    int includedCount = 0;
    for (Cell cell : cells) {
      if (includedCount >= familyEnd || filter.filterAllRemaining()) {
        return;
      }
      if (isBeforeHint(cell)) {
        continue;
      }
      Filter.ReturnCode code = filter.filterCell(cell);
      switch (code) {
        case INCLUDE, INCLUDE_AND_NEXT_COL, INCLUDE_AND_SEEK_NEXT_ROW -> {
          Cell transformed = filter.transformCell(cell);
          if (++includedCount > familyOffset) {
            accepted.add(transformed instanceof KeyValue ? transformed : new KeyValue(transformed));
          }
        }
        case SEEK_NEXT_USING_HINT -> {
          Cell hint = filter.getNextCellHint(cell);
          if (hint != null) {
            hintsByFamily.put(CellUtil.cloneFamily(cell), hint);
          }
        }
        case SKIP, NEXT_COL, NEXT_ROW -> {}
      }
      if (code == Filter.ReturnCode.NEXT_ROW
          || code == Filter.ReturnCode.INCLUDE_AND_SEEK_NEXT_ROW) {
        return;
      }
    }
  }

  private boolean isBeforeHint(Cell cell) {
    Cell hint = hintsByFamily.isEmpty() ? null : hintsByFamily.get(CellUtil.cloneFamily(cell));
    return hint != null
        && (isReversed
            ? COMPARATOR.compareRows(cell, hint) > 0
            : COMPARATOR.compare(cell, hint) < 0);
  }
}
