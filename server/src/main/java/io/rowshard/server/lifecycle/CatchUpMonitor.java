package io.rowshard.server.lifecycle;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides whether a server is catching up: it replays a log, or saves the rows that clients have
 * buffered meanwhile. Background work that no limit requires waits for that long. See
 * journal/design/failover/catch-up.md.
 *
 * <p>Clients need time to find a recovered range, and a backlog is invisible until they have. So a
 * catch-up lasts for as long again as its replay took, and then while there is a backlog.
 */
final class CatchUpMonitor {
  /** The clients' default delivery timeout. A later backlog is an overload, which may not end. */
  static final long MAX_BACKLOG_NANOS = SECONDS.toNanos(30);

  /** A backlog may be invisible for this long, while all its credits are in transit. */
  static final long BACKLOG_GAP_NANOS = SECONDS.toNanos(1);

  private final long maxExtensionNanos;

  /** {@link Long#MAX_VALUE} unless a range was replaying at the last update. */
  private long replayStartNanos = Long.MAX_VALUE;

  /** Until then, a backlog is attributed to the last replay. */
  private long backlogEndNanos = Long.MIN_VALUE;

  private long endNanos = Long.MIN_VALUE;

  CatchUpMonitor(long maxExtensionNanos) {
    this.maxExtensionNanos = maxExtensionNanos;
  }

  /**
   * Returns whether the server is catching up. Call it periodically.
   *
   * @param isReplaying whether any range of this server is making progress in a replay
   * @param backlogNanos see {@link io.rowshard.server.admission.Admission#getBacklogNanos}
   */
  boolean updateState(boolean isReplaying, long backlogNanos, long nowNanos) {
    replayStartNanos = isReplaying ? Math.min(replayStartNanos, nowNanos) : Long.MAX_VALUE;
    if (isReplaying) {
      backlogEndNanos = nowNanos + MAX_BACKLOG_NANOS;
      extendEnd(nowNanos - replayStartNanos, nowNanos);
    } else if (backlogNanos > 0 && nowNanos < backlogEndNanos) {
      extendEnd(Math.min(backlogNanos, BACKLOG_GAP_NANOS), nowNanos);
    }
    return nowNanos <= endNanos;
  }

  private void extendEnd(long extensionNanos, long nowNanos) {
    endNanos = Math.max(endNanos, nowNanos + Math.min(maxExtensionNanos, extensionNanos));
  }
}
