package io.rowshard.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Longs;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Runs expensive tasks in submission order, for about one time slice in each iteration of a loop.
 * Other work of the loop thus waits for one such task, and not for their whole backlog. The caller
 * bounds that backlog. Confined to the loop.
 *
 * <p>A slice grows with its wait for the loop, so that long iterations do not starve the tasks.
 */
public final class SlicedExecutor implements Executor {
  static final long SLICE_NANOS = MILLISECONDS.toNanos(1);
  private static final long MAX_SLICE_NANOS = MILLISECONDS.toNanos(10);
  private static final int WAIT_TO_SLICE_RATIO = 8;

  private final EventLoop loop;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean isSliceScheduled;

  public SlicedExecutor(EventLoop loop) {
    this.loop = loop;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    scheduleSlice();
  }

  private void scheduleSlice() {
    if (!isSliceScheduled && !tasks.isEmpty()) {
      isSliceScheduled = true;
      long scheduledNanos = loop.getMonotonicNanos();
      loop.execute(() -> runSlice(scheduledNanos));
    }
  }

  private void runSlice(long scheduledNanos) {
    long startNanos = loop.getMonotonicNanos();
    long shareNanos = (startNanos - scheduledNanos) / WAIT_TO_SLICE_RATIO;
    long deadlineNanos =
        startNanos + Longs.constrainToRange(shareNanos, SLICE_NANOS, MAX_SLICE_NANOS);
    try {
      do {
        tasks.remove().run();
      } while (!tasks.isEmpty() && loop.getMonotonicNanos() < deadlineNanos);
    } finally {
      isSliceScheduled = false;
      scheduleSlice();
    }
  }
}
