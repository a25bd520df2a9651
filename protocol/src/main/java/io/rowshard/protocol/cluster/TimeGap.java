package io.rowshard.protocol.cluster;

/**
 * The interval by which the cluster time is ahead of the <em>confirmed time</em>: a time that the
 * cluster has accepted for expiry, plus what monotonic clocks have measured since. A long outage
 * and fast clocks cause the same gap, so only an operator can let expiry cross it.
 */
public final class TimeGap {
  /** The error of a measured time: the vote's tolerance of 2 s, and three calls of up to 1 s. */
  public static final long MAX_ERROR_MILLIS = 5_000;

  /** Follows the subject of a request that fails with {@code TIME_UNCONFIRMED}. */
  public static final String ADVICE =
      "depends on a gap in the cluster time that no node has measured; correct the clocks, or if they are correct, run 'rowshard confirm-time'";

  /** The reason for refusing a read or write of a cell. */
  public static final String CELL_MESSAGE = "the expiry of a cell " + ADVICE;

  private TimeGap() {}

  /** Returns the gap, or 0 if it is within the error or {@code confirmedMillis} is 0. */
  public static long computeLengthMillis(long timeMillis, long confirmedMillis) {
    long lengthMillis = timeMillis - confirmedMillis;
    return confirmedMillis != 0 && lengthMillis > MAX_ERROR_MILLIS ? lengthMillis : 0;
  }
}
