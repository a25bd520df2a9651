package io.rowshard.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Runs expensive tasks in submission order, for about one time slice in each iteration of a loop.
 * Other work of the loop thus waits for one such task, and not for their whole backlog. The caller
 * bounds that backlog. Confined to the loop.
 */
public final class SlicedExecutor implements Executor {
  static final long SLICE_NANOS = MILLISECONDS.toNanos(1);

  private final EventLoop loop;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final TimeSlices slices;

  public SlicedExecutor(EventLoop loop) {
    this(loop, SLICE_NANOS);
  }

  public SlicedExecutor(EventLoop loop, long minSliceNanos) {
    this.loop = loop;
    slices = new TimeSlices(loop, minSliceNanos, this::runSlice);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    slices.scheduleSlice();
  }

  private void runSlice(long sliceNanos) {
    long deadlineNanos = loop.getMonotonicNanos() + sliceNanos;
    try {
      for (Runnable task; (task = tasks.poll()) != null; ) {
        task.run();
        if (loop.getMonotonicNanos() >= deadlineNanos) {
          return;
        }
      }
    } finally {
      if (!tasks.isEmpty()) {
        slices.scheduleSlice();
      }
    }
  }
}
