package io.rowshard.coordinator.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.Network;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks servers for the highest metadata version they acted on, until this coordinator has joined a
 * quorum. Confined to the event loop, except for {@link #getEvidence}.
 */
final class VersionSurvey {
  private static final Logger LOG = LoggerFactory.getLogger(VersionSurvey.class);
  private static final long PING_TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final long ROUND_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final long WARNING_INTERVAL_NANOS = SECONDS.toNanos(10);

  /** After this time a majority of the servers is sufficient, so a dead server blocks nothing. */
  private static final long UNANIMITY_TIMEOUT_NANOS = SECONDS.toNanos(3);

  private final EventLoop loop;
  private final Network network;
  private final Set<Address> answeredServers = new HashSet<>();
  private volatile VersionEvidence evidence = VersionEvidence.PENDING;
  private long highestVersion;
  private long startNanos;
  private long lastWarningNanos;
  private int pendingPingCount;

  VersionSurvey(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  VersionEvidence getEvidence() {
    return evidence;
  }

  /** Pings {@code servers}, the peer addresses on this coordinator's disk, until it is finished. */
  void start(List<Address> servers, BooleanSupplier isFinished) {
    startNanos = loop.getMonotonicNanos();
    lastWarningNanos = startNanos;
    startRound(servers, isFinished);
  }

  private void startRound(List<Address> servers, BooleanSupplier isFinished) {
    if (isFinished.getAsBoolean()) {
      return;
    }
    Runnable finishPing =
        () -> {
          if (--pendingPingCount == 0) {
            publishEvidence(servers.size());
            loop.schedule(ROUND_INTERVAL_NANOS, () -> startRound(servers, isFinished));
          }
        };
    // One answer is enough: any later commit reaches both other members, since this one is absent.
    List<Address> unansweredServers =
        servers.stream().filter(server -> !answeredServers.contains(server)).toList();
    pendingPingCount = unansweredServers.size() + 1;
    unansweredServers.forEach(server -> pingServer(server, finishPing));
    finishPing.run();
  }

  private void pingServer(Address server, Runnable onFinish) {
    RpcChannel channel = new RpcChannel(loop, network, server);
    loop.observe(
        channel.call(Methods.PING, Empty.getDefaultInstance(), PING_TIMEOUT_NANOS),
        response -> {
          channel.disconnect();
          highestVersion = Math.max(highestVersion, response.getHighestMetadataVersion());
          // A server with an empty disk reports 0, and knows nothing.
          if (response.getHighestMetadataVersion() > 0) {
            answeredServers.add(server);
          }
          onFinish.run();
        },
        failure -> onFinish.run());
  }

  private void publishEvidence(int serverCount) {
    long nowNanos = loop.getMonotonicNanos();
    int requiredCount = serverCount / 2 + 1;
    if (nowNanos - startNanos < UNANIMITY_TIMEOUT_NANOS) {
      requiredCount = Math.max(requiredCount, serverCount);
    }
    evidence = new VersionEvidence(highestVersion, answeredServers.size() >= requiredCount);
    if (nowNanos - lastWarningNanos >= WARNING_INTERVAL_NANOS) {
      lastWarningNanos = nowNanos;
      LOG.warn(
          "Waiting for a quorum with metadata_version={} or later; {} of {} known servers have"
              + " answered. This needs every coordinator, or a majority of the coordinators and of"
              + " the servers.",
          highestVersion,
          answeredServers.size(),
          serverCount);
    }
  }
}
