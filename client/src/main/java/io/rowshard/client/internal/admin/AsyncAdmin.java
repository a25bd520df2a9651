package io.rowshard.client.internal.admin;

import io.rowshard.client.Admin;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.Operations;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.TableInfo;
import java.time.Duration;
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
  private final CommandRunner runner;
  private final AsyncReplications replications;

  public AsyncAdmin(ClientContext context, Supplier<Cluster> cluster, Operations operations) {
    runner = new CommandRunner(context, cluster, operations);
    replications = new AsyncReplications(this, cluster, runner.getServerCalls());
  }

  @Override
  public CommandRunner getRunner() {
    return runner;
  }

  /** See {@link io.rowshard.client.RowshardClient#findKeyRetention}. */
  public CompletableFuture<Duration> findKeyRetention(String table, boolean mustRefresh) {
    return runner.runOperation(
        "the lookup of table=" + table,
        operation -> {
          if (mustRefresh || runner.getCache().getTable(table) == null) {
            operation.refreshMap(null, () -> operation.complete(getKeyRetention(table)));
          } else {
            operation.complete(getKeyRetention(table));
          }
        });
  }

  private Duration getKeyRetention(String table) {
    TableInfo info = runner.getCache().getTable(table);
    long millis = info == null ? 0 : info.getOptions().getIdempotencyKeyRetentionMillis();
    return Duration.ofMillis(millis == 0 ? Limits.DEFAULT_KEY_RETENTION_MILLIS : millis);
  }

  public AsyncReplications getReplications() {
    return replications;
  }
}
