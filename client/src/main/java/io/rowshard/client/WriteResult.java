package io.rowshard.client;

import java.util.Arrays;

/** The result of a saved mutation. Immutable. */
public final class WriteResult {
  /** The result of a put, an append or a delete. */
  public static final WriteResult EMPTY =
      new WriteResult(new byte[0][], new long[0], /* isDuplicate= */ false);

  private final byte[][] columns;
  private final long[] values;
  private final boolean isDuplicate;

  /** Creates an increment's result. Takes ownership of the parallel arrays. */
  public WriteResult(byte[][] columns, long[] values) {
    this(columns, values, /* isDuplicate= */ false);
  }

  /** Like the other constructor, for a mutation that an idempotency key may have suppressed. */
  public WriteResult(byte[][] columns, long[] values, boolean isDuplicate) {
    this.columns = columns;
    this.values = values;
    this.isDuplicate = isDuplicate;
  }

  /**
   * Returns whether an earlier mutation with the same idempotency key suppressed this one. The
   * client's own retries do not make a mutation a duplicate.
   */
  public boolean isDuplicate() {
    return isDuplicate;
  }

  /**
   * Returns the value of {@code column} just after the increment, the same on every retry.
   *
   * @throws IllegalArgumentException if the mutation did not increment {@code column}
   */
  public long getLong(byte[] column) {
    for (int i = columns.length - 1; i >= 0; i--) {
      if (Arrays.equals(columns[i], column)) {
        return values[i];
      }
    }
    throw new IllegalArgumentException(
        "the mutation did not increment column=" + RowKeys.abbreviate(column));
  }

  /** Like {@link #getLong(byte[])}, with the column name in UTF-8. */
  public long getLong(String column) {
    return getLong(Mutation.encodeColumn(column));
  }

  @Override
  public String toString() {
    return "WriteResult" + Arrays.toString(values) + (isDuplicate ? " (duplicate)" : "");
  }
}
