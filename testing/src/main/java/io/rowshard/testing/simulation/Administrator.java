package io.rowshard.testing.simulation;

import com.google.common.base.Throwables;
import com.google.common.primitives.Longs;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.RowshardException;
import io.rowshard.client.internal.admin.AsyncAdmin;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.testing.history.Choices;
import io.rowshard.testing.history.WorkloadConfig;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Issues administrative commands that race with the load and the faults. Any may time out. */
final class Administrator {
  private static final Logger LOG = LoggerFactory.getLogger(Administrator.class);

  /** A kind of command. */
  enum Command {
    MOVE,
    SPLIT,
    FLUSH,
    DRAIN,
    DECOMMISSION,
    ADD_SERVER,
    FINALIZE_UPGRADE
  }

  private final SimulatedCluster cluster;
  private final Choices choices;

  private final AsyncAdmin admin;

  // A command that timed out may still take effect. One fixed target for each kind of command keeps
  // enough servers in service whatever the outcomes are.
  private final Node drainTarget;
  private final Node decommissionTarget;
  private int pendingCommandCount;

  Administrator(SimulatedCluster cluster, String host) {
    this.cluster = cluster;
    this.choices = new Choices(cluster.getSimulation().getRandom());
    this.admin = cluster.addDefaultClient(host).getAdmin();
    this.drainTarget = cluster.getServers().get(0);
    this.decommissionTarget = cluster.getServers().get(1);
  }

  boolean hasPendingCommands() {
    return pendingCommandCount > 0;
  }

  AsyncAdmin getAdmin() {
    return admin;
  }

  CompletableFuture<Void> createTable(String table, int rangeCount) {
    return admin.createTable(table, WorkloadConfig.createSplitKeys(rangeCount));
  }

  CompletableFuture<Void> waitUntilReplicated() {
    return admin.waitUntilReplicated();
  }

  /** Schedules up to {@code maxCount} commands, of a random subset of the kinds. */
  void scheduleCommands(Duration period, int maxCount) {
    if (!cluster.isFinalized() && choices.isChosen(0.7)) {
      scheduleCommand(period, Command.FINALIZE_UPGRADE);
    }
    List<Command> commands =
        choices.chooseSubset(
            List.copyOf(EnumSet.complementOf(EnumSet.of(Command.FINALIZE_UPGRADE))), 0.5);
    int count = commands.isEmpty() ? 0 : choices.chooseInt(1, maxCount);
    for (int index = 0; index < count; index++) {
      scheduleCommand(period, choices.chooseElement(commands));
    }
  }

  private void scheduleCommand(Duration period, Command command) {
    Duration delay = Duration.ofNanos(choices.random().nextLong(period.toNanos()));
    cluster.getSimulation().schedule(delay, () -> runCommand(command));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles every outcome.
  private void runCommand(Command command) {
    LOG.info("Command {}", command);
    String name = "command." + command.name().toLowerCase(Locale.ROOT);
    pendingCommandCount++;
    startCommand(command)
        .whenComplete(
            (result, failure) -> {
              pendingCommandCount--;
              if (failure == null) {
                cluster.getCounts().increment(name);
              } else if (Throwables.getCausalChain(failure).stream()
                  .noneMatch(Administrator::isExpectedFailure)) {
                cluster.getSimulation().fail(command + " failed: " + failure, failure);
              }
            });
  }

  private static boolean isExpectedFailure(Throwable failure) {
    return failure instanceof RowshardException known && known.getCode() != ErrorCode.INTERNAL;
  }

  private CompletableFuture<?> startCommand(Command command) {
    CommittedMetadata metadata = cluster.getMetadata();
    RangeRecord range = choices.chooseElement(List.copyOf(metadata.getRanges()));
    String table = metadata.getTableName(range);
    byte[] key = Longs.toByteArray(choices.random().nextLong());
    return switch (command) {
      case MOVE ->
          admin.moveRange(
              table,
              key,
              SimulatedCluster.getClientAddress(choices.chooseElement(cluster.getServers())));
      case SPLIT ->
          admin.splitRange(table, choices.isChosen(0.2) ? range.getStartKey().toByteArray() : key);
      case FLUSH -> admin.flushTable(table);
      case DRAIN -> {
        String address = SimulatedCluster.getClientAddress(drainTarget);
        yield admin.drainServer(address).thenCompose(drained -> admin.undrainServer(address));
      }
      case DECOMMISSION ->
          admin
              .decommissionServer(SimulatedCluster.getClientAddress(decommissionTarget))
              .thenRun(decommissionTarget::retire);
      case FINALIZE_UPGRADE -> admin.finalizeUpgrade();
      case ADD_SERVER -> CompletableFuture.completedFuture(cluster.addServer(""));
    };
  }
}
