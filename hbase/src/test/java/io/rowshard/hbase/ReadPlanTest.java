package io.rowshard.hbase;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.filter.ColumnPaginationFilter;
import org.apache.hadoop.hbase.filter.ColumnPrefixFilter;
import org.apache.hadoop.hbase.filter.ColumnRangeFilter;
import org.apache.hadoop.hbase.filter.FilterList;
import org.apache.hadoop.hbase.filter.FirstKeyOnlyFilter;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Without a column limit, servers send the whole row, which can exceed the client's heap. */
final class ReadPlanTest {
  private static final byte[] FAMILY = Bytes.toBytes("f");

  @Test
  void serversLimitTheColumnsOfANamedFamily() throws IOException {
    assertColumnLimits(new Scan().addFamily(FAMILY));
  }

  /** JanusGraph sends this filter for each query with a limit. */
  @Test
  void serversLimitTheColumnsAfterAColumnOffset() throws IOException {
    byte[] start = Bytes.toBytes("b");
    var filter =
        new FilterList(
            new ColumnRangeFilter(start, true, Bytes.toBytes("c"), false),
            new ColumnPaginationFilter(3, start));

    assertThat(getColumnLimit(new Scan().addFamily(FAMILY).setFilter(filter))).isEqualTo(3);
  }

  @Test
  void serversLimitTheColumnsWithoutANamedFamily() throws IOException {
    assertColumnLimits(new Scan());
  }

  @Test
  void serversLimitTheFilteredColumnsOfANamedFamily() throws IOException {
    assertThat(getColumnLimit(createFilteredScan().addFamily(FAMILY))).isEqualTo(10);
  }

  @Test
  @ExpectedToFail(
      value = "Servers cannot filter the qualifiers of a family that the cached descriptor lacks",
      withExceptions = MultipleFailuresError.class)
  void serversLimitTheFilteredColumnsWithoutANamedFamily() throws IOException {
    assertLimitSoftly(getColumnLimit(createFilteredScan()), 10);
  }

  @Test
  @ExpectedToFail(
      value = "The selection includes a family that is being deleted",
      withExceptions = MultipleFailuresError.class)
  void serversLimitTheColumnsWhileAFamilyIsBeingDeleted() throws IOException {
    Scan scan = new Scan().setFilter(new FirstKeyOnlyFilter());
    var deletionIdsByFamily = ImmutableMap.of(new Bytes(Bytes.toBytes("deleted")), 1L);

    assertLimitSoftly(getColumnLimit(scan, deletionIdsByFamily), 1);
  }

  /** Throws {@link MultipleFailuresError} only if there is no limit. */
  private static void assertLimitSoftly(int columnLimit, int expectedLimit) {
    assertThat(columnLimit).isIn(expectedLimit, Integer.MAX_VALUE);
    assertSoftly(softly -> softly.assertThat(columnLimit).isEqualTo(expectedLimit));
  }

  private static Scan createFilteredScan() {
    return new Scan()
        .setFilter(new ColumnPrefixFilter(Bytes.toBytes("q")))
        .setMaxResultsPerColumnFamily(10);
  }

  private static void assertColumnLimits(Scan base) throws IOException {
    assertThat(getColumnLimit(new Scan(base).setFilter(new FirstKeyOnlyFilter()))).isEqualTo(1);
    assertThat(getColumnLimit(new Scan(base).setFilter(new ColumnPaginationFilter(10, 0))))
        .isEqualTo(10);
    assertThat(getColumnLimit(new Scan(base).setMaxResultsPerColumnFamily(10))).isEqualTo(10);
  }

  private static int getColumnLimit(Scan scan) throws IOException {
    return getColumnLimit(scan, ImmutableMap.of());
  }

  private static int getColumnLimit(Scan scan, ImmutableMap<Bytes, Long> deletionIdsByFamily)
      throws IOException {
    TableName name = TableName.valueOf("wide");
    TableDescriptor descriptor =
        TableDescriptorBuilder.newBuilder(name)
            .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
            .build();
    return new ReadPlan(
            scan,
            /* isExistenceCheck= */ false,
            new Schema(name, descriptor, false, deletionIdsByFamily))
        .getSelection()
        .columnLimit();
  }
}
