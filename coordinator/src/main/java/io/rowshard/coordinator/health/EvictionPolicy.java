package io.rowshard.coordinator.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.CoordinatorMetrics;
import io.rowshard.coordinator.health.ServerHealth.Liveness;
import io.rowshard.coordinator.metadata.GroupCommitter;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.coordinator.placement.Assigner;
import io.rowshard.runtime.EventLoop;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a failed or stalled server loses its log and its ranges.
 *
 * <p>An isolated failure is acted on at once. When many servers are missing, a restart or a network
 * fault is more likely than their loss, and the survivors could not carry their ranges. They are
 * then awaited for as long as others keep returning.
 */
public final class EvictionPolicy {
  private static final Logger LOG = LoggerFactory.getLogger(EvictionPolicy.class);

  /** Failures this close together become one map change, and none receives another's ranges. */
  private static final long COALESCING_DELAY_NANOS = MILLISECONDS.toNanos(10);

  /** How long recoveries may load the cluster after an eviction, in silence timeouts. */
  private static final int RECOVERY_TIMEOUT_COUNT = 6;

  private static final int MAX_STALL_BACKOFF_DOUBLINGS = 5;
  private static final int SERVERS_PER_STALL_EVICTION = 50;

  private final EventLoop loop;
  private final CoordinatorConfig config;
  private final Metadata metadata;
  private final GroupCommitter committer;
  private final Assigner assigner;
  private final CoordinatorMetrics metrics;
  private boolean evaluationScheduled;
  private long awaitDeadlineNanos;
  private long lastEvictionNanos;
  private long lastStallEvictionNanos;
  private int stallEvictionCount;

  public EvictionPolicy(
      EventLoop loop,
      CoordinatorConfig config,
      Metadata metadata,
      GroupCommitter committer,
      Assigner assigner,
      CoordinatorMetrics metrics) {
    this.loop = loop;
    this.config = config;
    this.metadata = metadata;
    this.committer = committer;
    this.assigner = assigner;
    this.metrics = metrics;
  }

  /** Awaits every server not yet seen in this term, because one of them turned out to restart. */
  void awaitRestartingServers() {
    awaitServers(
        listServers(server -> server.health.lastContactNanos == 0), config.startupGraceNanos());
  }

  void recordReturn(Server server) {
    if (server.health.awaited) {
      server.health.awaited = false;
      awaitDeadlineNanos = loop.getMonotonicNanos() + config.startupGraceNanos();
    }
  }

  private void awaitServers(List<Server> servers, long durationNanos) {
    servers.forEach(server -> server.health.awaited = true);
    awaitDeadlineNanos = Math.max(awaitDeadlineNanos, loop.getMonotonicNanos() + durationNanos);
  }

  void scheduleEvaluation() {
    if (!evaluationScheduled) {
      evaluationScheduled = true;
      loop.schedule(
          COALESCING_DELAY_NANOS,
          () -> {
            evaluationScheduled = false;
            evaluateServers();
            committer.scheduleBatch();
          });
    }
  }

  public void evaluateServers() {
    // At the start of a term, the extent of an outage is not known yet.
    if (evaluationScheduled || loop.getMonotonicNanos() < config.silenceTimeoutNanos()) {
      return;
    }
    List<Server> missingServers =
        listServers(server -> server.health.liveness.isAtLeast(Liveness.UNREACHABLE));
    if (!missingServers.isEmpty()) {
      evictMissingServers(missingServers);
    }
    List<Server> stalledServers =
        listServers(server -> server.isResponsive() && server.health.isStalled());
    if (!stalledServers.isEmpty() && config.evictionEnabled()) {
      evictStalledServers(stalledServers);
    }
  }

  private void evictMissingServers(List<Server> missingServers) {
    long nowNanos = loop.getMonotonicNanos();
    List<Server> responsiveServers = listServers(Server::isResponsive);
    List<Server> newlyMissingServers =
        missingServers.stream().filter(server -> !server.health.awaited).toList();
    if (!newlyMissingServers.isEmpty()
        && newlyMissingServers.size() + countRecentEvictions() > getEvictionLimit()) {
      LOG.warn(
          "{} servers are missing, too many to evict at once; waiting for them",
          missingServers.size());
      awaitServers(newlyMissingServers, config.startupGraceNanos());
    }
    if (!canRecoverRanges(responsiveServers)) {
      // After a coordinator failover the others are only late. They are not missing.
      if (listServers(server -> server.health.liveness == Liveness.SILENT).isEmpty()) {
        if (!newlyMissingServers.isEmpty()) {
          LOG.warn(
              "Not evicting the missing servers {}: their ranges need {} responsive machines",
              newlyMissingServers,
              Server.MIN_MACHINE_COUNT);
        }
        awaitServers(missingServers, config.silenceTimeoutNanos());
      }
      return;
    }
    List<Server> failedServers =
        missingServers.stream()
            .filter(server -> server.health.liveness.isAtLeast(Liveness.FAILED))
            .filter(server -> !server.health.awaited || nowNanos >= awaitDeadlineNanos)
            .filter(server -> config.evictionEnabled() || server.isLeaving())
            .toList();
    // One round at most doubles the survivors' load.
    if (failedServers.size() > responsiveServers.size()) {
      awaitServers(failedServers, config.startupGraceNanos());
      failedServers = failedServers.subList(0, responsiveServers.size());
    }
    evictServers(failedServers, "does not respond");
  }

  private void evictStalledServers(List<Server> stalledServers) {
    long nowNanos = loop.getMonotonicNanos();
    long timeoutNanos = config.silenceTimeoutNanos();
    List<Server> healthyServers =
        listServers(server -> server.isResponsive() && !server.health.isStalled());
    if (nowNanos - lastStallEvictionNanos > timeoutNanos << (MAX_STALL_BACKOFF_DOUBLINGS + 1)) {
      stallEvictionCount = 0;
    }
    // A stall that follows the ranges to their next owner is not the fault of a server.
    long backoffNanos =
        stallEvictionCount == 0
            ? 0
            : timeoutNanos << Math.min(stallEvictionCount, MAX_STALL_BACKOFF_DOUBLINGS);
    // A log may be waiting for a follower that is about to be evicted, or has just been.
    boolean otherFailure =
        (lastEvictionNanos != 0 && nowNanos - lastEvictionNanos < timeoutNanos)
            || !listServers(
                    server ->
                        !server.isResponsive()
                            && nowNanos - server.health.lastContactNanos < 2 * timeoutNanos)
                .isEmpty();
    if (otherFailure
        || nowNanos - lastStallEvictionNanos < backoffNanos
        || stalledServers.size() + countRecentEvictions() > getEvictionLimit()
        || !canRecoverRanges(healthyServers)) {
      return;
    }
    // This term must have seen the stall last, since the lack of a coordinator can cause one.
    List<Server> expiredServers =
        stalledServers.stream()
            .filter(
                server ->
                    MILLISECONDS.toNanos(server.health.heartbeat.getLogStallMillis())
                        >= server.health.getTimeoutNanos(config))
            .filter(server -> nowNanos - server.health.stalledSinceNanos >= timeoutNanos / 2)
            .filter(server -> !server.getRanges().isEmpty())
            .limit(Math.max(2, healthyServers.size() / SERVERS_PER_STALL_EVICTION))
            .toList();
    if (!expiredServers.isEmpty()) {
      lastStallEvictionNanos = nowNanos;
      stallEvictionCount++;
      evictServers(expiredServers, "has a stalled log");
    }
  }

  /** Evicts a server that is too slow to release its ranges, if others can take them. */
  void evictSlowServer(Server server) {
    if (canRecoverRanges(listServers(other -> other != server && other.isResponsive()))) {
      evictServers(List.of(server), "is slow and has not released its ranges");
    }
  }

  private void evictServers(List<Server> servers, String reason) {
    if (servers.isEmpty()) {
      return;
    }
    lastEvictionNanos = loop.getMonotonicNanos();
    for (Server server : servers) {
      LOG.warn(
          "Evicting server {}, which {}: liveness={} log_id={} range_count={}",
          server,
          reason,
          server.health.liveness,
          server.registration.getLogId(),
          server.getRanges().size());
      server.health.awaited = false;
      server.health.evictionNanos = lastEvictionNanos;
      server.health.recordIncident(lastEvictionNanos, config.quarantineNanos());
      metrics.evictions.increment();
    }
    // Otherwise, on busy machines, each recovery silences another server and evictions cascade.
    for (Server server : metadata.getServers()) {
      if (lastEvictionNanos >= server.health.recoveryEndNanos) {
        server.health.recoveryStartNanos = lastEvictionNanos;
      }
      server.health.recoveryEndNanos =
          lastEvictionNanos + RECOVERY_TIMEOUT_COUNT * config.silenceTimeoutNanos();
    }
    assigner.evictServers(servers);
  }

  /** Returns how many servers may be missing at once before they are awaited: a quarter, or two. */
  private int getEvictionLimit() {
    return Math.max(2, (listServers(server -> true).size() + countRecentEvictions() + 3) / 4);
  }

  private int countRecentEvictions() {
    long sinceNanos = Math.max(0, loop.getMonotonicNanos() - config.startupGraceNanos());
    return (int)
        metadata.getServers().stream()
            .filter(server -> server.log == null && server.health.evictionNanos > sinceNanos)
            .count();
  }

  /** Without three machines no range can open, so an eviction would only unbalance the cluster. */
  private static boolean canRecoverRanges(List<Server> servers) {
    return Server.countMachines(servers) >= Server.MIN_MACHINE_COUNT;
  }

  /** Returns the matching servers among those with an open log. */
  private List<Server> listServers(Predicate<Server> filter) {
    return metadata.getServers().stream()
        .filter(server -> server.log != null && filter.test(server))
        .toList();
  }
}
