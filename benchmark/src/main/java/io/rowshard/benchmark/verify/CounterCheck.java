package io.rowshard.benchmark.verify;

import com.google.common.primitives.Longs;
import io.rowshard.benchmark.backend.BackendClient;
import io.rowshard.benchmark.backend.Outcome;
import io.rowshard.benchmark.workload.Workload;
import io.rowshard.benchmark.workload.Writes;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;

/** Each counter equals the sum of its saved deltas, plus at most those of unknown outcome. */
final class CounterCheck implements TableCheck {
  private final Writes writes;
  private final Findings findings;
  private final AtomicLongArray storedValues;
  private final AtomicLongArray savedSums;
  private final Map<Integer, Long> unknownSums = new ConcurrentHashMap<>();

  CounterCheck(Workload workload, Findings findings) {
    this.findings = findings;
    writes = new Writes(workload);
    storedValues = new AtomicLongArray(workload.traffic().counterCount());
    savedSums = new AtomicLongArray(workload.traffic().counterCount());
  }

  /** Returns the value of a counter row, or -1, which no counter can have, if it is malformed. */
  static long decodeValue(BackendClient.StoredRow row) {
    byte[] value = row.getValue(Writes.COUNTER_COLUMN);
    return value != null && value.length == Long.BYTES ? Longs.fromByteArray(value) : -1;
  }

  @Override
  public boolean isValidRowId(long counter) {
    return counter >= 0 && counter < storedValues.length();
  }

  @Override
  public void visitRow(long counter, BackendClient.StoredRow row) {
    storedValues.set((int) counter, decodeValue(row));
  }

  @Override
  public void visitWrite(long counter, long writeId, Outcome outcome) {
    if (outcome == Outcome.SAVED) {
      savedSums.addAndGet((int) counter, writes.getDelta(writeId));
    } else {
      unknownSums.merge((int) counter, writes.getDelta(writeId), Long::sum);
    }
  }

  @Override
  public void finish() {
    for (int counter = 0; counter < storedValues.length(); counter++) {
      long stored = storedValues.get(counter);
      long minimum = savedSums.get(counter);
      long maximum = minimum + unknownSums.getOrDefault(counter, 0L);
      if (maximum > 0) {
        findings.counterCount.increment();
      }
      if (stored < minimum || stored > maximum) {
        String expected = minimum == maximum ? Long.toString(minimum) : minimum + " to " + maximum;
        findings.reportWrong(
            "counter=" + counter + " has value=" + stored + "; expected " + expected);
      }
    }
  }
}
