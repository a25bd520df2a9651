package io.rowshard.storage.compaction;

import io.rowshard.storage.entry.Cutoffs;
import java.util.List;

/**
 * Everything about a range on which its compaction depends.
 *
 * @param runs oldest first
 * @param timeToLiveMillis 0 for none
 * @param runBudget the mean number of runs per range for which the coordinators have memory
 */
public record RangeSummary(
    long rangeId,
    List<SortedRun> runs,
    boolean hasUnflushedWrites,
    Cutoffs cutoffs,
    long timeToLiveMillis,
    int runBudget) {}
