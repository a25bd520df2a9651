package io.rowshard.benchmark.report;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.rowshard.benchmark.workload.WriteKind;

/**
 * Outcomes of the writes that were scheduled in one second for one group of ranges, and its slowest
 * get. Mergeable, and not thread-safe.
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public final class WriteStatistics {
  private long errorCount;
  private long longestPutStallMicros;
  private long longestCounterStallMicros;
  private long longestGetMicros;
  private LatencyHistogram latency = LatencyHistogram.createCompact();

  public void recordSaved(WriteKind kind, long latencyNanos, long stallNanos) {
    latency.recordNanos(latencyNanos);
    recordStall(kind, stallNanos);
  }

  public void recordError(WriteKind kind, long stallNanos) {
    errorCount++;
    recordStall(kind, stallNanos);
  }

  public void recordGet(long latencyNanos) {
    longestGetMicros = Math.max(longestGetMicros, latencyNanos / 1_000);
  }

  private void recordStall(WriteKind kind, long stallNanos) {
    if (kind == WriteKind.PUT) {
      longestPutStallMicros = Math.max(longestPutStallMicros, stallNanos / 1_000);
    } else {
      longestCounterStallMicros = Math.max(longestCounterStallMicros, stallNanos / 1_000);
    }
  }

  public void add(WriteStatistics other) {
    errorCount += other.errorCount;
    longestPutStallMicros = Math.max(longestPutStallMicros, other.longestPutStallMicros);
    longestCounterStallMicros =
        Math.max(longestCounterStallMicros, other.longestCounterStallMicros);
    longestGetMicros = Math.max(longestGetMicros, other.longestGetMicros);
    latency.add(other.latency);
  }

  public long getErrorCount() {
    return errorCount;
  }

  public double getLongestStallMillis() {
    return Math.max(getLongestPutStallMillis(), getLongestCounterStallMillis());
  }

  public double getLongestPutStallMillis() {
    return longestPutStallMicros / 1e3;
  }

  /** Covers increments and appends. */
  public double getLongestCounterStallMillis() {
    return longestCounterStallMicros / 1e3;
  }

  public double getLongestGetMillis() {
    return longestGetMicros / 1e3;
  }

  /** Returns the latencies of saved writes beyond the linger. */
  public LatencyHistogram getLatency() {
    return latency;
  }
}
