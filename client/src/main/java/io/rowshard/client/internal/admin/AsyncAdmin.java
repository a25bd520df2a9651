package io.rowshard.client.internal.admin;

import io.rowshard.client.Admin;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.Operations;
import io.rowshard.client.internal.routing.Cluster;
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

  public AsyncReplications getReplications() {
    return replications;
  }
}
