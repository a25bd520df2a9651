package io.rowshard.client;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Puts, deletes, increments and appends of one row as one atomic step, exactly once. They take
 * effect in the order of {@link #add}, and each sees the earlier ones. If one fails, none does.
 */
public final class RowMutations extends Mutation {
  private final List<Mutation> mutations = new ArrayList<>();

  public RowMutations(String table, byte[] rowKey) {
    super(table, rowKey);
  }

  /**
   * Adds a put, delete, increment or append. A condition or idempotency key must be set on this
   * object instead, or the write fails.
   *
   * @throws IllegalArgumentException if {@code mutation} is of another row, table or type
   */
  public RowMutations add(Mutation mutation) {
    checkArgument(!(mutation instanceof RowMutations), "RowMutations cannot be nested");
    checkArgument(
        mutation.getTable().equals(getTable()) && Arrays.equals(mutation.getRowKey(), getRowKey()),
        "%s cannot be added to %s",
        mutation,
        this);
    mutations.add(mutation);
    return this;
  }

  public List<Mutation> getMutations() {
    return Collections.unmodifiableList(mutations);
  }

  /** See {@link Increment#idempotencyKey(byte[])}. */
  public RowMutations idempotencyKey(byte[] key) {
    return idempotencyKey(key, NO_TIMESTAMP);
  }

  /** See {@link Increment#idempotencyKey(byte[], long)}. */
  public RowMutations idempotencyKey(byte[] key, long eventTimeMillis) {
    setIdempotencyKey(key, eventTimeMillis);
    return this;
  }

  /** As {@link Append#returnCells}, for all increments and appends. */
  public RowMutations returnCells() {
    setReturnsCells();
    return this;
  }

  @Override
  public RowMutations condition(Condition condition) {
    setCondition(condition);
    return this;
  }
}
