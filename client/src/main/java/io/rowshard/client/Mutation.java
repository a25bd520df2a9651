package io.rowshard.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.checkIndex;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.protocol.client.MutationView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An atomic change to one row.
 *
 * <p>A mutation is not thread-safe and does not copy the arrays that it is given. {@link
 * RowshardClient#write} copies their contents, so they may be reused once it returns.
 */
public abstract sealed class Mutation permits Put, Increment, Append, Delete, RowMutations {
  /** Stands for a timestamp or event time that is not set. */
  public static final long NO_TIMESTAMP = MutationView.NO_TIMESTAMP;

  static final byte[] EMPTY = new byte[0];
  private static final int INITIAL_COLUMN_CAPACITY = 4;

  private final String table;
  private final byte[] rowKey;

  /** Column names at even indexes, each followed by its value. */
  private byte[][] cells = new byte[2 * INITIAL_COLUMN_CAPACITY][];

  private int columnCount;
  private byte @Nullable [] idempotencyKey;
  private long eventTimeMillis = NO_TIMESTAMP;
  private @Nullable Condition condition;
  private boolean returnsCells;

  Mutation(String table, byte[] rowKey) {
    this.table = requireNonNull(table, "table");
    this.rowKey = requireNonNull(rowKey, "rowKey");
  }

  public final String getTable() {
    return table;
  }

  public final byte[] getRowKey() {
    return rowKey;
  }

  /** Returns the number of {@code add} calls so far. */
  public final int getColumnCount() {
    return columnCount;
  }

  /** Returns the column name of the {@code index}th {@code add} call. */
  public final byte[] getColumn(int index) {
    return cells[2 * checkIndex(index, columnCount)];
  }

  /**
   * Returns the operand of the {@code index}th {@code add} call: a put's value, an append's suffix,
   * an increment's delta as 8 big-endian bytes, or an empty array for a delete.
   */
  public final byte[] getValue(int index) {
    return cells[2 * checkIndex(index, columnCount) + 1];
  }

  /** Returns the idempotency key, or null if none is set. */
  public final byte @Nullable [] getIdempotencyKey() {
    return idempotencyKey;
  }

  /** Returns the event time of the idempotency key, or {@link #NO_TIMESTAMP}. */
  public final long getEventTimeMillis() {
    return eventTimeMillis;
  }

  /**
   * Applies the mutation only if {@code condition} holds, which {@link WriteResult#isApplied}
   * reports. Like an increment, it is then evaluated exactly once and can be resolved.
   */
  @CanIgnoreReturnValue
  public abstract Mutation condition(Condition condition);

  public final @Nullable Condition getCondition() {
    return condition;
  }

  /** Returns whether {@code returnCells} was called. */
  public final boolean returnsCells() {
    return returnsCells;
  }

  final void setCondition(Condition condition) {
    this.condition = requireNonNull(condition, "condition");
  }

  final void setReturnsCells() {
    returnsCells = true;
  }

  final void addCell(byte[] column, byte[] value) {
    requireNonNull(column, "column");
    requireNonNull(value, "value");
    if (2 * columnCount == cells.length) {
      cells = Arrays.copyOf(cells, 2 * cells.length);
    }
    cells[2 * columnCount] = column;
    cells[2 * columnCount + 1] = value;
    columnCount++;
  }

  final void setIdempotencyKey(byte[] key, long eventTimeMillis) {
    this.eventTimeMillis = eventTimeMillis;
    idempotencyKey = requireNonNull(key, "key");
  }

  static byte[] encodeColumn(String column) {
    return requireNonNull(column, "column").getBytes(UTF_8);
  }

  @Override
  public final String toString() {
    return getClass().getSimpleName() + " of table=" + table + " row=" + RowKeys.abbreviate(rowKey);
  }
}
