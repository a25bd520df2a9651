package io.rowshard.coordinator.health;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.common.primitives.Ints;
import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.config.ClusterSettings;
import io.rowshard.protocol.proto.HeartbeatRequest;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maintains each {@link ServerContact} from heartbeats and probes. */
public final class FailureDetector {
  private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);
  private static final int INDIRECT_PROBER_COUNT = 2;
  private static final int DELAY_WINDOWS_PER_SLOW_TIMEOUT = 10;
  private static final double DELAY_SAMPLE_WEIGHT = 1.0 / 32;

  /** A probe takes this last part of the silence timeout. */
  private static final double PROBE_SHARE = 0.4;

  /** After a pause of this process all heartbeats are overdue, until it has read its sockets. */
  private static final long PROBE_DELAY_NANOS = MILLISECONDS.toNanos(10);

  /** Failures this close together become one map change, and none receives another's ranges. */
  private static final long COALESCING_DELAY_NANOS = MILLISECONDS.toNanos(10);

  /**
   * After this many stall timeouts a server has failed even if it answers pings: without the
   * coordinator it can neither truncate its log nor open a range.
   */
  static final int ISOLATION_TIMEOUT_COUNT = 10;

  /** Under load, a nearly full disk is full for less than a second at a time, and writes fail. */
  private static final long RECENTLY_FULL_NANOS = MINUTES.toNanos(1);

  private final EventLoop loop;
  private final CoordinatorConfig config;
  private final Metadata metadata;
  private final Runnable onFailures;
  private final Prober prober;

  /** The upper quartile of the servers' longest heartbeat gaps. */
  private double usualGapNanos;

  private boolean isReportScheduled;
  private boolean closed;

  /**
   * {@link #config} with the cluster's settings, which are cached because each heartbeat needs it.
   */
  private CoordinatorConfig currentConfig;

  private ClusterSettings appliedSettings;

  public FailureDetector(
      EventLoop loop,
      CoordinatorConfig config,
      Metadata metadata,
      Runnable onFailures,
      Function<Address, RpcChannel> channelFactory) {
    this.loop = loop;
    this.config = config;
    this.metadata = metadata;
    this.onFailures = onFailures;
    appliedSettings = metadata.getSettings();
    currentConfig = config.applySettings(appliedSettings);
    this.prober = new Prober(loop, channelFactory);
  }

  private CoordinatorConfig getConfig() {
    if (appliedSettings != metadata.getSettings()) {
      appliedSettings = metadata.getSettings();
      currentConfig = config.applySettings(appliedSettings);
    }
    return currentConfig;
  }

  /**
   * A pause that is common on other machines can also happen for the first time on this one. A
   * server's own pauses do not explain a silence that it shares with its rack or machine.
   */
  long getSilenceTimeoutNanos(Server server) {
    double ownGapNanos = server.health.isNearFailure() ? 0 : server.contact.gaps.getPeakNanos();
    return HeartbeatGaps.computeTimeoutNanos(getConfig(), Math.max(usualGapNanos, ownGapNanos));
  }

  /** Returns whether a process may not register yet. A restart ends an exclusion. */
  public boolean isExcluded(Server server, long incarnation) {
    return incarnation == server.info.getIncarnation()
        && loop.getMonotonicNanos() < server.excludedUntilNanos;
  }

  public void recordRegistration(Server server) {
    server.excludedUntilNanos = 0;
    server.contact.lastContactNanos = 0; // The time without a log is no gap between heartbeats.
    recordHeartbeat(server, HeartbeatRequest.getDefaultInstance());
    server.contact.lastReturnNanos = server.contact.lastContactNanos;
  }

  public void recordHeartbeat(Server server, HeartbeatRequest heartbeat) {
    long nowNanos = loop.getMonotonicNanos();
    ServerContact contact = server.contact;
    if (contact.liveness.isAtLeast(Liveness.UNREACHABLE)) {
      contact.lastReturnNanos = nowNanos;
    }
    if (contact.isEstablished()) {
      contact.gaps.addGap(nowNanos - contact.lastContactNanos);
    }
    contact.liveness = Liveness.RESPONSIVE;
    contact.lastContactNanos = nowNanos;
    contact.heartbeat = heartbeat.toBuilder().clearRangeLoads().build();
    if (LOG.isTraceEnabled()) {
      LOG.trace(
          "Heartbeat of server {}: send_nanos={} {}",
          server,
          heartbeat.getSendNanos(),
          describeLoad(server));
    }
    contact.isLogStalled =
        MILLISECONDS.toNanos(heartbeat.getLogStallMillis())
            >= getConfig().getEffectiveStallTimeoutNanos();
    if (heartbeat.getDiskFull()) {
      contact.recentlyFullUntilNanos = nowNanos + RECENTLY_FULL_NANOS;
    }
    contact.stepDelayMillis =
        Ints.max(
            heartbeat.getLoopDelayMillis(),
            heartbeat.getDiskDelayMillis(),
            heartbeat.getRoundTripMillis());
    // While writes wait for a commit, the lack of a finished one does not mean a short delay.
    if (heartbeat.getMaxWriteLatencyMillis() > 0
        || heartbeat.getLogStallMillis() <= contact.medianDelayMillis / 2) {
      contact.medianDelayMillis =
          heartbeat.hasMedianWriteLatencyMillis()
              ? heartbeat.getMedianWriteLatencyMillis()
              : heartbeat.getMaxWriteLatencyMillis();
    }
    int delayMillis =
        Ints.max(
            heartbeat.getMaxWriteLatencyMillis(),
            contact.medianDelayMillis,
            contact.stepDelayMillis);
    contact.meanDelayMillis += (delayMillis - contact.meanDelayMillis) * DELAY_SAMPLE_WEIGHT;
    if (delayMillis >= contact.peakDelayMillis
        || nowNanos - contact.peakNanos
            >= getConfig().slowTimeoutNanos() / DELAY_WINDOWS_PER_SLOW_TIMEOUT) {
      contact.peakDelayMillis = delayMillis;
      contact.peakNanos = nowNanos;
    }
  }

  /** Formats the last heartbeat's delays and load, for the log. */
  static String describeLoad(Server server) {
    HeartbeatRequest heartbeat = server.contact.heartbeat;
    return "range_count=%d delay_millis=(write=%d median_write=%d loop=%d disk=%d round_trip=%d stall=%d backlog=%d) rows_per_second=%d cpu_pressure_percent=%d recent_cpu_pressure_percent=%d"
        .formatted(
            server.getRanges().size(),
            heartbeat.getMaxWriteLatencyMillis(),
            heartbeat.getMedianWriteLatencyMillis(),
            heartbeat.getLoopDelayMillis(),
            heartbeat.getDiskDelayMillis(),
            heartbeat.getRoundTripMillis(),
            heartbeat.getLogStallMillis(),
            heartbeat.getBacklogMillis(),
            Math.round(heartbeat.getRowsPerSecond()),
            Math.round(100 * heartbeat.getDelays().getCpuPressure()),
            Math.round(100 * heartbeat.getDelays().getRecentCpuPressure()));
  }

  /** Probes the server at once if the connection of {@code responder} closes. */
  public void watchConnection(Server server, Responder<?> responder) {
    // The connection outlives the term, and must not retain its metadata.
    WeakReference<FailureDetector> reference = new WeakReference<>(this);
    int serverId = server.id;
    responder.setDisconnectListener(
        () -> {
          FailureDetector detector = reference.get();
          if (detector != null) {
            detector.handleDisconnect(serverId);
          }
        });
  }

  private void handleDisconnect(int serverId) {
    if (!closed) {
      loop.execute(() -> probeServer(requireNonNull(metadata.getServer(serverId)), List.of()));
    }
  }

  public void close() {
    closed = true;
  }

  /**
   * Probes each server from the moment its heartbeat is overdue until it returns or is evicted, so
   * that no eviction rests on an old probe. Runs until the term ends.
   */
  public void monitorSilence() {
    long nowNanos = loop.getMonotonicNanos();
    usualGapNanos =
        Quartiles.computeUpperQuartile(
            metadata.getServers().stream()
                .filter(server -> server.log != null)
                .mapToDouble(server -> server.contact.gaps.getPeakNanos()));
    // A server may register, or a long silence timeout may be lowered, meanwhile.
    long nextCheckNanos =
        nowNanos + Math.min(config.silenceTimeoutNanos(), config.stallTimeoutNanos());
    List<Server> overdueServers = new ArrayList<>();
    for (Server server : metadata.getServers()) {
      ServerContact contact = server.contact;
      if (server.log == null || contact.liveness == Liveness.DEAD) {
        continue;
      }
      long overdueNanos =
          (long) ((1 - PROBE_SHARE) * getSilenceTimeoutNanos(server)) - PROBE_DELAY_NANOS;
      long dueNanos = Math.max(contact.lastContactNanos, contact.lastProbeNanos) + overdueNanos;
      if (isIsolated(contact)) {
        contact.liveness = Liveness.FAILED;
      } else if (nowNanos < dueNanos) {
        nextCheckNanos = Math.min(nextCheckNanos, dueNanos);
      } else {
        if (contact.liveness == Liveness.RESPONSIVE) {
          contact.liveness = Liveness.SILENT;
        }
        contact.lastProbeNanos = nowNanos;
        nextCheckNanos = Math.min(nextCheckNanos, nowNanos + overdueNanos);
        overdueServers.add(server);
      }
    }
    loop.schedule(nextCheckNanos - nowNanos, this::monitorSilence);
    if (!overdueServers.isEmpty()) {
      loop.schedule(PROBE_DELAY_NANOS, () -> probeSilentServers(overdueServers));
    }
  }

  private void probeSilentServers(List<Server> overdueServers) {
    List<Server> responsiveServers =
        metadata.getServers().stream().filter(Server::isResponsive).toList();
    for (Server server : overdueServers) {
      if (!server.isResponsive()) {
        probeServer(server, chooseIndirectProbers(server, responsiveServers));
      }
    }
  }

  private boolean isIsolated(ServerContact contact) {
    return loop.getMonotonicNanos() - contact.lastContactNanos
        > ISOLATION_TIMEOUT_COUNT * getConfig().getEffectiveStallTimeoutNanos();
  }

  private List<Server> chooseIndirectProbers(Server suspect, List<Server> responsiveServers) {
    // The servers of a lost rack become overdue one by one, so the others still look responsive.
    List<Server> otherRackServers =
        responsiveServers.stream()
            .filter(server -> !server.info.getRack().equals(suspect.info.getRack()))
            .toList();
    List<Server> candidates =
        otherRackServers.size() < INDIRECT_PROBER_COUNT ? responsiveServers : otherRackServers;
    if (candidates.size() <= INDIRECT_PROBER_COUNT) {
      return candidates;
    }
    // Neighboring IDs often share a rack, so the indirect probers are far apart.
    int firstIndex = loop.getRandom().nextInt(candidates.size());
    return IntStream.range(0, INDIRECT_PROBER_COUNT)
        .mapToObj(
            index ->
                candidates.get(
                    (firstIndex + index * candidates.size() / INDIRECT_PROBER_COUNT)
                        % candidates.size()))
        .toList();
  }

  private void probeServer(Server server, List<Server> indirectProbers) {
    Log log = server.log;
    if (log == null) {
      return;
    }
    long contactNanos = server.contact.lastContactNanos;
    prober.probeServer(
        server.info,
        indirectProbers,
        (long) (PROBE_SHARE * getSilenceTimeoutNanos(server)),
        result -> {
          ServerContact contact = server.contact;
          boolean stillSilent =
              contact.lastContactNanos == contactNanos
                  && contact.liveness != Liveness.RESPONSIVE
                  && contact.liveness != Liveness.DEAD
                  && !isIsolated(contact);
          if (server.log == log && (stillSilent || result == Liveness.DEAD)) {
            contact.liveness = result;
            if (result.isAtLeast(Liveness.FAILED)) {
              scheduleReport();
            }
          }
        });
  }

  private void scheduleReport() {
    if (!isReportScheduled) {
      isReportScheduled = true;
      loop.schedule(
          COALESCING_DELAY_NANOS,
          () -> {
            isReportScheduled = false;
            onFailures.run();
          });
    }
  }
}
