package io.rowshard.hbase;

import static com.google.common.base.Preconditions.checkArgument;

import io.rowshard.client.RowshardClient;
import io.rowshard.client.WriteResult;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.DoNotRetryIOException;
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

/**
 * An HBase table. The interface's defaults throw {@link UnsupportedOperationException} for the
 * methods that are not overridden. Thread-safe.
 */
final class RowshardTable implements Table {
  /** An action that was validated. Starting it sends it. */
  private interface PreparedAction {
    CompletableFuture<Result> start();
  }

  private final TableName name;
  private final Configuration configuration;
  private final RowshardClient client;
  private final Schemas schemas;

  RowshardTable(
      TableName name, Configuration configuration, RowshardClient client, Schemas schemas) {
    this.name = name;
    this.configuration = configuration;
    this.client = client;
    this.schemas = schemas;
  }

  @Override
  public TableName getName() {
    return name;
  }

  @Override
  public Configuration getConfiguration() {
    return configuration;
  }

  @Override
  public TableDescriptor getDescriptor() throws IOException {
    Failures.run(
        () -> client.admin().listRanges(name.getNameAsString())); // Fails unless it exists.
    return schemas.loadSchema(name).requireDescriptor();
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
    schemas.checkAccess(name, scan.getFamilyMap().keySet());
    return Failures.call(() -> new RowshardResultScanner(client, name, scan));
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
    // An unsupported action throws before any action has started.
    List<PreparedAction> prepared = actions.stream().map(this::prepareOrFail).toList();
    List<CompletableFuture<Result>> futures = prepared.stream().map(PreparedAction::start).toList();
    BatchFailures failures = new BatchFailures();
    for (int index = 0; index < futures.size(); index++) {
      Object result;
      try {
        result = Failures.await(futures.get(index));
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

  private Result executeAction(Row action) throws IOException {
    return Failures.await(prepareAction(action).start());
  }

  private Object[] executeAll(List<? extends Row> actions) throws IOException {
    Object[] results = new Object[actions.size()];
    batch(actions, results);
    return results;
  }

  private PreparedAction prepareOrFail(Row action) {
    try {
      return prepareAction(action);
    } catch (IOException e) {
      return () -> CompletableFuture.failedFuture(e);
    }
  }

  private PreparedAction prepareAction(Row action) throws IOException {
    if (action instanceof Get get) {
      Unsupported.rejectOptions(get);
      schemas.checkAccess(name, get.familySet());
      return () -> readRow(get);
    }
    if (action instanceof Mutation mutation) {
      var converted = Mutations.convert(name, mutation, schemas);
      return () -> client.write(converted).thenCompose(result -> getResult(mutation, result));
    }
    throw Unsupported.create(action.getClass().getSimpleName());
  }

  private CompletableFuture<Result> getResult(Mutation mutation, WriteResult result) {
    if (mutation instanceof Increment increment && increment.isReturnResults()) {
      return CompletableFuture.completedFuture(Mutations.toResult(increment, result));
    }
    if (mutation instanceof Append append && append.isReturnResults()) {
      // Rowshard does not return the appended cells, so they are read afterwards.
      return readRow(Mutations.toGet(append))
          .exceptionallyCompose(
              failure ->
                  CompletableFuture.failedFuture(
                      new DoNotRetryIOException(
                          "the append was saved, but reading its result failed", failure)));
    }
    return CompletableFuture.completedFuture(Result.create(List.of()));
  }

  private CompletableFuture<Result> readRow(Get get) {
    return client
        .getAsync(name.getNameAsString(), get.getRow())
        .thenApply(
            row ->
                row.map(cells -> Cells.toResult(cells, get.getFamilyMap()))
                    .orElseGet(() -> Result.create(List.of())))
        .thenApply(
            result ->
                get.isCheckExistenceOnly() ? Result.create(List.of(), !result.isEmpty()) : result);
  }
}
