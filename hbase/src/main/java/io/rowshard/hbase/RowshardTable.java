package io.rowshard.hbase;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.CompareOperator;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.CheckAndMutateResult;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.coprocessor.Batch;
import org.apache.hadoop.hbase.filter.CompareFilter;
import org.apache.hadoop.hbase.filter.Filter;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/** An HBase table, called through {@link PartialImplementation}. Thread-safe. */
@SuppressWarnings("deprecation") // Programs still call the deprecated forms of checkAndMutate.
final class RowshardTable implements Table {
  private final TableContext context;

  RowshardTable(TableContext context) {
    this.context = context;
  }

  @Override
  public TableName getName() {
    return context.name();
  }

  @Override
  public Configuration getConfiguration() {
    return context.configuration();
  }

  @Override
  public TableDescriptor getDescriptor() throws IOException {
    return context.startCall().loadDescriptor();
  }

  @Override
  public RegionLocator getRegionLocator() {
    return context.createRegionLocator();
  }

  @Override
  public long getOperationTimeout(TimeUnit unit) {
    return unit.convert(context.timeoutMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public Result get(Get get) throws IOException {
    return executeAction(get).result();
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
    return executeAction(new Get(get).setCheckExistenceOnly(true)).result().getExists();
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
    return context.openScanner(scan);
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
    return executeAction(increment).result();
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
    return executeAction(append).result();
  }

  @Override
  public Result mutateRow(RowMutations mutations) throws IOException {
    return executeAction(mutations).result();
  }

  @Override
  public CheckAndMutateResult checkAndMutate(CheckAndMutate action) throws IOException {
    return executeAction(action).toConditionalResult();
  }

  @Override
  public List<CheckAndMutateResult> checkAndMutate(List<CheckAndMutate> actions)
      throws IOException {
    return Stream.of(executeAll(actions)).map(result -> (CheckAndMutateResult) result).toList();
  }

  @Override
  public CheckAndMutateBuilder checkAndMutate(byte[] row, byte[] family) {
    return ConditionBuilder.create(
        CheckAndMutateBuilder.class, row, family, write -> executeAction(write).isApplied());
  }

  @Override
  public CheckAndMutateWithFilterBuilder checkAndMutate(byte[] row, Filter filter) {
    return ConditionBuilder.create(
        CheckAndMutateWithFilterBuilder.class,
        row,
        filter,
        write -> executeAction(write).isApplied());
  }

  @Override
  public boolean checkAndMutate(
      byte[] row,
      byte[] family,
      byte[] qualifier,
      CompareOperator operator,
      byte @Nullable [] value,
      RowMutations mutations)
      throws IOException {
    var check = new ConditionalWrite.ColumnCheck(family, qualifier, operator, value);
    return executeAction(ConditionalWrite.create(row, check, null, mutations)).isApplied();
  }

  @Override
  public boolean checkAndMutate(
      byte[] row,
      byte[] family,
      byte[] qualifier,
      CompareFilter.CompareOp operator,
      byte @Nullable [] value,
      RowMutations mutations)
      throws IOException {
    return checkAndMutate(
        row, family, qualifier, CompareOperator.valueOf(operator.name()), value, mutations);
  }

  @Override
  public void batch(List<? extends Row> actions, Object @Nullable [] results) throws IOException {
    batchCallback(actions, results, null);
  }

  /**
   * The callback runs in the calling thread, and gets an empty region name. Once the actions have
   * started, an unchecked exception is thrown only after each of them has its result.
   */
  @Override
  @SuppressWarnings("unchecked") // As in HBase, the caller knows the type of its results.
  public <R> void batchCallback(
      List<? extends Row> actions,
      Object @Nullable [] results,
      Batch.@Nullable Callback<R> callback)
      throws IOException {
    checkArgument(
        results == null || results.length == actions.size(),
        "results must have one element for each of the %s actions",
        actions.size());
    TableCall call = context.startCall();
    var futures = ActionBatch.startActions(actions, context.session(), call);
    BatchFailures failures = new BatchFailures();
    RuntimeException uncheckedFailure = null;
    for (int index = 0; index < futures.size(); index++) {
      Object result = null;
      try {
        result = call.awaitAction(futures.get(index)).toBatchResult(actions.get(index));
        if (callback != null) {
          callback.update(HConstants.EMPTY_BYTE_ARRAY, actions.get(index).getRow(), (R) result);
        }
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        failures.add(actions.get(index), e);
        result = e;
      } catch (RuntimeException e) {
        uncheckedFailure = requireNonNullElse(uncheckedFailure, e);
        result = requireNonNullElse(result, e);
      }
      if (results != null) {
        results[index] = result;
      }
    }
    if (uncheckedFailure != null) {
      if (!failures.isEmpty()) {
        uncheckedFailure.addSuppressed(failures.toException());
      }
      throw uncheckedFailure;
    }
    if (!failures.isEmpty()) {
      throw failures.toException();
    }
  }

  @Override
  public void close() {}

  private Outcome executeAction(Row action) throws IOException {
    return ActionBatch.executeAction(action, context.session(), context.startCall());
  }

  private Object[] executeAll(List<? extends Row> actions) throws IOException {
    Object[] results = new Object[actions.size()];
    batch(actions, results);
    return results;
  }
}
