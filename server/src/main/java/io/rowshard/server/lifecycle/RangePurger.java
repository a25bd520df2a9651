package io.rowshard.server.lifecycle;

import io.rowshard.server.range.Range;
import io.rowshard.server.session.RangeSessions;
import io.rowshard.server.session.SessionId;
import io.rowshard.server.write.Flusher;
import io.rowshard.server.write.MarkSpiller;
import io.rowshard.storage.RangeStore.PurgeState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Purges each open range whose table has a later purge version than its manifest. Only the result
 * is stored, so the next owner repeats an interrupted purge.
 */
final class RangePurger {
  private enum Step {
    /** Retries may need the outcomes that the range retained at the start. */
    AWAITING_OUTCOMES,
    FLUSHING,
    MERGING
  }

  private final Supplier<RangeSessions.Now> clock;
  private final Flusher flusher;
  private final MarkSpiller spiller;
  private final MetadataCommitter committer;
  private final Map<Range, Purge> purges = new LinkedHashMap<>();

  RangePurger(
      Supplier<RangeSessions.Now> clock,
      Flusher flusher,
      MarkSpiller spiller,
      MetadataCommitter committer) {
    this.clock = clock;
    this.flusher = flusher;
    this.spiller = spiller;
    this.committer = committer;
  }

  /** Starts and continues the purges of {@code openRanges}, and forgets all others. */
  void advancePurges(List<Range> openRanges) {
    for (Range range : openRanges) {
      if (range.getPurgedVersion() < range.getTable().getPurgeVersion()) {
        purges.computeIfAbsent(range, Purge::new);
      }
    }
    purges
        .values()
        .removeIf(purge -> purge.range.getState() != Range.State.OPEN || purge.tryFinish());
  }

  /** Returns whether a purge is running, other than one whose merge fails. */
  boolean isPurging() {
    return purges.keySet().stream()
        .anyMatch(range -> range.getStore().getPurgeState() != PurgeState.FAILING);
  }

  private final class Purge {
    private final Range range;
    private final long version;
    private final Map<SessionId, Long> lastOutcomes;
    private Step step = Step.AWAITING_OUTCOMES;

    Purge(Range range) {
      this.range = range;
      version = range.getTable().getPurgeVersion();
      lastOutcomes = range.getSessions().listLastOutcomes();
    }

    boolean tryFinish() {
      if (step == Step.AWAITING_OUTCOMES) {
        range.getSessions().purgeOutcomes(lastOutcomes, clock.get());
        if (lastOutcomes.isEmpty() && spiller.requireMarks(range) == null) {
          step = Step.FLUSHING;
          flusher.flushCheckpoint(range, this::startMerge);
        }
      }
      if (step != Step.MERGING || range.getStore().getPurgeState() != PurgeState.COMPLETE) {
        return false;
      }
      range.setPurgedVersion(version);
      committer.commitRange(range, false);
      return true;
    }

    private void startMerge() {
      step = Step.MERGING;
      range.getStore().startPurge();
    }
  }
}
