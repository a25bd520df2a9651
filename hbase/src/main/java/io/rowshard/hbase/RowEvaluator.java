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

  /** Whether only the filter's essential families decide on a row, which is HBase's default. */
  private final boolean loadsFamiliesOnDemand;

  private final int familyOffset;
  private final long familyEnd;

  /** In HBase each family has its own scanner, which a hint moves. */
  private final Map<byte[], Cell> hintsByFamily = new TreeMap<>(Bytes.BYTES_COMPARATOR);

  private boolean isFinished;

  RowEvaluator(Scan scan) throws IOException {
    isReversed = scan.isReversed();
    // HBase refuses a reversed scan that would load a family on demand.
    loadsFamiliesOnDemand =
        !isReversed && !Boolean.FALSE.equals(scan.getLoadColumnFamiliesOnDemandValue());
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
    List<List<Cell>> essentialFamilies = new ArrayList<>();
    List<List<Cell>> deferredFamilies = new ArrayList<>();
    for (int start = 0, end = 1; start < cells.size(); end++) {
      if (end == cells.size() || !CellUtil.matchingFamily(cells.get(start), cells.get(end))) {
        boolean isEssential =
            !loadsFamiliesOnDemand
                || filter.isFamilyEssential(CellUtil.cloneFamily(cells.get(start)));
        (isEssential ? essentialFamilies : deferredFamilies).add(cells.subList(start, end));
        start = end;
      }
    }
    List<Cell> accepted = new ArrayList<>();
    if (essentialFamilies.isEmpty()) {
      return accepted;
    }
    if (!filter.filterAllRemaining() && !filter.filterRowKey(essentialFamilies.get(0).get(0))) {
      for (List<Cell> family : essentialFamilies) {
        evaluateFamily(family, accepted);
      }
      boolean includesDeferredFamilies = !accepted.isEmpty() && !deferredFamilies.isEmpty();
      if (filter.hasFilterRow()) {
        filter.filterRowCells(accepted);
      }
      // If filterRowCells removed every cell, HBase omits filterRow, and so returns the deferred
      // families of a row that the filter rejects. That bug is not reproduced.
      if ((!accepted.isEmpty() || includesDeferredFamilies) && filter.filterRow()) {
        accepted.clear();
      } else if (includesDeferredFamilies) {
        for (List<Cell> family : deferredFamilies) {
          evaluateFamily(family, accepted);
        }
        accepted.sort(COMPARATOR);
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
