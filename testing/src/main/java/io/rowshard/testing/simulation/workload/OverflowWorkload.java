package io.rowshard.testing.simulation.workload;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Row;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.testing.history.Violation.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Moves one counter up and down at the edge of overflow. Whether an increment is rejected thus
 * depends on when it is evaluated, and a retry must repeat the first answer. Each increment also
 * counts its own applications in a column of its own.
 */
public final class OverflowWorkload implements TableWorkload {
  private static final String TABLE = "overflow";

  private static final byte[] ROW_KEY = {1};
  private static final String COUNTER = "counter";

  private static final class Write {
    final long delta;
    WriteStatus status = WriteStatus.UNKNOWN;
    long savedNanos = WorkloadContext.NEVER;

    Write(long delta) {
      this.delta = delta;
    }
  }

  private final WorkloadContext context;
  private final WideRowReader finalReader;
  private final List<Write> writes = new ArrayList<>();

  public OverflowWorkload(WorkloadContext context, WideRowReader finalReader) {
    this.context = context;
    this.finalReader = finalReader;
  }

  @Override
  public CompletableFuture<?> createTable() {
    return context.admin().createTable(TABLE, List.of());
  }

  /** Adds or subtracts 2^62, of which the counter can hold from -2 to 1. */
  @Override
  public void issueWrite(ClientCore client) {
    Write write = new Write((context.choices().isChosen(0.6) ? 1L : -1L) << 62);
    Increment increment =
        new Increment(TABLE, ROW_KEY).add(COUNTER, write.delta).add(getColumn(writes.size()), 1);
    writes.add(write);
    CompletableFuture<WriteStatus> outcome =
        client
            .tryWrite(increment)
            .thenApply(saved -> WriteStatus.SAVED)
            .exceptionallyCompose(
                wrapper -> {
                  WriteException failure = (WriteException) requireNonNull(wrapper.getCause());
                  if (failure.getCode() == ErrorCode.INVALID_ARGUMENT) {
                    context.counts().increment("history.writes.overflowed");
                  }
                  return client.resolve(failure);
                });
    context.observeCall(
        outcome,
        status -> {
          write.status = status;
          if (status == WriteStatus.SAVED) {
            write.savedNanos = context.getNowNanos();
          }
        },
        failure -> {});
  }

  @Override
  public void issueRead(ClientCore client) {
    observeRead(WorkloadContext.readRow(client, TABLE, ROW_KEY));
  }

  /** A write that is saved during the read may rightly be missing, so the read is then repeated. */
  @Override
  public boolean verifyTable(ClientCore client) {
    long startNanos = context.getNowNanos();
    return context.simulation().await(observeRead(finalReader.readRow(client, TABLE, ROW_KEY)))
        && writes.stream()
            .noneMatch(
                write -> write.status == WriteStatus.SAVED && write.savedNanos >= startNanos);
  }

  @CanIgnoreReturnValue
  private CompletableFuture<Boolean> observeRead(CompletableFuture<Row> read) {
    long startNanos = context.getNowNanos();
    return context.observeCall(read, row -> verifyCells(row, startNanos), failure -> {});
  }

  private void verifyCells(Row row, long readStartNanos) {
    long unitCount = 0;
    for (int index = 0; index < writes.size(); index++) {
      Write write = writes.get(index);
      long appliedCount = WorkloadContext.getCounter(row, getColumn(index));
      context.checkPromise(
          (appliedCount == 0 && write.savedNanos >= readStartNanos)
              || (appliedCount == 1 && write.status != WriteStatus.NOT_APPLIED),
          appliedCount == 0
              ? Kind.LOST_WRITE
              : appliedCount == 1 ? Kind.NOT_APPLIED_VISIBLE : Kind.DUPLICATE_EFFECT,
          "increment %s of table %s is %s, but was applied %s times",
          index,
          TABLE,
          write.status,
          appliedCount);
      unitCount += appliedCount * Long.signum(write.delta);
    }
    context.checkPromise(
        unitCount >= -2 && unitCount <= 1,
        Kind.WRONG_RESULT,
        "table %s overflowed to %s * 2^62",
        TABLE,
        unitCount);
    long expectedValue = unitCount << 62;
    long value = WorkloadContext.getCounter(row, COUNTER);
    context.checkPromise(
        value == expectedValue,
        Kind.WRONG_RESULT,
        "table %s has %s, expected %s",
        TABLE,
        value,
        expectedValue);
  }

  private static String getColumn(int writeIndex) {
    return "write" + writeIndex;
  }
}
