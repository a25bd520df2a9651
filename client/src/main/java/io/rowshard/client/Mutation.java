package io.rowshard.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.checkIndex;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.client.MutationView;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An atomic change to one row.
 *
 * <p>A mutation is not thread-safe and does not copy the arrays that it is given. {@link
 * RowWriter#write} copies their contents, so they may be reused once it returns.
 */
public abstract sealed class Mutation permits Put, Increment, Append, Delete, RowMutations {
  /**
   * What a getter returns for a timestamp or event time that is not set. As the timestamp of a put
   * or delete it is a negative time like any other, and fails the write.
   */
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
  private long tableVersion = MutationView.NO_TABLE_VERSION;
  private Object identity = new Object();
  private @Nullable Object repetitions;

  Mutation(String table, byte[] rowKey) {
    this.table = requireNonNull(table, "table");
    this.rowKey = requireNonNull(rowKey, "rowKey");
  }

  Mutation(Mutation source, UnaryOperator<byte[]> arrayCopier) {
    this(source.table, arrayCopier.apply(source.rowKey));
    for (int i = 0; i < source.columnCount; i++) {
      addCell(arrayCopier.apply(source.getColumn(i)), arrayCopier.apply(source.getValue(i)));
    }
    idempotencyKey =
        source.idempotencyKey == null ? null : arrayCopier.apply(source.idempotencyKey);
    eventTimeMillis = source.eventTimeMillis;
    condition = source.condition == null ? null : source.condition.createCopy(arrayCopier);
    returnsCells = source.returnsCells;
    tableVersion = source.tableVersion;
    identity = source.identity;
  }

  /**
   * For the client's implementation: returns an equal mutation with copies of the arrays. An array
   * above the size limit of a cell is shared, because no content makes it valid.
   */
  public final Mutation createCopy() {
    IdentityHashMap<byte[], byte[]> copies = new IdentityHashMap<>(INITIAL_COLUMN_CAPACITY);
    return createCopy(
        array ->
            array.length > Limits.MAX_CELL_BYTES
                ? array
                : copies.computeIfAbsent(array, byte[]::clone));
  }

  abstract Mutation createCopy(UnaryOperator<byte[]> arrayCopier);

  /** For the client's implementation: returns what a mutation shares only with its copies. */
  public final Object getIdentity() {
    return identity;
  }

  final void setIdentity(Object identity) {
    this.identity = identity;
  }

  /** For the client's implementation: returns null unless this is the mutation of a failure. */
  public final @Nullable Object getRepetitions() {
    return repetitions;
  }

  /** For the client's implementation. */
  public final void setRepetitions(@Nullable Object repetitions) {
    this.repetitions = repetitions;
  }

  /**
   * For the HBase adapter: names the {@link TableState#version} whose schema permits this mutation,
   * so that the fences of {@link SchemaAdmin} apply to it.
   */
  public final void setTableVersion(long tableVersion) {
    this.tableVersion = tableVersion;
  }

  /** For the HBase adapter: returns {@link Long#MAX_VALUE} unless a version is set. */
  public final long getTableVersion() {
    return tableVersion;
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

  /** Keeps a caller's time distinct from {@link #NO_TIMESTAMP}. A negative one stays negative. */
  static long toExplicitTimestamp(long epochMillis) {
    return Math.max(epochMillis, NO_TIMESTAMP + 1);
  }

  static byte[] encodeColumn(String column) {
    return requireNonNull(column, "column").getBytes(UTF_8);
  }

  /**
   * Compares identity, not content: a mutation equals itself and the copies of it that {@link
   * WriteException#getMutation} returns.
   */
  @Override
  public final boolean equals(@Nullable Object other) {
    return other instanceof Mutation mutation && identity.equals(mutation.identity);
  }

  @Override
  public final int hashCode() {
    return identity.hashCode();
  }

  @Override
  public final String toString() {
    return getClass().getSimpleName() + " of table=" + table + " row=" + RowKeys.abbreviate(rowKey);
  }
}
