package io.rowshard.client;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;

/**
 * The result of a saved mutation, the same on every retry. Its cells are the new values of
 * incremented columns and, after {@code returnCells}, of appended ones. Its arrays are not copied.
 */
public final class WriteResult {
  /** The result of a put, an append or a delete. */
  public static final WriteResult EMPTY = new WriteResult(new byte[0][], new long[0]);

  private final byte[][] columns;
  private final byte[][] values;
  private final long[] timestampsMillis;
  private final boolean isApplied;
  private final boolean isDuplicate;

  /** True for the client's results. The constructors also accept unsorted or repeated columns. */
  private final boolean hasAscendingColumns;

  /** Creates an increment's result from parallel arrays. Takes ownership of {@code columns}. */
  public WriteResult(byte[][] columns, long[] values) {
    this(columns, values, /* isDuplicate= */ false);
  }

  /** Like the first constructor, for a mutation that an idempotency key may have suppressed. */
  public WriteResult(byte[][] columns, long[] values, boolean isDuplicate) {
    this(
        columns,
        Arrays.stream(values).mapToObj(Longs::toByteArray).toArray(byte[][]::new),
        Mutation.NO_TIMESTAMP,
        /* isApplied= */ true,
        isDuplicate);
  }

  /** Creates a result whose cells share a timestamp. Takes ownership of the parallel arrays. */
  public WriteResult(
      byte[][] columns,
      byte[][] values,
      long timestampMillis,
      boolean isApplied,
      boolean isDuplicate) {
    this(columns, values, new long[columns.length], isApplied, isDuplicate);
    Arrays.fill(timestampsMillis, timestampMillis);
  }

  /** Creates any result. Takes ownership of the parallel arrays. */
  public WriteResult(
      byte[][] columns,
      byte[][] values,
      long[] timestampsMillis,
      boolean isApplied,
      boolean isDuplicate) {
    this.columns = columns;
    this.values = values;
    this.timestampsMillis = timestampsMillis;
    this.isApplied = isApplied;
    this.isDuplicate = isDuplicate;
    hasAscendingColumns =
        Comparators.isInStrictOrder(Arrays.asList(columns), Arrays::compareUnsigned);
  }

  /**
   * Returns false if the mutation's condition did not hold. A duplicate repeats the answer of the
   * first mutation with its key.
   */
  public boolean isApplied() {
    return isApplied;
  }

  /**
   * Returns whether an earlier mutation with the same idempotency key, or an earlier write of the
   * same {@link WriteException#getMutation}, suppressed this one. The client's own retries do not
   * make a mutation a duplicate. A duplicate has no cells if its row was absent during a {@link
   * Admin#purgeTable purge} since the first mutation.
   */
  public boolean isDuplicate() {
    return isDuplicate;
  }

  /** For the client's implementation: returns the result of a write that this one suppressed. */
  public WriteResult toDuplicate() {
    return new WriteResult(columns, values, timestampsMillis, isApplied, /* isDuplicate= */ true);
  }

  /** Returns the columns that have a value in this result, in ascending order. */
  public List<byte[]> getColumns() {
    return List.of(columns);
  }

  /**
   * Returns the value of {@code column} just after its increment or append.
   *
   * @throws IllegalArgumentException if {@code column} is not one of {@link #getColumns}
   */
  public byte[] getValue(byte[] column) {
    return values[findColumn(column)];
  }

  /** Like {@link #getValue(byte[])}, with the column name in UTF-8. */
  public byte[] getValue(String column) {
    return getValue(Mutation.encodeColumn(column));
  }

  /** Like {@link #getValue(byte[])}, for a counter. */
  public long getLong(byte[] column) {
    byte[] value = getValue(column);
    checkArgument(value.length == Long.BYTES, "the cell has %s bytes, expected 8", value.length);
    return Longs.fromByteArray(value);
  }

  /** Like {@link #getLong(byte[])}, with the column name in UTF-8. */
  public long getLong(String column) {
    return getLong(Mutation.encodeColumn(column));
  }

  /**
   * Returns the timestamp of {@link #getValue(byte[])}, in epoch milliseconds.
   *
   * @throws IllegalStateException if the mutation was an increment without {@code returnCells}
   */
  public long getTimestamp(byte[] column) {
    long timestampMillis = timestampsMillis[findColumn(column)];
    checkState(
        timestampMillis != Mutation.NO_TIMESTAMP,
        "the result has no timestamp; call returnCells on the mutation");
    return timestampMillis;
  }

  /** Like {@link #getTimestamp(byte[])}, with the column name in UTF-8. */
  public long getTimestamp(String column) {
    return getTimestamp(Mutation.encodeColumn(column));
  }

  private int findColumn(byte[] column) {
    int index =
        hasAscendingColumns ? Arrays.binarySearch(columns, column, Arrays::compareUnsigned) : -1;
    if (index >= 0) {
      return index;
    }
    for (int i = columns.length - 1; i >= 0; i--) {
      if (Arrays.equals(columns[i], column)) {
        return i;
      }
    }
    throw new IllegalArgumentException(
        (isApplied ? "the mutation" : "the condition did not hold, so the mutation")
            + " did not increment or return column="
            + RowKeys.abbreviate(column));
  }

  @Override
  public String toString() {
    return "WriteResult"
        + Arrays.stream(values)
            .map(
                value ->
                    value.length == Long.BYTES
                        ? Long.toString(Longs.fromByteArray(value))
                        : RowKeys.abbreviate(value))
            .toList()
        + (isApplied ? "" : " (not applied)")
        + (isDuplicate ? " (duplicate)" : "");
  }
}
