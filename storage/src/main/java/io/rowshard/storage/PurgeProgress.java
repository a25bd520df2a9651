package io.rowshard.storage;

import com.google.common.collect.Iterables;
import io.rowshard.storage.run.Run;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tracks the runs of one range that predate its purge, through the merges that replace them. */
final class PurgeProgress {
  private final RangeState state;
  private final Runnable onPurged;

  /** A purge must merge the runs up to this one, which ends a sorted run. */
  private @Nullable Run lastUnpurgedRun;

  PurgeProgress(RangeState state, Runnable onPurged) {
    this.state = state;
    this.onPurged = onPurged;
  }

  void startPurge() {
    setUnpurgedRuns(state.getRuns());
  }

  boolean isPending() {
    return lastUnpurgedRun != null;
  }

  /**
   * Call this once outputs, which end before {@code outputEndIndex}, have replaced {@code inputs}.
   */
  void handleReplacement(List<Run> inputs, int outputEndIndex, boolean isPurge) {
    if (lastUnpurgedRun != null && inputs.contains(lastUnpurgedRun)) {
      setUnpurgedRuns(state.getRuns().subList(0, isPurge ? 0 : outputEndIndex));
    }
  }

  private void setUnpurgedRuns(List<Run> runs) {
    lastUnpurgedRun = Iterables.getLast(runs, null);
    if (runs.isEmpty()) {
      state.retainedMarkerMillis = 0;
      onPurged.run();
    }
  }

  List<Run> listUnpurgedRuns() {
    return state.getRuns().subList(0, state.getRuns().indexOf(lastUnpurgedRun) + 1);
  }
}
