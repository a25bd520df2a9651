package io.rowshard.client.internal.health;

import io.rowshard.client.OverflowPolicy;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.client.internal.routing.Locator;
import io.rowshard.client.internal.routing.ServerChannels;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.StepTimer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Runs the periodic checks of the servers for which writes or reads wait, on one timer. */
public final class HealthMonitor {
  private final ClientContext context;
  private final ServerChannels channels;
  private final Locator locator;
  private final StepTimer timer;

  /** Not iterated. The null key stands for the owner of unassigned ranges. */
  private final Map<@Nullable Address, MonitoredServer> servers = new HashMap<>();

  private final List<MonitoredServer> watchedServers = new ArrayList<>();
  private long checkDueNanos = Long.MAX_VALUE;
  private long nextSilenceCheckNanos;
  private long lastPauseEndNanos;

  public HealthMonitor(ClientContext context, Cluster cluster) {
    this.context = context;
    channels = cluster.channels();
    locator = cluster.locator();
    timer = new StepTimer(context.loop(), this::checkServers);
    // The interval lets rows follow their ranges before the check decides on another poll.
    locator.setFetchListener(
        () -> checkBy(context.getNowNanos() + context.getHealthCheckIntervalNanos()));
  }

  /** Returns the server at {@code address}, or for null one that never accepts requests. */
  public MonitoredServer getServer(@Nullable Address address) {
    return servers.computeIfAbsent(
        address,
        key ->
            new MonitoredServer(
                context, this, address == null ? null : channels.getChannel(address)));
  }

  /** Schedules the check whether a request that was sent at {@code sendNanos} is late. */
  public void recordRequest(long sendNanos) {
    checkBy(context.alignTimeout(sendNanos + getFirstCheckDelayNanos()));
  }

  /** Returns the age of a request at which a healthy server needs a check. */
  long getFirstCheckDelayNanos() {
    return locator.hasAnnouncedChange()
        ? context.getSlowReplyNanos()
        : context.tuning().lateNanos();
  }

  /** Records the map version in a reply, which may announce the failover of another server. */
  public void recordMapVersion(MonitoredServer server, long mapVersion) {
    if (locator.recordAnnouncement(server.getChannel(), mapVersion)) {
      checkNow();
    }
  }

  public void recordReadReply(MonitoredServer server) {
    server.recordReply();
    channels.recordReadReply(server.getChannel());
  }

  /** Starts the silence checks if the buffer has filled enough. */
  public void recordBufferChange(long nowNanos) {
    if (isCheckingSilence()) {
      checkBy(Math.max(nowNanos, nextSilenceCheckNanos));
    }
  }

  /** Returns when this process last resumed from a pause, for which no server is to blame. */
  public long getLastPauseEndNanos(long nowNanos) {
    return nowNanos - checkDueNanos > context.tuning().lateNanos() / 2
        ? nowNanos
        : lastPauseEndNanos;
  }

  public void close() {
    timer.close();
  }

  void addWatchedServer(MonitoredServer server) {
    watchedServers.add(server);
  }

  /** The server can now tell where the ranges of the others are. */
  void recordProbeReply(RpcChannel channel) {
    channels.recordReply(channel);
    checkNow();
  }

  void checkNow() {
    checkBy(context.getNowNanos());
  }

  private void checkBy(long nanos) {
    if (!watchedServers.isEmpty()) {
      checkDueNanos = Math.min(checkDueNanos, nanos);
      timer.runBy(nanos);
    }
  }

  /** Silence matters only when a writer is about to block, and does not want to. */
  private boolean isCheckingSilence() {
    return context.overflowPolicy() == OverflowPolicy.FAIL_STALLED
        && context.counters().getBufferedBytes() > context.bufferBytes() / 4;
  }

  private void checkServers() {
    long nowNanos = context.getNowNanos();
    lastPauseEndNanos = getLastPauseEndNanos(nowNanos);
    checkDueNanos = Long.MAX_VALUE;
    if (isCheckingSilence() && nowNanos >= nextSilenceCheckNanos) {
      nextSilenceCheckNanos = nowNanos + context.getHealthCheckIntervalNanos();
      watchedServers.forEach(MonitoredServer::checkSilence);
    }
    long nextCheckNanos = Long.MAX_VALUE;
    List<String> unhealthyServers = new ArrayList<>(0);
    List<MonitoredServer> checkedServers = List.copyOf(watchedServers);
    watchedServers.clear();
    for (MonitoredServer server : checkedServers) {
      long dueNanos = server.checkState(locator, nowNanos);
      if (dueNanos != Long.MAX_VALUE) {
        watchedServers.add(server);
        nextCheckNanos = Math.min(nextCheckNanos, context.alignTimeout(dueNanos));
        if (server.isReportedUnhealthy(nowNanos)) {
          unhealthyServers.add(server.toString());
        }
      }
    }
    context.counters().unhealthyServers = List.copyOf(unhealthyServers);
    checkBy(isCheckingSilence() ? nextSilenceCheckNanos : nextCheckNanos);
  }
}
