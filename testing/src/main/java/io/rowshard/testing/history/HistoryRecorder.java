package io.rowshard.testing.history;

import com.google.common.collect.Range;
import io.rowshard.client.WriteStatus;
import io.rowshard.testing.history.ReadOperation.ReturnedRow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The record of every call that a set of {@link WorkloadClient}s made. Thread-safe.
 *
 * <p>A start is recorded before the call and an end after its completion, so a recorded interval
 * contains the real one and a delay in recording cannot cause a false linearizability violation.
 */
public final class HistoryRecorder {
  private final LongSupplier clock;
  private final long originNanos;
  private final List<WriteOperation> writes = new ArrayList<>();
  private final List<ReadOperation> reads = new ArrayList<>();
  private final List<Violation> violations = new ArrayList<>();
  private long nextTick;
  private int sessionCount;
  private long savedWriteCount;
  private boolean checksDeadlines = true;

  /** Creates an empty record. {@code clock} returns monotonic nanoseconds common to all clients. */
  public HistoryRecorder(LongSupplier clock) {
    this.clock = clock;
    this.originNanos = clock.getAsLong();
  }

  /** Checks everything recorded so far. A write that is still pending counts as a violation. */
  public synchronized CheckReport checkHistory() {
    return new HistoryChecker(writes, reads, violations, checksDeadlines).check();
  }

  /** Permits writes to take effect after their deadlines, which hold only if most clocks do. */
  public synchronized void permitLateWrites() {
    checksDeadlines = false;
  }

  /** Returns how many writes have succeeded so far. */
  public synchronized long getSavedWriteCount() {
    return savedWriteCount;
  }

  synchronized Session openSession(Duration outcomeTimeout) {
    return new Session(sessionCount++, outcomeTimeout.toNanos());
  }

  synchronized void recordCrash(Session session) {
    session.crashed = true;
  }

  /** Records a pause that starts now. It may delay outcomes, but extends no write's deadline. */
  synchronized void extendOutcomeTimeout(Session session, Duration extension) {
    long startNanos = getElapsedNanos();
    session.pauses.add(Range.closed(startNanos, startNanos + extension.toNanos()));
  }

  synchronized WriteOperation startWrite(Session session, RowWrite write) {
    WriteOperation operation = new WriteOperation(session, nextTick++, getElapsedNanos(), write);
    writes.add(operation);
    return operation;
  }

  synchronized void endWrite(
      WriteOperation operation, WriteStatus status, @Nullable RowState result) {
    if (operation.hasEnded()) {
      recordInvalidOutcome(operation, "received the second outcome " + status);
      return;
    }
    endOperation(operation);
    operation.status = status;
    operation.resolvedStatus = status;
    operation.result = result;
    if (status == WriteStatus.SAVED) {
      operation.savedTick = operation.endTick;
      savedWriteCount++;
    }
  }

  synchronized void recordResolve(WriteOperation operation, WriteStatus status) {
    if (status == WriteStatus.UNKNOWN || status == operation.resolvedStatus) {
      return;
    }
    if (operation.resolvedStatus != WriteStatus.UNKNOWN) {
      recordInvalidOutcome(operation, "was later resolved to " + status);
      return;
    }
    operation.resolvedStatus = status;
    if (status == WriteStatus.SAVED) {
      operation.savedTick = nextTick++;
    }
  }

  synchronized ReadOperation startRead(
      Session session, RowId firstRow, RowId lastRow, int rowLimit) {
    ReadOperation operation =
        new ReadOperation(session, nextTick++, getElapsedNanos(), firstRow, lastRow, rowLimit);
    reads.add(operation);
    return operation;
  }

  synchronized void endRead(ReadOperation operation, List<ReturnedRow> rows) {
    endOperation(operation);
    operation.rows = rows;
  }

  public synchronized void recordViolation(Violation violation) {
    violations.add(violation);
  }

  synchronized void recordInvalidOutcome(Operation operation, String problem) {
    recordViolation(new Violation(Violation.Kind.INVALID_OUTCOME, operation + " " + problem));
  }

  private void endOperation(Operation operation) {
    operation.endTick = nextTick++;
    operation.endNanos = getElapsedNanos();
  }

  private long getElapsedNanos() {
    return clock.getAsLong() - originNanos;
  }
}
