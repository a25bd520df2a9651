package io.rowshard.coordinator.health;

import com.google.common.primitives.Doubles;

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
 * @param avoidedDelayMillis the delay at which {@code share} last fell
 * @param trustedShare the share up to which it may receive load. An idle server has a normal delay
 *     however little CPU it gets, so this follows its CPU pressure, and returns only under load.
 */
public record Capacity(
    double share,
    double delayScore,
    boolean isShedding,
    int avoidedDelayMillis,
    double trustedShare) {
  static final Capacity FULL = new Capacity(1, 0, false, 0, 1);

  private static final double SLOW_SCORE = 0.5;

  /** A smaller loss is within the balancer's tolerance, and would move no range. */
  private static final double MIN_LOST_SHARE = 0.1;

  /** The lost share grows by this multiple of itself in a slow timeout. */
  private static final double LOSS_GROWTH_RATE = 1.7;

  /** The pressure omits stalls under 2 ms. At a third, a server is slow at any load. */
  private static final double LOSS_TO_PRESSURE_RATIO = 3;

  /** Healthy virtual machines differ by up to this much pressure. */
  private static final double MIN_PRESSURE = 0.05;

  /** Pressure comes in bursts, so {@code trustedShare} falls at once and returns over this time. */
  private static final double TRUST_RETURN_TIMEOUTS = 15;

  /** {@code trustedShare} rises to at most this much above the share that the server has. */
  private static final double MAX_UNTESTED_SHARE = 0.4;

  /** Returns the capacity of a server that is evicted for {@code delayMillis}. */
  static Capacity createEmpty(int delayMillis) {
    return new Capacity(0, 1, true, delayMillis, 0);
  }

  /**
   * Accounts for {@code elapsedTimeouts} with {@code excessPressure} above the usual CPU pressure,
   * and with {@code loadShare} of the mean load.
   */
  Capacity addPressure(double elapsedTimeouts, double excessPressure, double loadShare) {
    double nextShare =
        Doubles.min(
            computeShareUnderPressure(excessPressure),
            trustedShare + elapsedTimeouts / TRUST_RETURN_TIMEOUTS,
            Math.max(trustedShare, loadShare + MAX_UNTESTED_SHARE));
    return new Capacity(share, delayScore, isShedding, avoidedDelayMillis, nextShare);
  }

  /** Returns the share that a server with {@code excessPressure} can serve promptly. */
  static double computeShareUnderPressure(double excessPressure) {
    return excessPressure < MIN_PRESSURE
        ? 1
        : Math.max(0, 1 - LOSS_TO_PRESSURE_RATIO * excessPressure);
  }

  /** Forgets the delays, but not {@code trustedShare}. */
  Capacity restoreShare() {
    return new Capacity(1, 0, false, 0, trustedShare);
  }

  /**
   * Accounts for {@code elapsedTimeouts} with a high delay. Its height does not tell how much load
   * is too much, because any overload fills the queues. So the loss grows exponentially, and
   * overshoots by a part of what it must lose.
   */
  Capacity addHighDelay(double elapsedTimeouts, int delayMillis, boolean mayShed) {
    double score = delayScore + elapsedTimeouts;
    boolean isFalling = mayShed && score > 1;
    double lostShare = Math.max(MIN_LOST_SHARE, (1 - share) * (1 + LOSS_GROWTH_RATE * (score - 1)));
    return new Capacity(
        isFalling ? Math.max(0, 1 - lostShare) : share,
        Math.min(1, score),
        isShedding || isFalling,
        isFalling && share > 0 ? delayMillis : avoidedDelayMillis,
        trustedShare);
  }

  /** The score falls at half the rate, so a server that is slow half the time is found too. */
  Capacity addNormalDelay(double elapsedTimeouts) {
    double score = Math.max(0, delayScore - elapsedTimeouts / 2);
    return new Capacity(share, score, isShedding && score > 0, avoidedDelayMillis, trustedShare);
  }

  /** Regains {@code fraction} of the lost share. */
  Capacity regainShare(double fraction) {
    return new Capacity(
        1 - (1 - share) * (1 - fraction), delayScore, isShedding, avoidedDelayMillis, trustedShare);
  }

  /** Returns the share up to which the server may receive load. */
  public double getUsableShare() {
    return Math.min(share, trustedShare);
  }

  /** Returns whether the server may keep more load than it may receive. */
  public boolean isLimitedByTrust() {
    return trustedShare < share;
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
