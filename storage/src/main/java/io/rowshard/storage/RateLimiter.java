package io.rowshard.storage;

import io.rowshard.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** An I/O budget that several jobs share. It never blocks, and uses the event loop's clock. */
final class RateLimiter {
  private final EventLoop loop;
  private final double nanosPerByte;
  private long nextFreeNanos;

  RateLimiter(EventLoop loop, long bytesPerSecond) {
    this.loop = loop;
    nanosPerByte = (double) TimeUnit.SECONDS.toNanos(1) / bytesPerSecond;
  }

  /**
   * Charges for {@code byteCount} bytes, and returns the delay until earlier charges fit the rate.
   */
  long reserve(long byteCount) {
    long nowNanos = loop.getMonotonicNanos();
    long delayNanos = Math.max(0, nextFreeNanos - nowNanos);
    nextFreeNanos = nowNanos + delayNanos + (long) (byteCount * nanosPerByte);
    return delayNanos;
  }
}
