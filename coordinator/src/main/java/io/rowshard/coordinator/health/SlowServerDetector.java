package io.rowshard.coordinator.health;

import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.proto.HeartbeatRequest;
import io.rowshard.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;

/** Scores each server by how long its latency stays far above its peers'. */
public final class SlowServerDetector {
  private static final int MIN_SLOW_LATENCY_MILLIS = 250;
  private static final int SLOW_TO_MEDIAN_RATIO = 5;
  private static final int SAMPLES_PER_TIMEOUT = 10;
  private static final int MIN_LATE_REPORT_COUNT = 2;

  /** A server this far above the mean load is busy, and its ranges would slow any other too. */
  private static final double OVERLOAD_TO_MEAN_RATIO = 2;

  private static final double MIN_OVERLOAD_ROWS_PER_SECOND = 5000;

  private final EventLoop loop;
  private final CoordinatorConfig config;
  private final Metadata metadata;
  private final SheddingPolicy policy;
  private long nextSampleNanos;

  public SlowServerDetector(
      EventLoop loop, CoordinatorConfig config, Metadata metadata, EvictionPolicy evictionPolicy) {
    this.loop = loop;
    this.config = config;
    this.metadata = metadata;
    this.policy = new SheddingPolicy(config, evictionPolicy);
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
  public static boolean isSlow(ServerHealth health, CoordinatorConfig config) {
    return health.isSlow(config) || health.lateReportCount >= MIN_LATE_REPORT_COUNT;
  }

  public void sampleLatencies() {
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
          (health.maxLatencyMillis > thresholdMillis || isBetweenLateHeartbeats(health, nowNanos))
              && health.heartbeat.getRowsPerSecond() < overloadRowsPerSecond;
      // The score falls at half the rate, so a server that is slow half the time is found too.
      health.slowNanos =
          Math.max(
              0,
              Math.min(
                  config.slowTimeoutNanos(),
                  health.slowNanos + (slow ? periodNanos : -periodNanos / 2)));
    }
    if (config.evictionEnabled()) {
      policy.updateServers(servers, nowNanos);
    }
    servers.forEach(server -> server.health.maxLatencyMillis = 0);
  }

  /** A server that is too slow to send a heartbeat reports no latency. */
  private boolean isBetweenLateHeartbeats(ServerHealth health, long nowNanos) {
    return health.overloaded
        && nowNanos - health.lastContactNanos > config.silenceTimeoutNanos() / 2;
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
}
