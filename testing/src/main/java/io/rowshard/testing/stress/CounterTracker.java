package io.rowshard.testing.stress;

import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.testing.process.Waits;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/** Records the outcomes of increments by 1 to numbered counters, and verifies them. Thread-safe. */
final class CounterTracker {
  private final StressRun run;
  private final AtomicIntegerArray savedCounts;
  private final AtomicIntegerArray unknownCounts;
  private final AtomicLongArray resultSums;
  private final AtomicLong issuedCount = new AtomicLong();
  private final AtomicLong savedCount = new AtomicLong();
  private final AtomicLong failedCount = new AtomicLong();

  CounterTracker(StressRun run, int counterCount) {
    this.run = run;
    savedCounts = new AtomicIntegerArray(counterCount);
    unknownCounts = new AtomicIntegerArray(counterCount);
    resultSums = new AtomicLongArray(counterCount);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // An exception makes addFigures time out.
  void trackIncrement(int counterIndex, String column, CompletableFuture<WriteResult> write) {
    issuedCount.incrementAndGet();
    write.whenComplete(
        (result, failure) -> {
          if (failure == null) {
            savedCounts.incrementAndGet(counterIndex);
            resultSums.addAndGet(counterIndex, result.getLong(column));
            savedCount.incrementAndGet();
            return;
          }
          if (((WriteException) failure).getStatus() == WriteStatus.UNKNOWN) {
            unknownCounts.incrementAndGet(counterIndex);
          }
          if (failedCount.incrementAndGet() == 1) {
            System.out.println("first failure: " + failure.getMessage());
          }
        });
  }

  /** Waits for all outcomes, and adds their counts to the run's figures. */
  void addFigures(String namePrefix) {
    waitForOutcomes();
    run.addFigure(namePrefix + "saved", savedCount.get());
    run.addFigure(namePrefix + "failed", failedCount.get());
  }

  void waitForOutcomes() {
    Waits.waitUntil(
        "every increment has an outcome",
        () -> savedCount.get() + failedCount.get() == issuedCount.get());
  }

  /** Checks a counter's final value, and that its increments returned the values in between. */
  void verifyCounter(int counterIndex, long initialValue, long finalValue) {
    long saved = savedCounts.get(counterIndex);
    long unknown = unknownCounts.get(counterIndex);
    long applied = finalValue - initialValue;
    long expectedResultSum = saved * initialValue + saved * (saved + 1) / 2;
    if (applied < saved
        || applied > saved + unknown
        || (applied == saved && resultSums.get(counterIndex) != expectedResultSum)) {
      run.reportWrongAnswer(
          "counter %d went from %d to %d with saved=%d unknown=%d result_sum=%d",
          counterIndex, initialValue, finalValue, saved, unknown, resultSums.get(counterIndex));
    }
  }
}
