package io.rowshard.testing.process;

import io.rowshard.client.Mutation;
import io.rowshard.client.Row;
import io.rowshard.client.RowPage;
import io.rowshard.client.RowshardClient;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import io.rowshard.testing.history.AsyncStore;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Adapts the public client to the workload. */
record ClientStore(RowshardClient client) implements AsyncStore {
  @Override
  public CompletableFuture<WriteResult> write(Mutation mutation) {
    return client.write(mutation);
  }

  @Override
  public CompletableFuture<Optional<Row>> get(String table, byte[] rowKey) {
    return client.getAsync(table, rowKey);
  }

  @Override
  public CompletableFuture<RowPage> scanPage(
      String table, byte[] startKey, byte[] endKey, int rowLimit) {
    return client.scanPageAsync(table, startKey, endKey, rowLimit);
  }

  @Override
  public CompletableFuture<WriteStatus> resolve(WriteException failure) {
    return client.resolveAsync(failure);
  }
}
