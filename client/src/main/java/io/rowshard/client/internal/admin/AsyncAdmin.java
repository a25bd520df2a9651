package io.rowshard.client.internal.admin;

import io.rowshard.client.Admin;
import io.rowshard.client.KeyHistory;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.Operations;
import io.rowshard.client.internal.routing.Cluster;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The methods of {@link Admin} with futures, which complete on the event loop. Thread-safe. Every
 * command is idempotent, and goes through a random server to the active coordinator.
 */
public final class AsyncAdmin
    implements AsyncTableCommands,
        AsyncRangeCommands,
        AsyncSnapshotCommands,
        AsyncPurgeCommands,
        AsyncClusterCommands,
        AsyncReplicaCommands {
  private final Supplier<Cluster> cluster;
  private final CommandRunner runner;
  private final AsyncReplications replications;

  public AsyncAdmin(ClientContext context, Supplier<Cluster> cluster, Operations operations) {
    this.cluster = cluster;
    runner = new CommandRunner(context, cluster, operations);
    replications = new AsyncReplications(this, cluster, runner.getServerCalls());
  }

  @Override
  public CommandRunner getRunner() {
    return runner;
  }

  /** See {@link io.rowshard.client.RowshardClient#findKeyHistory}. */
  public CompletableFuture<KeyHistory> findKeyHistory(String table, boolean mustRefresh) {
    return runner.runOperation(
        "the lookup of table=" + table,
        operation -> {
          Runnable finish = () -> operation.complete(cluster.get().computeKeyHistory(table));
          if (mustRefresh || runner.getCache().getTable(table) == null) {
            operation.refreshMap(null, finish);
          } else {
            finish.run();
          }
        });
  }

  public AsyncReplications getReplications() {
    return replications;
  }
}
