package io.rowshard.coordinator.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.coordinator.health.ServerHealth.Liveness;
import io.rowshard.coordinator.metadata.Log;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.proto.HeartbeatRequest;
import io.rowshard.protocol.rpc.Responder;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Tracks each server's {@link Liveness}. The {@link EvictionPolicy} acts on it. */
public final class FailureDetector {
  private static final int WITNESS_COUNT = 2;

  /**
   * After this many silence timeouts a server has failed even if it answers pings: without the
   * coordinator it can neither truncate its log nor open a range.
   */
  private static final int ISOLATION_TIMEOUT_COUNT = 10;

  private final EventLoop loop;
  private final CoordinatorConfig config;
  private final Metadata metadata;
  private final EvictionPolicy policy;
  private final Prober prober;

  /** A probe takes this last part of the silence timeout. */
  private final long probeTimeoutNanos;

  public FailureDetector(
      EventLoop loop,
      CoordinatorConfig config,
      Metadata metadata,
      EvictionPolicy policy,
      Function<Address, RpcChannel> channelFactory) {
    this.loop = loop;
    this.config = config;
    this.metadata = metadata;
    this.policy = policy;
    this.probeTimeoutNanos = config.silenceTimeoutNanos() * 2 / 5;
    this.prober = new Prober(loop, channelFactory, probeTimeoutNanos);
  }

  /** Notes a registration, before the server's previous log is closed. */
  public void recordRegistration(Server server) {
    if (server.log != null && server.health.lastContactNanos == 0) {
      policy.awaitRestartingServers();
    }
    server.health.resetForNewLog(loop.getMonotonicNanos(), server.log == null);
    recordContact(server);
  }

  public void recordHeartbeat(Server server, HeartbeatRequest heartbeat) {
    recordContact(server);
    ServerHealth health = server.health;
    health.heartbeat = heartbeat.toBuilder().clearRangeLoads().build();
    if (MILLISECONDS.toNanos(heartbeat.getLogStallMillis()) < config.silenceTimeoutNanos() / 3) {
      health.stalledSinceNanos = 0;
      health.overloaded = health.isSlow(config);
    } else if (!health.isStalled()) {
      health.stalledSinceNanos = health.lastContactNanos;
    }
    SlowServerDetector.recordLatency(health, heartbeat);
  }

  private void recordContact(Server server) {
    server.health.liveness = Liveness.RESPONSIVE;
    server.health.lastContactNanos = loop.getMonotonicNanos();
    policy.recordReturn(server);
  }

  /** Probes the server at once if the connection of {@code responder} closes. */
  public void watchConnection(Server server, Responder<?> responder) {
    responder.setDisconnectListener(() -> loop.execute(() -> probeServer(server, List.of())));
  }

  /** Probes the servers whose heartbeats are overdue. */
  public void checkSilence() {
    long nowNanos = loop.getMonotonicNanos();
    List<Server> overdueServers = new ArrayList<>();
    for (Server server : metadata.getServers()) {
      ServerHealth health = server.health;
      long silenceNanos = nowNanos - health.lastContactNanos;
      if (server.log == null
          || health.liveness.isAtLeast(Liveness.FAILED)
          || silenceNanos < health.getTimeoutNanos(config) - probeTimeoutNanos) {
        continue;
      }
      if (silenceNanos > ISOLATION_TIMEOUT_COUNT * config.silenceTimeoutNanos()) {
        health.liveness = Liveness.FAILED;
      } else if (health.liveness == Liveness.RESPONSIVE) {
        health.liveness = Liveness.SILENT;
        overdueServers.add(server);
      } else if (nowNanos >= health.nextProbeNanos) {
        overdueServers.add(server);
      }
    }
    if (overdueServers.isEmpty()) {
      return;
    }
    List<Server> responsiveServers =
        metadata.getServers().stream().filter(Server::isResponsive).toList();
    for (Server server : overdueServers) {
      server.health.nextProbeNanos = nowNanos + probeTimeoutNanos * 3 / 2;
      probeServer(server, chooseWitnesses(responsiveServers));
    }
  }

  private List<Server> chooseWitnesses(List<Server> candidates) {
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
    long contactNanos = server.health.lastContactNanos;
    prober.probeServer(
        server.info,
        witnesses,
        result -> {
          ServerHealth health = server.health;
          boolean stillSilent =
              health.lastContactNanos == contactNanos
                  && health.liveness != Liveness.RESPONSIVE
                  && !health.liveness.isAtLeast(Liveness.FAILED);
          if (server.log == log && (stillSilent || result == Liveness.DEAD)) {
            health.liveness = result;
            if (result.isAtLeast(Liveness.FAILED)) {
              policy.scheduleEvaluation();
            }
          }
        });
  }
}
