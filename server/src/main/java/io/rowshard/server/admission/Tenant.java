package io.rowshard.server.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The clients that mostly write one table, which share a server fairly with those of other tables.
 * Windows and credits apply to a whole connection, so a client belongs to one tenant at a time.
 */
final class Tenant {
  private static final double RECENT_NANOS = MILLISECONDS.toNanos(500);

  /** The clients that wait for a credit, oldest row first. */
  final NavigableSet<CreditPool.Waiter> waiters =
      new TreeSet<>(
          Comparator.comparingLong(CreditPool.Waiter::oldestRowNanos)
              .thenComparingLong(CreditPool.Waiter::sequence));

  long waitingBytes;

  /** The unused credits and the unanswered requests. */
  long inFlightBytes;

  // Maintained by IntakeQueue.
  long finishTag;
  int queuedRequestCount;

  /** How long its last request waited in the {@link IntakeQueue}, or 0 if no other waits. */
  long intakeWaitNanos;

  /** The requests' bytes, each decayed exponentially with its age. */
  private double recentBytes;

  void recordRequest(int byteCount) {
    recentBytes += byteCount;
  }

  void decayRate(long elapsedNanos) {
    recentBytes *= StrictMath.exp(-(double) elapsedNanos / RECENT_NANOS);
  }

  /**
   * Returns what the tenant has lately had of the server. The lowest value gets the next credit.
   */
  double getServiceBytes() {
    return recentBytes + (double) inFlightBytes;
  }

  long getOldestRowAgeNanos(long nowNanos) {
    return waiters.isEmpty() ? 0 : nowNanos - waiters.first().oldestRowNanos();
  }

  boolean isUnused() {
    return recentBytes < 1 && inFlightBytes == 0 && waiters.isEmpty();
  }
}
