package io.rowshard.storage.entry;

/** The order in which a scan visits keys. */
public enum Direction {
  ASCENDING,
  DESCENDING;

  /** Returns a negative number if {@code left} is visited before {@code right}. */
  public int compare(Slice left, Slice right) {
    return this == ASCENDING ? left.compare(right) : right.compare(left);
  }
}
