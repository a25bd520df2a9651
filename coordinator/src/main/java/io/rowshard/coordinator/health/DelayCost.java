package io.rowshard.coordinator.health;

import com.google.common.primitives.Doubles;

/**
 * Compares what a slow server's writes wait in sum if it keeps its log with what they wait if it is
 * evicted. Both costs are a wait multiplied by the time for which it applies, in square seconds.
 *
 * @param moveSeconds for how long its ranges have been moving away, multiplied by the share of them
 *     that remains. The remaining moves are expected to take as long.
 * @param moveStallNanos for how long it has released no range, without a known temporary cause
 * @param rangeCount its ranges at the last evaluation
 * @param excessNanos for how much longer an eviction has been cheaper than dearer, since its delay
 *     was last normal
 */
record DelayCost(double moveSeconds, long moveStallNanos, int rangeCount, long excessNanos) {
  static final DelayCost NONE = new DelayCost(0, 0, 0, 0);

  /** Planned moves relieve a server after it has run for at least this time. */
  private static final double MIN_MOVE_RUN_SECONDS = 1;

  /** A planned move takes about this many round trips, syncs and commits in a row. */
  private static final int MOVE_STEP_COUNT = 8;

  private static final double MIN_RUN_SHARE = 0.05;

  /**
   * Accounts for {@code elapsedNanos} in which the server sheds load, or has no unfinished move.
   * {@code expectsRelease} is false while a temporary cause explains slow moves.
   */
  DelayCost addMoveTime(
      Observation server, boolean isShedding, boolean expectsRelease, long elapsedNanos) {
    boolean isMoving = isShedding && server.hasOutgoingMoves();
    double remainingShare = Math.min(1, (double) server.rangeCount() / Math.max(1, rangeCount));
    return new DelayCost(
        isMoving ? moveSeconds * remainingShare + elapsedNanos / 1e9 : 0,
        isMoving && expectsRelease && server.rangeCount() >= rangeCount
            ? moveStallNanos + elapsedNanos
            : 0,
        server.rangeCount(),
        excessNanos);
  }

  /** Returns the cost of the server's present delay until planned moves have relieved it. */
  double computeStayCost(Observation server) {
    // The report has the longest step, and a typical one takes half as long.
    double stepSeconds = server.stepDelayMillis() / 2e3;
    double waitSeconds = Math.max(server.medianDelayMillis() / 1e3, stepSeconds);
    double runShare = Math.max(MIN_RUN_SHARE, 1 - server.recentCpuPressure());
    return waitSeconds
        * Doubles.max(
            moveSeconds,
            MIN_MOVE_RUN_SECONDS / runShare,
            MOVE_STEP_COUNT * Math.max(stepSeconds, server.logStallNanos() / 1e9));
  }

  /**
   * Returns the cost of a stall of {@code stallMillis}. The mean write waits half of it, and the
   * other half stands for the new owners' work.
   */
  static double computeEvictionCost(long stallMillis) {
    return Math.pow(stallMillis / 1e3, 2);
  }

  DelayCost withExcess(long nanos) {
    return new DelayCost(moveSeconds, moveStallNanos, rangeCount, Math.max(0, nanos));
  }
}
