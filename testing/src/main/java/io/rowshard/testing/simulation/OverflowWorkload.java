package io.rowshard.testing.simulation;

import static io.rowshard.testing.history.ViolationError.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Row;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.testing.history.Violation.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Moves one counter up and down at the edge of overflow. Whether an increment is rejected thus
 * depends on when it is evaluated, and a retry must repeat the first answer. Each increment also
 * counts its own applications in a column of its own.
 */
final class OverflowWorkload {
  static final String TABLE = "overflow";

  private static final byte[] ROW_KEY = {1};
  private static final String COUNTER = "counter";

  private static final class Write {
    final long delta;
    WriteStatus status = WriteStatus.UNKNOWN;

    Write(long delta) {
      this.delta = delta;
    }
  }

  private final Choices choices;
  private final Counts counts;
  private final List<Write> writes = new ArrayList<>();

  OverflowWorkload(Choices choices, Counts counts) {
    this.choices = choices;
    this.counts = counts;
  }

  /** Adds or subtracts 2^62, of which the counter can hold from -2 to 1. */
  @SuppressWarnings("FutureReturnValueIgnored") // A write that has no outcome stays UNKNOWN.
  void issueIncrement(ClientCore client) {
    Write write = new Write((choices.isChosen(0.6) ? 1L : -1L) << 62);
    Increment increment =
        new Increment(TABLE, ROW_KEY).add(COUNTER, write.delta).add(getColumn(writes.size()), 1);
    writes.add(write);
    client
        .tryWrite(increment)
        .thenApply(saved -> WriteStatus.SAVED)
        .exceptionallyCompose(
            wrapper -> {
              WriteException failure = (WriteException) requireNonNull(wrapper.getCause());
              if (failure.getCode() == ErrorCode.INVALID_ARGUMENT) {
                counts.increment("history.writes.overflowed");
              }
              return client.resolve(failure);
            })
        .thenAccept(status -> write.status = status);
  }

  /**
   * Reads the row and verifies it. The future holds false if the read must be repeated: it failed,
   * or a write was saved during it and so may rightly be missing.
   */
  CompletableFuture<Boolean> verifyRow(ClientCore client) {
    Set<Write> savedBeforeRead = getSavedWrites();
    return client
        .get(TABLE, ROW_KEY)
        .handle(
            (row, failure) -> {
              if (failure == null) {
                verifyCells(
                    row.orElseGet(() -> new Row(ROW_KEY, new byte[0][], new byte[0][])),
                    savedBeforeRead);
              }
              return failure == null && getSavedWrites().equals(savedBeforeRead);
            });
  }

  private Set<Write> getSavedWrites() {
    return writes.stream()
        .filter(write -> write.status == WriteStatus.SAVED)
        .collect(Collectors.toSet());
  }

  private void verifyCells(Row row, Set<Write> savedBeforeRead) {
    long unitCount = 0;
    for (int index = 0; index < writes.size(); index++) {
      Write write = writes.get(index);
      long appliedCount = getLong(row, getColumn(index));
      checkInvariant(
          (appliedCount == 0 && !savedBeforeRead.contains(write))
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
    checkInvariant(
        unitCount >= -2 && unitCount <= 1,
        Kind.WRONG_RESULT,
        "table %s overflowed to %s * 2^62",
        TABLE,
        unitCount);
    long expectedValue = unitCount << 62;
    long value = getLong(row, COUNTER);
    checkInvariant(
        value == expectedValue,
        Kind.WRONG_RESULT,
        "table %s has %s, expected %s",
        TABLE,
        value,
        expectedValue);
  }

  private static long getLong(Row row, String column) {
    return row.getValue(column) == null ? 0 : row.getLong(column);
  }

  private static String getColumn(int writeIndex) {
    return "write" + writeIndex;
  }
}
