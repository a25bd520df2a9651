package io.rowshard.coordinator.replica;

import static java.util.Objects.requireNonNull;

import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.cluster.LogLeases;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the owners that may still acknowledge writes through replicas that no fence can reach. */
final class UnfencedLogs {
  /**
   * Witnesses renew a lease until they learn of its log's closure, so a change restarts the wait.
   */
  private record LogState(int logId, boolean isClosed, boolean isMajoritySilent) {}

  private final EventLoop loop;
  private final Metadata metadata;
  private final Map<LogState, Long> firstSeenNanos = new HashMap<>();

  private boolean isMajoritySilent;

  UnfencedLogs(EventLoop loop, Metadata metadata) {
    this.loop = loop;
    this.metadata = metadata;
  }

  /** Records since when each log's owner has been silent. Call this periodically. */
  void observeLogs() {
    isMajoritySilent = isMajority(server -> !server.isResponsive());
    firstSeenNanos
        .keySet()
        .removeIf(
            state ->
                state.isMajoritySilent != isMajoritySilent
                    || !hasSilentOwner(metadata.getLog(state.logId)));
    for (Log log : metadata.getLogs()) {
      if (hasSilentOwner(log)) {
        firstSeenNanos.putIfAbsent(
            new LogState(log.id, log.isClosed(), isMajoritySilent), loop.getMonotonicNanos());
      }
    }
  }

  /** Returns the lease that must expire before {@code servers} are declared lost, or null. */
  @Nullable String findWaitReason(Set<Server> servers) {
    observeLogs();
    Predicate<Server> isDeclared =
        server ->
            !server.isResponsive() && (servers.contains(server) || server.info.getDeclaredLost());
    Predicate<SegmentReplica> escapesFence =
        replica -> {
          Server holder = requireNonNull(metadata.getServer(replica.getServerId()));
          return isDeclared.test(holder)
              && holder.info.getIncarnation() == replica.getIncarnation();
        };
    for (Log log : metadata.getLogs()) {
      Long startNanos = firstSeenNanos.get(new LogState(log.id, log.isClosed(), isMajoritySilent));
      if (startNanos == null
          || log.record.getManifest().getSegmentsList().stream()
              .filter(segment -> !segment.getSealed())
              .noneMatch(segment -> segment.getReplicasList().stream().allMatch(escapesFence))) {
        continue;
      }
      // Only an operator can know that a silent majority has stopped.
      if (isMajoritySilent && !isMajority(isDeclared)) {
        List<String> addresses =
            metadata.getServers().stream()
                .filter(
                    server ->
                        isMember(server) && !server.isResponsive() && !isDeclared.test(server))
                .map(server -> server.info.getClientAddress())
                .toList();
        return "the silent servers %s may renew the lease of log %d; reconnect them, or stop them and declare them lost too"
            .formatted(addresses, log.id);
      }
      if (loop.getMonotonicNanos() - startNanos < LogLeases.EXPIRY_WAIT_NANOS) {
        return "server %s may acknowledge writes until the lease of log %d expires"
            .formatted(log.server, log.id);
      }
    }
    return null;
  }

  /** Returns whether most machines have a server that matches {@code filter}. */
  private boolean isMajority(Predicate<Server> filter) {
    List<Server> members = metadata.getServers().stream().filter(UnfencedLogs::isMember).toList();
    return 2 * Server.countMachines(members.stream().filter(filter).toList())
        > Server.countMachines(members);
  }

  /** A server that is declared lost counts, because the owner's map may precede the declaration. */
  private static boolean isMember(Server server) {
    return server.info.getLive() || server.info.getState() != ServerInfo.State.DECOMMISSIONED;
  }

  /** A responsive server has either this log open, or has given it up for a later one. */
  private static boolean hasSilentOwner(@Nullable Log log) {
    return log != null && !log.server.isResponsive();
  }
}
