package io.rowshard.testing.history;

import io.rowshard.client.Mutation;
import io.rowshard.client.Row;
import io.rowshard.client.RowPage;
import io.rowshard.client.WriteException;
import io.rowshard.client.WriteResult;
import io.rowshard.client.WriteStatus;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One client session, with the contract of the same methods of {@code RowshardClient}. */
public interface AsyncStore {
  CompletableFuture<WriteResult> write(Mutation mutation);

  CompletableFuture<Optional<Row>> get(String table, byte[] rowKey);

  CompletableFuture<RowPage> scanPage(String table, byte[] startKey, byte[] endKey, int rowLimit);

  CompletableFuture<WriteStatus> resolve(WriteException failure);
}
