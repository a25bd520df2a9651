package io.rowshard.testing.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.client.Append;
import io.rowshard.client.Condition;
import io.rowshard.client.Delete;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowMutations;
import io.rowshard.client.TableOptions;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.testing.history.Violation.Kind;
import io.rowshard.testing.simulation.Choices;
import io.rowshard.testing.simulation.workload.LinearizabilityChecker.Call;
import io.rowshard.testing.simulation.workload.LinearizabilityChecker.Transition;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Applies puts, increments, appends and deletes to the same few columns of a row, alone or as one
 * step, and some with timestamps, column ranges or conditions. Some values are larger than a block,
 * a page or a log segment, and some mutations have hundreds of columns.
 */
public final class MixedRowWorkload implements TableWorkload {
  private static final String TABLE = "mixed";
  private static final int ACTIVE_ROW_COUNT = 4;
  private static final int CALLS_PER_ROW = 50;
  private static final int MAX_UNDECIDED_WRITES = 5;
  private static final int MAX_COLUMN_COUNT = 500;
  private static final int MAX_VALUE_BYTES = 100 << 10;

  private static final class RowHistory {
    final byte[] key;

    /** By the order of their starts. Calls that had no effect and revealed nothing are absent. */
    final SortedMap<Integer, Call> calls = new TreeMap<>();

    int startedCount;
    int undecidedWriteCount;

    RowHistory(byte[] key) {
      this.key = key;
    }
  }

  private final WorkloadContext context;
  private final WideRowReader finalReader;
  private final Choices choices;
  private final int maxColumnCount;
  private final int maxValueBytes;
  private final List<RowHistory> activeRows = new ArrayList<>();
  private final List<RowHistory> unverifiedRows = new ArrayList<>();

  public MixedRowWorkload(WorkloadContext context, WideRowReader finalReader) {
    this.context = context;
    this.finalReader = finalReader;
    this.choices = context.choices();
    this.maxColumnCount = choices.chooseInt(20, MAX_COLUMN_COUNT);
    this.maxValueBytes = choices.chooseInt(MAX_COLUMN_COUNT, MAX_VALUE_BYTES);
  }

  @Override
  public CompletableFuture<?> createTable() {
    return context.createTable(TABLE, TableOptions.DEFAULT);
  }

  @Override
  public void issueWrite(ClientCore client) {
    RowHistory row = chooseRow();
    Mutation mutation = createMutation(row.key);
    int index = row.startedCount++;
    long startNanos = context.getNowNanos();
    String description = mutation + " column_count=" + mutation.getColumnCount();
    BiConsumer<String, Transition> recordOutcome =
        (outcome, transition) ->
            row.calls.put(
                index,
                new Call(
                    startNanos,
                    context.getNowNanos(),
                    client,
                    transition,
                    outcome + " " + description));
    row.calls.put(
        index,
        new Call(
            startNanos,
            WorkloadContext.NEVER,
            client,
            state -> state.applyMutation(mutation),
            description));
    row.undecidedWriteCount++;
    context.observeCall(
        client.tryWrite(mutation),
        result -> {
          row.undecidedWriteCount--;
          context.counts().increment("workload.mixed.saved");
          if (mutation.getCondition() != null) {
            context
                .counts()
                .increment("workload.mixed.condition." + (result.isApplied() ? "held" : "failed"));
          }
          recordOutcome.accept("saved", state -> state.applySavedMutation(mutation, result));
        },
        failure -> {
          if (!WorkloadContext.isNotApplied(failure)) {
            return;
          }
          row.undecidedWriteCount--;
          row.calls.remove(index);
          if (failure.getCode() == ErrorCode.INVALID_ARGUMENT) {
            context.counts().increment("workload.mixed.rejected");
            recordOutcome.accept(
                "rejected", state -> state.applyMutation(mutation) == null ? state : null);
          }
        });
  }

  @Override
  public void issueRead(ClientCore client) {
    RowHistory row = chooseRow();
    observeRead(row, WorkloadContext.readRow(client, TABLE, row.key));
  }

  @Override
  public boolean verifyTable(ClientCore client) {
    for (RowHistory row : List.copyOf(unverifiedRows)) {
      CompletableFuture<Row> read = finalReader.readRow(client, TABLE, row.key);
      if (!context.simulation().await(observeRead(row, read))) {
        return false;
      }
      List<Call> calls = List.copyOf(row.calls.values());
      context.checkPromise(
          LinearizabilityChecker.isLinearizable(calls),
          Kind.NOT_LINEARIZABLE,
          "no order explains the calls on a row of table %s: %s",
          TABLE,
          calls);
      unverifiedRows.remove(row);
    }
    return true;
  }

  @CanIgnoreReturnValue
  private CompletableFuture<Boolean> observeRead(RowHistory row, CompletableFuture<Row> read) {
    int index = row.startedCount++;
    long startNanos = context.getNowNanos();
    return context.observeCall(
        read.thenApply(RowModel::copyOf),
        seen ->
            row.calls.put(
                index,
                new Call(
                    startNanos,
                    context.getNowNanos(),
                    null,
                    state -> state.equals(seen) ? state : null,
                    "get column_count=" + seen.cells().size())),
        failure -> {});
  }

  /** Replaces the rows whose histories would otherwise become too costly to check. */
  private RowHistory chooseRow() {
    activeRows.removeIf(
        row ->
            row.startedCount == CALLS_PER_ROW || row.undecidedWriteCount == MAX_UNDECIDED_WRITES);
    while (activeRows.size() < ACTIVE_ROW_COUNT) {
      RowHistory row = new RowHistory(context.chooseRowKey());
      activeRows.add(row);
      unverifiedRows.add(row);
    }
    return choices.chooseElement(activeRows);
  }

  private Mutation createMutation(byte[] key) {
    Mutation mutation = createStep(key);
    if (choices.isChosen(0.15)) {
      RowMutations row =
          new RowMutations(TABLE, key).add(mutation).add(createStep(key)).add(createStep(key));
      mutation = choices.isChosen(0.5) ? row.returnCells() : row;
    }
    return choices.isChosen(0.2) ? mutation.condition(chooseCondition()) : mutation;
  }

  private Condition chooseCondition() {
    String column = String.valueOf(choices.chooseCount(0, 2));
    byte[] value = choices.isChosen(0.5) ? new byte[0] : chooseValue(2);
    return choices.chooseElement(
        List.of(
            Condition.isAbsent(column),
            Condition.isPresent(column),
            Condition.isAbsentOrEmpty(column),
            Condition.isEqual(column, value),
            Condition.isNotEqual(column, value),
            Condition.isLess(column, value),
            Condition.isLessOrEqual(column, value),
            Condition.isGreater(column, value),
            Condition.isGreaterOrEqual(column, value)));
  }

  /** Returns one of a few timestamps below {@link RowModel#SERVER_MILLIS}, so that ties occur. */
  private long chooseTimestamp() {
    return choices.chooseCount(0, 3);
  }

  private Delete createDelete(byte[] key, List<String> columns) {
    Delete delete = new Delete(TABLE, key);
    if (choices.isChosen(0.6)) {
      columns.forEach(delete::add);
    } else if (choices.isChosen(0.5)) {
      delete.addRange(
          columns.get(0).getBytes(UTF_8), (choices.isChosen(0.5) ? "3" : "").getBytes(UTF_8));
    }
    if (choices.isChosen(0.7)) {
      return delete;
    }
    return choices.isChosen(0.5)
        ? delete.maxTimestamp(chooseTimestamp())
        : delete.exactTimestamp(chooseTimestamp());
  }

  private Mutation createStep(byte[] key) {
    int firstColumn = choices.chooseCount(0, 2);
    int columnCount =
        choices.isChosen(0.03) ? choices.chooseCount(3, maxColumnCount) : choices.chooseCount(1, 2);
    List<String> columns =
        IntStream.range(firstColumn, firstColumn + columnCount).mapToObj(String::valueOf).toList();
    int maxBytes = choices.isChosen(0.05) ? maxValueBytes / columnCount : 16;
    return switch (choices.chooseCount(0, 4)) {
      case 0, 4 -> {
        Put put = new Put(TABLE, key);
        columns.forEach(column -> put.add(column, chooseValue(maxBytes)));
        yield choices.isChosen(0.6) ? put.timestamp(chooseTimestamp()) : put;
      }
      case 1 -> {
        Append append = new Append(TABLE, key);
        columns.forEach(column -> append.add(column, chooseValue(maxBytes)));
        yield append;
      }
      case 2 -> {
        Increment increment = new Increment(TABLE, key);
        columns.forEach(column -> increment.add(column, choices.random().nextInt()));
        yield increment;
      }
      default -> createDelete(key, columns);
    };
  }

  /** Half of the values are counters, so that increments both succeed and fail on them. */
  private byte[] chooseValue(int maxBytes) {
    if (choices.isChosen(0.5)) {
      return Longs.toByteArray(choices.random().nextInt());
    }
    byte[] value = new byte[choices.chooseCount(0, maxBytes)];
    choices.random().nextBytes(value);
    return value;
  }
}
