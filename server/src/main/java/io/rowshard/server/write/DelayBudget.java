package io.rowshard.server.write;

import static io.rowshard.protocol.client.WriteRequest.COMPLETION_SHARE_DIVISOR;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * Divides the delay that a write request permits. Most of it passes in the transport, which
 * delivers many requests at once. The open log group may spend the rest waiting for their run
 * reads.
 */
public final class DelayBudget {

  private DelayBudget() {}

  public static long getTransportNanos(long groupIntervalNanos, int maxDelayMicros) {
    return getGroupNanos(groupIntervalNanos, maxDelayMicros) * (COMPLETION_SHARE_DIVISOR - 1);
  }

  static long getGroupNanos(long groupIntervalNanos, int maxDelayMicros) {
    return Math.min(groupIntervalNanos, MICROSECONDS.toNanos(maxDelayMicros))
        / COMPLETION_SHARE_DIVISOR;
  }
}
