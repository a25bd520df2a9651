package io.rowshard.storage;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.runtime.EventLoop;

/**
 * The wall clock, except that it follows a jump forward at no more than twice real time. Expiry
 * cannot be undone, so a clock that is briefly wrong must not delete cells or idempotency keys.
 */
final class ExpiryClock {
  private static final long MAX_STEP_MILLIS = 1_000;
  private static final int MAX_RATE = 2;

  private final EventLoop loop;

  /** The last wall clock reading that was accepted, and when it was taken. */
  private long acceptedMillis;

  private long acceptedNanos;

  ExpiryClock(EventLoop loop) {
    this.loop = loop;
    acceptedMillis = loop.getWallClockMillis();
    acceptedNanos = loop.getMonotonicNanos();
  }

  long readMillis() {
    long wallMillis = loop.getWallClockMillis();
    long nowNanos = loop.getMonotonicNanos();
    long limitMillis =
        acceptedMillis
            + MAX_STEP_MILLIS
            + MAX_RATE * NANOSECONDS.toMillis(nowNanos - acceptedNanos);
    if (wallMillis > limitMillis) {
      return limitMillis;
    }
    acceptedMillis = wallMillis;
    acceptedNanos = nowNanos;
    return wallMillis;
  }
}
