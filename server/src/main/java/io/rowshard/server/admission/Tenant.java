package io.rowshard.server.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.rowshard.protocol.Limits;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The clients that mostly write one table, which share a server fairly with those of other tables.
 * Windows and credits apply to a whole connection, so a client belongs to one tenant at a time.
 */
final class Tenant {
  private static final double RECENT_NANOS = MILLISECONDS.toNanos(500);
  private static final double USUAL_NANOS = MINUTES.toNanos(1);

  /** The clients that wait for a credit, oldest row first. */
  final NavigableSet<CreditPool.Waiter> waiters =
      new TreeSet<>(
          Comparator.comparingLong(CreditPool.Waiter::oldestRowNanos)
              .thenComparingLong(CreditPool.Waiter::sequence));

  long waitingBytes;

  /** The unused credits and the unanswered requests. */
  long inFlightBytes;

  // Maintained by BurstLimiter.
  boolean isBursting;
  boolean isLimited;
  long burstLimitBytes = BurstLimiter.MIN_LIMIT_BYTES;

  /** The requests' bytes, each decayed exponentially with its age. */
  private double recentBytes;

  /** The part of {@link #recentBytes} in requests above the size of two small credits. */
  private double recentBulkBytes;

  /** The same over a longer time, which stands still while the tenant {@link #isHeldBack}. */
  private double usualBytes;

  void recordRequest(int byteCount) {
    recentBytes += byteCount;
    recentBulkBytes += byteCount > 2 * Limits.MIN_CREDIT_BYTES ? byteCount : 0;
    usualBytes += isHeldBack() ? 0 : byteCount;
  }

  void decayRates(long elapsedNanos) {
    double recentFactor = StrictMath.exp(-(double) elapsedNanos / RECENT_NANOS);
    recentBytes *= recentFactor;
    recentBulkBytes *= recentFactor;
    usualBytes *= isHeldBack() ? 1 : StrictMath.exp(-(double) elapsedNanos / USUAL_NANOS);
  }

  /** The log's commit window already bounds the delay that large requests add. */
  boolean isBulkWriter() {
    return recentBulkBytes > recentBytes / 2;
  }

  boolean isHeldBack() {
    return isLimited && !waiters.isEmpty();
  }

  /** Unlike the service, this does not fall when the tenant is held back. */
  double getDemandBytes() {
    return getServiceBytes() + (double) waitingBytes;
  }

  /**
   * Returns what the tenant has lately had of the server. The lowest value gets the next credit.
   */
  double getServiceBytes() {
    return recentBytes + (double) inFlightBytes;
  }

  /**
   * Returns the ratio of the recent rate to the usual one. Both are means over {@code uptimeNanos}
   * at most, so the load of a server that has just started is its usual load.
   */
  double getRateRatio(long uptimeNanos) {
    return computeRate(recentBytes, RECENT_NANOS, uptimeNanos)
        / computeRate(usualBytes, USUAL_NANOS, uptimeNanos);
  }

  private static double computeRate(double byteCount, double meanNanos, long uptimeNanos) {
    return byteCount / meanNanos / -StrictMath.expm1(-(double) uptimeNanos / meanNanos);
  }

  /**
   * Returns how much more a burst may have in flight, or {@link Long#MAX_VALUE} without a limit.
   */
  long getFreeBurstBytes() {
    return isLimited ? burstLimitBytes - inFlightBytes : Long.MAX_VALUE;
  }

  long getOldestRowAgeNanos(long nowNanos) {
    return waiters.isEmpty() ? 0 : nowNanos - waiters.first().oldestRowNanos();
  }

  boolean isUnused() {
    return usualBytes < 1 && recentBytes < 1 && inFlightBytes == 0 && waiters.isEmpty();
  }
}
