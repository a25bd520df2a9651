package io.rowshard.server.write;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.rowshard.server.ServerConfig;

/**
 * Divides the delay that a write request permits. Most of it passes in the transport, which
 * delivers many requests at once. The rest passes in the open log group, which waits for their run
 * reads.
 */
public final class DelayBudget {
  private static final int GROUP_SHARE_DIVISOR = 8;

  private DelayBudget() {}

  public static long getTransportNanos(ServerConfig config, int maxDelayMicros) {
    return getGroupNanos(config, maxDelayMicros) * (GROUP_SHARE_DIVISOR - 1);
  }

  static long getGroupNanos(ServerConfig config, int maxDelayMicros) {
    return Math.min(config.groupIntervalNanos(), MICROSECONDS.toNanos(maxDelayMicros))
        / GROUP_SHARE_DIVISOR;
  }
}
