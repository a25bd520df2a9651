package io.rowshard.coordinator.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The backlog that a server has had without interruption since an outage. It waits in the clients,
 * so the server's delay omits it. Other backlogs do not count: a bulk load always has one at its
 * slowest server, and would have it at the next one after a move.
 */
final class CatchUp {
  /** A shorter wait is usual after a pause or a move. */
  private static final int MIN_BACKLOG_MILLIS = 1000;

  /** One status can show no backlog although there is one. */
  private static final long MAX_GAP_NANOS = MILLISECONDS.toNanos(600);

  private int backlogMillis;
  private long lastBacklogNanos;

  /** Takes the {@code backlog_millis} of a heartbeat. {@code lastReturnNanos} may be 0. */
  void recordBacklog(long nowNanos, int reportedMillis, long lastReturnNanos) {
    boolean isFromOutage =
        lastReturnNanos != 0 && nowNanos - MILLISECONDS.toNanos(reportedMillis) < lastReturnNanos;
    if (reportedMillis >= MIN_BACKLOG_MILLIS && (isFromOutage || backlogMillis > 0)) {
      backlogMillis = reportedMillis;
      lastBacklogNanos = nowNanos;
    } else if (nowNanos - lastBacklogNanos > MAX_GAP_NANOS) {
      backlogMillis = 0;
    }
  }

  /** Returns the age of the oldest waiting row, or 0 if the server has caught up. */
  int getBacklogMillis() {
    return backlogMillis;
  }
}
