package io.rowshard.testing.history;

import io.rowshard.client.WriteStatus;
import io.rowshard.testing.history.Violation.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Records writes that each have an effect of their own, and checks that a snapshot of them is a
 * consistent cut. Thread-safe.
 */
public final class CutChecker {
  private static final long NEVER = Long.MAX_VALUE;

  /** The times are positions in the order of the recorded events. */
  private static final class Write {
    final long issueTime;
    long saveTime = NEVER;
    boolean isNotApplied;

    Write(long issueTime) {
      this.issueTime = issueTime;
    }
  }

  private final List<Write> writes = new ArrayList<>();
  private long time;

  /** Returns a time after all events so far, and before all later ones. */
  public synchronized long readTime() {
    return ++time;
  }

  /** Returns the index of a write that is about to be issued. */
  public synchronized int recordIssue() {
    writes.add(new Write(readTime()));
    return writes.size() - 1;
  }

  public synchronized void recordOutcome(int index, WriteStatus status) {
    Write write = writes.get(index);
    write.saveTime = status == WriteStatus.SAVED ? readTime() : NEVER;
    write.isNotApplied = status == WriteStatus.NOT_APPLIED;
  }

  /**
   * Checks a snapshot with the writes {@code indexes}, whose creation lasted from {@code startTime}
   * to {@code endTime}.
   */
  public synchronized Optional<Violation> checkCut(BitSet indexes, long startTime, long endTime) {
    int lastIndex = indexes.length() - 1;
    long lastIssueTime = lastIndex < 0 ? 0 : writes.get(lastIndex).issueTime;
    if (lastIssueTime > endTime) {
      return createViolation(
          Kind.INCONSISTENT_CUT, "has write %d, issued after its creation".formatted(lastIndex));
    }
    for (int index = 0; index < writes.size(); index++) {
      Write write = writes.get(index);
      if (indexes.get(index)) {
        if (write.isNotApplied) {
          return createViolation(
              Kind.NOT_APPLIED_VISIBLE, "has write %d, which is NOT_APPLIED".formatted(index));
        }
      } else if (write.saveTime < startTime) {
        return createViolation(
            Kind.LOST_WRITE, "lacks write %d, saved before it began".formatted(index));
      } else if (write.saveTime < lastIssueTime) {
        return createViolation(
            Kind.INCONSISTENT_CUT,
            "lacks write %d, saved before its write %d was issued".formatted(index, lastIndex));
      }
    }
    return Optional.empty();
  }

  private static Optional<Violation> createViolation(Kind kind, String description) {
    return Optional.of(new Violation(kind, "a snapshot " + description));
  }
}
