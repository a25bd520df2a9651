package io.rowshard.client.internal.health;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.RetrySchedule;
import io.rowshard.client.internal.health.ServerState.Event;
import io.rowshard.client.internal.routing.Locator;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.GetRequest;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The only owner of one server's {@link ServerState}. It turns observations into events, and sends
 * the keep-alive requests and probes that the state calls for.
 */
public final class MonitoredServer {
  /** A get of no range, which a running server refuses at once. */
  public static final GetRequest PROBE =
      GetRequest.newBuilder().setRowKey(ByteString.copyFromUtf8("probe")).build();

  // Silence is counted in checks, not in elapsed time, so a pause of this process counts once.
  private static final int CHECKS_BEFORE_KEEP_ALIVE = 2;
  private static final int CHECKS_BEFORE_SILENT = 10;

  /** The probe may be lost with the server's machine, and the server's requests wait for it. */
  private static final long MAX_RESTART_PROBE_TIMEOUT_NANOS = SECONDS.toNanos(10);

  private final ClientContext context;
  private final HealthMonitor monitor;

  /** Null for the placeholder that owns the unassigned ranges. */
  private final @Nullable RpcChannel channel;

  private final List<RequestQueue> queues = new ArrayList<>(2);
  private final RetrySchedule probes;
  private ServerState state = ServerState.HEALTHY;
  private long unhealthySinceNanos;
  private @Nullable String lastFailure;
  private boolean isWatched;
  private boolean isProbeInFlight;
  private long nextProbeNanos;

  /** Whether the last connection attempt was refused. */
  private boolean wasPortClosed;

  private long lastFrameCount;
  private long lastPendingBytes;
  private int silentCheckCount;

  // The frame count that isBusy saw last, and when it first saw that value.
  private long lateFrameCount;
  private long lateFrameNanos;

  MonitoredServer(ClientContext context, HealthMonitor monitor, @Nullable RpcChannel channel) {
    this.context = context;
    this.monitor = monitor;
    this.channel = channel;
    probes = new RetrySchedule(context, RetrySchedule.OUTAGE_BACKOFF);
  }

  public void addQueue(RequestQueue queue) {
    queues.add(queue);
  }

  public boolean acceptsRequests() {
    return channel != null && !state.needsProbe();
  }

  /** Returns false for the owner of unassigned ranges. */
  public boolean hasChannel() {
    return channel != null;
  }

  /** Returns the channel of a server that {@link #hasChannel}. */
  public RpcChannel getChannel() {
    return requireNonNull(channel);
  }

  /** Returns whether the server is known to make no progress, whatever the load. */
  public boolean isUnavailable() {
    return state.isUnavailable();
  }

  /** Returns the message of the last connection failure since the last reply. */
  public @Nullable String getLastFailure() {
    return channel == null ? "the range is unassigned" : lastFailure;
  }

  /** Includes the server in the monitor's checks until none of its queues has work. */
  public void recordWork() {
    if (!isWatched) {
      isWatched = true;
      monitor.addWatchedServer(this);
      if (channel == null) {
        monitor.checkNow();
      }
    }
  }

  public void recordReply() {
    lastFailure = null;
    handleEvent(Event.REPLY);
  }

  public void recordFailure(IOException failure) {
    if (!getChannel().isOpen() && RetrySchedule.getPermanentCode(failure) == null) {
      lastFailure = failure.getMessage();
      boolean isPortClosed = RpcException.getCode(failure) == Code.CONNECTION_REFUSED;
      wasPortClosed = isPortClosed;
      if (!state.needsProbe()) {
        probes.recordProgress();
        nextProbeNanos = isPortClosed ? chooseProbeNanos(failure, context.getNowNanos()) : 0;
      }
      handleEvent(isPortClosed ? Event.CONNECT_FAILURE : Event.CONNECTION_LOSS);
      recordWork();
      monitor.checkNow();
    }
  }

  /** Records that the map has just assigned a range to the server, which suggests that it is up. */
  public void recordAssignment() {
    if (state.needsProbe()) {
      nextProbeNanos = 0;
      monitor.checkNow();
    }
  }

  /**
   * Returns whether {@link io.rowshard.client.ClientMetrics#getUnhealthyServers} lists the server.
   */
  boolean isReportedUnhealthy(long nowNanos) {
    return channel != null
        && (isUnavailable()
            || nowNanos - getOldestRequestNanos() >= context.tuning().unhealthyNanos());
  }

  /**
   * Counts one check interval. A reply waits for the server's queue, log and disk, so its delay
   * cannot tell a silent server from a busy one. A keep-alive waits for none of them.
   */
  void checkSilence() {
    boolean isSilent = true;
    if (channel != null) {
      long frameCount = channel.getReceivedFrameCount();
      long pendingBytes = channel.getPendingBytes();
      // On a slow link, a keep-alive waits behind the requests that the server is still reading.
      boolean hasProgress =
          frameCount != lastFrameCount || (channel.isOpen() && pendingBytes < lastPendingBytes);
      // The time to accept a first connection does depend on the server's load.
      boolean isFrameExpected =
          frameCount > 0 && (state.needsProbe() || getOldestRequestNanos() != Long.MAX_VALUE);
      isSilent = isFrameExpected && !hasProgress;
      lastFrameCount = frameCount;
      lastPendingBytes = pendingBytes;
    }
    silentCheckCount = isSilent ? silentCheckCount + 1 : 0;
    if (channel != null && silentCheckCount >= CHECKS_BEFORE_KEEP_ALIVE && !isUnavailable()) {
      channel.requestKeepAlive();
    }
  }

  /**
   * Updates the state and acts on it. Returns the time of the next check, or {@link Long#MAX_VALUE}
   * if the server is no longer watched.
   */
  long checkState(Locator locator, long nowNanos) {
    long lateNanos = context.tuning().lateNanos();
    long oldestRequestNanos = getOldestRequestNanos();
    isWatched = Iterables.any(queues, RequestQueue::hasWork);
    if (!isWatched) {
      handleEvent(Event.NO_WORK);
    } else if (silentCheckCount >= CHECKS_BEFORE_SILENT) {
      handleEvent(Event.SILENCE);
    } else {
      boolean isOverdue = channel == null || nowNanos - oldestRequestNanos >= lateNanos;
      handleEvent(isOverdue ? Event.OVERDUE_REQUEST : Event.ON_TIME);
    }
    long waitStartNanos = Math.min(oldestRequestNanos, getHeldRequestNanos());
    boolean isSlow = nowNanos - waitStartNanos >= context.getSlowReplyNanos();
    if (isWatched && isSlow && channel != null && locator.hasAnnouncedChange()) {
      locator.watchAnnouncedEviction(channel.getAddress());
    }
    if (state == ServerState.HEALTHY) {
      return isWatched
          ? Math.min(
              isSlow
                  ? Math.min(oldestRequestNanos, nowNanos) + lateNanos
                  : Math.min(waitStartNanos, nowNanos) + monitor.getFirstCheckDelayNanos(),
              checkHeldRequests(locator, nowNanos))
          : Long.MAX_VALUE;
    }
    if (channel == null) {
      locator.watchMap(unhealthySinceNanos);
    } else if (state == ServerState.LATE && isBusy(nowNanos)) {
      locator.watchLateServer(channel.getAddress(), unhealthySinceNanos);
    } else {
      locator.avoidServer(channel.getAddress());
      locator.watchMap(unhealthySinceNanos);
    }
    if (!state.needsProbe()) {
      return nowNanos + lateNanos;
    }
    // The end of a probe or of a map request also causes a check.
    long nextCheckNanos = nowNanos + context.tuning().unhealthyNanos();
    if (isProbeInFlight || (state == ServerState.DOWN && locator.isClusterDown())) {
      return nextCheckNanos;
    }
    if (nowNanos < nextProbeNanos) {
      return Math.min(nextProbeNanos, nextCheckNanos);
    }
    sendProbe(nowNanos);
    return nextCheckNanos;
  }

  /**
   * Watches the map while the server holds a request, because one poll covers the failure of any
   * server, where keep-alives would load each busy one. Returns when the watch is due to start, or
   * {@link Long#MAX_VALUE}.
   */
  private long checkHeldRequests(Locator locator, long nowNanos) {
    long sendNanos = getHeldRequestNanos();
    long watchNanos = LongMath.saturatedAdd(sendNanos, 2 * context.tuning().lateNanos());
    if (nowNanos < watchNanos) {
      return watchNanos;
    }
    locator.watchBusyServer(getChannel().getAddress(), sendNanos);
    return Long.MAX_VALUE;
  }

  /** Returns whether a late server has sent a frame recently, or has had no time to. */
  private boolean isBusy(long nowNanos) {
    long frameCount = getChannel().getReceivedFrameCount();
    if (frameCount != lateFrameCount) {
      lateFrameCount = frameCount;
      lateFrameNanos = nowNanos;
    }
    return nowNanos - Math.max(unhealthySinceNanos, lateFrameNanos)
        < context.tuning().unhealthyNanos();
  }

  private void sendProbe(long sendNanos) {
    isProbeInFlight = true;
    context.counters().probeRequestCount.incrementAndGet();
    context
        .loop()
        .observe(
            getChannel().call(Methods.GET, PROBE, getProbeTimeoutNanos()),
            response -> {
              isProbeInFlight = false;
              recordProbeReply();
            },
            failure -> handleProbeFailure(failure, sendNanos));
  }

  /**
   * A server whose port was closed is starting when it accepts a probe, and all its clients connect
   * at once. A second connection would queue behind them, and cost it a second handshake.
   */
  private long getProbeTimeoutNanos() {
    long restartTimeoutNanos =
        Math.min(context.deliveryTimeoutNanos() / 3, MAX_RESTART_PROBE_TIMEOUT_NANOS);
    return Math.max(probes.getRequestTimeoutNanos(), wasPortClosed ? restartTimeoutNanos : 0);
  }

  private void recordProbeReply() {
    recordReply();
    monitor.recordProbeReply(getChannel());
  }

  private void handleProbeFailure(IOException failure, long sendNanos) {
    isProbeInFlight = false;
    if (RetrySchedule.getPermanentCode(failure) != null || getChannel().isOpen()) {
      recordProbeReply(); // A permanent failure is left for the waiting requests to report.
    } else if (state.needsProbe()) {
      lastFailure = failure.getMessage();
      wasPortClosed = RpcException.getCode(failure) == Code.CONNECTION_REFUSED;
      nextProbeNanos = chooseProbeNanos(failure, sendNanos);
      handleEvent(Event.CONNECT_FAILURE);
      monitor.checkNow();
    }
  }

  /** The delay counts from {@code sendNanos}, so a probe that timed out is repeated at once. */
  private long chooseProbeNanos(IOException failure, long sendNanos) {
    long dueNanos = probes.recordFailure(failure, sendNanos) - (context.getNowNanos() - sendNanos);
    // A connection attempt costs several requests' CPU, and the map announces a restart anyway.
    return RpcException.getCode(failure) == Code.CONNECTION_REFUSED
        ? dueNanos + context.tuning().unhealthyNanos()
        : dueNanos;
  }

  private void handleEvent(Event event) {
    ServerState previous = state;
    state = state.getSuccessor(event);
    if (event == Event.REPLY || event == Event.NO_WORK) {
      silentCheckCount = 0;
    }
    if (state != previous) {
      if (previous == ServerState.HEALTHY) {
        unhealthySinceNanos = context.getNowNanos();
      }
      queues.forEach(RequestQueue::handleStateChange);
    }
  }

  private long getHeldRequestNanos() {
    long sendNanos = Long.MAX_VALUE;
    for (RequestQueue queue : queues) {
      sendNanos = Math.min(sendNanos, queue.getHeldRequestNanos());
    }
    return sendNanos;
  }

  private long getOldestRequestNanos() {
    long oldestNanos = Long.MAX_VALUE;
    for (RequestQueue queue : queues) {
      oldestNanos = Math.min(oldestNanos, queue.getOldestRequestNanos());
    }
    return oldestNanos;
  }

  @Override
  public String toString() {
    return channel == null ? "none" : channel.getAddress().toString();
  }
}
