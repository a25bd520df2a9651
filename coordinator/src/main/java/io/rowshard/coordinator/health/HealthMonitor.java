package io.rowshard.coordinator.health;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.CoordinatorMetrics;
import io.rowshard.coordinator.metadata.GroupCommitter;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.coordinator.placement.Assigner;
import io.rowshard.coordinator.placement.Drainer;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes observations to the {@link HealthPolicy}, and carries out its actions. */
public final class HealthMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(HealthMonitor.class);

  private final EventLoop loop;
  private final CoordinatorConfig config;
  private final Metadata metadata;
  private final GroupCommitter committer;
  private final CoordinatorMetrics metrics;
  private final Assigner assigner;
  private final Drainer drainer;
  private HealthPolicy.State state = HealthPolicy.State.INITIAL;

  public HealthMonitor(
      EventLoop loop,
      CoordinatorConfig config,
      Metadata metadata,
      GroupCommitter committer,
      CoordinatorMetrics metrics,
      Assigner assigner,
      Drainer drainer) {
    this.loop = loop;
    this.config = config;
    this.metadata = metadata;
    this.committer = committer;
    this.metrics = metrics;
    this.assigner = assigner;
    this.drainer = drainer;
  }

  /** Evaluates every server. {@code failedOwners} could not open a range that is now open. */
  public void evaluateServers(Set<Server> failedOwners) {
    // A server that waits for its admission has not failed, and must not replace its witnesses.
    List<Server> servers =
        metadata.getServers().stream()
            .filter(server -> server.log != null && !server.registration.getUnwitnessed())
            .toList();
    HealthPolicy.Decision decision =
        HealthPolicy.evaluateServers(
            config.applySettings(metadata.getSettings()),
            state,
            servers.stream()
                .map(server -> observeServer(server, failedOwners.contains(server)))
                .toList(),
            loop.getMonotonicNanos());
    state = decision.state();
    publishHealth(servers);
    applyActions(decision.actions());
  }

  private long measureUnconfirmedNanos(Log log) {
    long nowNanos = loop.getMonotonicNanos();
    log.unconfirmedSinceNanos =
        metadata.enforcesTableChanges(log)
            ? OptionalLong.empty()
            : OptionalLong.of(log.unconfirmedSinceNanos.orElse(nowNanos));
    return nowNanos - log.unconfirmedSinceNanos.orElse(nowNanos);
  }

  private Observation observeServer(Server server, boolean failedOpen) {
    ServerContact contact = server.contact;
    return new Observation(
        server.id,
        server.info.getMachine(),
        server.info.getRack(),
        contact.liveness,
        contact.lastContactNanos,
        contact.lastReturnNanos,
        MILLISECONDS.toNanos(contact.heartbeat.getLogStallMillis()),
        contact.heartbeat.getReplicas().getBlockedByOtherRacks(),
        contact.heartbeat.getReplicas().getDiskFaulty(),
        contact.peakLatencyMillis,
        contact.heartbeat.getRowsPerSecond(),
        server.getRanges().size(),
        server.isLeaving(),
        server.info.getState() == ServerInfo.State.DECOMMISSIONED,
        failedOpen,
        measureUnconfirmedNanos(requireNonNull(server.log)));
  }

  private void publishHealth(List<Server> servers) {
    Int2IntOpenHashMap lateCounts = new Int2IntOpenHashMap();
    for (Server reporter : servers) {
      reporter.contact.heartbeat.getLateServerIdsList().forEach(id -> lateCounts.addTo(id, 1));
    }
    for (Server server : servers) {
      ServerHealth health = state.getHealth(server.id);
      if (health.condition() == ServerHealth.Condition.IN_OUTAGE
          && health.condition() != server.health.condition()) {
        LOG.warn("Not evicting server {} yet: too many are missing, or too few remain", server);
      }
      if (health.slowness().rangeLimit() < server.health.slowness().rangeLimit()) {
        LOG.warn(
            "Server {} is slow with latency_millis={}; it keeps {} of its {} ranges",
            server,
            server.contact.peakLatencyMillis,
            health.slowness().rangeLimit(),
            server.getRanges().size());
      }
      server.health = health;
      server.lateReportCount = lateCounts.get(server.id);
      publishFailure(server);
    }
  }

  /** Without evictions, only this flag makes owners repair the files of a dead server. */
  private void publishFailure(Server server) {
    if (server.info.getFailed()) {
      // A new term finds every server responsive at first.
      if (server.isResponsive() && server.contact.isEstablished()) {
        metadata.putServer(server.info.toBuilder().clearFailed());
      }
    } else if (!config.applySettings(metadata.getSettings()).evictionEnabled()
        && server.contact.liveness.isAtLeast(Liveness.FAILED)) {
      metadata.putServer(server.info.toBuilder().setFailed(true));
    }
  }

  private void applyActions(List<Action> actions) {
    // All logs close before any range is assigned, so that no failed server receives another's.
    List<Server> evictedServers = new ArrayList<>();
    List<Runnable> reports = new ArrayList<>();
    for (Action action : actions) {
      if (action instanceof Action.Evict evict) {
        Server server = requireNonNull(metadata.getServer(evict.serverId()));
        reports.add(prepareReport(server, evict.cause()));
        evictedServers.add(server);
        if (evict.cause() == Action.Cause.UNUSABLE_RACK) {
          server.excludedUntilNanos = server.health.quarantine().endNanos();
        }
      } else if (action instanceof Action.Shed shed) {
        drainer.shedRanges(requireNonNull(metadata.getServer(shed.serverId())), shed.rangeLimit());
      }
    }
    assigner.evictServers(evictedServers);
    // A coordinator that is cut off finds every server silent, but its evictions never take effect.
    reports.forEach(committer::runAfterCommit);
  }

  /** Returns the task that logs and counts the eviction of {@code server} in its present state. */
  private Runnable prepareReport(Server server, Action.Cause cause) {
    int logId = server.registration.getLogId();
    int rangeCount = server.getRanges().size();
    if (server.isLeaving() && rangeCount == 0) {
      return () -> LOG.info("Drained server {} has left: cause={} log_id={}", server, cause, logId);
    }
    return () -> {
      LOG.warn(
          "Evicting server {}: cause={} log_id={} range_count={}",
          server,
          cause,
          logId,
          rangeCount);
      metrics.evictions.increment();
    };
  }
}
