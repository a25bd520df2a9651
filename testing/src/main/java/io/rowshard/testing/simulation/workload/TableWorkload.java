package io.rowshard.testing.simulation.workload;

import io.rowshard.client.internal.ClientCore;
import java.util.concurrent.CompletableFuture;

/** Requests to one table, whose results are checked. Violations go to the history's recorder. */
public interface TableWorkload {
  CompletableFuture<?> createTable();

  void issueWrite(ClientCore client);

  void issueRead(ClientCore client);

  /** Starts an administrative change of the table, if the workload has any. */
  default void changeTable() {}

  /**
   * Checks the table once the cluster is healthy and the load has ended. May run the simulation.
   *
   * @return false if a request failed, so that the call must be repeated
   */
  boolean verifyTable(ClientCore client);
}
