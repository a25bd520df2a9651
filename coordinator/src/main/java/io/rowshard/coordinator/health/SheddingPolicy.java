package io.rowshard.coordinator.health;

import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.metadata.Server;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how many ranges a slow server gives up. It sheds a quarter at a time until it is no
 * longer slow, and is evicted only if it releases nothing.
 *
 * <p>Shed ranges load the other servers and could make them slow too, so the ranges missing from
 * slow or recently evicted servers are limited to a few percent of the cluster's.
 */
final class SheddingPolicy {
  private static final Logger LOG = LoggerFactory.getLogger(SheddingPolicy.class);
  private static final int STEP_COUNT = 4;
  private static final double MAX_DISPLACED_SHARE = 0.03;

  /** A server that shed ranges would be slow again with them, so it waits longer for new ones. */
  private static final int QUARANTINE_FACTOR = 3;

  private final CoordinatorConfig config;
  private final EvictionPolicy evictionPolicy;

  SheddingPolicy(CoordinatorConfig config, EvictionPolicy evictionPolicy) {
    this.config = config;
    this.evictionPolicy = evictionPolicy;
  }

  /** Updates {@code servers}, which are all those with an open log, after a latency sample. */
  void updateServers(List<Server> servers, long nowNanos) {
    servers.forEach(server -> trackProgress(server, nowNanos));
    List<Server> slowServers =
        servers.stream()
            .filter(
                server ->
                    server.health.slowNanos >= config.slowTimeoutNanos()
                        && !server.getRanges().isEmpty())
            .sorted(Comparator.comparingInt(server -> -server.health.maxLatencyMillis))
            .toList();
    if (slowServers.isEmpty()) {
      return;
    }
    double meanCount =
        servers.stream().mapToInt(server -> server.getRanges().size()).average().orElse(0);
    double displacedCount =
        servers.stream()
            .filter(server -> server.health.isQuarantined(nowNanos) || server.health.isSlow(config))
            .mapToDouble(
                server ->
                    Math.max(
                        0,
                        meanCount
                            - Math.min(
                                server.getRanges().size(), server.health.retainedRangeCount)))
            .sum();
    double maxDisplacedCount = meanCount * MAX_DISPLACED_SHARE * servers.size();
    for (Server server : slowServers) {
      // The slowest server has a reserve, so that a new fault is handled despite persistent ones.
      double reserveCount =
          server == slowServers.get(0) ? meanCount * Math.min(2, servers.size() / 3) : 0;
      if (displacedCount < maxDisplacedCount + reserveCount) {
        displacedCount += reduceRanges(server, nowNanos);
      }
    }
  }

  private void trackProgress(Server server, long nowNanos) {
    ServerHealth health = server.health;
    if (!health.isShedding()) {
      return;
    }
    int rangeCount = server.getRanges().size();
    if (rangeCount == 0
        || (health.slowNanos <= config.slowTimeoutNanos() / 2 && server.outgoingMoveCount == 0)) {
      health.recordIncident(nowNanos, QUARANTINE_FACTOR * config.quarantineNanos());
    } else if (rangeCount < health.lastRangeCount || server.outgoingMoveCount == 0) {
      health.lastRangeCount = rangeCount;
      health.lastProgressNanos = nowNanos;
    }
  }

  /** Takes the server's next step, if one is due, and returns the ranges that it displaces. */
  private int reduceRanges(Server server, long nowNanos) {
    ServerHealth health = server.health;
    int rangeCount = server.getRanges().size();
    int retainedCount = Math.min(rangeCount, health.retainedRangeCount);
    if (!health.isShedding()) {
      health.stepRangeCount = (rangeCount + STEP_COUNT - 1) / STEP_COUNT;
      health.lastRangeCount = rangeCount;
      health.lastProgressNanos = nowNanos;
    } else if (nowNanos - health.lastProgressNanos >= config.slowTimeoutNanos()) {
      evictionPolicy.evictSlowServer(server);
      return retainedCount;
    } else if (nowNanos < health.nextStepNanos || retainedCount == 0) {
      return 0;
    }
    health.nextStepNanos = nowNanos + config.slowTimeoutNanos() / STEP_COUNT;
    health.retainedRangeCount = Math.max(0, retainedCount - health.stepRangeCount);
    LOG.warn(
        "Server {} is slow with latency_millis={}; it keeps {} of its {} ranges",
        server,
        health.maxLatencyMillis,
        health.retainedRangeCount,
        rangeCount);
    return retainedCount - health.retainedRangeCount;
  }
}
