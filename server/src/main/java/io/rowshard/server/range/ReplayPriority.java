package io.rowshard.server.range;

/** What waits for the replay of a recovering range, the most urgent first. */
public enum ReplayPriority {
  /** A write that cannot be logged before the replay. Its client's later writes wait behind it. */
  AWAITED_BY_WRITE,
  AWAITED_BY_READ,
  NOT_AWAITED
}
