package io.rowshard.testing.history;

import io.rowshard.client.WriteStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** All calls that issued one {@link RowWrite}: one, or several that share an idempotency key. */
final class LogicalWrite {
  /** How long after its delivery timeout a write may take effect, by invariant I8. */
  private static final long DEADLINE_SLACK_NANOS = Duration.ofSeconds(2).toNanos();

  final RowWrite write;

  /** The calls that may have taken effect, in the order of their starts. */
  final List<WriteOperation> candidates = new ArrayList<>(1);

  /** The write took effect after this tick, if at all. */
  long startTick = Operation.NEVER;

  /** The write took effect before this tick; {@link Operation#NEVER} if no call was saved. */
  long savedTick = Operation.NEVER;

  LogicalWrite(RowWrite write) {
    this.write = write;
  }

  void addCall(WriteOperation operation) {
    if (operation.resolvedStatus != WriteStatus.NOT_APPLIED) {
      candidates.add(operation);
      startTick = Math.min(startTick, operation.startTick);
      savedTick = Math.min(savedTick, operation.savedTick);
    }
  }

  int getIndex() {
    return write.index();
  }

  long getBit() {
    return 1L << write.index();
  }

  /** Returns the time after which no call can take effect. */
  long getDeadlineNanos(ClockErrors clockErrors) {
    long deadlineNanos = 0;
    for (WriteOperation call : candidates) {
      long endNanos = call.computeTimeoutEndNanos();
      deadlineNanos =
          Math.max(
              deadlineNanos, endNanos + clockErrors.getMaxLeadNanos(call.startNanos, endNanos));
    }
    return deadlineNanos + DEADLINE_SLACK_NANOS;
  }

  boolean isSaved() {
    return savedTick != Operation.NEVER;
  }

  boolean isDelete() {
    return write.type() == RowWrite.Type.DELETE;
  }

  /**
   * Returns whether the order of one client's calls requires this write to precede {@code later},
   * given that both took effect. A write with several candidate calls may have been applied by
   * another client's call, at any time.
   */
  boolean precedesInClientOrder(LogicalWrite later) {
    if (later.candidates.size() != 1) {
      return false;
    }
    WriteOperation laterCall = later.candidates.get(0);
    for (WriteOperation call : candidates) {
      boolean tookEffect = candidates.size() == 1 || call.resolvedStatus == WriteStatus.SAVED;
      if (tookEffect && call.session == laterCall.session && call.startTick < laterCall.startTick) {
        return true;
      }
    }
    return false;
  }

  @Override
  public String toString() {
    return "write " + write.index();
  }
}
