package io.rowshard.benchmark.backend;

import com.google.common.primitives.Longs;
import io.rowshard.client.Append;
import io.rowshard.client.Increment;
import io.rowshard.client.Mutation;
import io.rowshard.client.Put;
import io.rowshard.client.Row;
import io.rowshard.client.RowScanner;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteStatus;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adapts one {@link RowshardClient}. */
final class RowshardBackendClient implements BackendClient {
  private record RowAdapter(Row row) implements StoredRow {
    @Override
    public byte[] getKey() {
      return row.getKey();
    }

    @Override
    public int getColumnCount() {
      return row.getColumns().size();
    }

    @Override
    public byte @Nullable [] getValue(byte[] column) {
      return row.getValue(column);
    }
  }

  private final RowshardClient client;

  RowshardBackendClient(RowshardClient client) {
    this.client = client;
  }

  /** A get of any key loads the table's whole range map. Random keys spread these gets. */
  @Override
  public void loadLocations(String table) {
    client.get(table, Longs.toByteArray(ThreadLocalRandom.current().nextLong()));
  }

  @Override
  public void put(
      String table, byte[] key, byte[][] columns, byte[][] values, WriteCallback callback) {
    Put put = new Put(table, key);
    for (int index = 0; index < values.length; index++) {
      put.add(columns[index], values[index]);
    }
    writeMutation(put, null, callback);
  }

  @Override
  public void increment(
      String table,
      byte[] key,
      byte[] column,
      long delta,
      byte @Nullable [] idempotencyKey,
      WriteCallback callback) {
    Increment increment = new Increment(table, key).add(column, delta);
    writeMutation(
        idempotencyKey == null ? increment : increment.idempotencyKey(idempotencyKey),
        column,
        callback);
  }

  @Override
  public void append(
      String table,
      byte[] key,
      byte[] column,
      byte[] suffix,
      byte @Nullable [] idempotencyKey,
      WriteCallback callback) {
    Append append = new Append(table, key).add(column, suffix);
    writeMutation(
        idempotencyKey == null ? append : append.idempotencyKey(idempotencyKey), null, callback);
  }

  @Override
  public CompletableFuture<Optional<StoredRow>> get(String table, byte[] key) {
    return client.getAsync(table, key).thenApply(row -> row.map(RowAdapter::new));
  }

  @Override
  public void scan(
      String table, byte[] startKey, byte[] endKey, long rowLimit, Consumer<StoredRow> consumer) {
    try (RowScanner scanner = client.scan(table, startKey, endKey, rowLimit)) {
      scanner.forEach(row -> consumer.accept(new RowAdapter(row)));
    }
  }

  private void writeMutation(
      Mutation mutation, byte @Nullable [] counterColumn, WriteCallback callback) {
    // A callback that throws leaves its write without an outcome, which the run reports.
    var unused =
        client
            .write(mutation)
            .whenComplete(
                (result, failure) -> {
                  if (failure == null) {
                    callback.onSaved(counterColumn == null ? 0 : result.getLong(counterColumn));
                  } else {
                    WriteException cause = (WriteException) failure;
                    callback.onFailed(
                        new WriteFailure(
                            toOutcome(cause.getStatus()),
                            cause,
                            () -> toOutcome(client.resolve(cause))));
                  }
                });
  }

  private static Outcome toOutcome(WriteStatus status) {
    return switch (status) {
      case SAVED -> Outcome.SAVED;
      case NOT_APPLIED -> Outcome.NOT_APPLIED;
      case UNKNOWN -> Outcome.UNKNOWN;
    };
  }
}
