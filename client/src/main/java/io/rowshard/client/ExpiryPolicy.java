package io.rowshard.client;

/** What a {@link ChangeReader} does at a gap in the stream. */
public enum ExpiryPolicy {
  /** It fails with {@link ErrorCode#CURSOR_EXPIRED} or {@link ErrorCode#DATA_LOST}. */
  FAIL,
  /**
   * It delivers a {@link Change.Type#RESET} for the keys of the gap, and then copies their rows.
   */
  RESYNC
}
