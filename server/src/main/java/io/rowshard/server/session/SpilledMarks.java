package io.rowshard.server.session;

import io.rowshard.server.session.SessionTable.Field;

/**
 * The expiry times of the high-water marks that are only in a range's checkpoint.
 *
 * @param deadlineMillis their latest deadline
 * @param monotonicDeadlineMillis their latest monotonic deadline
 * @param monotonicOffsetMillis the most that a mark's monotonic deadline exceeds its deadline
 * @param memoryBytes the most that their reload adds to the table, including a free slot
 */
record SpilledMarks(
    long deadlineMillis,
    long monotonicDeadlineMillis,
    long monotonicOffsetMillis,
    long memoryBytes) {
  /** Summarizes {@code table}, which is not empty. */
  static SpilledMarks summarizeTable(SessionTable table) {
    long maxDeadlineMillis = Long.MIN_VALUE;
    long maxMonotonicMillis = Long.MIN_VALUE;
    long maxOffsetMillis = Long.MIN_VALUE;
    for (int slot = 0; slot < table.getSlotCount(); slot++) {
      if (table.isUsed(slot)) {
        long deadlineMillis = table.get(slot, Field.DEADLINE_MILLIS);
        long monotonicMillis = table.get(slot, Field.MONOTONIC_DEADLINE_MILLIS);
        maxDeadlineMillis = Math.max(maxDeadlineMillis, deadlineMillis);
        maxMonotonicMillis = Math.max(maxMonotonicMillis, monotonicMillis);
        maxOffsetMillis = Math.max(maxOffsetMillis, monotonicMillis - deadlineMillis);
      }
    }
    long memoryBytes =
        SessionTable.computeMemoryBytes(table.getSessionCount() + 1)
            - SessionTable.computeMemoryBytes(0);
    return new SpilledMarks(maxDeadlineMillis, maxMonotonicMillis, maxOffsetMillis, memoryBytes);
  }

  /** Returns whether both clocks have passed the deadline of every mark. */
  boolean haveExpired(RangeSessions.Now now) {
    return now.clusterMillis() > deadlineMillis && now.monotonicMillis() > monotonicDeadlineMillis;
  }
}
