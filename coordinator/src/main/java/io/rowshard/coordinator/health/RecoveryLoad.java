package io.rowshard.coordinator.health;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Finds when recoveries have added so much to one server's load that it may pause or lag. */
public final class RecoveryLoad {
  /** Only the loss of a rack, or of a server of a small cluster, adds this share of ranges. */
  private static final double MIN_SHARE = 0.15;

  /** Recoveries that are assigned this close together add up. */
  private static final long WINDOW_NANOS = SECONDS.toNanos(10);

  private int rangeCount;
  private long lastRangeNanos;
  private long lastLoadNanos;

  /** Records one range to recover, with which the server owns {@code ownedCount}. */
  public void addRange(long nowNanos, int ownedCount) {
    rangeCount = nowNanos - lastRangeNanos < WINDOW_NANOS ? rangeCount + 1 : 1;
    lastRangeNanos = nowNanos;
    if (rangeCount >= MIN_SHARE * ownedCount) {
      lastLoadNanos = nowNanos;
    }
  }

  /** Returns when the server last received such a load, or 0 if not in this term. */
  long getLastLoadNanos() {
    return lastLoadNanos;
  }
}
