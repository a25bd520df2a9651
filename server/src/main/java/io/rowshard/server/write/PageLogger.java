package io.rowshard.server.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.SlicedExecutor;
import io.rowshard.server.range.Range;
import io.rowshard.server.session.RangeSessions;
import io.rowshard.server.session.SessionId;
import io.rowshard.storage.StandbySink;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies and logs the pages of a standby's ranges, under the limits of other writes. Its records
 * belong to a session of its own, so that a replay treats them like a client's.
 */
public final class PageLogger {
  /** Nobody waits for these records, so they may share a group with many others. */
  private static final long GROUP_DELAY_NANOS = MILLISECONDS.toNanos(20);

  private static final long BACKLOG_POLL_NANOS = MILLISECONDS.toNanos(2);

  /**
   * A page waits for its range's flush, because its state cannot be applied with a later page. It
   * aborts after this time without progress, because the pages of other ranges wait behind it.
   */
  private static final long REFUSAL_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** Clients with smaller backlogs go first. */
  private static final long DEMAND_BYTES = 1 << 20;

  private static final long ALL_ROWS = -1;

  private final EventLoop loop;
  private final Supplier<RangeSessions.Now> clock;
  private final GroupCommitter groups;
  private final Flusher flusher;
  private final WriteAdmission admission;
  private final SlicedExecutor steps;
  private @Nullable SessionId session;
  private long lastSequence;

  public PageLogger(
      EventLoop loop,
      Supplier<RangeSessions.Now> clock,
      GroupCommitter groups,
      Flusher flusher,
      WriteAdmission admission) {
    this.loop = loop;
    this.clock = clock;
    this.groups = groups;
    this.flusher = flusher;
    this.admission = admission;
    steps = new SlicedExecutor(loop);
  }

  /** Returns why {@code range} takes no page now, or null. */
  public @Nullable String findRefusal(Range range) {
    Refusal refusal = admission.findPageRefusal(range);
    return refusal == null ? null : refusal.reason();
  }

  /**
   * Applies {@code page} until it ends, {@code range} keeps refusing it or {@code isCurrent} turns
   * false. The future fails if the page is malformed or a run is unreadable.
   */
  public CompletableFuture<Void> logPage(
      Range range, StandbySink.Page page, BooleanSupplier isCurrent) {
    CompletableFuture<Void> finished = new CompletableFuture<>();
    steps.execute(new Application(range, page, isCurrent, finished)::runStep);
    return finished.whenComplete((unused, failure) -> page.close());
  }

  private final class Application {
    private final Range range;
    private final StandbySink.Page page;
    private final BooleanSupplier isCurrent;
    private final CompletableFuture<Void> finished;
    private long refusalDeadlineNanos = Long.MAX_VALUE;

    Application(
        Range range,
        StandbySink.Page page,
        BooleanSupplier isCurrent,
        CompletableFuture<Void> finished) {
      this.range = range;
      this.page = page;
      this.isCurrent = isCurrent;
      this.finished = finished;
    }

    void runStep() {
      long nowNanos = loop.getMonotonicNanos();
      if (!isCurrent.getAsBoolean()
          || range.getState() != Range.State.OPEN
          || nowNanos > refusalDeadlineNanos) {
        finished.complete(null);
      } else if (findRefusal(range) != null) {
        refusalDeadlineNanos = Math.min(refusalDeadlineNanos, nowNanos + REFUSAL_TIMEOUT_NANOS);
        loop.schedule(BACKLOG_POLL_NANOS, this::runStep);
      } else if (!groups.admits(DEMAND_BYTES, 0) || flusher.isServerBehind(0)) {
        loop.schedule(BACKLOG_POLL_NANOS, this::runStep);
      } else {
        refusalDeadlineNanos = Long.MAX_VALUE;
        try {
          switch (logRecord(range, page)) {
            case HAS_MORE -> steps.execute(this::runStep);
            case NEEDS_LOAD ->
                loop.observe(
                    page.startLoad(),
                    loaded -> steps.execute(this::runStep),
                    finished::completeExceptionally);
            case FINISHED -> finished.complete(null);
          }
        } catch (IOException e) {
          finished.completeExceptionally(e);
        }
      }
    }
  }

  private StandbySink.Page.Status logRecord(Range range, StandbySink.Page page) throws IOException {
    if (session == null) {
      session = new SessionId(loop.getRandom().nextLong(), loop.getRandom().nextLong());
    }
    RangeSessions.Now now = clock.get();
    long startLogBytes = groups.getLogBytes();
    long sequence = ++lastSequence;
    ByteBuf group = groups.getGroup();
    int offset =
        MutationRecord.begin(group, range, session, sequence, now.clusterMillis(), sequence);
    int redoOffset = group.writerIndex();
    StandbySink.Page.Status status;
    try {
      status = page.applyNext(group);
    } catch (IOException e) {
      group.writerIndex(offset);
      throw e;
    }
    if (group.writerIndex() == redoOffset) {
      group.writerIndex(offset);
      return status;
    }
    MutationRecord.end(group, offset, null);
    range.getSessions().advanceSession(session, sequence, now.clusterMillis(), now);
    flusher.addRecord(range, group.writerIndex() - offset, ALL_ROWS);
    groups.finishRecord();
    groups.chargeStep(DEMAND_BYTES, startLogBytes);
    groups.scheduleAppend(loop.getMonotonicNanos() + GROUP_DELAY_NANOS);
    return status;
  }
}
