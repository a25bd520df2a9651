package io.rowshard.benchmark.hbase;

import static com.google.common.base.Preconditions.checkArgument;
import static io.rowshard.benchmark.hbase.HBaseBackend.FAMILY;

import io.rowshard.benchmark.backend.BackendClient;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.jspecify.annotations.Nullable;

/** One benchmark client: its own buffer on a shared HBase connection. */
final class HBaseBackendClient implements BackendClient {
  /** Roughly what Rowshard's client charges to its buffer for a row, beyond the values. */
  private static final int ROW_OVERHEAD_BYTES = 128;

  private record ResultAdapter(Result result) implements StoredRow {
    @Override
    public byte[] getKey() {
      return result.getRow();
    }

    @Override
    public int getColumnCount() {
      return result.size();
    }

    @Override
    public byte @Nullable [] getValue(byte[] column) {
      return result.getValue(FAMILY, column);
    }
  }

  private final SharedConnection connection;
  private final WriteBuffer buffer;
  private final BiFunction<String, byte[], String> serverFinder;

  HBaseBackendClient(
      SharedConnection connection,
      WriteBuffer buffer,
      BiFunction<String, byte[], String> serverFinder) {
    this.connection = connection;
    this.buffer = buffer;
    this.serverFinder = serverFinder;
  }

  @Override
  public void loadLocations(String table) {
    connection.getTable(table);
    var unused = serverFinder.apply(table, new byte[0]);
  }

  @Override
  public void put(
      String table, byte[] key, byte[][] columns, byte[][] values, WriteCallback callback) {
    Put put = new Put(key, /* rowIsImmutable= */ true);
    int valueBytes = 0;
    for (int index = 0; index < values.length; index++) {
      put.addColumn(FAMILY, columns[index], values[index]);
      valueBytes += values[index].length;
    }
    bufferMutation(table, put, valueBytes, callback);
  }

  @Override
  public void increment(
      String table,
      byte[] key,
      byte[] column,
      long delta,
      byte @Nullable [] idempotencyKey,
      WriteCallback callback) {
    checkArgument(idempotencyKey == null, "HBase has no idempotency keys");
    bufferMutation(
        table, new Increment(key).addColumn(FAMILY, column, delta), Long.BYTES, callback);
  }

  @Override
  public void append(
      String table,
      byte[] key,
      byte[] column,
      byte[] suffix,
      byte @Nullable [] idempotencyKey,
      WriteCallback callback) {
    checkArgument(idempotencyKey == null, "HBase has no idempotency keys");
    bufferMutation(
        table,
        new Append(key).addColumn(FAMILY, column, suffix).setReturnResults(false),
        suffix.length,
        callback);
  }

  @Override
  public CompletableFuture<Optional<StoredRow>> get(String table, byte[] key) {
    return connection
        .getTable(table)
        .get(new Get(key))
        .thenApply(
            result -> result.isEmpty() ? Optional.empty() : Optional.of(new ResultAdapter(result)));
  }

  @Override
  public void scan(
      String table, byte[] startKey, byte[] endKey, long rowLimit, Consumer<StoredRow> consumer) {
    Scan scan = new Scan().withStartRow(startKey).withStopRow(endKey);
    if (rowLimit <= Integer.MAX_VALUE) {
      scan.setLimit((int) rowLimit).setReadType(Scan.ReadType.PREAD);
    } else {
      scan.setCacheBlocks(false);
    }
    try (ResultScanner scanner = connection.getTable(table).getScanner(scan)) {
      scanner.forEach(result -> consumer.accept(new ResultAdapter(result)));
    }
  }

  private void bufferMutation(
      String table, Mutation mutation, int valueBytes, WriteCallback callback) {
    buffer.add(
        serverFinder.apply(table, mutation.getRow()),
        connection.getTable(table),
        mutation,
        valueBytes + ROW_OVERHEAD_BYTES,
        callback);
  }
}
