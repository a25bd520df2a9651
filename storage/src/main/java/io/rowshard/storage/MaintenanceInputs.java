package io.rowshard.storage;

import com.google.common.collect.ImmutableList;
import io.rowshard.storage.run.Run;

/**
 * What the periodic maintenance of a range depends on. Maintenance takes time for each run, so it
 * is skipped while these equal the inputs of one that found no work.
 *
 * @param period advances several times within the shortest delay of the compaction policy
 */
record MaintenanceInputs(
    ImmutableList<Run> runs,
    long healthVersion,
    boolean isClusterFull,
    int runBudget,
    long timeToLiveMillis,
    long period) {
  private static final int PERIODS_PER_POLICY_DELAY = 8;

  static MaintenanceInputs read(RangeState state, int runBudget) {
    StorageConfig config = state.engine.config();
    long timeToLiveMillis = state.clock.getTimeToLiveMillis();
    long delayMillis =
        timeToLiveMillis == 0
            ? config.idleMillis()
            : Math.min(config.idleMillis(), timeToLiveMillis / config.maxWindowCount());
    return new MaintenanceInputs(
        state.getRuns(),
        state.runContext.files().getHealthVersion(),
        state.runContext.files().isClusterFull(),
        runBudget,
        timeToLiveMillis,
        state.clock.readMillis() / Math.max(1, delayMillis / PERIODS_PER_POLICY_DELAY));
  }
}
