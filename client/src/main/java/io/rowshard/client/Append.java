package io.rowshard.client;

import java.util.function.UnaryOperator;

/** Appends bytes to cells, exactly once. An absent cell is empty. */
public final class Append extends Mutation {
  public Append(String table, byte[] rowKey) {
    super(table, rowKey);
  }

  private Append(Append source, UnaryOperator<byte[]> arrayCopier) {
    super(source, arrayCopier);
  }

  @Override
  Append createCopy(UnaryOperator<byte[]> arrayCopier) {
    return new Append(this, arrayCopier);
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
    setIdempotencyKey(key, NO_TIMESTAMP);
    return this;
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
