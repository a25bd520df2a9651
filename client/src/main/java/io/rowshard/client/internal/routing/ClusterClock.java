package io.rowshard.client.internal.routing;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.protocol.Limits;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The servers' wall clock, as the median of the three servers that replied last. The local wall
 * clock fills in for missing samples. One wrong clock, local or remote, thus has no effect.
 */
public final class ClusterClock {
  private static final int SAMPLE_COUNT = 3;
  private static final long TOLERANCE_MILLIS = 1_000;

  /** Added to each deadline, so that ordinary clock skew does not make a server refuse it. */
  private static final long DEADLINE_MARGIN_MILLIS = 2 * TOLERANCE_MILLIS;

  /** How far the clock must step back before deadlines follow it. */
  private static final long MAX_LEAD_MILLIS = 60_000;

  private final EventLoop loop;
  private final @Nullable Address[] sources = new Address[SAMPLE_COUNT];

  /** Each sample's wall clock minus the local monotonic clock. */
  private final long[] offsetsMillis = new long[SAMPLE_COUNT];

  private int nextSlot;
  private boolean isConfirmed;
  private long lastDeadlineMillis;
  private long unansweredDeadlineMillis;

  ClusterClock(EventLoop loop) {
    this.loop = loop;
    Arrays.fill(offsetsMillis, toOffsetMillis(loop.getWallClockMillis()));
  }

  /** Records a server's clock, unless the reply took so long that the reading may be stale. */
  public void addSample(Address source, long wallClockMillis, long roundTripNanos) {
    if (isConfirmed && NANOSECONDS.toMillis(roundTripNanos) > TOLERANCE_MILLIS) {
      return;
    }
    int slot = 0;
    while (slot < SAMPLE_COUNT && !source.equals(sources[slot])) {
      slot++;
    }
    if (slot == SAMPLE_COUNT) {
      slot = nextSlot;
      nextSlot = (nextSlot + 1) % SAMPLE_COUNT;
    }
    sources[slot] = source;
    offsetsMillis[slot] = toOffsetMillis(wallClockMillis);
    isConfirmed |= agreesWith(wallClockMillis);
  }

  public boolean agreesWith(long wallClockMillis) {
    return Math.abs(toOffsetMillis(wallClockMillis) - getOffsetMillis()) <= TOLERANCE_MILLIS;
  }

  /** Returns whether some server's clock has agreed with the estimate. */
  boolean isConfirmed() {
    return isConfirmed;
  }

  /**
   * Returns the fixed deadline of a write that expires in {@code remainingNanos}.
   *
   * <p>Deadlines never decrease, with one exception that keeps a client usable after the cluster's
   * clock was far ahead: they may fall to the highest deadline of a write that a server could still
   * receive. That is {@code predecessorMillis}, of the previous pending write to the range, or one
   * given to {@link #recordUnanswered}.
   */
  public long assignDeadline(long nowNanos, long remainingNanos, long predecessorMillis) {
    long remainingMillis =
        Math.min(
            NANOSECONDS.toMillis(remainingNanos) + DEADLINE_MARGIN_MILLIS,
            Limits.MAX_DELIVERY_TIMEOUT_MILLIS);
    long deadlineMillis = NANOSECONDS.toMillis(nowNanos) + getOffsetMillis() + remainingMillis;
    if (lastDeadlineMillis - deadlineMillis > MAX_LEAD_MILLIS) {
      lastDeadlineMillis = 0;
    }
    lastDeadlineMillis = Math.max(lastDeadlineMillis, deadlineMillis);
    return Math.max(lastDeadlineMillis, Math.max(predecessorMillis, unansweredDeadlineMillis));
  }

  /** Records the deadline of a write that finished while one of its attempts was unanswered. */
  public void recordUnanswered(long deadlineMillis) {
    unansweredDeadlineMillis = Math.max(unansweredDeadlineMillis, deadlineMillis);
  }

  private long getOffsetMillis() {
    long lower = Math.min(offsetsMillis[0], offsetsMillis[1]);
    long upper = Math.max(offsetsMillis[0], offsetsMillis[1]);
    return Math.max(lower, Math.min(upper, offsetsMillis[2]));
  }

  private long toOffsetMillis(long wallClockMillis) {
    return wallClockMillis - NANOSECONDS.toMillis(loop.getMonotonicNanos());
  }
}
