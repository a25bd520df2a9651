package io.rowshard.server.lifecycle;

import static java.util.Objects.requireNonNull;

import io.rowshard.runtime.EventLoop;
import io.rowshard.server.range.Range;
import io.rowshard.server.write.Flusher;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the time for which an open range depends on a closed log, whose segments are never
 * repaired. The flushes start after {@code delayNanos}, which leaves the first seconds to the
 * recoveries and the clients' backlog, and spread over twice that time.
 *
 * <p>A flush that falls due while the server is catching up gets a new random time in the rest of
 * that period. The flushes are thus spread evenly over whatever remains after the catch-up.
 */
final class ReplayFlusher {
  private record Schedule(long dueNanos, long deadlineNanos) {}

  private final EventLoop loop;
  private final Flusher flusher;
  private final long delayNanos;
  private final Map<Range, Schedule> schedules = new LinkedHashMap<>();

  ReplayFlusher(EventLoop loop, Flusher flusher, long delayNanos) {
    this.loop = loop;
    this.flusher = flusher;
    this.delayNanos = delayNanos;
  }

  /** Schedules a flush of a range that has just opened, if it has an unflushed replay. */
  void addOpenedRange(Range range) {
    if (range.getLogPosition().getUnflushedReplay() != null) {
      long nowNanos = loop.getMonotonicNanos();
      scheduleFlush(range, nowNanos + delayNanos, nowNanos + 3 * delayNanos);
    }
  }

  private void scheduleFlush(Range range, long startNanos, long deadlineNanos) {
    long dueNanos = startNanos + loop.getRandom().nextLong(deadlineNanos - startNanos);
    schedules.put(range, new Schedule(dueNanos, deadlineNanos));
  }

  /** Removes a dropped range. */
  void remove(Range range) {
    schedules.remove(range);
  }

  /** Requests the flushes that are due and that no other cause has made. Call it periodically. */
  void requestFlushes(boolean isCatchingUp) {
    long nowNanos = loop.getMonotonicNanos();
    List<Range> dueRanges =
        schedules.entrySet().stream()
            .filter(entry -> entry.getValue().dueNanos <= nowNanos)
            .map(Map.Entry::getKey)
            .toList();
    for (Range range : dueRanges) {
      long deadlineNanos = requireNonNull(schedules.remove(range)).deadlineNanos;
      if (range.getLogPosition().getUnflushedReplay() == null) {
        continue;
      }
      if (isCatchingUp && nowNanos < deadlineNanos) {
        scheduleFlush(range, nowNanos, deadlineNanos);
      } else {
        flusher.flush(range, () -> {});
      }
    }
  }
}
