package io.rowshard.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a get or scan returns. The server evaluates it, so nothing else is transferred. A row
 * without a selected cell is absent from the result. Immutable: each {@code with} method returns a
 * copy.
 *
 * <pre>{@code
 * ReadOptions latest = ReadOptions.DEFAULT.withColumns("speed").withReversed().withRowLimit(10);
 * }</pre>
 */
public final class ReadOptions {
  /** Whole rows, ascending and without a limit. */
  public static final ReadOptions DEFAULT = new ReadOptions();

  /** The columns in {@code [start, end)}. An empty {@code end} means unbounded. */
  @SuppressWarnings("ArrayRecordComponent") // Ranges are not compared.
  public record ColumnRange(byte[] start, byte[] end) {
    public ColumnRange {
      start = start.clone();
      end = end.clone();
    }

    @Override
    public byte[] start() {
      return start.clone();
    }

    @Override
    public byte[] end() {
      return end.clone();
    }
  }

  private final @Nullable ImmutableList<ColumnRange> columnRanges;
  private final boolean isKeysOnly;
  private final long startMillis;
  private final long endMillis;
  private final int columnLimit;
  private final boolean isLimitPerFamily;
  private final boolean isReversed;
  private final long rowLimit;
  private final ImmutableList<Condition> exclusions;

  private ReadOptions() {
    this(
        null,
        false,
        Long.MIN_VALUE,
        Long.MAX_VALUE,
        Integer.MAX_VALUE,
        false,
        false,
        Long.MAX_VALUE,
        ImmutableList.of());
  }

  private ReadOptions(
      @Nullable ImmutableList<ColumnRange> columnRanges,
      boolean isKeysOnly,
      long startMillis,
      long endMillis,
      int columnLimit,
      boolean isLimitPerFamily,
      boolean isReversed,
      long rowLimit,
      ImmutableList<Condition> exclusions) {
    this.columnRanges = columnRanges;
    this.isKeysOnly = isKeysOnly;
    this.startMillis = startMillis;
    this.endMillis = endMillis;
    this.columnLimit = columnLimit;
    this.isLimitPerFamily = isLimitPerFamily;
    this.isReversed = isReversed;
    this.rowLimit = rowLimit;
    this.exclusions = exclusions;
  }

  /** Like {@link #withColumns(List)}, with the names in UTF-8. */
  public ReadOptions withColumns(String... columns) {
    return withColumns(Arrays.stream(columns).map(Mutation::encodeColumn).toList());
  }

  /**
   * Selects {@code columns}, in addition to those of earlier calls of this method and of {@link
   * #withColumnRange}. Without any such call, all columns are selected.
   */
  public ReadOptions withColumns(List<byte[]> columns) {
    return addColumnRanges(
        columns.stream()
            .map(name -> new ColumnRange(name.clone(), RowKeys.getSuccessor(name)))
            .toList());
  }

  /** Also selects the columns in {@code [start, end)}. An empty array means unbounded. */
  public ReadOptions withColumnRange(byte[] start, byte[] end) {
    return addColumnRanges(List.of(new ColumnRange(start.clone(), end.clone())));
  }

  private ReadOptions addColumnRanges(List<ColumnRange> added) {
    List<ColumnRange> ranges = new ArrayList<>(columnRanges == null ? List.of() : columnRanges);
    ranges.addAll(added);
    return new ReadOptions(
        ImmutableList.copyOf(ranges),
        isKeysOnly,
        startMillis,
        endMillis,
        columnLimit,
        isLimitPerFamily,
        isReversed,
        rowLimit,
        exclusions);
  }

  /** Returns each cell with its column and timestamp, but with an empty value. */
  public ReadOptions withKeysOnly() {
    return new ReadOptions(
        columnRanges,
        true,
        startMillis,
        endMillis,
        columnLimit,
        isLimitPerFamily,
        isReversed,
        rowLimit,
        exclusions);
  }

  /**
   * Selects the cells with a timestamp in {@code [startMillis, endMillis)}. A cell has one version,
   * so this never returns a value that has been replaced.
   */
  public ReadOptions withTimeRange(long startMillis, long endMillis) {
    checkArgument(
        startMillis <= endMillis, "startMillis=%s is after endMillis=%s", startMillis, endMillis);
    return new ReadOptions(
        columnRanges,
        isKeysOnly,
        startMillis,
        endMillis,
        columnLimit,
        isLimitPerFamily,
        isReversed,
        rowLimit,
        exclusions);
  }

  /** Returns only the first {@code columnLimit} selected cells of each row. */
  public ReadOptions withColumnLimit(int columnLimit) {
    return withColumnLimit(columnLimit, /* isLimitPerFamily= */ false);
  }

  /**
   * For the HBase adapter: if {@code isLimitPerFamily}, the limit applies to each set of columns
   * that are equal up to their first colon.
   */
  public ReadOptions withColumnLimit(int columnLimit, boolean isLimitPerFamily) {
    checkArgument(columnLimit > 0, "columnLimit=%s must be positive", columnLimit);
    return new ReadOptions(
        columnRanges,
        isKeysOnly,
        startMillis,
        endMillis,
        columnLimit,
        isLimitPerFamily,
        isReversed,
        rowLimit,
        exclusions);
  }

  /** Makes a scan return the same {@code [startKey, endKey)} in descending order. */
  public ReadOptions withReversed() {
    return new ReadOptions(
        columnRanges,
        isKeysOnly,
        startMillis,
        endMillis,
        columnLimit,
        isLimitPerFamily,
        true,
        rowLimit,
        exclusions);
  }

  /** Ends a scan after {@code rowLimit} rows. */
  public ReadOptions withRowLimit(long rowLimit) {
    checkArgument(rowLimit >= 0, "rowLimit=%s must not be negative", rowLimit);
    return new ReadOptions(
        columnRanges,
        isKeysOnly,
        startMillis,
        endMillis,
        columnLimit,
        isLimitPerFamily,
        isReversed,
        rowLimit,
        exclusions);
  }

  /**
   * Makes a scan omit the rows for which {@code condition} holds, in addition to those of earlier
   * calls. It tests the row as the other options return it, so its column must be selected.
   */
  public ReadOptions withoutRowsWhere(Condition condition) {
    return new ReadOptions(
        columnRanges,
        isKeysOnly,
        startMillis,
        endMillis,
        columnLimit,
        isLimitPerFamily,
        isReversed,
        rowLimit,
        ImmutableList.<Condition>builder()
            .addAll(exclusions)
            .add(condition.createCopy(byte[]::clone))
            .build());
  }

  public List<Condition> getExclusions() {
    return exclusions;
  }

  /** Returns the selected columns, in the order in which they were added, or null if all are. */
  public @Nullable List<ColumnRange> getColumnRanges() {
    return columnRanges;
  }

  public boolean isKeysOnly() {
    return isKeysOnly;
  }

  public long getStartMillis() {
    return startMillis;
  }

  public long getEndMillis() {
    return endMillis;
  }

  public int getColumnLimit() {
    return columnLimit;
  }

  public boolean isLimitPerFamily() {
    return isLimitPerFamily;
  }

  public boolean isReversed() {
    return isReversed;
  }

  public long getRowLimit() {
    return rowLimit;
  }
}
