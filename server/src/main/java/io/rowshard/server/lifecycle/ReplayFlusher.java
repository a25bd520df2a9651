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
 * <p>Clients buffer their writes during a recovery, and the server needs about as long again to
 * save them. The flushes that no limit requires pause for that time too, up to {@code delayNanos}.
 */
final class ReplayFlusher {
  private final EventLoop loop;
  private final Flusher flusher;
  private final long delayNanos;
  private final Map<Range, Long> dueNanosByRange = new LinkedHashMap<>();

  /** {@link Long#MAX_VALUE} unless a range was replaying at the last poll. */
  private long replayStartNanos = Long.MAX_VALUE;

  private long pauseEndNanos;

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

  /** Call it periodically, with whether any range of this server is making progress in a replay. */
  void updatePause(boolean isReplaying) {
    long nowNanos = loop.getMonotonicNanos();
    replayStartNanos = isReplaying ? Math.min(replayStartNanos, nowNanos) : Long.MAX_VALUE;
    if (isReplaying) {
      pauseEndNanos =
          Math.max(pauseEndNanos, nowNanos + Math.min(delayNanos, nowNanos - replayStartNanos));
    }
    flusher.setReplaying(nowNanos <= pauseEndNanos);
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
