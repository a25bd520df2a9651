package io.rowshard.hbase;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.rowshard.client.Condition;
import io.rowshard.client.ReadOptions;
import io.rowshard.client.RowKeys;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.RowshardException;
import io.rowshard.client.WriteResult;
import io.rowshard.hbase.ConditionalWrite.ColumnCheck;
import io.rowshard.hbase.ConditionalWrite.FilterCheck;
import io.rowshard.protocol.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Starts the actions of one call of a blocking or asynchronous table. As in HBase, a get sees none
 * of the call's writes.
 */
final class ActionBatch {
  /**
   * Identifies the gets that share a read.
   *
   * @param writtenRow their row if the call also writes it, so that its writes wait for no other
   */
  private record GroupKey(ReadPlan.Selection selection, @Nullable Bytes writtenRow) {}

  private final ClientSession session;
  private final RowshardClient client;
  private final TableCall call;
  private final String table;
  private final boolean isBlocking;
  private final Map<GroupKey, GetGroup> getGroups = new HashMap<>();
  private final Set<Bytes> writtenRows = new HashSet<>();
  private final SetMultimap<Bytes, GetGroup> getGroupsByWrittenRow = HashMultimap.create();

  private ActionBatch(ClientSession session, TableCall call, boolean isBlocking) {
    this.isBlocking = isBlocking;
    this.session = session;
    this.call = call;
    client = session.client();
    table = call.getTableName().getNameAsString();
  }

  /**
   * Returns a future for each action. An unsupported or illegal action throws before any has
   * started, unless only its row shows that. Blocks while the schema is loaded, and while the
   * client's buffer or the {@link ActionBacklog} is full.
   */
  static List<CompletableFuture<Outcome>> startActions(
      List<? extends Row> actions, ClientSession session, TableCall call) {
    ActionBatch batch = new ActionBatch(session, call, /* isBlocking= */ false);
    if (actions.stream().anyMatch(Get.class::isInstance)) {
      actions.stream()
          .filter(action -> !(action instanceof Get))
          .forEach(write -> batch.writtenRows.add(new Bytes(write.getRow())));
    }
    var prepared = actions.stream().map(batch::prepareOrFail).toList();
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>(prepared.size());
    for (Supplier<CompletableFuture<Outcome>> action : prepared) {
      session.backlog().awaitCapacity(batch.table, call.getRemainingNanos());
      outcomes.add(call.startAction(action));
    }
    return outcomes;
  }

  /** Executes one action. A get waits on this thread, which saves a handoff and a timer. */
  static Outcome executeAction(Row action, ClientSession session, TableCall call)
      throws IOException {
    ActionBatch batch = new ActionBatch(session, call, /* isBlocking= */ true);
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
      if (action instanceof Mutation mutation
          && JanusGraphWrites.isGraphTable(
              call.checkAccess(Mutations.listFamilies(List.of(mutation))))) {
        return action instanceof Delete delete
            ? prepareGraphDelete(delete)
            : prepareGraphWrite(write);
      }
      return () -> startWrite(write);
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
    if (get.getRow().length > Limits.MAX_ROW_KEY_BYTES) {
      // No such row exists, and the client would refuse the read of its whole group.
      return () -> evaluateGet(plan, Optional.empty(), isExistenceCheck);
    }
    Bytes rowKey = new Bytes(get.getRow().clone());
    Bytes writtenRow = writtenRows.contains(rowKey) ? rowKey : null;
    GetGroup group =
        getGroups.computeIfAbsent(
            new GroupKey(plan.getSelection(), writtenRow), key -> new GetGroup(key.selection()));
    if (writtenRow != null) {
      getGroupsByWrittenRow.put(writtenRow, group);
    }
    int index = group.rowKeys.size();
    group.rowKeys.add(rowKey.get());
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

  private Supplier<CompletableFuture<Outcome>> prepareGraphDelete(Delete delete)
      throws IOException {
    Optional<Row> remainder = JanusGraphWrites.removeOversizedCells(delete);
    return remainder.isPresent()
        ? prepareGraphWrite(prepareWrite(remainder.get()))
        : () -> completedFuture(new Outcome(true, Result.create(List.of())));
  }

  private Supplier<CompletableFuture<Outcome>> prepareGraphWrite(Write write) {
    JanusGraphWrites.checkLimits(write.converted());
    List<Write> parts =
        JanusGraphWrites.splitMutation(write.converted()).stream()
            .map(part -> new Write(part, write.resultColumns()))
            .toList();
    return parts.size() == 1
        ? () -> startWrite(parts.get(0))
        : () -> sequenceWrite(write, RowSequencer.Mode.RETRYING, () -> sendParts(parts, 0));
  }

  private static List<Mutation> listMutations(Row action) {
    return action instanceof RowMutations row ? row.getMutations() : List.of((Mutation) action);
  }

  private Write prepareWrite(Row action) throws IOException {
    List<Mutation> mutations = listMutations(action);
    return new Write(
        Mutations.convert(mutations, /* needsResult= */ true, call),
        Mutations.listResultColumns(mutations));
  }

  private Supplier<CompletableFuture<Outcome>> prepareConditionalWrite(ConditionalWrite conditional)
      throws IOException {
    Write write = prepareWrite(conditional.action());
    // Servers also fence the condition's column, so one schema must permit it and the write.
    List<byte[]> families = Mutations.listFamilies(listMutations(conditional.action()));
    if (conditional.check() instanceof ColumnCheck check) {
      families.add(check.family());
      if (check.qualifier() == null || check.qualifier().length == 0) {
        call.checkEmptyQualifier(check.family());
      }
      write.converted().setTableVersion(call.findPermittingSchema(families).tableVersion());
      write.converted().condition(check.toCondition());
      return () -> startWrite(write);
    }
    var versioned = call.findPermittingSchema(families, /* accessesAllFamilies= */ true);
    write.converted().setTableVersion(versioned.tableVersion());
    var filter =
        new FilterCondition(((FilterCheck) conditional.check()).filter(), versioned.schema());
    return () ->
        sequenceWrite(write, RowSequencer.Mode.READING, () -> startWriteIfAccepted(write, filter));
  }

  private CompletableFuture<Outcome> startWrite(Write write) {
    var expiring = new ExpiringWrite(write.converted(), call.estimateMaxCutoffMillis());
    return sequenceWrite(write, expiring.getMode(), () -> sendWrite(write, expiring));
  }

  /** Sends the parts from {@code index} on, each after the previous one is saved. */
  private CompletableFuture<Outcome> sendParts(List<Write> parts, int index) {
    Write part = parts.get(index);
    CompletableFuture<Outcome> outcome =
        sendWrite(part, new ExpiringWrite(part.converted(), call.estimateMaxCutoffMillis()));
    if (index > 0) {
      outcome =
          outcome.exceptionallyCompose(
              failure ->
                  failedFuture(
                      new DoNotRetryIOException(
                          "row=%s of table=%s is only partly written, because part %d of %d failed: %s"
                              .formatted(
                                  RowKeys.abbreviate(part.converted().getRowKey()),
                                  table,
                                  index + 1,
                                  parts.size(),
                                  failure.getMessage()),
                          failure)));
    }
    // The client blocks while its buffer is full, which must not delay its other callbacks.
    return index + 1 == parts.size()
        ? outcome
        : outcome.thenComposeAsync(unused -> sendParts(parts, index + 1), AsyncCalls.EXECUTOR);
  }

  /** Only the first write of a row waits for its gets, because the others follow that write. */
  private CompletableFuture<Outcome> sequenceWrite(
      Write write, RowSequencer.Mode mode, Supplier<CompletableFuture<Outcome>> sender) {
    CompletableFuture<?>[] gets =
        getGroupsByWrittenRow.removeAll(new Bytes(write.converted().getRowKey())).stream()
            .map(GetGroup::readRows)
            .toArray(CompletableFuture<?>[]::new);
    return session
        .sequencer()
        .startWrite(write.converted(), mode, CompletableFuture.allOf(gets), sender);
  }

  private CompletableFuture<Outcome> sendWrite(Write write, ExpiringWrite expiring) {
    return expiring
        .sendMutation(call::startWrite)
        .thenApply(
            result ->
                result
                    .map(write::toOutcome)
                    .orElseGet(() -> new Outcome(true, Result.create(List.of()))));
  }

  /** Starts over, within the call's timeout, if the filter's column changes after the read. */
  private CompletableFuture<Outcome> startWriteIfAccepted(Write write, FilterCondition filter) {
    return startRead(() -> client.getAsync(table, write.converted().getRowKey()))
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
              var conditional = write.converted().condition(condition.get());
              return sendWrite(
                      write, new ExpiringWrite(conditional, /* maxCutoffMillis= */ Long.MAX_VALUE))
                  .thenCompose(
                      outcome ->
                          outcome.isApplied()
                              ? completedFuture(outcome)
                              : startWriteIfAccepted(write, filter));
            });
  }

  private <T> CompletableFuture<T> startRead(Supplier<CompletableFuture<T>> read) {
    return session.readLimiter().startRead(table, () -> call.startAction(read));
  }

  @SuppressWarnings("ArrayRecordComponent") // Writes are not compared.
  private record Write(io.rowshard.client.Mutation converted, byte[][] resultColumns) {
    Outcome toOutcome(WriteResult result) {
      return result.isApplied()
          ? new Outcome(true, Mutations.toResult(converted.getRowKey(), resultColumns, result))
          : Outcome.NOT_APPLIED;
    }
  }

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
                : startRead(() -> client.getAllAsync(table, rowKeys, options));
      }
      return rows;
    }

    private CompletableFuture<Optional<io.rowshard.client.Row>> readRow(byte[] rowKey) {
      if (!isBlocking || !call.coversClientTimeout()) {
        return startRead(() -> client.getAsync(table, rowKey, options));
      }
      try {
        return completedFuture(client.get(table, rowKey, options));
      } catch (RowshardException e) {
        return failedFuture(e);
      }
    }
  }
}
