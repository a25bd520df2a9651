package io.rowshard.hbase;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.client.RowshardClient;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/** An HBase table, called through {@link PartialImplementation}. Thread-safe. */
final class RowshardTable implements Table {
  private final TableName name;
  private final ConnectionSettings settings;
  private final RowshardClient client;
  private final Schemas schemas;

  RowshardTable(
      TableName name, ConnectionSettings settings, RowshardClient client, Schemas schemas) {
    this.name = name;
    this.settings = settings;
    this.client = client;
    this.schemas = schemas;
  }

  @Override
  public TableName getName() {
    return name;
  }

  @Override
  public Configuration getConfiguration() {
    return settings.configuration();
  }

  @Override
  public TableDescriptor getDescriptor() throws IOException {
    return schemas.loadDescriptor(name);
  }

  @Override
  public RegionLocator getRegionLocator() {
    throw Unsupported.create("RegionLocator");
  }

  @Override
  public Result get(Get get) throws IOException {
    return executeAction(get);
  }

  @Override
  public Result[] get(List<Get> gets) throws IOException {
    if (gets.size() == 1) {
      return new Result[] {get(gets.get(0))}; // As in HBase, its failure is not wrapped.
    }
    return Arrays.copyOf(executeAll(gets), gets.size(), Result[].class);
  }

  @Override
  public boolean exists(Get get) throws IOException {
    return executeAction(new Get(get).setCheckExistenceOnly(true)).getExists();
  }

  @Override
  public boolean[] exists(List<Get> gets) throws IOException {
    Result[] results =
        get(gets.stream().map(get -> new Get(get).setCheckExistenceOnly(true)).toList());
    boolean[] exists = new boolean[results.length];
    for (int index = 0; index < results.length; index++) {
      exists[index] = results[index].getExists();
    }
    return exists;
  }

  @Override
  public ResultScanner getScanner(Scan scan) throws IOException {
    Unsupported.rejectOptions(scan);
    startCall().checkAccess(scan.getFamilyMap().keySet());
    Scan copy = new Scan(scan); // The caller may change its Scan while the scanner is open.
    return Failures.call(() -> new RowshardResultScanner(client, name, copy));
  }

  @Override
  public ResultScanner getScanner(byte[] family) throws IOException {
    return getScanner(new Scan().addFamily(family));
  }

  @Override
  public ResultScanner getScanner(byte[] family, byte[] qualifier) throws IOException {
    return getScanner(new Scan().addColumn(family, qualifier));
  }

  @Override
  public void put(Put put) throws IOException {
    executeAction(put);
  }

  @Override
  public void put(List<Put> puts) throws IOException {
    executeAll(puts);
  }

  @Override
  public void delete(Delete delete) throws IOException {
    executeAction(delete);
  }

  /** As in HBase, removes the deletes that succeed from {@code deletes}. */
  @Override
  public void delete(List<Delete> deletes) throws IOException {
    Object[] results = new Object[deletes.size()];
    try {
      batch(deletes, results);
    } finally {
      for (int index = results.length - 1; index >= 0; index--) {
        if (results[index] instanceof Result) {
          deletes.remove(index);
        }
      }
    }
  }

  @Override
  public Result increment(Increment increment) throws IOException {
    return executeAction(increment);
  }

  @Override
  public long incrementColumnValue(byte[] row, byte[] family, byte[] qualifier, long amount)
      throws IOException {
    return Bytes.toLong(increment(new Increment(row).addColumn(family, qualifier, amount)).value());
  }

  /** Every write is synced on three machines, which satisfies any {@code durability}. */
  @Override
  public long incrementColumnValue(
      byte[] row, byte[] family, byte[] qualifier, long amount, Durability durability)
      throws IOException {
    return incrementColumnValue(row, family, qualifier, amount);
  }

  @Override
  public Result append(Append append) throws IOException {
    return executeAction(append);
  }

  @Override
  public void batch(List<? extends Row> actions, Object @Nullable [] results) throws IOException {
    checkArgument(
        results == null || results.length == actions.size(),
        "results must have one element for each of the %s actions",
        actions.size());
    TableCall call = startCall();
    // An unsupported action throws before any action has started.
    var prepared = actions.stream().map(action -> prepareOrFail(action, call)).toList();
    List<CompletableFuture<Result>> futures = prepared.stream().map(call::startAction).toList();
    BatchFailures failures = new BatchFailures();
    for (int index = 0; index < futures.size(); index++) {
      Object result;
      try {
        result = call.awaitAction(futures.get(index));
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        failures.add(actions.get(index), e);
        result = e;
      }
      if (results != null) {
        results[index] = result;
      }
    }
    if (!failures.isEmpty()) {
      throw failures.toException();
    }
  }

  @Override
  public void close() {}

  private TableCall startCall() {
    return new TableCall(name, schemas, settings.operationTimeoutMillis());
  }

  private Result executeAction(Row action) throws IOException {
    TableCall call = startCall();
    return call.awaitAction(call.startAction(prepareAction(action, call)));
  }

  private Object[] executeAll(List<? extends Row> actions) throws IOException {
    Object[] results = new Object[actions.size()];
    batch(actions, results);
    return results;
  }

  private Supplier<CompletableFuture<Result>> prepareOrFail(Row action, TableCall call) {
    try {
      return prepareAction(action, call);
    } catch (IOException e) {
      return () -> CompletableFuture.failedFuture(e);
    }
  }

  /** Validates {@code action}, and returns a function that sends it. */
  private Supplier<CompletableFuture<Result>> prepareAction(Row action, TableCall call)
      throws IOException {
    if (action instanceof Get get) {
      Unsupported.rejectOptions(get);
      call.checkAccess(get.familySet());
      return () -> readRow(get);
    }
    if (action instanceof Mutation mutation) {
      var converted = Mutations.convert(mutation, call, settings.maxCellBytes());
      return () ->
          client.write(converted).thenApply(result -> Mutations.toResult(mutation, result));
    }
    throw Unsupported.create(action.getClass().getSimpleName());
  }

  private CompletableFuture<Result> readRow(Get get) {
    return client
        .getAsync(name.getNameAsString(), get.getRow())
        .thenApply(
            row ->
                row.map(cells -> Cells.toResult(cells, get.getFamilyMap()))
                    .orElseGet(() -> new RowshardResult(List.of())))
        .thenApply(
            result ->
                get.isCheckExistenceOnly() ? Result.create(List.of(), !result.isEmpty()) : result);
  }
}
