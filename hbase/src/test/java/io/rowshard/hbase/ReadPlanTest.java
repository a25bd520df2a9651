package io.rowshard.hbase;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.filter.ColumnPaginationFilter;
import org.apache.hadoop.hbase.filter.FirstKeyOnlyFilter;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;

/** Without a column limit, servers send the whole row, which can exceed the client's heap. */
final class ReadPlanTest {
  private static final byte[] FAMILY = Bytes.toBytes("f");

  @Test
  void serversLimitTheColumnsOfANamedFamily() throws IOException {
    assertColumnLimits(new Scan().addFamily(FAMILY));
  }

  @Test
  void serversLimitTheColumnsWithoutANamedFamily() throws IOException {
    assertColumnLimits(new Scan());
  }

  private static void assertColumnLimits(Scan base) throws IOException {
    assertThat(getColumnLimit(new Scan(base).setFilter(new FirstKeyOnlyFilter()))).isEqualTo(1);
    assertThat(getColumnLimit(new Scan(base).setFilter(new ColumnPaginationFilter(10, 0))))
        .isEqualTo(10);
    assertThat(getColumnLimit(new Scan(base).setMaxResultsPerColumnFamily(10))).isEqualTo(10);
  }

  private static int getColumnLimit(Scan scan) throws IOException {
    TableName name = TableName.valueOf("wide");
    TableDescriptor descriptor =
        TableDescriptorBuilder.newBuilder(name)
            .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
            .build();
    return new ReadPlan(scan, /* isExistenceCheck= */ false, new Schema(name, descriptor, false))
        .getSelection()
        .columnLimit();
  }
}
