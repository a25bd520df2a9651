package io.rowshard.client;

/** Sets cells of a row. The row's other cells keep their values. */
public final class Put extends Mutation {
  public Put(String table, byte[] rowKey) {
    super(table, rowKey);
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
}
