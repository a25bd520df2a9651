package io.rowshard.client.internal.write;

import io.rowshard.client.FlushException;
import io.rowshard.client.Mutation;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.MetricCounters;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The failed writes that no flush has reported yet. Thread-safe. */
public final class FailureLog {
  private static final int MAX_LISTED_FAILURES = 1_000;

  /** A listed failure retains its mutation, so the list is bounded in bytes too. */
  private static final long MAX_LISTED_BYTES = 64 << 20;

  private final MetricCounters counters;
  private final List<WriteException> failures = new ArrayList<>();
  private long failureCount;
  private long listedBytes;

  public FailureLog(MetricCounters counters) {
    this.counters = counters;
  }

  public synchronized void add(WriteException failure) {
    boolean isUnknown = failure.getStatus() == WriteStatus.UNKNOWN;
    (isUnknown ? counters.unknownRowCount : counters.notAppliedRowCount).incrementAndGet();
    failureCount++;
    if (failures.size() < MAX_LISTED_FAILURES && listedBytes < MAX_LISTED_BYTES) {
      failures.add(failure);
      Mutation mutation = failure.getMutation();
      for (int i = 0; i < mutation.getColumnCount(); i++) {
        listedBytes += mutation.getValue(i).length;
      }
    }
  }

  /** Empties the log and returns its report, or null if nothing failed. */
  public synchronized @Nullable FlushException takeReport() {
    if (failureCount == 0) {
      return null;
    }
    FlushException report = new FlushException(failureCount, failures);
    failures.clear();
    failureCount = 0;
    listedBytes = 0;
    return report;
  }
}
