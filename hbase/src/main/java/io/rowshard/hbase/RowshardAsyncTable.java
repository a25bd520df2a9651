package io.rowshard.hbase;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.AsyncTable;
import org.apache.hadoop.hbase.client.AsyncTableRegionLocator;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.ScanResultConsumer;
import org.apache.hadoop.hbase.client.ScanResultConsumerBase;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.util.VersionInfo;

/**
 * An {@code AsyncTable}, called through {@link PartialImplementation}. A call blocks while the
 * table's schema is not cached, and while the client's buffer is full. Thread-safe.
 */
@SuppressWarnings("deprecation") // Programs still call the deprecated forms of checkAndMutate.
final class RowshardAsyncTable {
  private final TableContext context;
  private final Executor callbackExecutor;

  RowshardAsyncTable(TableContext context, Executor callbackExecutor) {
    this.context = context;
    this.callbackExecutor = callbackExecutor;
  }

  public TableName getName() {
    return context.name();
  }

  public Configuration getConfiguration() {
    return context.configuration();
  }

  public CompletableFuture<TableDescriptor> getDescriptor() {
    return startBlockingCall(context.startCall()::loadDescriptor);
  }

  public AsyncTableRegionLocator getRegionLocator() {
    return new RowshardAsyncRegionLocator(context.createRegionLocator());
  }

  public long getOperationTimeout(TimeUnit unit) {
    return unit.convert(context.timeoutMillis(), TimeUnit.MILLISECONDS);
  }

  public CompletableFuture<Result> get(Get get) {
    return startAction(get, Outcome::result);
  }

  public List<CompletableFuture<Object>> get(List<Get> gets) {
    return batch(gets);
  }

  public CompletableFuture<Void> put(Put put) {
    return startWrites(List.of(put)).get(0);
  }

  public List<CompletableFuture<Void>> put(List<Put> puts) {
    return startWrites(puts);
  }

  public CompletableFuture<Void> delete(Delete delete) {
    return startWrites(List.of(delete)).get(0);
  }

  public List<CompletableFuture<Void>> delete(List<Delete> deletes) {
    return startWrites(deletes);
  }

  public CompletableFuture<Result> append(Append append) {
    return startAction(append, Outcome::result);
  }

  public CompletableFuture<Result> increment(Increment increment) {
    return startAction(increment, Outcome::result);
  }

  /** Before HBase 2.4, callers expect a future of {@code Void}. */
  public CompletableFuture<?> mutateRow(RowMutations mutations) {
    return VersionInfo.compareVersion(VersionInfo.getVersion(), "2.4") < 0
        ? startWrites(List.of(mutations)).get(0)
        : startAction(mutations, Outcome::result);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The builder returns the future.
  public AsyncTable.CheckAndMutateBuilder checkAndMutate(byte[] row, byte[] family) {
    return ConditionBuilder.create(
        AsyncTable.CheckAndMutateBuilder.class,
        row,
        family,
        write -> startAction(write, Outcome::isApplied));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The builder returns the future.
  public AsyncTable.CheckAndMutateWithFilterBuilder checkAndMutate(byte[] row, Filter filter) {
    return ConditionBuilder.create(
        AsyncTable.CheckAndMutateWithFilterBuilder.class,
        row,
        filter,
        write -> startAction(write, Outcome::isApplied));
  }

  public CompletableFuture<Object> checkAndMutate(CheckAndMutate action) {
    return batch(List.of(action)).get(0);
  }

  public List<CompletableFuture<Object>> checkAndMutate(List<CheckAndMutate> actions) {
    return batch(actions);
  }

  public List<CompletableFuture<Object>> batch(List<? extends Row> actions) {
    return Streams.zip(
            startActions(actions),
            actions.stream(),
            (future, action) ->
                deliverResult(future.thenApply(outcome -> outcome.toBatchResult(action))))
        .toList();
  }

  public ResultScanner getScanner(Scan scan) {
    try {
      return context.openScanner(scan);
    } catch (IOException e) {
      return FailedScanner.createScanner(scan, e);
    }
  }

  public void scan(Scan scan, ScanResultConsumerBase consumer) {
    ResultScanner scanner = getScanner(scan);
    Executor executor =
        consumer instanceof ScanResultConsumer ? callbackExecutor : AsyncCalls.EXECUTOR;
    executor.execute(() -> AsyncScan.runScan(scanner, consumer));
  }

  public CompletableFuture<List<Result>> scanAll(Scan scan) {
    ResultScanner scanner = getScanner(scan);
    return startBlockingCall(
        () -> {
          try (scanner) {
            List<Result> results = new ArrayList<>();
            for (Result result = scanner.next(); result != null; result = scanner.next()) {
              results.add(result);
            }
            return results;
          }
        });
  }

  List<CompletableFuture<Void>> startWrites(List<? extends Row> writes) {
    return startActions(writes).map(future -> deliverResult(future.thenRun(() -> {}))).toList();
  }

  private <T> CompletableFuture<T> startAction(Row action, Function<Outcome, T> converter) {
    return deliverResult(startActions(List.of(action)).toList().get(0).thenApply(converter));
  }

  private Stream<CompletableFuture<Outcome>> startActions(List<? extends Row> actions) {
    TableCall call = context.startCall();
    return ActionBatch.startActions(actions, context.session(), call).stream()
        .map(call::applyDeadline);
  }

  private <T> CompletableFuture<T> startBlockingCall(Callable<T> call) {
    return deliverResult(AsyncCalls.startCall(call, AsyncCalls.EXECUTOR));
  }

  private <T> CompletableFuture<T> deliverResult(CompletableFuture<T> source) {
    return AsyncCalls.deliverResult(source, callbackExecutor);
  }
}
