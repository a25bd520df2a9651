package io.rowshard.server.lifecycle;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides whether a server is catching up, so that background work that no limit requires waits.
 * See journal/design/failover/catch-up.md.
 *
 * <p>A server is <em>behind</em> while it replays a log, or saves the rows that clients have
 * buffered meanwhile. It catches up for that time and as long again. Clients need time to find a
 * recovered range, and after the backlog the server still flushes its replay and compiles its code.
 */
final class CatchUpMonitor {
  /** The clients' default delivery timeout. A later backlog is an overload, which may not end. */
  private static final long MAX_DURATION_NANOS = SECONDS.toNanos(30);

  /** A shorter backlog may be a garbage collection. */
  private static final long MIN_BACKLOG_NANOS = MILLISECONDS.toNanos(250);

  private long updateNanos;

  /** The number of replaying ranges at the last update. */
  private long lastReplayCount;

  /**
   * No catch-up outlasts this time, which the start and the end of each replay renew. A replay that
   * only continues does not, because it may wait for the disk space that deferred work would free.
   */
  private long maxEndNanos = Long.MIN_VALUE;

  /** How long the catch-up lasts if the server is not behind again. */
  private long remainingNanos;

  CatchUpMonitor(long nowNanos) {
    updateNanos = nowNanos;
  }

  /**
   * Returns whether the server is catching up. Call it periodically.
   *
   * @param replayCount the number of this server's ranges that are replaying
   * @param backlogNanos see {@link io.rowshard.server.admission.Admission#getBacklogNanos}
   */
  boolean updateState(long replayCount, long backlogNanos, long nowNanos) {
    long elapsedNanos = nowNanos - updateNanos;
    updateNanos = nowNanos;
    if (replayCount != lastReplayCount) {
      lastReplayCount = replayCount;
      maxEndNanos = nowNanos - elapsedNanos + MAX_DURATION_NANOS;
    }
    boolean isBehind = replayCount > 0 || backlogNanos >= MIN_BACKLOG_NANOS;
    remainingNanos =
        nowNanos < maxEndNanos
            ? Math.max(0, remainingNanos + (isBehind ? elapsedNanos : -elapsedNanos))
            : 0;
    return remainingNanos > 0;
  }
}
