package io.rowshard.client;

import com.google.common.primitives.Longs;
import java.util.function.UnaryOperator;

/**
 * Adds to counters, exactly once. A counter is an 8-byte big-endian cell; an absent cell is zero.
 * The increment fails as a whole if a cell has another length or a sum overflows.
 */
public final class Increment extends Mutation {
  public Increment(String table, byte[] rowKey) {
    super(table, rowKey);
  }

  private Increment(Increment source, UnaryOperator<byte[]> arrayCopier) {
    super(source, arrayCopier);
  }

  @Override
  Increment createCopy(UnaryOperator<byte[]> arrayCopier) {
    return new Increment(this, arrayCopier);
  }

  /** Adds {@code delta}, which may be negative, to {@code column}. */
  public Increment add(byte[] column, long delta) {
    addCell(column, Longs.toByteArray(delta));
    return this;
  }

  /** Like {@link #add(byte[], long)}, with the column name in UTF-8. */
  public Increment add(String column, long delta) {
    return add(encodeColumn(column), delta);
  }

  /** Returns the delta of the {@code index}th {@code add} call. */
  public long getDelta(int index) {
    return Longs.fromByteArray(getValue(index));
  }

  /**
   * Extends exactly-once across clients and processes. Within the table's retention for keys, the
   * same mutation of this row with the same {@code key} succeeds without taking effect, and a
   * different one fails with {@link ErrorCode#KEY_CONFLICT}.
   */
  public Increment idempotencyKey(byte[] key) {
    setIdempotencyKey(key, NO_TIMESTAMP);
    return this;
  }

  /**
   * Like {@link #idempotencyKey(byte[])}, but a replay that is older than the retention fails with
   * {@link ErrorCode#KEY_EXPIRED} instead of taking effect again. The retention starts at the later
   * of the first use and {@code eventTimeMillis}, which must be the same in every replay: if both
   * uses of a key have an event time and they differ, the second fails with {@link
   * ErrorCode#KEY_CONFLICT}.
   */
  public Increment idempotencyKey(byte[] key, long eventTimeMillis) {
    setIdempotencyKey(key, eventTimeMillis);
    return this;
  }

  /** Makes the {@link WriteResult} hold the timestamp of the new values too. */
  public Increment returnCells() {
    setReturnsCells();
    return this;
  }

  @Override
  public Increment condition(Condition condition) {
    setCondition(condition);
    return this;
  }
}
