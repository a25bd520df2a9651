package io.rowshard.hbase;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.rowshard.client.Condition;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import io.rowshard.hbase.ConditionalWrite.ColumnCheck;
import io.rowshard.hbase.ConditionalWrite.FilterCheck;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.client.Scan;
import org.jspecify.annotations.Nullable;

/** Starts the actions of one call of a blocking or asynchronous table. */
final class ActionBatch {
  private final RowshardClient client;
  private final TableCall call;
  private final String table;
  private final boolean isBlocking;
  private final Map<ReadPlan.Selection, GetGroup> getGroups = new HashMap<>();

  private ActionBatch(RowshardClient client, TableCall call, boolean isBlocking) {
    this.isBlocking = isBlocking;
    this.client = client;
    this.call = call;
    table = call.getTableName().getNameAsString();
  }

  /**
   * Returns a future for each action. An unsupported or illegal action throws before any has
   * started. Blocks while the schema is loaded, and while the client's buffer is full.
   */
  static List<CompletableFuture<Outcome>> startActions(
      List<? extends Row> actions, RowshardClient client, TableCall call) {
    ActionBatch batch = new ActionBatch(client, call, /* isBlocking= */ false);
    var prepared = actions.stream().map(batch::prepareOrFail).toList();
    return prepared.stream().map(call::startAction).toList();
  }

  /** Executes one action. A get waits on this thread, which saves a handoff and a timer. */
  static Outcome executeAction(Row action, RowshardClient client, TableCall call)
      throws IOException {
    ActionBatch batch = new ActionBatch(client, call, /* isBlocking= */ true);
    return call.awaitAction(call.startAction(batch.prepareOrFail(action)));
  }

  private Supplier<CompletableFuture<Outcome>> prepareOrFail(Row action) {
    try {
      return prepareAction(action);
    } catch (IOException e) {
      return () -> failedFuture(e);
    }
  }

  /** Validates {@code action}, and returns a function that sends it. */
  private Supplier<CompletableFuture<Outcome>> prepareAction(Row action) throws IOException {
    if (action instanceof Get get) {
      return prepareGet(get);
    }
    if (Outcome.isUnconditional(action)) {
      Write write = prepareWrite(action);
      return () -> startWrite(write, null);
    }
    if (action instanceof ConditionalWrite conditional) {
      return prepareConditionalWrite(conditional);
    }
    if (action instanceof CheckAndMutate conditional) {
      return prepareConditionalWrite(ConditionalWrite.from(conditional));
    }
    throw Unsupported.create(action.getClass().getSimpleName());
  }

  private Supplier<CompletableFuture<Outcome>> prepareGet(Get get) throws IOException {
    Unsupported.rejectQueryMetrics(get);
    Unsupported.rejectIf(get.getReplicaId() > 0, "region replicas");
    boolean isExistenceCheck = get.isCheckExistenceOnly();
    var plan = new ReadPlan(new Scan(get), isExistenceCheck, call.checkAccess(get.familySet()));
    GetGroup group = getGroups.computeIfAbsent(plan.getSelection(), GetGroup::new);
    int index = group.rowKeys.size();
    group.rowKeys.add(get.getRow());
    return () ->
        group.readRows().thenCompose(rows -> evaluateGet(plan, rows.get(index), isExistenceCheck));
  }

  private static CompletableFuture<Outcome> evaluateGet(
      ReadPlan plan, Optional<io.rowshard.client.Row> row, boolean isExistenceCheck) {
    try {
      List<Cell> cells = row.isPresent() ? plan.evaluateRow(row.get()) : List.of();
      return completedFuture(
          new Outcome(
              true,
              isExistenceCheck
                  ? Result.create(List.of(), !cells.isEmpty())
                  : Result.create(cells)));
    } catch (IOException e) {
      return failedFuture(e);
    }
  }

  private Write prepareWrite(Row action) throws IOException {
    List<Mutation> mutations =
        action instanceof RowMutations row ? row.getMutations() : List.of((Mutation) action);
    return new Write(mutations, Mutations.convert(mutations, /* needsResult= */ true, call));
  }

  private Supplier<CompletableFuture<Outcome>> prepareConditionalWrite(ConditionalWrite conditional)
      throws IOException {
    Write write = prepareWrite(conditional.action());
    if (conditional.check() instanceof ColumnCheck check) {
      call.checkAccess(List.of(check.family()));
      Condition condition = check.toCondition();
      return () -> startWrite(write, condition);
    }
    var filter = new FilterCondition(((FilterCheck) conditional.check()).filter(), call);
    return () -> startWriteIfAccepted(write, filter);
  }

  private CompletableFuture<Outcome> startWrite(Write write, @Nullable Condition condition) {
    return client
        .write(condition == null ? write.converted() : write.converted().condition(condition))
        .thenApply(
            result ->
                result.isApplied()
                    ? new Outcome(true, Mutations.toResult(write.mutations(), result))
                    : Outcome.NOT_APPLIED);
  }

  /** Starts over, within the call's timeout, if the filter's column changes after the read. */
  private CompletableFuture<Outcome> startWriteIfAccepted(Write write, FilterCondition filter) {
    return client
        .getAsync(table, write.converted().getRowKey())
        .thenCompose(
            row -> {
              Optional<Condition> condition;
              try {
                condition = filter.evaluateRow(row);
              } catch (IOException e) {
                return failedFuture(e);
              }
              if (condition.isEmpty()) {
                return completedFuture(Outcome.NOT_APPLIED);
              }
              return call.startAction(() -> startWrite(write, condition.get()))
                  .thenCompose(
                      outcome ->
                          outcome.isApplied()
                              ? completedFuture(outcome)
                              : startWriteIfAccepted(write, filter));
            });
  }

  private record Write(List<Mutation> mutations, io.rowshard.client.Mutation converted) {}

  /** The gets of one selection. The first to start reads the rows of all. */
  private final class GetGroup {
    private final ReadOptions options;
    private final List<byte[]> rowKeys = new ArrayList<>();
    private @Nullable CompletableFuture<List<Optional<io.rowshard.client.Row>>> rows;

    GetGroup(ReadPlan.Selection selection) {
      options = selection.toOptions();
    }

    CompletableFuture<List<Optional<io.rowshard.client.Row>>> readRows() {
      if (rows == null) {
        rows =
            rowKeys.size() == 1
                ? readRow(rowKeys.get(0)).thenApply(List::of)
                : client.getAllAsync(table, rowKeys, options);
      }
      return rows;
    }

    private CompletableFuture<Optional<io.rowshard.client.Row>> readRow(byte[] rowKey) {
      if (!isBlocking || !call.coversClientTimeout()) {
        return client.getAsync(table, rowKey, options);
      }
      try {
        return completedFuture(client.get(table, rowKey, options));
      } catch (RowshardException e) {
        return failedFuture(e);
      }
    }
  }
}
