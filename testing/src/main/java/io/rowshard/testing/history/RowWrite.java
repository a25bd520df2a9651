package io.rowshard.testing.history;

/**
 * One logical write. {@code index} is unique within the row, and the row and index determine the
 * bytes written. Only an {@link Type#IDEMPOTENT} write may be issued more than once.
 */
record RowWrite(RowId row, int index, Type type) {
  /** A set of writes is a bit mask in a {@code long}; a doubled write must not overflow it. */
  static final int MAX_WRITES_PER_ROW = 62;

  enum Type {
    /** The put, increment or append of the row's kind. */
    UPDATE,
    /** An increment or append with an idempotency key. */
    IDEMPOTENT,
    DELETE
  }
}
