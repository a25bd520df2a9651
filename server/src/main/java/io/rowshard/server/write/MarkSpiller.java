package io.rowshard.server.write;

import static java.util.Comparator.comparing;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Comparators;
import io.rowshard.runtime.CoalescedTask;
import io.rowshard.runtime.EventLoop;
import io.rowshard.server.ServerMetrics;
import io.rowshard.server.admission.Admission;
import io.rowshard.server.range.Range;
import io.rowshard.server.range.RangeLogPosition;
import io.rowshard.server.range.RangeTable;
import io.rowshard.server.session.RangeSessions;
import io.rowshard.server.session.SessionMemory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Frees session memory by leaving the high-water marks of some ranges only in their checkpoints,
 * and reloads them on demand.
 *
 * <p>A spill flushes the range, and then drops the marks from the heap. From its start until the
 * marks are reloaded or have all expired, the range logs no record, so its newest run keeps that
 * checkpoint. It still serves reads, and can move or split.
 */
public final class MarkSpiller {
  /** Ranges that need no flush come first, and then those that the log needs flushed next. */
  private static final Comparator<Range> SPILL_ORDER =
      comparing(
          Range::getLogPosition,
          comparing((RangeLogPosition position) -> position.getMemtableLogBytes() > 0)
              .thenComparingLong(RangeLogPosition::getMemtableLogOffset));

  private static final long RELOAD_RETRY_NANOS = SECONDS.toNanos(1);
  private static final Refusal MARKS_SPILLED =
      Refusal.retryLater(
          Admission.describeOverload("session memory is full, and the range's marks are on disk"));

  private final EventLoop loop;
  private final Supplier<RangeSessions.Now> clock;
  private final RangeTable ranges;
  private final SessionMemory memory;
  private final Flusher flusher;
  private final ServerMetrics metrics;
  private final Runnable onReloaded;
  private final CoalescedTask poller;
  private final Set<Range> flushingRanges = new LinkedHashSet<>();

  /** Not iterated. */
  private final Map<Range, Reload> reloads = new HashMap<>();

  private final Queue<Reload> waitingReloads = new ArrayDeque<>();

  /** The size of the reservations that are requested and not granted yet. */
  private long requestedBytes;

  /** The reloads that have requested or hold memory. */
  private int runningReloadCount;

  public MarkSpiller(
      EventLoop loop,
      Supplier<RangeSessions.Now> clock,
      RangeTable ranges,
      SessionMemory memory,
      Flusher flusher,
      ServerMetrics metrics,
      Runnable onReloaded) {
    this.loop = loop;
    this.clock = clock;
    this.ranges = ranges;
    this.memory = memory;
    this.flusher = flusher;
    this.metrics = metrics;
    this.onReloaded = onReloaded;
    poller = new CoalescedTask(loop, this::poll);
    memory.setShortageListener(poller::requestRun);
  }

  /**
   * Returns null if the marks of an open {@code range} are usable. Otherwise requests their reload,
   * and returns why a write must wait.
   */
  public @Nullable Refusal requireMarks(Range range) {
    RangeSessions sessions = range.getSessions();
    if (sessions.hasUsableMarks()) {
      return null;
    }
    return sessions.hasSpilledMarks()
        ? reloads.computeIfAbsent(range, this::queueReload).refusal
        : MARKS_SPILLED;
  }

  /** Abandons the spill or reload of a range that has been dropped. */
  public void removeRange(Range range) {
    flushingRanges.remove(range);
    Reload reload = reloads.get(range);
    if (reload != null && !reload.isGranted) {
      reload.cancel();
    }
  }

  /** Starts the reloads that fit, and the spills that others wait for. */
  public void poll() {
    while (!waitingReloads.isEmpty()
        && memory.admitsReload(
            requestedBytes + waitingReloads.element().sizeBytes, runningReloadCount == 0)) {
      waitingReloads.remove().reserveMemory();
    }
    startSpills();
  }

  private Reload queueReload(Range range) {
    Reload reload = new Reload(range);
    waitingReloads.add(reload);
    poller.requestRun();
    return reload;
  }

  private void startSpills() {
    long missingBytes =
        memory.updateSpillTarget()
            - flushingRanges.stream()
                .mapToLong(range -> range.getSessions().getSpillableBytes())
                .sum();
    int maxStartCount = flusher.getOptionalFlushLimit() - flushingRanges.size();
    if (missingBytes <= 0 || maxStartCount <= 0) {
      return;
    }
    RangeSessions.Now now = clock.get();
    List<Range> victims =
        ranges.getAll().stream()
            .filter(range -> range.getState() == Range.State.OPEN)
            .filter(range -> range.getSessions().isSpillable(now) && !reloads.containsKey(range))
            .collect(Comparators.least(maxStartCount, SPILL_ORDER));
    for (int index = 0; index < victims.size() && missingBytes > 0; index++) {
      Range range = victims.get(index);
      missingBytes -= range.getSessions().getSpillableBytes();
      flushingRanges.add(range);
      range.getSessions().startSpill();
      flusher.flush(range, () -> finishSpill(range));
    }
  }

  private void finishSpill(Range range) {
    if (flushingRanges.remove(range)) {
      range.getSessions().finishSpill();
      metrics.markSpills.increment();
      poller.requestRun();
    }
  }

  /** The read of one range's spilled marks. */
  private final class Reload {
    private final Range range;
    private final long sizeBytes;
    private SessionMemory.@Nullable Reservation reservation;
    private boolean isGranted;
    private Refusal refusal = MARKS_SPILLED;

    Reload(Range range) {
      this.range = range;
      sizeBytes = range.getFlushedSessionBytes();
    }

    void reserveMemory() {
      requestedBytes += sizeBytes;
      runningReloadCount++;
      reservation = memory.reserve(sizeBytes, this::readCheckpoint);
    }

    private void readCheckpoint() {
      requestedBytes -= sizeBytes;
      isGranted = true;
      loop.observe(range.getStore().readCheckpoint(), this::restoreMarks, this::handleFailure);
    }

    private void restoreMarks(byte[] checkpoint) {
      RangeSessions sessions = range.getSessions();
      if (range.getState() == Range.State.OPEN && sessions.hasSpilledMarks()) {
        try {
          sessions.reloadMarks(checkpoint, clock.get());
        } catch (IOException e) {
          handleFailure(e);
          return;
        }
      }
      releaseMemory();
      finish();
    }

    private void handleFailure(IOException failure) {
      refusal =
          Refusal.retryLater(
              "the session marks of " + range + " cannot be read: " + failure.getMessage());
      releaseMemory();
      loop.schedule(RELOAD_RETRY_NANOS, this::finish);
    }

    private void finish() {
      reloads.remove(range);
      onReloaded.run();
    }

    void cancel() {
      if (reservation == null) {
        waitingReloads.remove(this);
      } else {
        requestedBytes -= sizeBytes;
      }
      releaseMemory();
      reloads.remove(range);
    }

    private void releaseMemory() {
      if (reservation != null) {
        reservation.close();
        runningReloadCount--;
      }
      poller.requestRun();
    }
  }
}
