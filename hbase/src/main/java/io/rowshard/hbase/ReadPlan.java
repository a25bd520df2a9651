package io.rowshard.hbase;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import io.rowshard.client.Condition;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.Row;
import io.rowshard.client.RowKeys;
import io.rowshard.protocol.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.io.TimeRange;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Divides one get or scan between the servers and this client. It keeps no reference to the {@link
 * Scan}. Not thread-safe.
 */
final class ReadPlan {
  /**
   * What servers select of each row. Gets with equal selections share requests.
   *
   * @param columns null for all columns
   */
  record Selection(
      @Nullable List<Range<Bytes>> columns,
      boolean isKeysOnly,
      long startMillis,
      long endMillis,
      int columnLimit,
      boolean isLimitPerFamily) {
    ReadOptions toOptions() {
      ReadOptions options = ReadOptions.DEFAULT.withColumnLimit(columnLimit, isLimitPerFamily);
      if (startMillis > 0 || endMillis != Long.MAX_VALUE) {
        options = options.withTimeRange(startMillis, endMillis);
      }
      if (columns != null) {
        List<byte[]> singleColumns = new ArrayList<>();
        for (Range<Bytes> range : columns) {
          byte[] start = KeyRanges.getStart(range);
          if (Arrays.equals(RowKeys.getSuccessor(start), KeyRanges.getEnd(range))) {
            singleColumns.add(start);
          } else {
            options = options.withColumnRange(start, KeyRanges.getEnd(range));
          }
        }
        options = options.withColumns(singleColumns);
      }
      return isKeysOnly ? options.withKeysOnly() : options;
    }
  }

  /** Ranges of this many column names of any length fit a request. */
  private static final int MAX_COVERING_RANGE_COUNT = 100;

  /** At least the framing of a range's two bounds, and of the selection, in a request. */
  private static final int RANGE_OVERHEAD_BYTES = 8;

  private final Schema schema;
  private final FilterPushdown pushdown;
  private final RowEvaluator evaluator;
  private final TimeRange timeRange;
  private final Map<byte[], TimeRange> timeRangesByFamily = new TreeMap<>(Bytes.BYTES_COMPARATOR);
  private final boolean isTimeRangeOnServer;
  private final boolean acceptsEveryRow;
  private final Selection selection;
  private final boolean filterSeesSelection;

  /** The selected columns if they exceed a request, so that servers return others too. */
  private final @Nullable ImmutableRangeSet<Bytes> oversizedColumns;

  ReadPlan(Scan scan, boolean isExistenceCheck, Schema schema) throws IOException {
    this.schema = schema;
    Collection<byte[]> families = findFamilies(scan, schema.descriptor());
    Unsupported.rejectOptions(scan);
    Versions.checkRead(scan, families, schema);
    pushdown = FilterPushdown.analyzeFilter(scan.getFilter(), scan.numFamilies() == 1);
    evaluator = new RowEvaluator(scan);
    timeRange = scan.getTimeRange();
    timeRangesByFamily.putAll(scan.getColumnFamilyTimeRange());
    isTimeRangeOnServer =
        timeRangesByFamily.isEmpty()
            && (timeRange.getMax() == Long.MAX_VALUE
                || families.stream().noneMatch(family -> Versions.areAllowed(family, schema)));

    boolean filtersQualifiers = !pushdown.qualifiers().equals(KeyRanges.ALL);
    boolean selectsColumns = scan.hasFamilies() || (filtersQualifiers && !families.isEmpty());
    List<Range<Bytes>> columns = selectsColumns ? selectColumns(scan, families) : null;
    oversizedColumns =
        columns != null && exceedsRequest(columns) ? ImmutableRangeSet.unionOf(columns) : null;
    // Unless the scan names its families, a row may have others than the cached descriptor.
    boolean isSelectionExact =
        isTimeRangeOnServer
            && oversizedColumns == null
            && (scan.hasFamilies() || (!filtersQualifiers && !schema.hasPendingDeletion()))
            && scan.getRowOffsetPerColumnFamily() <= 0;
    acceptsEveryRow = isSelectionExact && pushdown.acceptsEveryRow();
    filterSeesSelection = isSelectionExact && scan.getMaxResultsPerColumnFamily() < 0;
    int columnLimit = Integer.MAX_VALUE;
    boolean isLimitPerFamily = false;
    if (isExistenceCheck && acceptsEveryRow) {
      columnLimit = 1;
    } else if (filterSeesSelection) {
      columnLimit = pushdown.columnLimit();
      // The first cells of each family include the row's first, in any order of the families.
      isLimitPerFamily = !scan.hasFamilies() || !haveColumnOrder(families);
    } else if (acceptsEveryRow) {
      isLimitPerFamily = scan.numFamilies() != 1;
      columnLimit = Math.max(1, scan.getMaxResultsPerColumnFamily());
    }
    selection =
        new Selection(
            oversizedColumns == null ? columns : createCoveringRanges(oversizedColumns),
            pushdown.isKeysOnly() || (isExistenceCheck && pushdown.acceptsEveryRow()),
            isTimeRangeOnServer ? timeRange.getMin() : 0,
            isTimeRangeOnServer ? timeRange.getMax() : Long.MAX_VALUE,
            columnLimit,
            isLimitPerFamily);
  }

  Selection getSelection() {
    return selection;
  }

  /** Returns the options of {@code scan}, from which this plan was made, without a row limit. */
  ReadOptions createScanOptions(Scan scan) {
    ReadOptions options = selection.toOptions();
    if (filterSeesSelection) {
      for (Condition exclusion : FilterPushdown.findExclusions(scan.getFilter())) {
        // A row that has the column without a family must reach evaluateRow, which refuses it.
        if (schema.descriptor() != null || !Cells.hasEmptyQualifier(exclusion.getColumn())) {
          options = options.withoutRowsWhere(exclusion);
        }
      }
    }
    return scan.isReversed() ? options.withReversed() : options;
  }

  /** Returns the row keys that the filter can accept. */
  ImmutableRangeSet<Bytes> getRows() {
    return pushdown.rows();
  }

  /** Returns how many rows servers must send for {@code resultCount} results. */
  long getRowLimit(long resultCount) {
    return acceptsEveryRow ? Math.min(resultCount, pushdown.rowLimit()) : Long.MAX_VALUE;
  }

  /** Returns whether all further rows would be rejected. */
  boolean isFinished() {
    return evaluator.isFinished();
  }

  /** Returns the cells of the next {@code row} that belong to the result. */
  List<Cell> evaluateRow(Row row) throws IOException {
    List<Cell> cells = Cells.readCells(row);
    if (schema.hasPendingDeletion()) {
      cells.removeIf(cell -> schema.isDeletionPending(CellUtil.cloneFamily(cell)));
    }
    if (oversizedColumns != null) {
      cells.removeIf(cell -> !oversizedColumns.contains(new Bytes(Cells.toColumn(cell))));
    }
    if (!isTimeRangeOnServer) {
      cells.removeIf(cell -> !isInTimeRange(cell));
    }
    return evaluator.evaluateRow(cells);
  }

  private boolean isInTimeRange(Cell cell) {
    byte[] family = CellUtil.cloneFamily(cell);
    TimeRange range = timeRangesByFamily.getOrDefault(family, timeRange);
    if (cell.getTimestamp() >= range.getMax()) {
      Versions.rejectIfAllowed(family, schema, "a time range that ends before a cell's timestamp");
    }
    return range.withinTimeRange(cell.getTimestamp());
  }

  private List<Range<Bytes>> selectColumns(Scan scan, Collection<byte[]> families) {
    List<Range<Bytes>> columns = new ArrayList<>();
    for (byte[] family : families) {
      NavigableSet<byte[]> qualifiers = scan.getFamilyMap().get(family);
      if (schema.descriptor() == null
          && (qualifiers == null || qualifiers.isEmpty() || qualifiers.first().length == 0)) {
        // The caller may mean the column of this name, which evaluateRow then refuses.
        columns.add(KeyRanges.createSingleton(family));
      }
      if (qualifiers != null && !qualifiers.isEmpty()) {
        qualifiers.stream()
            .filter(qualifier -> pushdown.qualifiers().contains(new Bytes(qualifier)))
            .map(qualifier -> KeyRanges.createSingleton(Cells.toColumn(family, qualifier)))
            .forEach(columns::add);
        continue;
      }
      for (Range<Bytes> range : pushdown.qualifiers().asRanges()) {
        byte[] start = Cells.toColumn(family, KeyRanges.getStart(range));
        byte[] end =
            range.hasUpperBound()
                ? Cells.toColumn(family, KeyRanges.getEnd(range))
                : Cells.getFamilyEnd(family);
        columns.add(KeyRanges.createRange(start, true, end, false));
      }
    }
    if (!scan.hasFamilies()) {
      columns.addAll(selectOtherFamilies(families).asRanges());
    }
    return columns;
  }

  private static boolean exceedsRequest(List<Range<Bytes>> columns) {
    long byteCount = 0;
    for (Range<Bytes> range : columns) {
      byteCount +=
          RANGE_OVERHEAD_BYTES + KeyRanges.getStart(range).length + KeyRanges.getEnd(range).length;
    }
    return byteCount > Limits.MAX_SELECTION_BYTES;
  }

  private static List<Range<Bytes>> createCoveringRanges(ImmutableRangeSet<Bytes> columns) {
    List<Range<Bytes>> ranges = columns.asRanges().asList();
    return Lists.partition(ranges, ranges.size() / MAX_COVERING_RANGE_COUNT + 1).stream()
        .map(part -> part.get(0).span(part.get(part.size() - 1)))
        .toList();
  }

  private static ImmutableRangeSet<Bytes> selectOtherFamilies(Collection<byte[]> families) {
    return KeyRanges.ALL.difference(
        KeyRanges.createPrefixSet(families.stream().map(Cells::getFamilyStart).toList()));
  }

  /** Returns the families that {@code scan} reads in HBase's order, or none if they are unknown. */
  private static Collection<byte[]> findFamilies(Scan scan, @Nullable TableDescriptor descriptor) {
    if (scan.hasFamilies()) {
      return scan.getFamilyMap().keySet();
    }
    return descriptor == null
        ? Set.of()
        : descriptor.getColumnFamilyNames().stream().sorted(Bytes.BYTES_COMPARATOR).toList();
  }

  /** Returns whether Rowshard orders the columns of {@code families} as HBase does. */
  private static boolean haveColumnOrder(Collection<byte[]> families) {
    return Comparators.isInOrder(
        families.stream().map(Cells::getFamilyStart).toList(), Bytes.BYTES_COMPARATOR);
  }
}
