package io.rowshard.testing.simulation.workload;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.FormatMethod;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.Row;
import io.rowshard.client.RowshardException;
import io.rowshard.client.TableOptions;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import io.rowshard.client.internal.ClientCore;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.simulator.Simulation;
import io.rowshard.testing.history.Choices;
import io.rowshard.testing.history.HistoryRecorder;
import io.rowshard.testing.history.Violation;
import io.rowshard.testing.history.Violation.Kind;
import io.rowshard.testing.history.WorkloadConfig;
import io.rowshard.testing.simulation.Counts;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;

/** What all workloads share. */
public record WorkloadContext(
    Simulation simulation,
    Choices choices,
    Counts counts,
    AsyncAdmin admin,
    HistoryRecorder recorder) {
  /** The time of an event that has not happened. */
  static final long NEVER = Long.MAX_VALUE;

  long getNowNanos() {
    return simulation.getNowNanos();
  }

  byte[] chooseRowKey() {
    return Longs.toByteArray(choices.random().nextLong());
  }

  CompletableFuture<Void> createTable(String table, TableOptions options) {
    return admin.createTable(
        table, WorkloadConfig.createSplitKeys(choices.chooseCount(1, 4)), options);
  }

  @FormatMethod
  void checkPromise(boolean isKept, Kind kind, String format, Object... arguments) {
    if (!isKept) {
      String time = " at time=" + Duration.ofNanos(getNowNanos());
      recorder.recordViolation(new Violation(kind, format.formatted(arguments) + time));
    }
  }

  /**
   * Passes the outcome of {@code call} to a callback. Neither runs if the caller crashes first. An
   * undocumented failure, or an exception of a callback, fails the simulation.
   *
   * @return whether the call succeeded
   */
  @CanIgnoreReturnValue
  public <T> CompletableFuture<Boolean> observeCall(
      CompletableFuture<T> call,
      Consumer<? super T> onSuccess,
      Consumer<RowshardException> onFailure) {
    return call.handle(
            (result, wrapper) -> {
              Throwable failure =
                  wrapper instanceof CompletionException ? wrapper.getCause() : wrapper;
              if (failure == null) {
                onSuccess.accept(result);
              } else if (failure instanceof RowshardException known
                  && known.getCode() != ErrorCode.INTERNAL) {
                onFailure.accept(known);
              } else {
                throw new CompletionException(failure);
              }
              return failure == null;
            })
        .exceptionally(
            defect -> {
              simulation.fail("a call or its check threw " + defect, defect);
              return false;
            });
  }

  /**
   * Runs the simulation until one call for each row has ended, and returns whether all succeeded.
   */
  boolean callForEachRow(List<byte[]> rowKeys, Function<byte[], CompletableFuture<Boolean>> call) {
    return rowKeys.stream().map(call).toList().stream()
        .map(simulation::await)
        .reduce(true, Boolean::logicalAnd);
  }

  /** Reads a row. An absent one has no columns. */
  static CompletableFuture<Row> readRow(ClientCore client, String table, byte[] key) {
    return client
        .get(table, key)
        .thenApply(row -> row.orElseGet(() -> new Row(key, new byte[0][], new byte[0][])));
  }

  static long getCounter(Row row, String column) {
    return row.getValue(column) == null ? 0 : row.getLong(column);
  }

  static boolean isNotApplied(RowshardException failure) {
    return ((WriteException) failure).getStatus() == WriteStatus.NOT_APPLIED;
  }
}
