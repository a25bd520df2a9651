package io.rowshard.coordinator.health;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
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

/** Maintains each {@link ServerContact} from heartbeats and probes. */
public final class FailureDetector {
  private static final int WITNESS_COUNT = 2;
  private static final int LATENCY_WINDOWS_PER_SLOW_TIMEOUT = 10;
  private static final double LATENCY_SAMPLE_WEIGHT = 1.0 / 16;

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
  private boolean isReportScheduled;
  private boolean closed;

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
    this.prober = new Prober(loop, channelFactory, this::getProbeTimeoutNanos);
  }

  private CoordinatorConfig getConfig() {
    return config.applySettings(metadata.getSettings());
  }

  /** A probe takes this last part of the silence timeout. */
  private long getProbeTimeoutNanos() {
    return getConfig().silenceTimeoutNanos() * 2 / 5;
  }

  /** Returns whether a process may not register yet. A restart ends an exclusion. */
  public boolean isExcluded(Server server, long incarnation) {
    return incarnation == server.info.getIncarnation()
        && loop.getMonotonicNanos() < server.excludedUntilNanos;
  }

  public void recordRegistration(Server server) {
    server.excludedUntilNanos = 0;
    recordHeartbeat(server, HeartbeatRequest.getDefaultInstance());
    server.contact.lastReturnNanos = server.contact.lastContactNanos;
  }

  public void recordHeartbeat(Server server, HeartbeatRequest heartbeat) {
    long nowNanos = loop.getMonotonicNanos();
    ServerContact contact = server.contact;
    if (contact.liveness.isAtLeast(Liveness.UNREACHABLE)) {
      contact.lastReturnNanos = nowNanos;
    }
    contact.liveness = Liveness.RESPONSIVE;
    contact.lastContactNanos = nowNanos;
    contact.heartbeat = heartbeat.toBuilder().clearRangeLoads().build();
    contact.isLogStalled =
        MILLISECONDS.toNanos(heartbeat.getLogStallMillis())
            >= getConfig().getEffectiveStallTimeoutNanos();
    if (heartbeat.getDiskFull()) {
      contact.recentlyFullUntilNanos = nowNanos + RECENTLY_FULL_NANOS;
    }
    int latencyMillis =
        Math.max(heartbeat.getMaxWriteLatencyMillis(), heartbeat.getRoundTripMillis());
    contact.meanLatencyMillis +=
        (latencyMillis - contact.meanLatencyMillis) * LATENCY_SAMPLE_WEIGHT;
    if (latencyMillis >= contact.peakLatencyMillis
        || nowNanos - contact.peakNanos
            >= getConfig().slowTimeoutNanos() / LATENCY_WINDOWS_PER_SLOW_TIMEOUT) {
      contact.peakLatencyMillis = latencyMillis;
      contact.peakNanos = nowNanos;
    }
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
    long overdueNanos = getConfig().silenceTimeoutNanos() - getProbeTimeoutNanos();
    // A long silence timeout may be lowered meanwhile.
    long nextCheckNanos = nowNanos + Math.min(overdueNanos, config.stallTimeoutNanos());
    List<Server> overdueServers = new ArrayList<>();
    for (Server server : metadata.getServers()) {
      ServerContact contact = server.contact;
      if (server.log == null || contact.liveness == Liveness.DEAD) {
        continue;
      }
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
        overdueServers.add(server);
      }
    }
    loop.schedule(nextCheckNanos - nowNanos, this::monitorSilence);
    if (overdueServers.isEmpty()) {
      return;
    }
    List<Server> responsiveServers =
        metadata.getServers().stream().filter(Server::isResponsive).toList();
    for (Server server : overdueServers) {
      probeServer(server, chooseWitnesses(server, responsiveServers));
    }
  }

  private boolean isIsolated(ServerContact contact) {
    return loop.getMonotonicNanos() - contact.lastContactNanos
        > ISOLATION_TIMEOUT_COUNT * getConfig().getEffectiveStallTimeoutNanos();
  }

  private List<Server> chooseWitnesses(Server suspect, List<Server> responsiveServers) {
    // The servers of a lost rack become overdue one by one, so the others still look responsive.
    List<Server> otherRackServers =
        responsiveServers.stream()
            .filter(server -> !server.info.getRack().equals(suspect.info.getRack()))
            .toList();
    List<Server> candidates =
        otherRackServers.size() < WITNESS_COUNT ? responsiveServers : otherRackServers;
    if (candidates.size() <= WITNESS_COUNT) {
      return candidates;
    }
    // Neighboring IDs often share a rack, so the witnesses are far apart.
    int firstIndex = loop.getRandom().nextInt(candidates.size());
    return IntStream.range(0, WITNESS_COUNT)
        .mapToObj(
            index ->
                candidates.get(
                    (firstIndex + index * candidates.size() / WITNESS_COUNT) % candidates.size()))
        .toList();
  }

  private void probeServer(Server server, List<Server> witnesses) {
    Log log = server.log;
    if (log == null) {
      return;
    }
    long contactNanos = server.contact.lastContactNanos;
    prober.probeServer(
        server.info,
        witnesses,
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
