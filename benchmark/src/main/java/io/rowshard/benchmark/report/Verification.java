package io.rowshard.benchmark.report;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The result of verification. Mergeable.
 *
 * @param readCount gets, scans and increment results that were checked during the load
 * @param unknownCount writes whose outcome stayed unknown, so that either effect was accepted
 * @param incompleteCount checks that could not be made
 * @param messages the first few wrong answers and incomplete checks
 */
public record Verification(
    long putCount,
    long counterCount,
    long appendCount,
    long readCount,
    long unknownCount,
    long wrongCount,
    long incompleteCount,
    List<String> messages) {
  public static final int MAX_MESSAGE_COUNT = 20;

  public Verification plus(Verification other) {
    return new Verification(
        putCount + other.putCount,
        counterCount + other.counterCount,
        appendCount + other.appendCount,
        readCount + other.readCount,
        unknownCount + other.unknownCount,
        wrongCount + other.wrongCount,
        incompleteCount + other.incompleteCount,
        Stream.concat(messages.stream(), other.messages.stream())
            .sorted(Comparator.reverseOrder())
            .limit(MAX_MESSAGE_COUNT)
            .toList());
  }
}
