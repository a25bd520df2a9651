package io.rowshard.runtime;

import org.jspecify.annotations.Nullable;

/**
 * Runs a state machine's step by the earliest time requested since the last run. A timer that is no
 * longer needed is left to expire, so a timely reply costs no timer operation; a step must
 * therefore tolerate running early, and request its next run itself.
 */
public final class StepTimer {
  private final EventLoop loop;
  private final Runnable step;
  private EventLoop.@Nullable Timer timer;
  private long dueNanos = Long.MAX_VALUE;
  private boolean isClosed;

  public StepTimer(EventLoop loop, Runnable step) {
    this.loop = loop;
    this.step = step;
  }

  /** Runs the step at {@code nanos} or earlier. {@link Long#MAX_VALUE} requests nothing. */
  public void runBy(long nanos) {
    if (nanos < dueNanos && !isClosed) {
      cancelRun();
      dueNanos = nanos;
      timer = loop.schedule(Math.max(0, nanos - loop.getMonotonicNanos()), this::runStep);
    }
  }

  public void close() {
    isClosed = true;
    cancelRun();
  }

  /** Withdraws all requests so far. */
  public void cancelRun() {
    if (timer != null) {
      timer.cancel();
      timer = null;
      dueNanos = Long.MAX_VALUE;
    }
  }

  private void runStep() {
    timer = null;
    dueNanos = Long.MAX_VALUE;
    step.run();
  }
}
