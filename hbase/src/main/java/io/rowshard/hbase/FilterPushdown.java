package io.rowshard.hbase;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableRangeSet;
import io.rowshard.client.Condition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.filter.BinaryComparator;
import org.apache.hadoop.hbase.filter.ColumnPaginationFilter;
import org.apache.hadoop.hbase.filter.ColumnPrefixFilter;
import org.apache.hadoop.hbase.filter.ColumnRangeFilter;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.filter.FirstKeyOnlyFilter;
import org.apache.hadoop.hbase.filter.KeyOnlyFilter;
import org.apache.hadoop.hbase.filter.MultiRowRangeFilter;
import org.apache.hadoop.hbase.filter.MultipleColumnPrefixFilter;
import org.apache.hadoop.hbase.filter.PageFilter;
import org.apache.hadoop.hbase.filter.PrefixFilter;
import org.apache.hadoop.hbase.filter.SingleColumnValueFilter;
import org.apache.hadoop.hbase.filter.WhileMatchFilter;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * What a server may omit without changing the result of a filter. The client still evaluates the
 * whole filter on the rest.
 *
 * @param columnLimit how many of a row's cells in {@code qualifiers} the filter can accept
 * @param rowLimit how many rows the filter can accept
 * @param acceptsEveryRow whether the filter accepts each row that has a cell within these bounds
 */
record FilterPushdown(
    ImmutableRangeSet<Bytes> rows,
    ImmutableRangeSet<Bytes> qualifiers,
    boolean isKeysOnly,
    int columnLimit,
    long rowLimit,
    boolean acceptsEveryRow) {
  private static final FilterPushdown NO_FILTER = createForRows(KeyRanges.ALL, true);

  static FilterPushdown analyzeFilter(@Nullable Filter filter, boolean readsOneFamily)
      throws IOException {
    if (filter == null) {
      return NO_FILTER;
    }
    // These can depend on the rows that other filters reject.
    if (Filters.flattenTree(filter)
        .anyMatch(node -> node instanceof WhileMatchFilter || Filters.isCustom(node))) {
      return createForRows(KeyRanges.ALL, false);
    }
    ImmutableRangeSet<Bytes> rows = KeyRanges.ALL;
    ImmutableRangeSet<Bytes> qualifiers = KeyRanges.ALL;
    boolean isKeysOnly = false;
    int columnLimit = Integer.MAX_VALUE;
    long rowLimit = Long.MAX_VALUE;
    boolean acceptsEveryRow = true;
    boolean needsAllCells = false;
    for (Filter conjunct : Filters.getConjuncts(filter)) {
      ImmutableRangeSet<Bytes> acceptedQualifiers = findQualifiers(conjunct);
      if (conjunct instanceof PrefixFilter prefix && prefix.getPrefix() != null) {
        rows = rows.intersection(KeyRanges.createPrefixSet(List.of(prefix.getPrefix())));
      } else if (conjunct instanceof MultiRowRangeFilter ranges) {
        rows = rows.intersection(getRows(ranges));
      } else if (conjunct instanceof PageFilter page) {
        rowLimit = Math.min(rowLimit, page.getPageSize());
      } else if (isKeysOnly(conjunct)) {
        isKeysOnly = true;
      } else if (columnLimit != Integer.MAX_VALUE) {
        needsAllCells = true; // A server applies the limit last.
      } else if (acceptedQualifiers != null) {
        qualifiers = qualifiers.intersection(acceptedQualifiers);
      } else if (conjunct.getClass() == FirstKeyOnlyFilter.class) {
        columnLimit = 1;
      } else if (conjunct instanceof ColumnPaginationFilter page
          && page.getColumnOffset() == null
          && page.getLimit() > 0) {
        columnLimit = (int) Math.min(Integer.MAX_VALUE, (long) page.getOffset() + page.getLimit());
        acceptsEveryRow &= page.getOffset() == 0;
      } else if (conjunct instanceof ColumnPaginationFilter page
          && page.getLimit() > 0
          && readsOneFamily) {
        // The column offset applies only until the first accepted cell, in whichever family.
        qualifiers =
            qualifiers.subRangeSet(
                KeyRanges.createRange(page.getColumnOffset(), true, null, false));
        columnLimit = page.getLimit();
      } else {
        needsAllCells = true;
      }
    }
    return needsAllCells
        ? createForRows(rows, false)
        : new FilterPushdown(rows, qualifiers, isKeysOnly, columnLimit, rowLimit, acceptsEveryRow);
  }

  /**
   * Returns conditions of which each implies that {@code filter} rejects a row. There are none if
   * another filter could hide a cell from a column test, or count the rows that it rejects.
   */
  static List<Condition> findExclusions(@Nullable Filter filter) {
    List<Condition> exclusions = new ArrayList<>();
    for (Filter conjunct : filter == null ? List.<Filter>of() : Filters.getConjuncts(filter)) {
      if (conjunct.getClass() == SingleColumnValueFilter.class) {
        addExclusions((SingleColumnValueFilter) conjunct, exclusions);
      } else if (conjunct.getClass() != PrefixFilter.class
          && conjunct.getClass() != MultiRowRangeFilter.class) {
        return List.of();
      }
    }
    return exclusions;
  }

  private static void addExclusions(SingleColumnValueFilter test, List<Condition> exclusions) {
    byte[] family = requireNonNullElse(test.getFamily(), HConstants.EMPTY_BYTE_ARRAY);
    byte[] column =
        Cells.toColumn(
            family, requireNonNullElse(test.getQualifier(), HConstants.EMPTY_BYTE_ARRAY));
    if (test.getFilterIfMissing()) {
      exclusions.add(Condition.isAbsent(column));
    }
    if (test.getComparator().getClass() == BinaryComparator.class) {
      byte[] value = test.getComparator().getValue().clone();
      exclusions.add(
          switch (test.getCompareOperator()) {
            case LESS -> Condition.isGreaterOrEqual(column, value);
            case LESS_OR_EQUAL -> Condition.isGreater(column, value);
            case EQUAL -> Condition.isNotEqual(column, value);
            case NOT_EQUAL -> Condition.isEqual(column, value);
            case GREATER_OR_EQUAL -> Condition.isLess(column, value);
            case GREATER -> Condition.isLessOrEqual(column, value);
            case NO_OP -> Condition.isPresent(column);
          });
    }
  }

  private static FilterPushdown createForRows(
      ImmutableRangeSet<Bytes> rows, boolean acceptsEveryRow) {
    return new FilterPushdown(
        rows, KeyRanges.ALL, false, Integer.MAX_VALUE, Long.MAX_VALUE, acceptsEveryRow);
  }

  /** Only its serialization shows whether a {@link KeyOnlyFilter} returns the values' lengths. */
  private static boolean isKeysOnly(Filter filter) throws IOException {
    return filter instanceof KeyOnlyFilter
        && Arrays.equals(filter.toByteArray(), new KeyOnlyFilter().toByteArray());
  }

  private static ImmutableRangeSet<Bytes> getRows(MultiRowRangeFilter filter) {
    return ImmutableRangeSet.unionOf(
        filter.getRowRanges().stream()
            .map(
                range ->
                    KeyRanges.createRange(
                        range.getStartRow(),
                        range.isStartRowInclusive(),
                        range.getStopRow(),
                        range.isStopRowInclusive()))
            .toList());
  }

  /** Returns null unless {@code filter} accepts exactly a set of qualifiers. */
  private static @Nullable ImmutableRangeSet<Bytes> findQualifiers(Filter filter) {
    if (filter instanceof ColumnPrefixFilter prefix && prefix.getPrefix() != null) {
      return KeyRanges.createPrefixSet(List.of(prefix.getPrefix()));
    }
    if (filter instanceof MultipleColumnPrefixFilter prefixes && prefixes.getPrefix().length > 0) {
      return hasNestedPrefixes(prefixes)
          ? null
          : KeyRanges.createPrefixSet(List.of(prefixes.getPrefix()));
    }
    // In this filter, an empty bound is the empty qualifier.
    if (filter instanceof ColumnRangeFilter range
        && (range.getMinColumnInclusive() || !isEmpty(range.getMinColumn()))
        && !isEmpty(range.getMaxColumn())) {
      return ImmutableRangeSet.of(
          KeyRanges.createRange(
              range.getMinColumn(),
              range.getMinColumnInclusive(),
              range.getMaxColumn(),
              range.getMaxColumnInclusive()));
    }
    return null;
  }

  /**
   * The filter tests a qualifier only against the greatest prefix that is not above it, so with
   * nested prefixes it accepts less than their union.
   */
  private static boolean hasNestedPrefixes(MultipleColumnPrefixFilter filter) {
    byte[][] sortedPrefixes = filter.getPrefix();
    return IntStream.range(1, sortedPrefixes.length)
        .anyMatch(index -> Bytes.startsWith(sortedPrefixes[index], sortedPrefixes[index - 1]));
  }

  private static boolean isEmpty(byte @Nullable [] bound) {
    return bound != null && bound.length == 0;
  }
}
