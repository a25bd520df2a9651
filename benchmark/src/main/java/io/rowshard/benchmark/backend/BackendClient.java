package io.rowshard.benchmark.backend;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One client with its own buffer and write order. Thread-safe. Writes may block for backpressure.
 */
public interface BackendClient {
  /** Receives the outcome of one write, exactly once and on any thread. Must not block. */
  interface WriteCallback {
    /** {@code counterValue} is the result of an increment, and zero for other writes. */
    void onSaved(long counterValue);

    void onFailed(WriteFailure failure);
  }

  /** A row that was read. Valid for as long as it is referenced. */
  interface StoredRow {
    byte[] getKey();

    int getColumnCount();

    byte @Nullable [] getValue(byte[] column);
  }

  /** Fills the location cache for {@code table}. */
  void loadLocations(String table);

  /** Sets {@code columns[i]} to {@code values[i]} for each index of {@code values}. */
  void put(String table, byte[] key, byte[][] columns, byte[][] values, WriteCallback callback);

  void increment(
      String table,
      byte[] key,
      byte[] column,
      long delta,
      byte @Nullable [] idempotencyKey,
      WriteCallback callback);

  void append(
      String table,
      byte[] key,
      byte[] column,
      byte[] suffix,
      byte @Nullable [] idempotencyKey,
      WriteCallback callback);

  CompletableFuture<Optional<StoredRow>> get(String table, byte[] key);

  /** Reads at most {@code rowLimit} rows of [startKey, endKey). An empty key is unbounded. */
  void scan(
      String table, byte[] startKey, byte[] endKey, long rowLimit, Consumer<StoredRow> consumer);
}
