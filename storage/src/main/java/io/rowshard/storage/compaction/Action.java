package io.rowshard.storage.compaction;

/** What to do with the sorted runs from {@code startIndex} up to {@code endIndex}. */
public record Action(Kind kind, int startIndex, int endIndex) {
  /** The rule that chose an action. Every kind but the first merges the runs. */
  public enum Kind {
    /** They have expired, and are removed without being read. */
    DROP,
    /** They have similar sizes. */
    LEVEL,
    /** They belong to a time window that has closed. */
    WINDOW,
    /** Much of them is overwritten, deleted or expired. */
    GARBAGE
  }

  int getRunCount() {
    return endIndex - startIndex;
  }
}
