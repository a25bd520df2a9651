package io.rowshard.client;

import java.util.Arrays;
import java.util.function.UnaryOperator;

/** Sets cells of a row. The row's other cells keep their values. */
public final class Put extends Mutation {
  private static final long[] NO_TIMESTAMPS = {};

  private long timestampMillis = NO_TIMESTAMP;

  /** Indexed as the columns, but may be shorter. */
  private long[] cellTimestamps = NO_TIMESTAMPS;

  public Put(String table, byte[] rowKey) {
    super(table, rowKey);
  }

  private Put(Put source, UnaryOperator<byte[]> arrayCopier) {
    super(source, arrayCopier);
    timestampMillis = source.timestampMillis;
    cellTimestamps = source.cellTimestamps.clone();
  }

  @Override
  Put createCopy(UnaryOperator<byte[]> arrayCopier) {
    return new Put(this, arrayCopier);
  }

  /** Sets {@code column} to {@code value}. The last value added for a column wins. */
  public Put add(byte[] column, byte[] value) {
    addCell(column, value);
    return this;
  }

  /** Like {@link #add(byte[], byte[])}, with the column name in UTF-8. */
  public Put add(String column, byte[] value) {
    return add(encodeColumn(column), value);
  }

  /**
   * Sets {@code column} with its own {@link #timestamp}. Several values of one column take effect
   * like separate puts, in the order of these calls.
   */
  public Put add(byte[] column, long epochMillis, byte[] value) {
    int index = getColumnCount();
    int capacity = cellTimestamps.length;
    addCell(column, value);
    if (index >= capacity) {
      cellTimestamps = Arrays.copyOf(cellTimestamps, 2 * index + 1);
      Arrays.fill(cellTimestamps, capacity, cellTimestamps.length, NO_TIMESTAMP);
    }
    cellTimestamps[index] = toExplicitTimestamp(epochMillis);
    return this;
  }

  /** Like {@link #add(byte[], long, byte[])}, with the column name in UTF-8. */
  public Put add(String column, long epochMillis, byte[] value) {
    return add(encodeColumn(column), epochMillis, value);
  }

  /**
   * Sets the timestamp of the cells that have none of their own. A cell is then replaced unless its
   * timestamp is higher, and the time to live counts from this one. The write fails if {@code
   * epochMillis} is negative, already expired or over a day ahead.
   */
  public Put timestamp(long epochMillis) {
    timestampMillis = toExplicitTimestamp(epochMillis);
    return this;
  }

  /** Returns whether any cell may have a timestamp. */
  public boolean hasTimestamps() {
    return timestampMillis != NO_TIMESTAMP || cellTimestamps.length > 0;
  }

  /** Returns the timestamp of the {@code index}th {@code add} call, or {@link #NO_TIMESTAMP}. */
  public long getTimestamp(int index) {
    long ownMillis = index < cellTimestamps.length ? cellTimestamps[index] : NO_TIMESTAMP;
    return ownMillis != NO_TIMESTAMP ? ownMillis : timestampMillis;
  }

  @Override
  public Put condition(Condition condition) {
    setCondition(condition);
    return this;
  }
}
