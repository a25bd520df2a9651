package io.rowshard.hbase;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static org.apache.hadoop.hbase.HConstants.EMPTY_BYTE_ARRAY;

import io.rowshard.client.Condition;
import java.util.Arrays;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.io.TimeRange;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * A {@code checkAndMutate} in any of its forms. HBase has {@link CheckAndMutate} only since 2.4.
 *
 * @param action a {@code Mutation} or {@code RowMutations}
 */
record ConditionalWrite(Check check, Row action) implements Row {
  /** A test of the row. */
  sealed interface Check {}

  /** Holds if {@code filter} accepts a cell of the row. */
  record FilterCheck(Filter filter) implements Check {}

  /** Holds if {@code value operator cell}. A null or empty {@code value} tests for absence. */
  @SuppressWarnings("ArrayRecordComponent") // Checks are not compared.
  record ColumnCheck(
      byte[] family, byte @Nullable [] qualifier, CompareOperator operator, byte @Nullable [] value)
      implements Check {
    Condition toCondition() {
      byte[] column = Cells.toColumn(family, qualifier);
      if (value == null || value.length == 0) {
        return operator == CompareOperator.NOT_EQUAL
            ? Condition.isGreater(column, EMPTY_BYTE_ARRAY)
            : Condition.isAbsentOrEmpty(column);
      }
      byte[] operand = value.clone(); // The write may reach the client after its call has returned.
      // A Condition has the cell on the left.
      return switch (operator) {
        case LESS -> Condition.isGreater(column, operand);
        case LESS_OR_EQUAL -> Condition.isGreaterOrEqual(column, operand);
        case EQUAL -> Condition.isEqual(column, operand);
        case NOT_EQUAL -> Condition.isNotEqual(column, operand);
        case GREATER_OR_EQUAL -> Condition.isLessOrEqual(column, operand);
        case GREATER -> Condition.isLess(column, operand);
        case NO_OP -> throw new IllegalArgumentException("operator=NO_OP is no comparison");
      };
    }
  }

  static ConditionalWrite create(
      byte[] rowKey, Check check, @Nullable TimeRange timeRange, Row action) {
    checkArgument(
        Arrays.equals(requireNonNull(rowKey, "row"), action.getRow()),
        "the action's row differs from the row of its condition");
    Unsupported.rejectIf(
        timeRange != null && !timeRange.isAllTime(), "a time range in checkAndMutate");
    return new ConditionalWrite(check, action);
  }

  static ConditionalWrite from(CheckAndMutate source) {
    Check check =
        source.hasFilter()
            ? new FilterCheck(source.getFilter())
            : new ColumnCheck(
                source.getFamily(),
                source.getQualifier(),
                source.getCompareOp(),
                source.getValue());
    return create(source.getRow(), check, source.getTimeRange(), source.getAction());
  }

  @Override
  public byte[] getRow() {
    return action.getRow();
  }

  @Override
  @SuppressWarnings("deprecation") // Row declares it as abstract.
  public int compareTo(Row other) {
    return Bytes.compareTo(getRow(), other.getRow());
  }
}
