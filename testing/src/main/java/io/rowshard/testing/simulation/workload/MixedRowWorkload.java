package io.rowshard.testing.simulation.workload;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.rowshard.client.ErrorCode;
import io.rowshard.client.Mutation;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteResult;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.simulator.SimulatedMachine;
import io.rowshard.testing.history.MixedRowHistory;
import java.util.concurrent.CompletableFuture;

/** Runs a {@link MixedRowHistory}, and counts its kinds of outcome. */
public final class MixedRowWorkload implements TableWorkload {
  private static final String TABLE = "mixed";
  private static final int ACTIVE_ROW_COUNT = 4;

  private final WorkloadContext context;
  private final WideRowReader finalReader;
  private final MixedRowHistory history;

  public MixedRowWorkload(WorkloadContext context, WideRowReader finalReader) {
    this.context = context;
    this.finalReader = finalReader;
    this.history =
        new MixedRowHistory(
            TABLE,
            context.choices(),
            context::getNowNanos,
            () -> SimulatedMachine.START_EPOCH_MILLIS + NANOSECONDS.toMillis(context.getNowNanos()),
            ACTIVE_ROW_COUNT,
            context.recorder());
  }

  @Override
  public CompletableFuture<?> createTable() {
    return context.createTable(TABLE, TableOptions.DEFAULT);
  }

  @Override
  public void issueWrite(ClientCore client) {
    context.observeCall(
        history.issueWrite(client, /* isBlind= */ false, mutation -> writeRow(client, mutation)),
        result -> context.counts().increment("workload.mixed.saved"),
        failure -> {
          if (WorkloadContext.isNotApplied(failure)
              && failure.getCode() == ErrorCode.INVALID_ARGUMENT) {
            context.counts().increment("workload.mixed.rejected");
          }
        });
  }

  private CompletableFuture<WriteResult> writeRow(ClientCore client, Mutation mutation) {
    return client
        .tryWrite(mutation)
        .thenApply(
            result -> {
              if (mutation.getCondition() != null) {
                String outcome = result.isApplied() ? "held" : "failed";
                context.counts().increment("workload.mixed.condition." + outcome);
              }
              return result;
            });
  }

  @Override
  public void issueRead(ClientCore client) {
    context.observeCall(
        history.issueRead(key -> WorkloadContext.readRow(client, TABLE, key)),
        row -> {},
        failure -> {});
  }

  @Override
  public boolean verifyTable(ClientCore client) {
    for (byte[] key : history.listUnverifiedRowKeys()) {
      CompletableFuture<?> read =
          history.recordLastRead(key, rowKey -> finalReader.readRow(client, TABLE, rowKey));
      if (!context.simulation().await(context.observeCall(read, unused -> {}, failure -> {}))) {
        return false;
      }
      history.verifyRow(key);
    }
    return true;
  }
}
