package io.rowshard.protocol.cluster;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.runtime.EventLoop;

/**
 * A time in epoch milliseconds that advances with the monotonic clock, or 0 until it is set.
 * Confined to the event loop.
 */
public final class ExtrapolatedTime {
  private final EventLoop loop;
  private long baseMillis;
  private long baseNanos;

  public ExtrapolatedTime(EventLoop loop) {
    this.loop = loop;
  }

  public boolean isSet() {
    return baseMillis != 0;
  }

  public long getMillis() {
    return isSet() ? baseMillis + NANOSECONDS.toMillis(loop.getMonotonicNanos() - baseNanos) : 0;
  }

  public void setMillis(long timeMillis) {
    baseMillis = timeMillis;
    baseNanos = loop.getMonotonicNanos();
  }

  /** Raises the time to at least {@code timeMillis}. */
  public void advanceTo(long timeMillis) {
    if (timeMillis > getMillis()) {
      setMillis(timeMillis);
    }
  }
}
