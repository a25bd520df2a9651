package io.rowshard.runtime;

import com.google.common.math.LongMath;
import io.netty.util.concurrent.Future;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets the long timers of one time slot share an entry of Netty's priority queue. With thousands of
 * connections, each operation on a full queue would take a dozen cache misses and as many card
 * marks. A timer runs up to one slot late, and never early. Confined to the loop.
 */
final class TimerSlots {
  private static final long SLOT_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  /** Shorter timers are exact, so rounding adds at most 0.5% to any delay. */
  static final long MIN_DELAY_NANOS = 200 * SLOT_NANOS;

  private final IoLoop ioLoop;
  private final Long2ObjectMap<Slot> slotsByIndex = new Long2ObjectOpenHashMap<>();

  TimerSlots(IoLoop ioLoop) {
    this.ioLoop = ioLoop;
  }

  EventLoop.Timer schedule(long nowNanos, long delayNanos, Runnable task) {
    long index = LongMath.saturatedAdd(nowNanos, delayNanos) / SLOT_NANOS + 1;
    Slot slot = slotsByIndex.get(index);
    if (slot == null) {
      slot = new Slot(index, LongMath.saturatedMultiply(index, SLOT_NANOS) - nowNanos);
      slotsByIndex.put(index, slot);
    }
    return slot.addTimer(task);
  }

  private final class Slot {
    private final long index;
    private final Future<?> future;

    /** In scheduling order, with null for a timer that was cancelled or has run. */
    private final List<@Nullable Runnable> tasks = new ArrayList<>();

    private int pendingCount;

    Slot(long index, long delayNanos) {
      this.index = index;
      future = ioLoop.schedule(this::runTasks, delayNanos, TimeUnit.NANOSECONDS);
    }

    EventLoop.Timer addTimer(Runnable task) {
      int taskIndex = tasks.size();
      tasks.add(task);
      pendingCount++;
      return () -> cancelTimer(taskIndex);
    }

    private void cancelTimer(int taskIndex) {
      if (tasks.set(taskIndex, null) != null && --pendingCount == 0) {
        slotsByIndex.remove(index);
        future.cancel(false);
      }
    }

    private void runTasks() {
      slotsByIndex.remove(index);
      for (int i = 0; i < tasks.size(); i++) {
        Runnable task = tasks.set(i, null);
        if (task != null) {
          ioLoop.runGuarded(task);
        }
      }
    }
  }
}
