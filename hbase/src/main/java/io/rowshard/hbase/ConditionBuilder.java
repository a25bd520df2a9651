package io.rowshard.hbase;

import static java.util.Objects.requireNonNull;

import io.rowshard.hbase.ConditionalWrite.Check;
import io.rowshard.hbase.ConditionalWrite.ColumnCheck;
import io.rowshard.hbase.ConditionalWrite.FilterCheck;
import java.io.IOException;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.io.TimeRange;
import org.jspecify.annotations.Nullable;

/**
 * The four {@code checkAndMutate} builders of {@code Table} and {@code AsyncTable}, called through
 * {@link PartialImplementation}. Not thread-safe.
 */
final class ConditionBuilder {
  /** Returns whether {@code write} was applied, as a {@code Boolean} or a future of one. */
  interface Writer {
    Object write(ConditionalWrite write) throws IOException;
  }

  private final byte[] rowKey;
  private final Writer writer;
  private byte @Nullable [] family;
  private byte @Nullable [] qualifier;
  private @Nullable CompareOperator operator;
  private byte @Nullable [] value;
  private @Nullable Filter filter;
  private @Nullable TimeRange timeRange;

  private ConditionBuilder(byte[] rowKey, Writer writer) {
    this.rowKey = requireNonNull(rowKey, "row");
    this.writer = writer;
  }

  static <T> T create(Class<T> type, byte[] rowKey, byte[] family, Writer writer) {
    var builder = new ConditionBuilder(rowKey, writer);
    builder.family = requireNonNull(family, "family");
    return PartialImplementation.create(type, builder);
  }

  static <T> T create(Class<T> type, byte[] rowKey, Filter filter, Writer writer) {
    var builder = new ConditionBuilder(rowKey, writer);
    builder.filter = requireNonNull(filter, "filter");
    return PartialImplementation.create(type, builder);
  }

  public Object qualifier(byte[] qualifier) {
    this.qualifier = requireNonNull(qualifier, "qualifier");
    return this;
  }

  public Object timeRange(TimeRange timeRange) {
    this.timeRange = timeRange;
    return this;
  }

  public Object ifNotExists() {
    operator = CompareOperator.EQUAL;
    value = null;
    return this;
  }

  public Object ifMatches(CompareOperator operator, byte[] value) {
    this.operator = requireNonNull(operator, "operator");
    this.value = requireNonNull(value, "value");
    return this;
  }

  public Object thenPut(Put put) throws IOException {
    return write(put);
  }

  public Object thenDelete(Delete delete) throws IOException {
    return write(delete);
  }

  public Object thenMutate(RowMutations mutations) throws IOException {
    return write(mutations);
  }

  private Object write(Row action) throws IOException {
    Check check =
        filter != null
            ? new FilterCheck(filter)
            : new ColumnCheck(
                requireNonNull(family),
                qualifier,
                requireNonNull(operator, "call ifNotExists, ifEquals or ifMatches first"),
                value);
    return writer.write(ConditionalWrite.create(rowKey, check, timeRange, action));
  }
}
