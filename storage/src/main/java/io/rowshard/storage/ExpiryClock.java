package io.rowshard.storage;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.runtime.EventLoop;
import java.util.OptionalLong;

/**
 * The wall clock, except that it stays behind the cluster's reference clock, and follows a jump
 * forward at no more than twice real time. Expiry cannot be undone, so a wrong clock must not
 * delete cells or idempotency keys.
 */
final class ExpiryClock {
  private static final long MAX_STEP_MILLIS = 1_000;
  private static final int MAX_RATE = 2;

  private final EventLoop loop;

  /** The last wall clock reading that was accepted, and when it was taken. */
  private long acceptedMillis;

  private long acceptedNanos;

  /** The reference clock minus the monotonic clock, once it is known. */
  private OptionalLong referenceOffsetMillis = OptionalLong.empty();

  ExpiryClock(EventLoop loop) {
    this.loop = loop;
    acceptedMillis = loop.getWallClockMillis();
    acceptedNanos = loop.getMonotonicNanos();
  }

  void setReference(long referenceMillis) {
    long nowNanos = loop.getMonotonicNanos();
    if (referenceOffsetMillis.isEmpty() && referenceMillis > acceptedMillis) {
      // A process that started with its clock far behind would otherwise never catch up.
      acceptedMillis = referenceMillis;
      acceptedNanos = nowNanos;
    }
    referenceOffsetMillis = OptionalLong.of(referenceMillis - NANOSECONDS.toMillis(nowNanos));
  }

  long readMillis() {
    long localMillis = readLocalMillis();
    return referenceOffsetMillis.isEmpty()
        ? localMillis
        : Math.min(localMillis, readReferenceMillis() + MAX_STEP_MILLIS);
  }

  /**
   * Returns the time of a write. It is never behind the reference, or the write would expire early.
   */
  long readWriteMillis() {
    long wallMillis = loop.getWallClockMillis();
    return referenceOffsetMillis.isEmpty()
        ? wallMillis
        : Math.max(wallMillis, readReferenceMillis());
  }

  private long readReferenceMillis() {
    return referenceOffsetMillis.getAsLong() + NANOSECONDS.toMillis(loop.getMonotonicNanos());
  }

  private long readLocalMillis() {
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
