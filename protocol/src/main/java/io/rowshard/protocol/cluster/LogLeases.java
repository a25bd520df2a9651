package io.rowshard.protocol.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

/** The times that stop an owner whose log no fence can reach. Both are on monotonic clocks. */
public final class LogLeases {
  /**
   * A log acknowledges for this long after the start of the last call that confirmed it as open.
   */
  public static final long DURATION_NANOS = SECONDS.toNanos(10);

  /**
   * A coordinator's wait for the expiry. It includes a deposed leader's last heartbeat responses.
   */
  public static final long EXPIRY_WAIT_NANOS = DURATION_NANOS + SECONDS.toNanos(5);

  private LogLeases() {}
}
