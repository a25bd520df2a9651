package io.rowshard.client;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Puts, deletes, increments and appends of one row as one atomic step, exactly once. They take
 * effect in the order of {@link #add}, and each sees the earlier ones. If one fails, none does.
 */
public final class RowMutations extends Mutation {
  private final List<Mutation> mutations = new ArrayList<>();
  private boolean usesDeleteMarkers;
  private boolean keepsFutureTimestamps;

  public RowMutations(String table, byte[] rowKey) {
    super(table, rowKey);
  }

  private RowMutations(RowMutations source, UnaryOperator<byte[]> arrayCopier) {
    super(source, arrayCopier);
    usesDeleteMarkers = source.usesDeleteMarkers;
    keepsFutureTimestamps = source.keepsFutureTimestamps;
    source.mutations.forEach(step -> mutations.add(step.createCopy(arrayCopier)));
  }

  @Override
  RowMutations createCopy(UnaryOperator<byte[]> arrayCopier) {
    return new RowMutations(this, arrayCopier);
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
    setIdempotencyKey(key, NO_TIMESTAMP);
    return this;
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

  /**
   * For the HBase adapter: among the mutations with this option, a delete of named columns with a
   * {@link Delete#maxTimestamp} also hides later puts up to that timestamp, for an hour or more.
   */
  public RowMutations useDeleteMarkers() {
    usesDeleteMarkers = true;
    return this;
  }

  /** Returns whether {@link #useDeleteMarkers} was called. */
  public boolean usesDeleteMarkers() {
    return usesDeleteMarkers;
  }

  /**
   * For the HBase adapter: an increment or append of a cell whose timestamp is in the future adds 1
   * to that timestamp, instead of setting the server's time.
   */
  public RowMutations keepFutureTimestamps() {
    keepsFutureTimestamps = true;
    return this;
  }

  /** Returns whether {@link #keepFutureTimestamps} was called. */
  public boolean keepsFutureTimestamps() {
    return keepsFutureTimestamps;
  }

  @Override
  public RowMutations condition(Condition condition) {
    setCondition(condition);
    return this;
  }
}
