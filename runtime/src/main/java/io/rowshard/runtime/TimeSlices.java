package io.rowshard.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.primitives.Longs;
import java.util.function.LongConsumer;

/**
 * Runs a backlog's work for one time slice in each iteration of a loop. A busy loop has few, long
 * iterations, in which slices of a fixed length would get almost no time. A slice therefore grows
 * with its wait. Confined to the loop.
 */
public final class TimeSlices {
  /** A slice has its minimum length for each wait of this length. */
  private static final long UNIT_WAIT_NANOS = MILLISECONDS.toNanos(8);

  private static final int MAX_UNIT_COUNT = 10;

  private final EventLoop loop;
  private final long minSliceNanos;
  private final LongConsumer worker;
  private boolean isScheduled;

  /** Creates slices for {@code worker}, which gets the length of each in nanoseconds. */
  public TimeSlices(EventLoop loop, long minSliceNanos, LongConsumer worker) {
    this.loop = loop;
    this.minSliceNanos = minSliceNanos;
    this.worker = worker;
  }

  /** Schedules the next slice, unless it is scheduled already. */
  public void scheduleSlice() {
    if (!isScheduled) {
      isScheduled = true;
      long startNanos = loop.getMonotonicNanos();
      loop.execute(() -> runSlice(loop.getMonotonicNanos() - startNanos));
    }
  }

  private void runSlice(long waitNanos) {
    isScheduled = false;
    worker.accept(
        minSliceNanos * Longs.constrainToRange(waitNanos / UNIT_WAIT_NANOS, 1, MAX_UNIT_COUNT));
  }
}
