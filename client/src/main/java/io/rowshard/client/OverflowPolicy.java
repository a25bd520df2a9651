package io.rowshard.client;

/** What happens when rows for slow or unavailable ranges fill a client's buffer. */
public enum OverflowPolicy {
  /**
   * Stalled ranges together keep at most half of the buffer. Their further rows fail at once as
   * {@link WriteStatus#NOT_APPLIED}, so that the calling thread and the other ranges continue. For
   * services that must not stop.
   *
   * <p>Known issue: with a full buffer, {@link RowshardClient#write} blocks until a range counts as
   * stalled.
   */
  FAIL_STALLED,
  /**
   * {@link RowshardClient#write} blocks until the buffer has space, whatever fills it. No row fails
   * for lack of buffer before its deadline. For bulk loads.
   */
  BLOCK
}
