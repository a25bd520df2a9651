package io.rowshard.testing.history;

import static io.rowshard.testing.history.ExpectedFailures.unwrapError;
import static io.rowshard.testing.history.LinearizabilityChecker.NEVER;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Range;
import com.google.common.primitives.Longs;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Mutation;
import io.rowshard.client.Row;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.testing.history.LinearizabilityChecker.Call;
import io.rowshard.testing.history.LinearizabilityChecker.Transition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Issues {@link MixedMutations} and gets on the rows of one table, and searches for an order that
 * explains each row's results. Thread-safe, if each writer issues its writes from one thread.
 */
public final class MixedRowHistory {
  /** The skew of correct clocks, plus the two round trips of at most 1 s that convey the time. */
  public static final Duration MAX_TIMESTAMP_ERROR = Duration.ofMillis(2_500);

  private static final int CALLS_PER_ROW = 50;
  private static final int MAX_UNDECIDED_WRITES = 5;

  private static final class RowCalls {
    final byte[] key;
    final long creationNanos;

    /** By the order of their starts. Calls that had no effect and revealed nothing are absent. */
    final SortedMap<Integer, Call> calls = new TreeMap<>();

    int startedCount;
    int undecidedWriteCount;

    RowCalls(byte[] key, long creationNanos) {
      this.key = key;
      this.creationNanos = creationNanos;
    }
  }

  private record StartedCall(RowCalls row, int index, long startNanos) {}

  private final String table;
  private final Choices choices;
  private final MixedMutations mutations;
  private final LongSupplier clock;
  private final LongSupplier wallClock;
  private final int activeRowCount;
  private final HistoryRecorder recorder;
  private final List<RowCalls> activeRows = new ArrayList<>();
  private final Map<Long, RowCalls> unverifiedRows = new LinkedHashMap<>();

  /**
   * {@code clock} returns monotonic nanoseconds, and {@code wallClock} the correct time in epoch
   * milliseconds. {@code recorder} receives the violations.
   */
  public MixedRowHistory(
      String table,
      Choices choices,
      LongSupplier clock,
      LongSupplier wallClock,
      int activeRowCount,
      HistoryRecorder recorder) {
    this.table = table;
    this.choices = choices;
    this.mutations = new MixedMutations(table, choices);
    this.clock = clock;
    this.wallClock = wallClock;
    this.activeRowCount = activeRowCount;
    this.recorder = recorder;
  }

  /**
   * Passes a mutation to {@code write}, and completes once its outcome is recorded.
   *
   * @param writer identifies the client, whose writes must keep their order
   * @param isBlind restricts the mutation to a put or a delete without a condition
   */
  public CompletableFuture<WriteResult> issueWrite(
      Object writer, boolean isBlind, Function<Mutation, CompletableFuture<WriteResult>> write) {
    StartedCall call;
    Mutation mutation;
    synchronized (this) {
      RowCalls row = chooseRow();
      call = startCall(row);
      mutation =
          isBlind ? mutations.createBlindMutation(row.key) : mutations.createMutation(row.key);
      row.undecidedWriteCount++;
      recordCall(
          call, NEVER, writer, state -> state.applyMutation(mutation), describeMutation(mutation));
    }
    return write
        .apply(mutation)
        .whenComplete(
            (result, wrapper) -> {
              if (wrapper == null) {
                recordSavedWrite(call, writer, mutation, result);
              } else if (unwrapError(wrapper) instanceof WriteException refusal
                  && refusal.getStatus() == WriteStatus.NOT_APPLIED) {
                recordRefusedWrite(call, writer, mutation, refusal);
              } else {
                checkFailure(wrapper);
              }
            });
  }

  /** Passes a row key to {@code get}, and completes once the result is recorded. */
  public CompletableFuture<Row> issueRead(Function<byte[], CompletableFuture<Row>> get) {
    StartedCall call;
    synchronized (this) {
      call = startCall(chooseRow());
    }
    return recordRead(call, get);
  }

  public synchronized List<byte[]> listUnverifiedRowKeys() {
    return unverifiedRows.values().stream().map(row -> row.key).toList();
  }

  /** Reads the row a last time. If that succeeds, the caller continues with {@link #verifyRow}. */
  public CompletableFuture<?> recordLastRead(
      byte[] key, Function<byte[], CompletableFuture<Row>> get) {
    StartedCall call;
    synchronized (this) {
      call = startCall(requireNonNull(unverifiedRows.get(Longs.fromByteArray(key))));
    }
    return recordRead(call, get);
  }

  /** Checks the row's history. The search is long, so it must not run in a client's callback. */
  public synchronized void verifyRow(byte[] rowKey) {
    long key = Longs.fromByteArray(rowKey);
    List<Call> calls = List.copyOf(requireNonNull(unverifiedRows.get(key)).calls.values());
    if (!LinearizabilityChecker.isLinearizable(calls)) {
      recorder.recordViolation(
          new Violation(
              Violation.Kind.NOT_LINEARIZABLE,
              "no order explains the calls on row %016x of table %s: %s"
                  .formatted(key, table, calls)));
    }
    unverifiedRows.remove(key);
  }

  private CompletableFuture<Row> recordRead(
      StartedCall call, Function<byte[], CompletableFuture<Row>> get) {
    return get.apply(call.row.key)
        .whenComplete((row, failure) -> checkFailure(failure))
        .thenApply(
            row -> {
              checkTimestamps(row, call.row.creationNanos);
              RowModel seen = RowModel.copyOf(row);
              recordCall(
                  call,
                  clock.getAsLong(),
                  null,
                  state -> state.equals(seen) ? state : null,
                  "get column_count=" + seen.cells().size());
              return row;
            });
  }

  private synchronized void recordSavedWrite(
      StartedCall call, Object writer, Mutation mutation, WriteResult result) {
    call.row.undecidedWriteCount--;
    recordCall(
        call,
        clock.getAsLong(),
        writer,
        state -> state.applySavedMutation(mutation, result),
        "saved " + describeMutation(mutation));
  }

  private synchronized void recordRefusedWrite(
      StartedCall call, Object writer, Mutation mutation, WriteException refusal) {
    call.row.undecidedWriteCount--;
    call.row.calls.remove(call.index);
    if (refusal.getCode() == ErrorCode.INVALID_ARGUMENT) {
      recordCall(
          call,
          clock.getAsLong(),
          writer,
          state -> state.applyMutation(mutation) == null ? state : null,
          "rejected " + describeMutation(mutation));
    } else {
      checkFailure(refusal);
    }
  }

  private void checkFailure(@Nullable Throwable failure) {
    if (failure != null && !ExpectedFailures.isExpected(failure, /* mayBeClosed= */ true)) {
      recorder.recordViolation(
          new Violation(
              Violation.Kind.INVALID_OUTCOME,
              "a call on table %s failed with %s".formatted(table, failure)));
    }
  }

  /** Checks that each timestamp of a server lies between the first call on the row and now. */
  private void checkTimestamps(Row row, long creationNanos) {
    if (!recorder.wereClocksCorrectSince(creationNanos)) {
      return;
    }
    long nowMillis = wallClock.getAsLong();
    long ageMillis = NANOSECONDS.toMillis(clock.getAsLong() - creationNanos);
    long errorMillis = MAX_TIMESTAMP_ERROR.toMillis();
    Range<Long> expectedMillis =
        Range.closed(nowMillis - ageMillis - errorMillis, nowMillis + errorMillis);
    for (byte[] column : row.getColumns()) {
      long timestampMillis = row.getTimestamp(column);
      if (timestampMillis >= RowModel.SERVER_MILLIS && !expectedMillis.contains(timestampMillis)) {
        recorder.recordViolation(
            new Violation(
                Violation.Kind.WRONG_TIMESTAMP,
                "row %016x of table %s has timestamp_millis=%d, expected %s"
                    .formatted(
                        Longs.fromByteArray(row.getKey()),
                        table,
                        timestampMillis,
                        expectedMillis)));
        return;
      }
    }
  }

  private synchronized void recordCall(
      StartedCall call,
      long endNanos,
      @Nullable Object writer,
      Transition transition,
      String description) {
    call.row.calls.put(
        call.index, new Call(call.startNanos, endNanos, writer, transition, description));
  }

  private StartedCall startCall(RowCalls row) {
    return new StartedCall(row, row.startedCount++, clock.getAsLong());
  }

  private static String describeMutation(Mutation mutation) {
    return mutation + " column_count=" + mutation.getColumnCount();
  }

  /** Replaces the rows whose histories would otherwise become too costly to check. */
  private RowCalls chooseRow() {
    activeRows.removeIf(
        row ->
            row.startedCount == CALLS_PER_ROW || row.undecidedWriteCount == MAX_UNDECIDED_WRITES);
    while (activeRows.size() < activeRowCount) {
      long key = choices.random().nextLong();
      RowCalls row = new RowCalls(Longs.toByteArray(key), clock.getAsLong());
      activeRows.add(row);
      unverifiedRows.put(key, row);
    }
    return choices.chooseElement(activeRows);
  }
}
