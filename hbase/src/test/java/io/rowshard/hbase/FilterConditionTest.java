package io.rowshard.hbase;

import static org.apache.hadoop.hbase.util.Bytes.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import io.rowshard.client.Row;
import java.io.IOException;
import java.util.Optional;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.filter.SingleColumnValueFilter;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;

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
}
