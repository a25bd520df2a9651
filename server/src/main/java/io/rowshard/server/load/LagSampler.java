package io.rowshard.server.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.rowshard.runtime.EventLoop;
import java.util.function.LongConsumer;

/**
 * Measures how late a loop runs a periodic timer. A request that reaches a socket at the timer's
 * due time waits as long, whether the loop is busy, or its thread, process or virtual machine is
 * descheduled. No receive timestamp covers the last case. Confined to the loop.
 */
final class LagSampler {
  /** No divisor of a scheduler's period, so that the samples do not follow its phase. */
  static final long INTERVAL_NANOS = MILLISECONDS.toNanos(23);

  private final EventLoop loop;
  private final LongConsumer lagListener;
  private long dueNanos;
  private long lastLagNanos;

  LagSampler(EventLoop loop, LongConsumer lagListener) {
    this.loop = loop;
    this.lagListener = lagListener;
    scheduleSample(loop.getMonotonicNanos());
  }

  /** Returns the length of the stall that the loop is catching up with, or about zero. */
  long getBacklogNanos(long nowNanos) {
    return Math.max(lastLagNanos, nowNanos - dueNanos);
  }

  private void scheduleSample(long nowNanos) {
    dueNanos = nowNanos + INTERVAL_NANOS;
    loop.schedule(INTERVAL_NANOS, this::takeSample);
  }

  private void takeSample() {
    long nowNanos = loop.getMonotonicNanos();
    lastLagNanos = Math.max(0, nowNanos - dueNanos);
    lagListener.accept(lastLagNanos);
    scheduleSample(nowNanos);
  }
}
