package io.rowshard.benchmark.verify;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.benchmark.backend.BackendClient;
import io.rowshard.benchmark.workload.RowContents;
import io.rowshard.benchmark.workload.RowKeys;
import io.rowshard.benchmark.workload.Workload;
import io.rowshard.benchmark.workload.WriteKind;
import io.rowshard.benchmark.workload.Writes;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;

/** Checks the answers that one process receives during the load. Thread-safe. */
public final class AnswerChecker {
  /** Allows for the difference between the clocks of servers and the rounding of timestamps. */
  private static final long EXPIRY_MARGIN_NANOS = SECONDS.toNanos(2);

  private final Workload workload;
  private final Findings findings;
  private final Writes writes;
  private final RowContents contents;
  private final AtomicLongArray highestCounterValues;

  public AnswerChecker(Workload workload, Findings findings) {
    this.workload = workload;
    this.findings = findings;
    writes = new Writes(workload);
    contents = new RowContents(workload);
    highestCounterValues = new AtomicLongArray(workload.traffic().counterCount());
  }

  /** Returns the highest value seen so far; no operation that starts later may see a lower one. */
  public long getCounterFloor(long counter) {
    return highestCounterValues.get((int) counter);
  }

  public void checkCounterValue(long counter, long value, long minimum) {
    findings.readCount.increment();
    highestCounterValues.accumulateAndGet((int) counter, value, Math::max);
    if (value < minimum) {
      findings.reportWrong(
          "counter=" + counter + " returned value=" + value + "; expected at least " + minimum);
    }
  }

  public void checkCounterRow(long counter, Optional<BackendClient.StoredRow> row, long minimum) {
    checkCounterValue(counter, row.map(CounterCheck::decodeValue).orElse(0L), minimum);
  }

  /** Checks a get of a saved put. Returns false if the row is absent and may have expired. */
  public boolean checkSavedPut(CompletedPut put, Optional<BackendClient.StoredRow> row) {
    if (row.isEmpty() && mayHaveExpired(put)) {
      return false;
    }
    findings.readCount.increment();
    if (row.isEmpty()) {
      findings.reportWrong("a read did not find saved put " + Writes.formatWriteId(put.writeId()));
    } else {
      checkCells(put.writeId(), row.get());
    }
    return true;
  }

  /** Checks a scan that starts at the key of a saved put. */
  public void checkScan(CompletedPut firstPut, List<BackendClient.StoredRow> rows) {
    byte[] startKey = writes.getKey(WriteKind.PUT, firstPut.writeId());
    checkSavedPut(
        firstPut,
        rows.stream().limit(1).filter(row -> Arrays.equals(row.getKey(), startKey)).findFirst());
    ScanOrderCheck order = new ScanOrderCheck(startKey, findings);
    for (BackendClient.StoredRow row : rows) {
      order.checkNext(row.getKey());
      if (RowKeys.belongsToRun(row.getKey(), workload.runId())) {
        checkCells(RowKeys.getRowId(row.getKey()), row);
      }
    }
  }

  public boolean mayHaveExpired(CompletedPut put) {
    long timeToLiveNanos = SECONDS.toNanos(workload.tables().timeToLiveSeconds());
    return timeToLiveNanos > 0
        && System.nanoTime() - put.scheduledNanos() > timeToLiveNanos - EXPIRY_MARGIN_NANOS;
  }

  void checkCells(long writeId, BackendClient.StoredRow row) {
    if (!contents.matchesPut(row, writeId)) {
      findings.reportWrong(
          "a read of put " + Writes.formatWriteId(writeId) + " returned different cells");
    }
  }
}
