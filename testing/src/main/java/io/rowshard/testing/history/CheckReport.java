package io.rowshard.testing.history;

import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/** The violations in a history, and counts that show how much the history exercised. */
public record CheckReport(List<Violation> violations, Statistics statistics) {
  private static final int MAX_PRINTED_VIOLATIONS = 5;

  /**
   * Counts of operations by outcome.
   *
   * @param unknownWriteCount writes that failed as {@code UNKNOWN} or whose client crashed
   * @param resolvedWriteCount the {@code UNKNOWN} writes that {@code resolve} decided
   * @param replayedWriteCount writes that repeated an idempotency key
   * @param unverifiedWriteCount saved writes that no later read of their row could have found
   *     missing
   */
  public record Statistics(
      long savedWriteCount,
      long notAppliedWriteCount,
      long unknownWriteCount,
      long resolvedWriteCount,
      long replayedWriteCount,
      long unverifiedWriteCount,
      long getCount,
      long scanCount,
      long failedReadCount,
      Duration maxWriteLatency) {}

  public CheckReport {
    violations = List.copyOf(violations);
  }

  public boolean isValid() {
    return violations.isEmpty();
  }

  /** Throws a {@link ViolationError} that describes the first violations, if there are any. */
  public void assertValid() {
    if (!isValid()) {
      throw new ViolationError(violations.stream().map(Violation::kind).toList(), toString());
    }
  }

  @Override
  public String toString() {
    return "violation_count=%d %s".formatted(violations.size(), statistics)
        + violations.stream()
            .limit(MAX_PRINTED_VIOLATIONS)
            .map(violation -> "\n" + violation)
            .collect(Collectors.joining());
  }
}
