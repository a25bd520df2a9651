package io.rowshard.coordinator.health;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Finds when recoveries have added so much to one server's load that it may pause or lag. */
public final class RecoveryLoad {
  /** Only the loss of a rack, or of a server of a small cluster, adds this share of ranges. */
  private static final double MIN_SHARE = 0.15;

  /** Recoveries that are assigned this close together add up. */
  private static final long WINDOW_NANOS = SECONDS.toNanos(10);

  /** The clients' default delivery timeout. A later backlog is an overload, which may not end. */
  private static final long MAX_CATCH_UP_NANOS = SECONDS.toNanos(30);

  private int rangeCount;
  private long lastRangeNanos;
  private long lastLoadNanos;

  /** The fewest unopened ranges since that load arrived. Later moves thus do not prolong it. */
  private int minOpeningCount;

  /** Records one range to recover, with which the server owns {@code ownedCount}. */
  public void addRange(long nowNanos, int ownedCount) {
    rangeCount = getRecentRangeCount(nowNanos) + 1;
    lastRangeNanos = nowNanos;
    if (rangeCount >= MIN_SHARE * ownedCount) {
      lastLoadNanos = nowNanos;
      minOpeningCount = Integer.MAX_VALUE;
    }
  }

  /** Returns how many ranges the latest series of recoveries has added, or 0 if it is over. */
  public int getRecentRangeCount(long nowNanos) {
    return nowNanos - lastRangeNanos < WINDOW_NANOS ? rangeCount : 0;
  }

  /** Prolongs the load for as long as its ranges keep opening. */
  void recordProgress(long lastContactNanos, int openingCount) {
    if (openingCount < minOpeningCount && lastContactNanos - lastLoadNanos < WINDOW_NANOS) {
      minOpeningCount = openingCount;
      lastLoadNanos = Math.max(lastLoadNanos, lastContactNanos);
    }
  }

  /** Returns whether such a load is being recovered, or its backlog of writes may remain. */
  public boolean isActive(long nowNanos) {
    return lastLoadNanos != 0 && nowNanos - lastLoadNanos < WINDOW_NANOS;
  }

  /** Returns whether a backlog of writes can still be the result of such a load. */
  public boolean explainsBacklog(long nowNanos) {
    return lastLoadNanos != 0 && nowNanos - lastLoadNanos < MAX_CATCH_UP_NANOS;
  }

  /** Returns when the server last received or advanced such a load, or 0 if not in this term. */
  long getLastLoadNanos() {
    return lastLoadNanos;
  }
}
