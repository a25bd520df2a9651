package io.rowshard.benchmark.report;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * Outcomes of the writes that were scheduled in one second for one group of ranges. Mergeable, and
 * not thread-safe.
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public final class WriteStatistics {
  private long errorCount;
  private long longestStallMicros;
  private LatencyHistogram latency = LatencyHistogram.createCompact();

  public void recordSaved(long latencyNanos, long stallNanos) {
    latency.recordNanos(latencyNanos);
    longestStallMicros = Math.max(longestStallMicros, stallNanos / 1_000);
  }

  public void recordError(long stallNanos) {
    errorCount++;
    longestStallMicros = Math.max(longestStallMicros, stallNanos / 1_000);
  }

  public void add(WriteStatistics other) {
    errorCount += other.errorCount;
    longestStallMicros = Math.max(longestStallMicros, other.longestStallMicros);
    latency.add(other.latency);
  }

  public long getErrorCount() {
    return errorCount;
  }

  public double getLongestStallMillis() {
    return longestStallMicros / 1e3;
  }

  /** Returns the latencies of saved writes beyond the linger. */
  public LatencyHistogram getLatency() {
    return latency;
  }
}
