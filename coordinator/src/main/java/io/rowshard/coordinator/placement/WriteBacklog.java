package io.rowshard.coordinator.placement;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How far one server is behind its clients. Such a server saves fewer rows than it is sent, so its
 * write load looks low, and its delay omits the rows that wait in clients.
 */
public final class WriteBacklog {
  /** A shorter wait is usual after a pause or a move. */
  private static final int MIN_AGE_MILLIS = 1_000;

  /** The two load reports after which the rates of the server's ranges are current again. */
  private static final long RETENTION_NANOS = SECONDS.toNanos(10);

  private int ageMillis;
  private long expiryNanos;

  /** Takes the {@code backlog_millis} of a heartbeat. */
  public void recordAge(long nowNanos, int reportedMillis) {
    if (reportedMillis >= MIN_AGE_MILLIS) {
      ageMillis = reportedMillis;
      expiryNanos = nowNanos + RETENTION_NANOS;
    }
  }

  /** Returns the last age of the oldest waiting row, or 0 if the server has not been behind. */
  public int getAgeMillis(long nowNanos) {
    return nowNanos < expiryNanos ? ageMillis : 0;
  }

  /** Returns whether the server is behind, or has only just caught up. */
  public boolean isRecent(long nowNanos) {
    return getAgeMillis(nowNanos) > 0;
  }
}
