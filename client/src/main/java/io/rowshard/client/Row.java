package io.rowshard.client;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * A row as of one instant. The returned arrays are the row's own, not copies. Equality ignores
 * timestamps.
 */
public final class Row {
  private final byte[] key;
  private final byte[][] columns;
  private final byte[][] values;
  private final long[] timestampsMillis;

  /** Creates a row whose timestamps are 0. */
  public Row(byte[] key, byte[][] columns, byte[][] values) {
    this(key, columns, values, new long[columns.length]);
  }

  /** Takes ownership of the parallel arrays; {@code columns} is in unsigned byte order. */
  public Row(byte[] key, byte[][] columns, byte[][] values, long[] timestampsMillis) {
    this.timestampsMillis = timestampsMillis;
    this.key = key;
    this.columns = columns;
    this.values = values;
  }

  public byte[] getKey() {
    return key;
  }

  /** Returns the column names in unsigned byte order. */
  public List<byte[]> getColumns() {
    return List.of(columns);
  }

  /** Returns the values, in the order of {@link #getColumns}. */
  public List<byte[]> getValues() {
    return List.of(values);
  }

  /** Returns the timestamps in epoch milliseconds, in the order of {@link #getColumns}. */
  public long[] getTimestamps() {
    return timestampsMillis;
  }

  private int findColumn(byte[] column) {
    return Arrays.binarySearch(columns, column, Arrays::compareUnsigned);
  }

  /** Returns the value of {@code column}, or null if the row has no such cell. */
  public byte @Nullable [] getValue(byte[] column) {
    int index = findColumn(column);
    return index < 0 ? null : values[index];
  }

  /** Like {@link #getValue(byte[])}, with the column name in UTF-8. */
  public byte @Nullable [] getValue(String column) {
    return getValue(Mutation.encodeColumn(column));
  }

  /**
   * Returns the counter in {@code column}; an absent cell is zero.
   *
   * @throws IllegalArgumentException if the cell is not 8 bytes long
   */
  public long getLong(byte[] column) {
    byte[] value = getValue(column);
    if (value == null) {
      return 0;
    }
    if (value.length != Long.BYTES) {
      throw new IllegalArgumentException(
          "column=%s of row=%s is not a counter: its length is %d bytes, expected 8"
              .formatted(RowKeys.abbreviate(column), RowKeys.abbreviate(key), value.length));
    }
    return Longs.fromByteArray(value);
  }

  /** Like {@link #getLong(byte[])}, with the column name in UTF-8. */
  public long getLong(String column) {
    return getLong(Mutation.encodeColumn(column));
  }

  /**
   * Returns the timestamp of {@code column}, in epoch milliseconds.
   *
   * @throws NoSuchElementException if the row has no such cell
   */
  public long getTimestamp(byte[] column) {
    int index = findColumn(column);
    if (index < 0) {
      throw new NoSuchElementException(
          "row=%s has no column=%s".formatted(RowKeys.abbreviate(key), RowKeys.abbreviate(column)));
    }
    return timestampsMillis[index];
  }

  /** Like {@link #getTimestamp(byte[])}, with the column name in UTF-8. */
  public long getTimestamp(String column) {
    return getTimestamp(Mutation.encodeColumn(column));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Row row
        && Arrays.equals(key, row.key)
        && Arrays.deepEquals(columns, row.columns)
        && Arrays.deepEquals(values, row.values);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(key) + Arrays.deepHashCode(values);
  }

  @Override
  public String toString() {
    return "Row{key=" + RowKeys.abbreviate(key) + ", column_count=" + columns.length + "}";
  }
}
