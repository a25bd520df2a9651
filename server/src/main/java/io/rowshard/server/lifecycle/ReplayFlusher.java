package io.rowshard.server.lifecycle;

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
 * <p>They do not wait for a {@link CatchUpMonitor catch-up}. The memtables would grow meanwhile,
 * and their flushes in the remaining seconds would cause a second backlog.
 */
final class ReplayFlusher {
  private final EventLoop loop;
  private final Flusher flusher;
  private final long delayNanos;
  private final Map<Range, Long> dueNanosByRange = new LinkedHashMap<>();

  ReplayFlusher(EventLoop loop, Flusher flusher, long delayNanos) {
    this.loop = loop;
    this.flusher = flusher;
    this.delayNanos = delayNanos;
  }

  /** Schedules a flush of a range that has just opened, if it has an unflushed replay. */
  void addOpenedRange(Range range) {
    if (range.getLogPosition().getUnflushedReplay() != null) {
      long jitterNanos = loop.getRandom().nextLong(2 * delayNanos);
      dueNanosByRange.put(range, loop.getMonotonicNanos() + delayNanos + jitterNanos);
    }
  }

  /** Removes a dropped range. */
  void remove(Range range) {
    dueNanosByRange.remove(range);
  }

  /** Requests the flushes that are due and that no other cause has made. Call it periodically. */
  void requestFlushes() {
    long nowNanos = loop.getMonotonicNanos();
    List<Range> dueRanges =
        dueNanosByRange.entrySet().stream()
            .filter(entry -> entry.getValue() <= nowNanos)
            .map(Map.Entry::getKey)
            .toList();
    for (Range range : dueRanges) {
      dueNanosByRange.remove(range);
      if (range.getLogPosition().getUnflushedReplay() != null) {
        flusher.flush(range, () -> {});
      }
    }
  }
}
