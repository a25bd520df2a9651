package io.rowshard.testing.history;

import com.google.common.collect.ImmutableList;

/**
 * The mutations that a workload row receives. The two low bits of its key hold the index in {@link
 * #ALL}.
 */
enum RowKind {
  /** Puts that overwrite the same two columns, and deletes. */
  REGISTER,
  /** Puts that each add a column of their own and overwrite one shared column. */
  WIDE,
  /** Increments that each add a distinct power of two to one column and 1 to another. */
  COUNTER,
  /** Appends of distinct entries to one column. */
  LIST;

  static final ImmutableList<RowKind> ALL = ImmutableList.copyOf(values());
}
