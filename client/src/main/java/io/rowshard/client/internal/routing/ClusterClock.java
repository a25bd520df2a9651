package io.rowshard.client.internal.routing;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Longs;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.cluster.TimeEstimate;
import io.rowshard.runtime.EventLoop;

/** Assigns deadlines in the cluster time that servers report. The local wall clock is not used. */
public final class ClusterClock {

  /**
   * Added to each deadline, so that the error of the estimate does not make a server refuse it. A
   * write may apply for 2 s after its timeout. The other second is for a server whose estimate is
   * behind this one.
   */
  static final long DEADLINE_MARGIN_MILLIS = 1_000;

  private final TimeEstimate time;
  private long unansweredDeadlineMillis;

  /** The largest difference between an unanswered write's deadline and its timeout's end. */
  private long unansweredOffsetMillis = Long.MIN_VALUE;

  ClusterClock(EventLoop loop) {
    time = new TimeEstimate(loop);
  }

  /** Records the cluster time in a reply, which is 0 if the server has not learned it yet. */
  public void addSample(long clusterTimeMillis, long roundTripNanos) {
    if (clusterTimeMillis != 0) {
      time.addMeasurement(clusterTimeMillis, clusterTimeMillis, roundTripNanos);
    }
  }

  /** Returns whether {@code deadlineMillis} is before the cluster time. */
  public boolean hasPassed(long deadlineMillis) {
    return deadlineMillis < time.getMillis();
  }

  /** Returns the time since {@code timeMillis}, or infinity if that is 0 or in the future. */
  long computeAgeMillis(long timeMillis) {
    long ageMillis = time.getMillis() - timeMillis;
    return timeMillis == 0 || ageMillis < 0 ? Long.MAX_VALUE : ageMillis;
  }

  /** Returns whether a server has reported the cluster time, which every deadline requires. */
  public boolean isSet() {
    return time.isSet();
  }

  /**
   * Returns the deadline of a write that expires at the monotonic time {@code expiryNanos}. A
   * remaining duration would not do: a pause after its computation would extend the deadline.
   *
   * <p>It is not below that of an earlier write that a server could still apply: {@code
   * predecessorMillis}, of the previous pending write to the range, or one given to {@link
   * #recordUnanswered}. No other write raises it, because a server applies a write until its
   * deadline, even after the client has reported it as unknown.
   *
   * @param timeoutEndNanos the end of the write's delivery timeout, which ascends with the sequence
   *     and is not before {@code expiryNanos}
   */
  public long assignDeadline(long expiryNanos, long timeoutEndNanos, long predecessorMillis) {
    long deadlineMillis =
        Math.min(convertExpiry(expiryNanos), time.getMillis() + Limits.MAX_DELIVERY_TIMEOUT_MILLIS);
    // The second bound holds for the earlier writes, and excludes the deadline of a later one.
    long unansweredMillis =
        Math.min(
            unansweredDeadlineMillis,
            NANOSECONDS.toMillis(timeoutEndNanos) + unansweredOffsetMillis);
    return Longs.max(deadlineMillis, predecessorMillis, unansweredMillis);
  }

  /**
   * Returns the deadline for the monotonic time {@code expiryNanos}, whatever other writes have.
   */
  public long convertExpiry(long expiryNanos) {
    return time.getMillisAt(expiryNanos) + DEADLINE_MARGIN_MILLIS;
  }

  /** Records the deadline of a write that failed while one of its attempts was unanswered. */
  public void recordUnanswered(long timeoutEndNanos, long deadlineMillis) {
    unansweredDeadlineMillis = Math.max(unansweredDeadlineMillis, deadlineMillis);
    unansweredOffsetMillis =
        Math.max(unansweredOffsetMillis, deadlineMillis - NANOSECONDS.toMillis(timeoutEndNanos));
  }
}
