package io.rowshard.coordinator;

import io.rowshard.protocol.proto.HeartbeatRequest;
import io.rowshard.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds servers whose latency stays far above their peers'. Such a server sheds its ranges through
 * graceful moves, and is evicted if those take another slow timeout.
 */
final class SlowServerDetector {
  private static final Logger LOG = LoggerFactory.getLogger(SlowServerDetector.class);
  private static final int MIN_SLOW_LATENCY_MILLIS = 250;
  private static final int SLOW_TO_MEDIAN_RATIO = 5;
  private static final int SAMPLES_PER_TIMEOUT = 10;
  private static final int MIN_LATE_REPORT_COUNT = 2;
  private static final int SERVERS_PER_SHEDDING_SERVER = 20;

  /** A server this far above the mean load is busy, and its ranges would slow any other too. */
  private static final double OVERLOAD_TO_MEAN_RATIO = 2;

  private static final double MIN_OVERLOAD_ROWS_PER_SECOND = 5000;

  private final EventLoop loop;
  private final CoordinatorConfig config;
  private final Metadata metadata;
  private final EvictionPolicy policy;
  private long nextSampleNanos;

  SlowServerDetector(
      EventLoop loop, CoordinatorConfig config, Metadata metadata, EvictionPolicy policy) {
    this.loop = loop;
    this.config = config;
    this.metadata = metadata;
    this.policy = policy;
  }

  static void recordLatency(ServerHealth health, HeartbeatRequest heartbeat) {
    int latencyMillis =
        Math.max(heartbeat.getMaxWriteLatencyMillis(), heartbeat.getRoundTripMillis());
    health.maxLatencyMillis = Math.max(health.maxLatencyMillis, latencyMillis);
  }

  /**
   * Returns whether an operator should see the server as slow. Late replicas alone move no range,
   * because every writer, the server included, already avoids them.
   */
  static boolean isSlow(ServerHealth health, CoordinatorConfig config) {
    return health.isShedding()
        || health.lateReportCount >= MIN_LATE_REPORT_COUNT
        || health.slowNanos >= config.slowTimeoutNanos() / 4;
  }

  void sampleLatencies() {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos < nextSampleNanos) {
      return;
    }
    long periodNanos = config.slowTimeoutNanos() / SAMPLES_PER_TIMEOUT;
    nextSampleNanos = nowNanos + periodNanos;
    List<Server> servers =
        metadata.getServers().stream().filter(server -> server.log != null).toList();
    countLateReports(servers);
    int thresholdMillis = computeThresholdMillis(servers);
    double meanRowsPerSecond =
        servers.stream()
            .mapToDouble(server -> server.health.heartbeat.getRowsPerSecond())
            .average()
            .orElse(0);
    double overloadRowsPerSecond =
        Math.max(MIN_OVERLOAD_ROWS_PER_SECOND, OVERLOAD_TO_MEAN_RATIO * meanRowsPerSecond);
    for (Server server : servers) {
      ServerHealth health = server.health;
      boolean slow =
          (health.maxLatencyMillis > thresholdMillis
                  || health.liveness == ServerHealth.Liveness.SILENT)
              && health.heartbeat.getRowsPerSecond() < overloadRowsPerSecond;
      health.maxLatencyMillis = 0;
      // The score falls at half the rate, so a server that is slow half the time is found too.
      health.slowNanos =
          Math.max(
              0,
              Math.min(
                  config.slowTimeoutNanos(),
                  health.slowNanos + (slow ? periodNanos : -periodNanos / 2)));
    }
    if (config.evictionEnabled()) {
      servers.forEach(server -> updateShedding(server, servers, nowNanos));
    }
  }

  private void countLateReports(List<Server> reporters) {
    Int2IntOpenHashMap counts = new Int2IntOpenHashMap();
    for (Server reporter : reporters) {
      for (int serverId : reporter.health.heartbeat.getLateServerIdsList()) {
        counts.addTo(serverId, 1);
      }
    }
    metadata
        .getServers()
        .forEach(
            server ->
                server.health.lateReportCount = server.log == null ? 0 : counts.get(server.id));
  }

  /** Compares with the servers that take writes, because an idle one has no latency to report. */
  private static int computeThresholdMillis(List<Server> servers) {
    boolean anyWrites =
        servers.stream().anyMatch(server -> server.health.heartbeat.getRowsPerSecond() > 0);
    int[] latenciesMillis =
        servers.stream()
            .filter(server -> !anyWrites || server.health.heartbeat.getRowsPerSecond() > 0)
            .mapToInt(server -> server.health.maxLatencyMillis)
            .sorted()
            .toArray();
    long medianMillis =
        latenciesMillis.length == 0 ? 0 : latenciesMillis[(latenciesMillis.length - 1) / 2];
    return (int)
        Math.min(
            Integer.MAX_VALUE,
            Math.max(MIN_SLOW_LATENCY_MILLIS, SLOW_TO_MEDIAN_RATIO * medianMillis));
  }

  private void updateShedding(Server server, List<Server> servers, long nowNanos) {
    ServerHealth health = server.health;
    if (!health.isShedding()) {
      if (health.slowNanos >= config.slowTimeoutNanos()
          && server.isResponsive()
          && !server.getRanges().isEmpty()
          && hasSheddingCapacity(servers, nowNanos)) {
        LOG.warn(
            "Moving the {} ranges of server {}, which is slow", server.getRanges().size(), server);
        health.sheddingSinceNanos = nowNanos;
      }
    } else if (server.getRanges().isEmpty()) {
      health.recordIncident(nowNanos, config.quarantineNanos());
    } else if (health.slowNanos <= config.slowTimeoutNanos() / 4 && server.outgoingMoveCount == 0) {
      health.sheddingSinceNanos = 0;
    } else if (nowNanos - health.sheddingSinceNanos >= config.slowTimeoutNanos()
        && health.slowNanos > config.slowTimeoutNanos() / 2) {
      policy.evictSlowServer(server);
    }
  }

  /** Limits the servers out of service, since shedding may itself overload the others. */
  private static boolean hasSheddingCapacity(List<Server> servers, long nowNanos) {
    long quarantinedCount =
        servers.stream().filter(server -> server.health.isQuarantined(nowNanos)).count();
    return quarantinedCount
        < Math.max(Math.min(2, servers.size() / 3), servers.size() / SERVERS_PER_SHEDDING_SERVER);
  }
}
