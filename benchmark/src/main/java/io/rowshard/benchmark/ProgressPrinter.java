package io.rowshard.benchmark;

import io.rowshard.benchmark.load.ProgressListener;
import io.rowshard.benchmark.report.LatencyHistogram;
import io.rowshard.benchmark.report.WriteStatistics;
import io.rowshard.benchmark.workload.Phases;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Prints one line for each second, summed over the local processes. Thread-safe. */
final class ProgressPrinter implements ProgressListener {
  private final PrintWriter output;
  private final Phases phases;
  private final int processCount;
  private final Map<Integer, List<WriteStatistics>> pendingSeconds = new HashMap<>();
  private final Set<String> recentStatuses = new HashSet<>();

  ProgressPrinter(PrintWriter output, Phases phases, int processCount) {
    this.output = output;
    this.phases = phases;
    this.processCount = processCount;
  }

  @Override
  public synchronized void onStatus(String message) {
    if (recentStatuses.add(message)) {
      output.println(message);
      output.flush();
    }
  }

  @Override
  public synchronized void onSecond(int second, WriteStatistics writes) {
    List<WriteStatistics> parts =
        pendingSeconds.computeIfAbsent(second, unused -> new ArrayList<>());
    parts.add(writes);
    if (parts.size() < processCount) {
      return;
    }
    pendingSeconds.remove(second);
    recentStatuses.clear();
    WriteStatistics sum = new WriteStatistics();
    parts.forEach(sum::add);
    LatencyHistogram latency = sum.getLatency();
    output.printf(
        Locale.ROOT,
        "%4d s %-7s %,10d rows/s   beyond linger: p50 %,7.1f  p99 %,7.1f  max %,7.1f ms   %,d errors%n",
        second + 1,
        phases.getPhaseName(second),
        latency.getCount(),
        latency.getPercentileMillis(50),
        latency.getPercentileMillis(99),
        latency.getPercentileMillis(100),
        sum.getErrorCount());
    output.flush();
  }
}
