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
  public static final ReadOptions DEFAULT = new ReadOptions(new Values());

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

  /** Changes only before a {@code ReadOptions} publishes it through its final field. */
  private static final class Values {
    @Nullable ImmutableList<ColumnRange> columnRanges;
    boolean isKeysOnly;
    long startMillis = Long.MIN_VALUE;
    long endMillis = Long.MAX_VALUE;
    int columnLimit = Integer.MAX_VALUE;
    boolean isLimitPerFamily;
    boolean isReversed;
    long rowLimit = Long.MAX_VALUE;
    ImmutableList<Condition> exclusions = ImmutableList.of();

    Values createCopy() {
      Values copy = new Values();
      copy.columnRanges = columnRanges;
      copy.isKeysOnly = isKeysOnly;
      copy.startMillis = startMillis;
      copy.endMillis = endMillis;
      copy.columnLimit = columnLimit;
      copy.isLimitPerFamily = isLimitPerFamily;
      copy.isReversed = isReversed;
      copy.rowLimit = rowLimit;
      copy.exclusions = exclusions;
      return copy;
    }
  }

  private final Values values;

  private ReadOptions(Values values) {
    this.values = values;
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
    List<ColumnRange> ranges =
        new ArrayList<>(values.columnRanges == null ? List.of() : values.columnRanges);
    ranges.addAll(added);
    Values changed = values.createCopy();
    changed.columnRanges = ImmutableList.copyOf(ranges);
    return new ReadOptions(changed);
  }

  /** Returns each cell with its column and timestamp, but with an empty value. */
  public ReadOptions withKeysOnly() {
    Values changed = values.createCopy();
    changed.isKeysOnly = true;
    return new ReadOptions(changed);
  }

  /**
   * Selects the cells with a timestamp in {@code [startMillis, endMillis)}. A cell has one version,
   * so this never returns a value that has been replaced.
   */
  public ReadOptions withTimeRange(long startMillis, long endMillis) {
    checkArgument(
        startMillis <= endMillis, "startMillis=%s is after endMillis=%s", startMillis, endMillis);
    Values changed = values.createCopy();
    changed.startMillis = startMillis;
    changed.endMillis = endMillis;
    return new ReadOptions(changed);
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
    Values changed = values.createCopy();
    changed.columnLimit = columnLimit;
    changed.isLimitPerFamily = isLimitPerFamily;
    return new ReadOptions(changed);
  }

  /** Makes a scan return the same {@code [startKey, endKey)} in descending order. */
  public ReadOptions withReversed() {
    Values changed = values.createCopy();
    changed.isReversed = true;
    return new ReadOptions(changed);
  }

  /** Ends a scan after {@code rowLimit} rows. */
  public ReadOptions withRowLimit(long rowLimit) {
    checkArgument(rowLimit >= 0, "rowLimit=%s must not be negative", rowLimit);
    Values changed = values.createCopy();
    changed.rowLimit = rowLimit;
    return new ReadOptions(changed);
  }

  /**
   * Makes a scan omit the rows for which {@code condition} holds, in addition to those of earlier
   * calls. It tests the row as the other options return it, so its column must be selected.
   */
  public ReadOptions withoutRowsWhere(Condition condition) {
    Values changed = values.createCopy();
    changed.exclusions =
        ImmutableList.<Condition>builder()
            .addAll(values.exclusions)
            .add(condition.createCopy(byte[]::clone))
            .build();
    return new ReadOptions(changed);
  }

  public List<Condition> getExclusions() {
    return values.exclusions;
  }

  /** Returns the selected columns, in the order in which they were added, or null if all are. */
  public @Nullable List<ColumnRange> getColumnRanges() {
    return values.columnRanges;
  }

  public boolean isKeysOnly() {
    return values.isKeysOnly;
  }

  public long getStartMillis() {
    return values.startMillis;
  }

  public long getEndMillis() {
    return values.endMillis;
  }

  public int getColumnLimit() {
    return values.columnLimit;
  }

  public boolean isLimitPerFamily() {
    return values.isLimitPerFamily;
  }

  public boolean isReversed() {
    return values.isReversed;
  }

  public long getRowLimit() {
    return values.rowLimit;
  }
}
