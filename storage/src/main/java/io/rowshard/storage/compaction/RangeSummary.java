package io.rowshard.storage.compaction;

import java.util.List;

/**
 * Everything about a range on which its compaction depends.
 *
 * @param runs oldest first
 * @param rowCutoffMillis older rows are expired
 * @param keyCutoffMillis older idempotency keys are expired
 * @param timeToLiveMillis 0 for none
 * @param runBudget the mean number of runs per range for which the nodes have memory. At 0, all
 *     small runs are merged.
 */
public record RangeSummary(
    long rangeId,
    List<SortedRun> runs,
    boolean hasUnflushedWrites,
    long nowMillis,
    long rowCutoffMillis,
    long keyCutoffMillis,
    long timeToLiveMillis,
    int runBudget) {}
