package io.rowshard.server.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.rowshard.runtime.EventLoop;

/**
 * The share of time in which a nearly idle thread of this process could not run. The cause may be a
 * hypervisor, a container's quota, other processes or the garbage collector.
 */
public final class CpuPressure {
  /** A sample of this age has 1/e of its weight. It is the mean age in a window of 5 s. */
  private static final long DECAY_NANOS = MILLISECONDS.toNanos(2500);

  /** The interval between a server's statuses. */
  private static final long RECENT_DECAY_NANOS = MILLISECONDS.toNanos(250);

  /** Exceeds a timer's inaccuracy and an ordinary wake-up. */
  private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(2);

  private volatile double share;
  private volatile double recentShare;

  /** Starts to sample on {@code idleLoop}. Any thread may call this. */
  public static CpuPressure start(EventLoop idleLoop) {
    CpuPressure pressure = new CpuPressure();
    idleLoop.execute(() -> new LagSampler(idleLoop, pressure::addSample));
    return pressure;
  }

  private CpuPressure() {}

  /** Returns a moving average, from 0 to 1. Thread-safe. */
  public double getShare() {
    return share;
  }

  /** Returns a moving average that shows a change within one status. Thread-safe. */
  double getRecentShare() {
    return recentShare;
  }

  /**
   * A late sample stands for the stall's part before the due time as well: about half an interval
   * of a long stall, or the short stalls that no sample met.
   */
  private void addSample(long lagNanos) {
    double elapsedNanos = (double) (LagSampler.INTERVAL_NANOS + lagNanos);
    long stalledNanos = lagNanos >= MIN_STALL_NANOS ? LagSampler.INTERVAL_NANOS / 2 + lagNanos : 0;
    double sample = stalledNanos / elapsedNanos;
    share = computeAverage(share, sample, elapsedNanos / DECAY_NANOS);
    recentShare = computeAverage(recentShare, sample, elapsedNanos / RECENT_DECAY_NANOS);
  }

  private static double computeAverage(double previous, double sample, double elapsedDecays) {
    return previous - StrictMath.expm1(-elapsedDecays) * (sample - previous);
  }
}
