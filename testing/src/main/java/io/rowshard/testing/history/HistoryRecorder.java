package io.rowshard.testing.history;

import com.google.common.collect.Range;
import io.rowshard.client.WriteStatus;
import io.rowshard.testing.history.ReadOperation.ReturnedRow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The record of every call that a set of {@link WorkloadClient}s made. Thread-safe.
 *
 * <p>A start is recorded before the call and an end after its completion, so a recorded interval
 * contains the real one and a delay in recording cannot cause a false linearizability violation.
 */
public final class HistoryRecorder {
  /** A get, a scan page or a resolve that is late unless its client was paused. */
  private record SlowCall(Operation operation, long startNanos, long endNanos) {}

  private final LongSupplier clock;
  private final long originNanos;
  private final List<WriteOperation> writes = new ArrayList<>();
  private final List<ReadOperation> reads = new ArrayList<>();
  private final List<Violation> violations = new ArrayList<>();
  private final List<Session> sessions = new ArrayList<>();
  private final List<SlowCall> slowCalls = new ArrayList<>();
  private final ClockErrors clockErrors = new ClockErrors();
  private long nextTick;
  private long savedWriteCount;

  /** Creates an empty record. {@code clock} returns monotonic nanoseconds common to all clients. */
  public HistoryRecorder(LongSupplier clock) {
    this.clock = clock;
    this.originNanos = clock.getAsLong();
  }

  /** Checks everything recorded so far. A write that is still pending counts as a violation. */
  public synchronized CheckReport checkHistory() {
    List<Violation> allViolations = new ArrayList<>(violations);
    for (SlowCall call : slowCalls) {
      Session session = call.operation.session;
      long runningNanos = session.computeRunningNanos(call.startNanos, call.endNanos);
      if (runningNanos > session.outcomeTimeoutNanos) {
        allViolations.add(
            new Violation(
                Violation.Kind.LATE_OUTCOME,
                "a call for %s took %s, over outcome_timeout=%s"
                    .formatted(
                        call.operation,
                        Duration.ofNanos(runningNanos),
                        Duration.ofNanos(session.outcomeTimeoutNanos))));
      }
    }
    return new HistoryChecker(writes, reads, allViolations, clockErrors).check();
  }

  /**
   * Records that the cluster time, on which deadlines and timestamps depend, may be wrong from now
   * until {@link #recordCorrectClocks}.
   */
  public synchronized void recordWrongClocks() {
    clockErrors.startPeriod(getElapsedNanos());
  }

  /**
   * Records that all servers and clients have the correct cluster time again.
   *
   * @param maxLead the most that it may have been ahead, which deadlines and timestamps retain
   */
  public synchronized void recordCorrectClocks(Duration maxLead) {
    clockErrors.endPeriod(getElapsedNanos(), maxLead.toNanos());
  }

  /** Records that all clients were paused for the {@code duration} that ends now. */
  public synchronized void recordPastPause(Duration duration) {
    long endNanos = getElapsedNanos();
    sessions.forEach(
        session -> session.pauses.add(Range.closed(endNanos - duration.toNanos(), endNanos)));
  }

  /** Returns the writes and observations of each row so far. */
  synchronized NavigableMap<RowId, RowHistory> collectRows() {
    HistoryChecker checker = new HistoryChecker(writes, reads, List.of(), clockErrors);
    checker.distributeOperations();
    return checker.getRows();
  }

  /** Returns a tick that follows all events so far. */
  synchronized long takeTick() {
    return nextTick++;
  }

  /** Returns how many writes have succeeded so far. */
  public synchronized long getSavedWriteCount() {
    return savedWriteCount;
  }

  synchronized boolean wereClocksAlwaysCorrect() {
    return !clockErrors.mayAffectTimestampsSince(0);
  }

  /** {@code clockNanos} is a reading of this recorder's clock. */
  synchronized boolean wereClocksCorrectSince(long clockNanos) {
    return !clockErrors.mayAffectTimestampsSince(clockNanos - originNanos);
  }

  synchronized Session openSession(Duration deliveryTimeout, Duration schedulingMargin) {
    Session session =
        new Session(
            sessions.size(),
            deliveryTimeout.toNanos(),
            deliveryTimeout.plus(schedulingMargin).toNanos());
    sessions.add(session);
    return session;
  }

  synchronized void recordReturn(WriteOperation operation) {
    operation.returnNanos = getElapsedNanos();
  }

  /** Starts a get, a scan page or a resolve, which must end within its outcome timeout. */
  <T> CompletableFuture<T> timeCall(Operation operation, Supplier<CompletableFuture<T>> call) {
    long startNanos = getElapsedNanos();
    return call.get().whenComplete((result, failure) -> endCall(operation, startNanos));
  }

  private synchronized void endCall(Operation operation, long startNanos) {
    long endNanos = getElapsedNanos();
    if (endNanos - startNanos > operation.session.outcomeTimeoutNanos) {
      slowCalls.add(new SlowCall(operation, startNanos, endNanos));
    }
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

  long getElapsedNanos() {
    return clock.getAsLong() - originNanos;
  }
}
