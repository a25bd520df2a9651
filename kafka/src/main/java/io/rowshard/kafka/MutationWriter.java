package io.rowshard.kafka;

import io.rowshard.client.Mutation;
import io.rowshard.client.WriteResult;
import java.util.concurrent.CompletableFuture;

/** What a task needs of Rowshard's client. Thread-safe. */
interface MutationWriter {
  /** Starts a write without blocking. The writes of a row take effect in the calls' order. */
  CompletableFuture<WriteResult> startWrite(Mutation mutation);

  /** Returns whether the quota of {@code table} would make a write fail now. */
  boolean isThrottled(String table);

  /** Sends the buffered writes, and releases their failures, which the caller has as futures. */
  void flushWrites();

  /** Blocks until the standby of {@code table} has the saved writes, or throws. */
  void waitUntilStandbyApplied(String table);

  /** Abandons the pending writes. */
  void close();
}
