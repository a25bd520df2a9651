package io.rowshard.client.internal.routing;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.protocol.Limits;
import io.rowshard.protocol.cluster.TimeEstimate;
import io.rowshard.runtime.EventLoop;

/** Assigns deadlines in the cluster time that servers report. The local wall clock is not used. */
public final class ClusterClock {

  /** Added to each deadline, so that the error of the estimate does not make a server refuse it. */
  private static final long DEADLINE_MARGIN_MILLIS = 2_000;

  /** How far the clock must step back before deadlines follow it. */
  private static final long MAX_LEAD_MILLIS = 60_000;

  private final TimeEstimate time;
  private long lastDeadlineMillis;
  private long unansweredDeadlineMillis;

  ClusterClock(EventLoop loop) {
    time = new TimeEstimate(loop);
  }

  /** Records the cluster time in a reply, which is 0 if the server has not learned it yet. */
  public void addSample(long clusterTimeMillis, long roundTripNanos) {
    if (clusterTimeMillis == 0) {
      return;
    }
    if (time.isSet()) {
      time.addMeasurement(clusterTimeMillis, clusterTimeMillis, roundTripNanos);
    } else {
      // A deadline that is too early can be refused, so the estimate starts at its upper bound.
      long latestMillis = clusterTimeMillis + NANOSECONDS.toMillis(roundTripNanos);
      time.addMeasurement(latestMillis, latestMillis, 0);
    }
  }

  /** Returns whether a server has reported the cluster time, which every deadline requires. */
  public boolean isSet() {
    return time.isSet();
  }

  /**
   * Returns the fixed deadline of a write that expires in {@code remainingNanos}.
   *
   * <p>Deadlines never decrease, with one exception that keeps a client usable after the cluster's
   * clock was far ahead: they may fall to the highest deadline of a write that a server could still
   * receive. That is {@code predecessorMillis}, of the previous pending write to the range, or one
   * given to {@link #recordUnanswered}.
   */
  public long assignDeadline(long remainingNanos, long predecessorMillis) {
    long remainingMillis =
        Math.min(
            NANOSECONDS.toMillis(remainingNanos) + DEADLINE_MARGIN_MILLIS,
            Limits.MAX_DELIVERY_TIMEOUT_MILLIS);
    long deadlineMillis = time.getMillis() + remainingMillis;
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
}
