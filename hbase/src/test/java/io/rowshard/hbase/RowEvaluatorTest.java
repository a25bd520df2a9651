package io.rowshard.hbase;

import static org.apache.hadoop.hbase.CompareOperator.EQUAL;
import static org.apache.hadoop.hbase.util.Bytes.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.filter.ColumnCountGetFilter;
import org.apache.hadoop.hbase.filter.ColumnValueFilter;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.filter.FilterList;
import org.apache.hadoop.hbase.filter.SingleColumnValueExcludeFilter;
import org.apache.hadoop.hbase.filter.SingleColumnValueFilter;
import org.apache.hadoop.hbase.filter.SkipFilter;
import org.apache.hadoop.hbase.filter.WhileMatchFilter;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;

/** The filters test the column b:q, so b is their only essential family. */
final class RowEvaluatorTest {
  private static final byte[] TESTED_FAMILY = toBytes("b");
  private static final byte[] QUALIFIER = toBytes("q");
  private static final List<List<Cell>> ROWS =
      List.of(
          List.of(createCell("1", "a", "x")),
          List.of(createCell("2", "a", "x"), createCell("2", "b", "u"), createCell("2", "c", "x")),
          List.of(createCell("3", "a", "x"), createCell("3", "b", "v"), createCell("3", "c", "x")));

  @Test
  void skipFilterOmitsARowWithoutAnEssentialFamily() throws IOException {
    Filter filter = new SkipFilter(createColumnFilter());

    assertThat(evaluateRows(new Scan().setFilter(filter))).containsExactly("2/a", "2/b", "2/c");
  }

  @Test
  void whileMatchFilterContinuesAfterARowWithoutAnEssentialFamily() throws IOException {
    Filter filter = new WhileMatchFilter(createColumnFilter());

    assertThat(evaluateRows(new Scan().setFilter(filter))).containsExactly("2/a", "2/b", "2/c");
  }

  @Test
  void disjunctionEvaluatesTheEssentialFamilyFirst() throws IOException {
    Filter filter =
        new FilterList(
            FilterList.Operator.MUST_PASS_ONE,
            createColumnFilter(),
            new ColumnValueFilter(TESTED_FAMILY, QUALIFIER, EQUAL, toBytes("v")));

    assertThat(evaluateRows(new Scan().setFilter(filter)))
        .containsExactly("2/a", "2/b", "2/c", "3/b");
  }

  @Test
  void everyFamilyIsEssentialWithoutLoadingOnDemand() throws IOException {
    Filter filter = new SkipFilter(createColumnFilter());
    Get get = new Get(toBytes("1")).setFilter(filter).setLoadColumnFamiliesOnDemand(false);

    for (Scan scan : List.of(new Scan(get), new Scan().setFilter(filter).setReversed(true))) {
      assertThat(new RowEvaluator(scan).evaluateRow(new ArrayList<>(ROWS.get(0))))
          .isEqualTo(ROWS.get(0));
    }
  }

  /** HBase also returns row 3, whose value the filter rejects. */
  @Test
  void excludeFilterReturnsTheOtherFamiliesOfMatchingRowsOnly() throws IOException {
    var filter = new SingleColumnValueExcludeFilter(TESTED_FAMILY, QUALIFIER, EQUAL, toBytes("u"));
    filter.setFilterIfMissing(true);
    filter.setLatestVersionOnly(false);

    assertThat(evaluateRows(new Scan().setFilter(filter))).containsExactly("2/a", "2/c");
  }

  /** HBase stops reading a family in the region once a row exceeds the limit. */
  @Test
  void columnCountGetFilterReturnsTheFirstColumnsOfEveryRow() throws IOException {
    assertThat(evaluateRows(new Scan().setFilter(new ColumnCountGetFilter(2))))
        .containsExactly("1/a", "2/a", "2/b", "3/a", "3/b");
  }

  private static Filter createColumnFilter() {
    var filter = new SingleColumnValueFilter(TESTED_FAMILY, QUALIFIER, EQUAL, toBytes("u"));
    filter.setFilterIfMissing(true);
    return filter;
  }

  private static Cell createCell(String rowKey, String family, String value) {
    return new KeyValue(toBytes(rowKey), toBytes(family), QUALIFIER, 1, toBytes(value));
  }

  /** Returns {@code row/family} of each accepted cell. */
  private static List<String> evaluateRows(Scan scan) throws IOException {
    RowEvaluator evaluator = new RowEvaluator(scan);
    List<String> accepted = new ArrayList<>();
    for (List<Cell> row : ROWS) {
      for (Cell cell : evaluator.evaluateRow(new ArrayList<>(row))) {
        accepted.add(
            Bytes.toString(CellUtil.cloneRow(cell))
                + "/"
                + Bytes.toString(CellUtil.cloneFamily(cell)));
      }
    }
    return accepted;
  }
}
