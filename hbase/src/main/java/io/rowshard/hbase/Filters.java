package io.rowshard.hbase;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.filter.ColumnValueFilter;
import org.apache.hadoop.hbase.filter.DependentColumnFilter;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.filter.FilterList;
import org.apache.hadoop.hbase.filter.SingleColumnValueFilter;
import org.apache.hadoop.hbase.filter.SkipFilter;
import org.apache.hadoop.hbase.filter.TimestampsFilter;
import org.apache.hadoop.hbase.filter.ValueFilter;
import org.apache.hadoop.hbase.filter.WhileMatchFilter;

/** Inspects and copies trees of HBase filters. */
final class Filters {
  private Filters() {}

  /** Copies {@code filter} without its state, by the serialization that HBase's servers require. */
  static Filter copyFilter(Filter filter) throws IOException {
    try {
      return (Filter)
          filter.getClass().getMethod("parseFrom", byte[].class).invoke(null, filter.toByteArray());
    } catch (ReflectiveOperationException e) {
      throw new DoNotRetryIOException(
          "parseFrom of filter=" + filter.getClass().getName() + " failed", e);
    }
  }

  /** Returns the filters that a cell must all pass, in their order. */
  static List<Filter> getConjuncts(Filter filter) {
    return filter instanceof FilterList list
            && (list.getOperator() == FilterList.Operator.MUST_PASS_ALL || list.size() == 1)
        ? list.getFilters().stream().flatMap(child -> getConjuncts(child).stream()).toList()
        : List.of(filter);
  }

  /** Returns {@code filter} and every filter inside it. */
  static Stream<Filter> flattenTree(Filter filter) {
    List<Filter> children = List.of();
    if (filter instanceof FilterList list) {
      children = list.getFilters();
    } else if (filter instanceof SkipFilter skip) {
      children = List.of(skip.getFilter());
    } else if (filter instanceof WhileMatchFilter whileMatch) {
      children = List.of(whileMatch.getFilter());
    }
    return Stream.concat(Stream.of(filter), children.stream().flatMap(Filters::flattenTree));
  }

  static boolean isCustom(Filter filter) {
    return !filter.getClass().getPackageName().equals(Filter.class.getPackageName());
  }

  /** Returns whether {@code filter} itself may reject a cell and accept an older version of it. */
  static boolean dependsOnVersions(Filter filter) {
    return filter instanceof SingleColumnValueFilter column
        ? !column.getLatestVersionOnly()
        : filter instanceof ValueFilter
            || filter instanceof ColumnValueFilter
            || filter instanceof TimestampsFilter
            || filter instanceof DependentColumnFilter
            || isCustom(filter);
  }
}
