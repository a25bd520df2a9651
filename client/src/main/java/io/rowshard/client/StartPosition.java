package io.rowshard.client;

/** Where a new {@link ChangeCursor} starts. */
public enum StartPosition {
  /**
   * After every write that was saved before the call, and before every write that is issued after
   * it.
   */
  LATEST,
  /** At the oldest change within the retention, or somewhat earlier. */
  EARLIEST,
  /**
   * With a {@link Change.Type#STATE} for each row, followed by exactly the later changes of that
   * row.
   */
  FULL_COPY
}
