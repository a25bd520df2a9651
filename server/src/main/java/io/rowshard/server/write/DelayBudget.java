package io.rowshard.server.write;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * Divides the delay that a write request permits. Most of it passes in the transport, which
 * delivers many requests at once. The rest passes in the open log group, which waits for their run
 * reads.
 */
public final class DelayBudget {
  private static final int GROUP_SHARE_DIVISOR = 8;

  private DelayBudget() {}

  public static long getTransportNanos(long groupIntervalNanos, int maxDelayMicros) {
    return getGroupNanos(groupIntervalNanos, maxDelayMicros) * (GROUP_SHARE_DIVISOR - 1);
  }

  static long getGroupNanos(long groupIntervalNanos, int maxDelayMicros) {
    return Math.min(groupIntervalNanos, MICROSECONDS.toNanos(maxDelayMicros)) / GROUP_SHARE_DIVISOR;
  }
}
