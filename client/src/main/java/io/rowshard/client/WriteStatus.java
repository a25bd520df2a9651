package io.rowshard.client;

/** What is known about a mutation's effect. */
public enum WriteStatus {
  /** It took effect exactly once, is synced on three machines and is visible to later reads. */
  SAVED,
  /** It has not taken effect and never will. Writing it again is safe. */
  NOT_APPLIED,
  /**
   * It was sent and no answer came in time. It took effect once or not at all, and never after a
   * later saved write of this client to the same row. See {@link RowshardClient#resolve}.
   */
  UNKNOWN
}
