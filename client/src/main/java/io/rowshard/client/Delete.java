package io.rowshard.client;

/** Deletes a whole row, or only the columns given to {@code add}. */
public final class Delete extends Mutation {
  public Delete(String table, byte[] rowKey) {
    super(table, rowKey);
  }

  /** Deletes {@code column} instead of the whole row. */
  public Delete add(byte[] column) {
    addCell(column, EMPTY);
    return this;
  }

  /** Like {@link #add(byte[])}, with the column name in UTF-8. */
  public Delete add(String column) {
    return add(encodeColumn(column));
  }
}
