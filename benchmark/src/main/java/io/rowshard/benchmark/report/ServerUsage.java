package io.rowshard.benchmark.report;

import io.rowshard.benchmark.backend.NodeCounters;
import java.util.List;
import java.util.SortedMap;

/**
 * Server-side measurements, taken by the run's first process.
 *
 * @param nodes the work of each node during the measured phase
 * @param drainCpuMillis CPU of all nodes from the end of that phase to the start of the final flush
 * @param busiestLocationShares for each watch, the largest fraction of the window's location
 *     requests that one node served
 */
public record ServerUsage(
    SortedMap<String, NodeCounters> nodes,
    int restartCount,
    long drainCpuMillis,
    long flushCpuMillis,
    long flushMillis,
    List<Long> cpuMillisBySecond,
    List<Double> busiestLocationShares) {}
