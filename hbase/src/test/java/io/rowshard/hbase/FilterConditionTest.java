package io.rowshard.hbase;

import static org.apache.hadoop.hbase.util.Bytes.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.collect.ImmutableMap;
import io.rowshard.client.Condition;
import io.rowshard.client.Row;
import java.io.IOException;
import java.util.Optional;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.filter.FilterList;
import org.apache.hadoop.hbase.filter.SingleColumnValueFilter;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

final class FilterConditionTest {
  @Test
  void cellOfADeletedFamilyDoesNotMatch() throws IOException {
    byte[] value = toBytes("v");
    Bytes family = new Bytes(toBytes("g"));
    var filter =
        new SingleColumnValueFilter(family.get(), toBytes("q"), CompareOperator.EQUAL, value);
    filter.setFilterIfMissing(true);
    byte[][] columns = {toBytes("f:q"), toBytes("g:q")};
    var row =
        Optional.of(
            new Row(toBytes("key"), columns, new byte[][] {value, value}, new long[] {1, 1}));
    var schema = new Schema(TableName.valueOf("t"), null, false, ImmutableMap.of(family, 1L));

    assertThat(new FilterCondition(filter, schema).evaluateRow(row)).isEmpty();
    assertThat(new FilterCondition(filter, schema.withoutDeletion(family)).evaluateRow(row))
        .isPresent();
  }

  /** A condition on the value that was read would fail whenever a counter is incremented. */
  @ParameterizedTest
  @CsvSource({
    "LESS,4",
    "LESS_OR_EQUAL,4",
    "EQUAL,5",
    "NOT_EQUAL,4",
    "GREATER_OR_EQUAL,6",
    "GREATER,6"
  })
  void singleComparisonIsTestedByTheServer(CompareOperator operator, long cellValue)
      throws IOException {
    Condition condition = evaluateCounter(createComparison(operator, 5), cellValue);

    assertThat(condition.getOperator()).isEqualTo(operator.name());
    assertThat(condition.getValue()).isEqualTo(toBytes(5L));
  }

  @Test
  void comparisonThatTheFilterDoesNotNeedIsNoCondition() throws IOException {
    Filter filter =
        new FilterList(
            FilterList.Operator.MUST_PASS_ONE,
            new FilterList(),
            createComparison(CompareOperator.EQUAL, 9));

    assertThat(evaluateCounter(filter, 5).getValue()).isEqualTo(toBytes(5L));
  }

  @Test
  void nullOperandIsAccepted() throws IOException {
    Filter filter =
        new SingleColumnValueFilter(
            toBytes("f"), toBytes("q"), CompareOperator.NOT_EQUAL, (byte[]) null);

    assertThat(evaluateCounter(filter, 5).getValue()).isEqualTo(toBytes(5L));
  }

  @Test
  void listIsNotReplacedByOneOfItsComparisons() throws IOException {
    Condition condition = evaluateCounter(createInterval(), 5);

    assertThat(condition.getOperator()).isEqualTo("EQUAL");
    assertThat(condition.getValue()).isEqualTo(toBytes(5L));
  }

  @Test
  @ExpectedToFail(
      value = "A list of comparisons starts over whenever its cell changes",
      withExceptions = MultipleFailuresError.class)
  void conditionOfAListHoldsAfterAnIncrement() throws IOException {
    var before = evaluateCounter(createInterval(), 5).getValue();
    var after = evaluateCounter(createInterval(), 6).getValue();

    assertSoftly(softly -> softly.assertThat(before).isEqualTo(after));
  }

  private static Filter createInterval() {
    return new FilterList(
        createComparison(CompareOperator.GREATER, 0), createComparison(CompareOperator.LESS, 9));
  }

  private static Filter createComparison(CompareOperator operator, long operand) {
    return new SingleColumnValueFilter(toBytes("f"), toBytes("q"), operator, toBytes(operand));
  }

  private static Condition evaluateCounter(Filter filter, long cellValue) throws IOException {
    byte[][] columns = {toBytes("f:q")};
    Row row = new Row(toBytes("key"), columns, new byte[][] {toBytes(cellValue)}, new long[] {1});
    var schema = new Schema(TableName.valueOf("t"), null, false, ImmutableMap.of());
    return new FilterCondition(filter, schema).evaluateRow(Optional.of(row)).orElseThrow();
  }
}
