package io.rowshard.client;

/** Appends bytes to cells, exactly once. An absent cell is empty. */
public final class Append extends Mutation {
  public Append(String table, byte[] rowKey) {
    super(table, rowKey);
  }

  /** Appends {@code suffix} to {@code column}. */
  public Append add(byte[] column, byte[] suffix) {
    addCell(column, suffix);
    return this;
  }

  /** Like {@link #add(byte[], byte[])}, with the column name in UTF-8. */
  public Append add(String column, byte[] suffix) {
    return add(encodeColumn(column), suffix);
  }

  /** See {@link Increment#idempotencyKey(byte[])}. */
  public Append idempotencyKey(byte[] key) {
    return idempotencyKey(key, NO_TIMESTAMP);
  }

  /** See {@link Increment#idempotencyKey(byte[], long)}. */
  public Append idempotencyKey(byte[] key, long eventTimeMillis) {
    setIdempotencyKey(key, eventTimeMillis);
    return this;
  }

  /** Makes the {@link WriteResult} hold the new values, of at most 1 MiB, and their timestamp. */
  public Append returnCells() {
    setReturnsCells();
    return this;
  }

  @Override
  public Append condition(Condition condition) {
    setCondition(condition);
    return this;
  }
}
