package io.rowshard.server.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.runtime.EventLoop;

/**
 * The share of time in which a nearly idle thread of this process could not run. The cause may be a
 * hypervisor, a container's quota, other processes or the garbage collector.
 */
public final class CpuPressure {
  private static final long WINDOW_NANOS = SECONDS.toNanos(5);

  /** Exceeds a timer's inaccuracy and an ordinary wake-up. */
  private static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(2);

  private long elapsedNanos;
  private long stalledNanos;
  private volatile double share;

  /** Starts to sample on {@code idleLoop}. Any thread may call this. */
  public static CpuPressure start(EventLoop idleLoop) {
    CpuPressure pressure = new CpuPressure();
    idleLoop.execute(() -> new LagSampler(idleLoop, pressure::addSample));
    return pressure;
  }

  private CpuPressure() {}

  /** Returns the value of the last complete window, from 0 to 1. Thread-safe. */
  public double getShare() {
    return share;
  }

  /**
   * A late sample stands for the stall's part before the due time as well: about half an interval
   * of a long stall, or the short stalls that no sample met.
   */
  private void addSample(long lagNanos) {
    elapsedNanos += LagSampler.INTERVAL_NANOS + lagNanos;
    if (lagNanos >= MIN_STALL_NANOS) {
      stalledNanos += LagSampler.INTERVAL_NANOS / 2 + lagNanos;
    }
    if (elapsedNanos >= WINDOW_NANOS) {
      share = (double) stalledNanos / elapsedNanos;
      elapsedNanos = 0;
      stalledNanos = 0;
    }
  }
}
