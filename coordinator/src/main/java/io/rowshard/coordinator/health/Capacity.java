package io.rowshard.coordinator.health;

/**
 * The load that a server can serve promptly, as a feedback controller estimates it from the
 * server's delay. Times are in slow timeouts.
 *
 * <p>Time with a high delay raises {@code delayScore}. Once that is at its maximum, such time
 * lowers {@code share} instead, so a server loses load only until its delay is normal.
 *
 * @param share from 0 to 1, as a share of a healthy server's load
 * @param delayScore from 0 to 1
 * @param isShedding whether {@code share} has fallen since {@code delayScore} was last 0
 * @param severeTimeouts for how much longer the delay has been severe than merely high, since it
 *     was last normal
 */
public record Capacity(double share, double delayScore, boolean isShedding, double severeTimeouts) {
  static final Capacity FULL = new Capacity(1, 0, false, 0);
  static final Capacity NONE = new Capacity(0, 1, true, 0);

  private static final double SLOW_SCORE = 0.5;

  /** The share falls from 1 to 0 in this time, divided by the delay's ratio to its limit. */
  private static final double FALL_TIMEOUTS = 3;

  private static final double MAX_DELAY_RATIO = 3;

  /**
   * Accounts for {@code elapsedTimeouts} with a delay of {@code delayRatio} times its limit. A
   * ratio of 0 keeps the share.
   */
  Capacity addHighDelay(double elapsedTimeouts, double delayRatio, boolean isSevere) {
    double score = delayScore + elapsedTimeouts;
    double lostShare =
        Math.max(0, score - 1) * Math.min(delayRatio, MAX_DELAY_RATIO) / FALL_TIMEOUTS;
    return new Capacity(
        Math.max(0, share - lostShare),
        Math.min(1, score),
        isShedding || lostShare > 0,
        Math.max(0, severeTimeouts + (isSevere ? elapsedTimeouts : -elapsedTimeouts)));
  }

  /** The score falls at half the rate, so a server that is slow half the time is found too. */
  Capacity addNormalDelay(double elapsedTimeouts) {
    double score = Math.max(0, delayScore - elapsedTimeouts / 2);
    return new Capacity(share, score, isShedding && score > 0, 0);
  }

  Capacity addShare(double addedShare) {
    return new Capacity(Math.min(1, share + addedShare), delayScore, isShedding, severeTimeouts);
  }

  /** Returns whether the delay has recently been high, so that the server gets no more load. */
  public boolean isSlow() {
    return isShedding || delayScore >= SLOW_SCORE;
  }

  /** Returns whether the server is slow, or has not yet regained its whole share. */
  public boolean isReduced() {
    return isSlow() || share < 1;
  }
}
