package io.rowshard.testing.history;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Searches for an order of one row's calls that explains every result, and respects both real time
 * and each client's order of writes. This is Wing and Gong's search with Lowe's cache of visited
 * states. Its cost is exponential in the number of concurrent writes, which callers must limit.
 */
final class LinearizabilityChecker {
  static final int MAX_CALL_COUNT = Long.SIZE;
  static final long NEVER = Long.MAX_VALUE;

  /** A call together with its observed result. */
  interface Transition {
    /** Returns the next state, or null if the result is impossible in {@code state}. */
    @Nullable RowModel apply(RowModel state);
  }

  /**
   * A call on the row.
   *
   * @param endNanos {@link #NEVER} for a write that may take effect late or not at all
   * @param writer identifies the client of a write; null for a read
   */
  record Call(
      long startNanos,
      long endNanos,
      @Nullable Object writer,
      Transition transition,
      String description) {
    boolean isOptional() {
      return endNanos == NEVER;
    }

    @Override
    public String toString() {
      return "%n  %s to %s: %s"
          .formatted(
              Duration.ofNanos(startNanos),
              isOptional() ? "unknown" : Duration.ofNanos(endNanos),
              description);
    }
  }

  /** Bit i of {@code decidedCalls} is set once call i has been ordered or omitted. */
  private record SearchState(long decidedCalls, RowModel row) {}

  private final List<Call> calls;
  private final long[] predecessors;
  private final Set<SearchState> visitedStates = new HashSet<>();
  private long requiredCalls;

  private LinearizabilityChecker(List<Call> calls) {
    checkArgument(
        calls.size() <= MAX_CALL_COUNT, "call_count=%s exceeds %s", calls.size(), MAX_CALL_COUNT);
    this.calls = calls;
    predecessors = new long[calls.size()];
    for (int index = 0; index < calls.size(); index++) {
      Call call = calls.get(index);
      requiredCalls |= call.isOptional() ? 0 : 1L << index;
      for (int earlierIndex = 0; earlierIndex < index; earlierIndex++) {
        Call earlier = calls.get(earlierIndex);
        if (earlier.endNanos < call.startNanos
            || (call.writer != null && call.writer.equals(earlier.writer))) {
          predecessors[index] |= 1L << earlierIndex;
        }
      }
    }
  }

  /** {@code calls} are in the order of their starts, and the row is initially empty. */
  static boolean isLinearizable(List<Call> calls) {
    return new LinearizabilityChecker(calls).canComplete(0, RowModel.EMPTY);
  }

  private boolean canComplete(long decidedCalls, RowModel row) {
    long remainingCalls = requiredCalls & ~decidedCalls;
    if (remainingCalls == 0) {
      return true;
    }
    if (!visitedStates.add(new SearchState(decidedCalls, row))) {
      return false;
    }
    for (int index = 0; index < calls.size(); index++) {
      boolean isEligible =
          (decidedCalls & (1L << index)) == 0 && (predecessors[index] & remainingCalls) == 0;
      RowModel next = isEligible ? calls.get(index).transition.apply(row) : null;
      if (next != null) {
        // Optional predecessors that have not taken effect by now never can.
        boolean isComplete = canComplete(decidedCalls | (1L << index) | predecessors[index], next);
        // A read changes nothing, so no order is lost by taking it as soon as it matches.
        if (isComplete || calls.get(index).writer == null) {
          return isComplete;
        }
      }
    }
    return false;
  }
}
