package io.rowshard.client;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A client of one cluster. The signatures are final; the implementation follows. */
@SuppressWarnings({"DoNotCallSuggester", "MissingOverride"})
public final class RowshardClient implements AutoCloseable {
  private RowshardClient() {}

  public CompletableFuture<WriteResult> write(Mutation mutation) {
    throw new UnsupportedOperationException("not implemented yet");
  }

  public CompletableFuture<WriteResult> tryWrite(Mutation mutation) {
    throw new UnsupportedOperationException("not implemented yet");
  }

  public void flush() {
    throw new UnsupportedOperationException("not implemented yet");
  }

  public CompletableFuture<Void> flushAsync() {
    throw new UnsupportedOperationException("not implemented yet");
  }

  public Optional<Row> get(String table, byte[] rowKey) {
    throw new UnsupportedOperationException("not implemented yet");
  }

  public CompletableFuture<Optional<Row>> getAsync(String table, byte[] rowKey) {
    throw new UnsupportedOperationException("not implemented yet");
  }

  public RowScanner scan(String table, byte[] startKey, byte[] endKey) {
    throw new UnsupportedOperationException("not implemented yet");
  }

  public RowScanner scan(String table, byte[] startKey, byte[] endKey, long rowLimit) {
    throw new UnsupportedOperationException("not implemented yet");
  }

  public CompletableFuture<RowPage> scanPageAsync(
      String table, byte[] startKey, byte[] endKey, int rowLimit) {
    throw new UnsupportedOperationException("not implemented yet");
  }

  public WriteStatus resolve(WriteException failure) {
    throw new UnsupportedOperationException("not implemented yet");
  }

  public CompletableFuture<WriteStatus> resolveAsync(WriteException failure) {
    throw new UnsupportedOperationException("not implemented yet");
  }

  public Admin admin() {
    throw new UnsupportedOperationException("not implemented yet");
  }

  public ClientMetrics getMetrics() {
    throw new UnsupportedOperationException("not implemented yet");
  }

  public void close() {
    throw new UnsupportedOperationException("not implemented yet");
  }

  public void close(Duration timeout) {
    throw new UnsupportedOperationException("not implemented yet");
  }

  public static RowshardClient connect(String bootstrapServers) {
    throw new UnsupportedOperationException("not implemented yet");
  }

  public static RowshardClient connect(ClientConfig config) {
    throw new UnsupportedOperationException("not implemented yet");
  }
}
