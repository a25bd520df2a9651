package io.rowshard.hbase;

import io.rowshard.client.Condition;
import io.rowshard.client.Row;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.filter.BinaryComparator;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.filter.FilterList;
import org.apache.hadoop.hbase.filter.SingleColumnValueFilter;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The filter of a {@code checkAndMutate}. The client evaluates it on the row that it has read, and
 * the server repeats a single comparison of bytes, or else tests that the filter's column is
 * unchanged. A {@link Condition} covers one column, so the filter must too.
 */
final class FilterCondition {
  private final Schema schema;
  private final Scan scan;
  private final byte[] column;
  private final boolean isFamilyDeleted;
  private final @Nullable Condition comparison;

  FilterCondition(Filter filter, Schema schema) throws IOException {
    this.schema = schema;
    List<SingleColumnValueFilter> tests =
        Filters.flattenTree(filter)
            .filter(node -> !(node instanceof FilterList))
            .map(FilterCondition::requireColumnTest)
            .toList();
    List<Bytes> columns =
        tests.stream()
            .map(test -> new Bytes(Cells.toColumn(test.getFamily(), test.getQualifier())))
            .distinct()
            .toList();
    Unsupported.rejectIf(
        columns.size() != 1, "checkAndMutate with a filter of " + columns.size() + " columns");
    column = columns.get(0).get();
    isFamilyDeleted = schema.isDeletionPending(tests.get(0).getFamily());
    comparison =
        Filters.getConjuncts(filter).equals(List.of(tests.get(0)))
            ? toComparison(tests.get(0), column)
            : null;
    scan = new Scan().setFilter(Filters.copyFilter(filter));
    Versions.checkRead(scan, List.of(tests.get(0).getFamily()), schema);
  }

  /** Returns a condition that implies the filter, or nothing if the filter rejects {@code row}. */
  Optional<Condition> evaluateRow(Optional<Row> row) throws IOException {
    if (row.isEmpty()) {
      return Optional.empty();
    }
    List<Cell> cells = Cells.readCells(row.get());
    cells.removeIf(cell -> schema.isDeletionPending(CellUtil.cloneFamily(cell)));
    if (new RowEvaluator(scan).evaluateRow(cells).isEmpty()) {
      return Optional.empty();
    }
    byte[] value = isFamilyDeleted ? null : row.get().getValue(column);
    if (value == null) {
      throw Unsupported.create(
          "checkAndMutate with a filter that accepts a row because it lacks column="
              + Bytes.toStringBinary(column)
              + "; call setFilterIfMissing(true), or use ifNotExists");
    }
    return Optional.of(comparison == null ? Condition.isEqual(column, value) : comparison);
  }

  private static @Nullable Condition toComparison(SingleColumnValueFilter test, byte[] column) {
    if (test.getComparator().getClass() != BinaryComparator.class
        || test.getComparator().getValue() == null) {
      return null;
    }
    byte[] operand = test.getComparator().getValue().clone();
    return switch (test.getCompareOperator()) {
      case LESS -> Condition.isLess(column, operand);
      case LESS_OR_EQUAL -> Condition.isLessOrEqual(column, operand);
      case EQUAL -> Condition.isEqual(column, operand);
      case NOT_EQUAL -> Condition.isNotEqual(column, operand);
      case GREATER_OR_EQUAL -> Condition.isGreaterOrEqual(column, operand);
      case GREATER -> Condition.isGreater(column, operand);
      case NO_OP -> null;
    };
  }

  private static SingleColumnValueFilter requireColumnTest(Filter filter) {
    Unsupported.rejectIf(
        filter.getClass() != SingleColumnValueFilter.class,
        "checkAndMutate with a " + filter.getClass().getSimpleName());
    return (SingleColumnValueFilter) filter;
  }
}
