package io.rowshard.benchmark.verify;

import io.rowshard.benchmark.report.Verification;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Collects the results of checks. Thread-safe. */
public final class Findings {
  final LongAdder putCount = new LongAdder();
  final LongAdder counterCount = new LongAdder();
  final LongAdder appendCount = new LongAdder();
  final LongAdder readCount = new LongAdder();
  final LongAdder unknownCount = new LongAdder();
  private long wrongCount;
  private long incompleteCount;
  private final List<String> messages = new ArrayList<>();

  /** Records an answer that breaks a guarantee. */
  public synchronized void reportWrong(String message) {
    if (wrongCount++ < Verification.MAX_MESSAGE_COUNT) {
      messages.add("WRONG: " + message);
    }
  }

  /** Records a check that could not be made. */
  public synchronized void reportIncomplete(String message) {
    if (incompleteCount++ < Verification.MAX_MESSAGE_COUNT) {
      messages.add("INCOMPLETE: " + message);
    }
  }

  public synchronized Verification toVerification() {
    return new Verification(
        putCount.sum(),
        counterCount.sum(),
        appendCount.sum(),
        readCount.sum(),
        unknownCount.sum(),
        wrongCount,
        incompleteCount,
        List.copyOf(messages));
  }
}
