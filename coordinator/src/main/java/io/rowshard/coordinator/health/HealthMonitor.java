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
import io.rowshard.coordinator.placement.OpenFailurePolicy;
import io.rowshard.protocol.cluster.Topology;
import io.rowshard.protocol.proto.DelayReport;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes observations to the {@link HealthPolicy}, and carries out its evictions. */
public final class HealthMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(HealthMonitor.class);

  private final EventLoop loop;
  private final CoordinatorConfig config;
  private final Metadata metadata;
  private final GroupCommitter committer;
  private final CoordinatorMetrics metrics;
  private final Assigner assigner;
  private final FailureDetector detector;
  private final OpenFailurePolicy openFailures;
  private HealthPolicy.State state = HealthPolicy.State.INITIAL;
  private List<Integer> slowServerIds = List.of();

  public HealthMonitor(
      EventLoop loop,
      CoordinatorConfig config,
      Metadata metadata,
      GroupCommitter committer,
      CoordinatorMetrics metrics,
      Assigner assigner,
      FailureDetector detector,
      OpenFailurePolicy openFailures) {
    this.loop = loop;
    this.config = config;
    this.metadata = metadata;
    this.committer = committer;
    this.metrics = metrics;
    this.assigner = assigner;
    this.detector = detector;
    this.openFailures = openFailures;
  }

  public void evaluateServers() {
    Set<Server> failedOwners = openFailures.removeResolvedFailures();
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
            (int)
                metadata.getServers().stream()
                    .filter(server -> server.log == null && !server.isLeaving())
                    .count(),
            loop.getMonotonicNanos());
    state = decision.state();
    publishHealth(servers);
    evictServers(decision.evictions());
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
    server.recoveryLoad.recordProgress(contact.lastContactNanos, server.getOpeningRangeCount());
    DelayReport delays = contact.heartbeat.getDelays();
    return new Observation(
        server.id,
        server.info.getMachine(),
        server.info.getRack(),
        contact.liveness,
        contact.lastContactNanos,
        contact.lastReturnNanos,
        server.recoveryLoad.getLastLoadNanos(),
        detector.getSilenceTimeoutNanos(server),
        MILLISECONDS.toNanos(contact.heartbeat.getLogStallMillis()),
        contact.heartbeat.getReplicas().getBlockedByOtherRacks(),
        contact.heartbeat.getReplicas().getDiskFaulty(),
        contact.peakDelayMillis,
        contact.medianDelayMillis,
        contact.stepDelayMillis,
        delays.getCpuPressure(),
        // Release 0.3.0 reports only the longer average.
        Math.max(delays.getCpuPressure(), delays.getRecentCpuPressure()),
        contact.heartbeat.getRowsPerSecond(),
        server.getRanges().size(),
        server.outgoingMoveCount > 0,
        server.backlog.isRecent(loop.getMonotonicNanos()),
        server.isWarm,
        server.isLeaving(),
        server.info.getState() == ServerInfo.State.DECOMMISSIONED,
        failedOpen,
        contact.heartbeat.getReplicas().getReadsFailing(),
        () -> openFailures.canRangesOpenElsewhere(server),
        measureUnconfirmedNanos(requireNonNull(server.log)));
  }

  private void publishHealth(List<Server> servers) {
    Lateness.updateServers(servers);
    for (Server server : servers) {
      ServerHealth health = state.getHealth(server.id);
      if (health.condition() == ServerHealth.Condition.IN_OUTAGE
          && health.condition() != server.health.condition()) {
        LOG.warn("Not evicting server {} yet: too many are missing, or too few remain", server);
      }
      logCapacity(server, health.capacity());
      server.health = health;
      server.isWarm |= health.capacity().isShedding();
      publishFailure(server);
    }
    slowServerIds = chooseSlowServerIds(servers);
  }

  /**
   * A server with a normal delay takes minutes to regain its capacity. It is listed meanwhile only
   * if the unlisted servers span enough racks, because no file could be repaired otherwise.
   */
  private List<Integer> chooseSlowServerIds(List<Server> servers) {
    List<Server> reduced =
        servers.stream()
            .filter(server -> server.health.capacity().isReduced())
            .sorted(Comparator.comparingDouble(server -> server.health.capacity().share()))
            .limit(servers.size() / 3)
            .toList();
    if (reduced.isEmpty()) {
      return List.of();
    }
    Topology topology = metadata.getFiles().getTopology();
    List<Integer> holderIds =
        servers.stream()
            .filter(server -> !reduced.contains(server))
            .filter(each -> Topology.isAvailable(each.info) && Topology.acceptsNewFiles(each.info))
            .map(server -> server.id)
            .toList();
    boolean hasEnoughRacks = topology.countRacks(holderIds) >= topology.getTargetRackCount();
    return reduced.stream()
        .filter(
            server ->
                server.health.capacity().isSlow()
                    || hasEnoughRacks
                    || holderIds.stream().anyMatch(id -> topology.areInSameRack(id, server.id)))
        .map(server -> server.id)
        .toList();
  }

  /** Returns the servers that should hold no new replica, the slowest first. */
  public List<Integer> getSlowServerIds() {
    return slowServerIds;
  }

  private static void logCapacity(Server server, Capacity capacity) {
    Capacity previous = server.health.capacity();
    if (capacity.isShedding() && !previous.isShedding()) {
      LOG.warn(
          "Server {} is slow, and sheds load: {}", server, FailureDetector.describeLoad(server));
    } else if (previous.isShedding() && !capacity.isShedding()) {
      LOG.info(
          "Server {} has a normal delay again, with capacity_percent={}",
          server,
          Math.round(100 * capacity.share()));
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

  private void evictServers(List<Eviction> evictions) {
    // All logs close before any range is assigned, so that no failed server receives another's.
    List<Server> evictedServers = new ArrayList<>();
    List<Runnable> reports = new ArrayList<>();
    for (Eviction eviction : evictions) {
      Server server = requireNonNull(metadata.getServer(eviction.serverId()));
      reports.add(prepareReport(server, eviction.cause()));
      evictedServers.add(server);
      if (eviction.cause() == Eviction.Cause.UNUSABLE_RACK) {
        server.excludedUntilNanos = server.health.quarantine().endNanos();
      }
    }
    assigner.evictServers(evictedServers);
    // A coordinator that is cut off finds every server silent, but its evictions never take effect.
    reports.forEach(committer::runAfterCommit);
  }

  /** Returns the task that logs and counts the eviction of {@code server} in its present state. */
  private Runnable prepareReport(Server server, Eviction.Cause cause) {
    int logId = server.registration.getLogId();
    if (server.isLeaving() && server.getRanges().isEmpty()) {
      return () -> LOG.info("Drained server {} has left: cause={} log_id={}", server, cause, logId);
    }
    String load = FailureDetector.describeLoad(server);
    return () -> {
      LOG.warn("Evicting server {}: cause={} log_id={} {}", server, cause, logId, load);
      metrics.evictions.increment();
    };
  }
}
