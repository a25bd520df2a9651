package io.rowshard.coordinator.replica;

import static java.util.Objects.requireNonNull;

import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.cluster.LogLeases;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the owners that may still acknowledge writes through replicas that no fence can reach. */
final class UnfencedLogs {
  /** Witnesses renew a lease until its log is closed, so the closure restarts the wait. */
  private record LogState(int logId, boolean isClosed) {}

  private final EventLoop loop;
  private final Metadata metadata;
  private final Map<LogState, Long> firstSeenNanos = new HashMap<>();

  UnfencedLogs(EventLoop loop, Metadata metadata) {
    this.loop = loop;
    this.metadata = metadata;
  }

  /** Records since when each log's owner has been silent. Call this periodically. */
  void observeLogs() {
    firstSeenNanos.keySet().removeIf(state -> !hasSilentOwner(metadata.getLog(state.logId)));
    for (Log log : metadata.getLogs()) {
      if (hasSilentOwner(log)) {
        firstSeenNanos.putIfAbsent(new LogState(log.id, log.isClosed()), loop.getMonotonicNanos());
      }
    }
  }

  /** Returns the lease that must expire before {@code servers} are declared lost, or null. */
  @Nullable String findWaitReason(Set<Server> servers) {
    observeLogs();
    Predicate<SegmentReplica> escapesFence =
        replica -> {
          Server holder = requireNonNull(metadata.getServer(replica.getServerId()));
          return !holder.isResponsive()
              && holder.info.getIncarnation() == replica.getIncarnation()
              && (servers.contains(holder) || holder.info.getDeclaredLost());
        };
    for (Log log : metadata.getLogs()) {
      Long startNanos = firstSeenNanos.get(new LogState(log.id, log.isClosed()));
      if (startNanos != null
          && loop.getMonotonicNanos() - startNanos < LogLeases.EXPIRY_WAIT_NANOS
          && log.record.getManifest().getSegmentsList().stream()
              .filter(segment -> !segment.getSealed())
              .anyMatch(segment -> segment.getReplicasList().stream().allMatch(escapesFence))) {
        return "server %s may acknowledge writes until the lease of log %d expires"
            .formatted(log.server, log.id);
      }
    }
    return null;
  }

  /** A responsive server has either this log open, or has given it up for a later one. */
  private static boolean hasSilentOwner(@Nullable Log log) {
    return log != null && !log.server.isResponsive();
  }
}
