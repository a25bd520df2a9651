package io.rowshard.client.internal.write;

import io.netty.buffer.ByteBuf;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.health.HealthMonitor;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.proto.CreditResponse;
import io.rowshard.protocol.rpc.Method;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one request for the ready ranges of each server, and passes on what comes back.
 *
 * <p>A range is in at most one request, which carries a prefix of its queue. That is what lets a
 * server deduplicate and order writes by a single high-water mark.
 */
final class WriteSender {
  private static final Logger LOG = LoggerFactory.getLogger(WriteSender.class);

  /** The number of replies over which the mean latency decays. */
  private static final int MEAN_LATENCY_WINDOW = 16;

  private final ClientContext context;
  private final EventLoop loop;
  private final Cluster cluster;
  private final HealthMonitor monitor;
  private final PendingWriteTracker tracker;
  private final StallPolicy stalls;
  private final OutcomeProcessor outcomes;
  private final Runnable stepRequester;
  private final UUID session;
  private final AcknowledgementSender acknowledgements;
  private final ClaimSender claims;
  private final Map<@Nullable Address, ServerQueue> servers = new LinkedHashMap<>();
  private final ArrayDeque<ServerQueue> changedServers = new ArrayDeque<>();
  private final ObjectLinkedOpenHashSet<ServerQueue> lingeringServers =
      new ObjectLinkedOpenHashSet<>();

  /** A caller waits for the writes up to this sequence, so they do not linger. */
  private long urgentSequence;

  private long meanLatencyNanos;

  WriteSender(
      ClientContext context,
      Cluster cluster,
      HealthMonitor monitor,
      PendingWriteTracker tracker,
      StallPolicy stalls,
      UUID session,
      Runnable stepRequester) {
    this.context = context;
    this.cluster = cluster;
    this.monitor = monitor;
    this.tracker = tracker;
    this.stalls = stalls;
    this.stepRequester = stepRequester;
    loop = context.loop();
    outcomes = new OutcomeProcessor(context, cluster, tracker, stalls);
    this.session = session;
    acknowledgements = new AcknowledgementSender(context, tracker, session, servers.values());
    claims = new ClaimSender(context, cluster.locator(), tracker, session);
  }

  /** Returns the queue of a server. That of ID 0, the owner of unassigned ranges, never sends. */
  ServerQueue getServer(int serverId) {
    Address address = cluster.cache().getAddress(serverId);
    ServerQueue server = servers.get(address);
    if (server == null) {
      server =
          new ServerQueue(
              context, monitor.getServer(address), this::handleStateChange, this::requestStep);
      server.health.addQueue(server);
      servers.put(address, server);
    }
    return server;
  }

  Collection<ServerQueue> getServers() {
    return servers.values();
  }

  void handleNewWrite(RangeQueue range, PendingWrite write) {
    if (range.server.addWrite(range, write)) {
      markChanged(range.server);
    }
    range.server.health.recordWork();
    if (range.server.health.isUnavailable()) {
      stalls.markStalled(range);
    }
  }

  /** Ends the linger of all writes up to {@code sequence}. */
  void endLingerThrough(long sequence) {
    if (sequence > urgentSequence) {
      urgentSequence = sequence;
      lingeringServers.forEach(this::markChanged);
    }
  }

  boolean hasLingerTimer() {
    return !lingeringServers.isEmpty();
  }

  /** Sends what is due on each server whose state changed, and sets its timer. */
  void sendDueRequests(long nowNanos) {
    claims.startRenewals();
    PendingWrite first = tracker.findFirstExpiringWrite();
    if (first != null && first.getExpiryNanos(context.deliveryTimeoutNanos()) <= nowNanos) {
      return; // The next step fails it. Within its deadline's margin, a server would apply it.
    }
    for (ServerQueue server; (server = changedServers.poll()) != null; ) {
      server.isChanged = false;
      server.timer.runBy(server.getWakeUpNanos(nowNanos));
      boolean canSend;
      while ((canSend = canSend(server, nowNanos))
          && (server.isUrgent(urgentSequence) || nowNanos >= server.getLingerEndNanos())) {
        if (server.needsCredit()) {
          requestCredit(server, /* waitsForRange= */ false, nowNanos);
        } else {
          sendRequest(server, nowNanos);
        }
      }
      if (server.isRetryDue(nowNanos)) {
        requestCredit(server, /* waitsForRange= */ !server.awaitsCredit(), nowNanos);
      }
      if (canSend) {
        lingeringServers.add(server);
        server.timer.runBy(server.getLingerEndNanos());
      } else {
        lingeringServers.remove(server);
      }
    }
  }

  /** See {@link AcknowledgementSender#acknowledgeIfIdle}. */
  long acknowledgeIfIdle(long nowNanos) {
    return acknowledgements.acknowledgeIfIdle(nowNanos);
  }

  /** Releases the session on the servers, and stops the timers. All writes must have finished. */
  void close() {
    acknowledgements.close();
    claims.close();
    servers.values().forEach(server -> server.timer.close());
  }

  private void markChanged(ServerQueue server) {
    if (!server.isChanged) {
      server.isChanged = true;
      changedServers.add(server);
    }
  }

  private void requestStep(ServerQueue server) {
    markChanged(server);
    stepRequester.run();
  }

  private void handleStateChange(ServerQueue server) {
    if (server.health.isUnavailable()) {
      server.forEachRange(stalls::markStalled);
    }
    requestStep(server);
  }

  /**
   * Replies that are slow on average indicate that this process or its network is saturated, and
   * one slow reply that its server is, or has failed. Rows that are not urgent then share requests.
   */
  private boolean canSend(ServerQueue server, long nowNanos) {
    long slowNanos = context.tuning().lateNanos() / 2;
    boolean isCoalescing =
        (meanLatencyNanos >= slowNanos || server.getOldestRequestNanos() <= nowNanos - slowNanos)
            && !server.isUrgent(urgentSequence);
    return server.canSend(isCoalescing ? 1 : context.tuning().maxInFlightRequests(), nowNanos);
  }

  private void sendRequest(ServerQueue server, long nowNanos) {
    WriteCall call = new WriteCall(session, server, nowNanos);
    call.maxDelayMicros = server.isUrgent(urgentSequence) ? 0 : context.getServerDelayMicros();
    server.startCall(call, cluster.clock());
    acknowledgements.recordCall(call);
    monitor.recordRequest(nowNanos);
    context.counters().writeRequestCount.incrementAndGet();
    context.counters().sentRowCount.addAndGet(call.writes.size());
    context.counters().sentBytes.addAndGet(call.sizeBytes);
    loop.observe(
        callServer(server, WriteCall.METHOD, call, /* waitNanos= */ 0, nowNanos),
        body -> handleResponse(call, body),
        failure -> handleFailure(call, failure));
  }

  /**
   * A request on a working connection is neither lost nor left unanswered, so to repeat it only
   * adds to the work of a slow server or link.
   */
  private <Q, R> CompletableFuture<R> callServer(
      ServerQueue server, Method<Q, R> method, Q request, long waitNanos, long nowNanos) {
    long timeoutNanos = server.retries.getRequestTimeoutNanos();
    // A backlog may still be in transit on a slow link, and a retry would start it from the
    // beginning.
    long finalTimeoutNanos =
        server.sizeBytes > Limits.MIN_CREDIT_BYTES
            ? context.deliveryTimeoutNanos()
            : Math.max(timeoutNanos, context.deliveryTimeoutNanos() / 3);
    return server
        .health
        .getChannel()
        .callWhileResponsive(
            method,
            request,
            context.alignTimeout(nowNanos + waitNanos + timeoutNanos / 2) - nowNanos,
            timeoutNanos / 2,
            waitNanos + finalTimeoutNanos);
  }

  private void requestCredit(ServerQueue server, boolean waitsForRange, long nowNanos) {
    CreditCall call = server.startCreditCall(waitsForRange, nowNanos);
    if (call == null) {
      return;
    }
    monitor.recordRequest(nowNanos);
    long waitNanos = call.dueNanos - nowNanos;
    context.counters().creditRequestCount.incrementAndGet();
    context.counters().sentBytes.addAndGet(call.request.getSerializedSize());
    loop.observe(
        callServer(server, Methods.REQUEST_CREDIT, call.request, waitNanos, nowNanos),
        response -> handleCredit(call, response),
        failure -> handleCreditFailure(call, failure));
  }

  private void handleCredit(CreditCall call, CreditResponse response) {
    if (!call.isValid(response)) {
      handleCreditFailure(
          call, new RpcException(Code.DISCONNECTED, "invalid credit response from " + call.server));
    } else if (call.server.isCurrent(call)) {
      call.server.recordCreditReply(response.getWindowBytes());
      outcomes.applyCredit(call, response, loop.getMonotonicNanos());
      requestStep(call.server);
    }
  }

  private void handleCreditFailure(CreditCall call, IOException failure) {
    if (call.server.isCurrent(call)) {
      outcomes.applyCreditFailure(call, failure, loop.getMonotonicNanos());
      call.server.health.recordFailure(failure);
      requestStep(call.server);
    }
  }

  private void handleResponse(WriteCall call, ByteBuf body) {
    WriteReply reply;
    try {
      reply = new WriteReply(call, body);
    } catch (IOException e) {
      String message = "invalid write response from " + call.server + ": " + e.getMessage();
      LOG.warn("Ignoring an {}", message);
      handleFailure(call, new RpcException(Code.DISCONNECTED, message));
      return;
    }
    long nowNanos = finishCall(call);
    long latencyNanos = nowNanos - call.sendNanos;
    // The bound keeps one slow server or range from dominating the mean.
    long sampleNanos = Math.min(latencyNanos, context.tuning().lateNanos());
    meanLatencyNanos += (sampleNanos - meanLatencyNanos) / MEAN_LATENCY_WINDOW;
    call.server.recordTransfer(call, nowNanos);
    call.server.recordReply(reply.windowBytes);
    cluster.channels().recordReply(call.server.health.getChannel());
    monitor.recordMapVersion(call.server.health, reply.mapVersion);
    cluster.locator().recordReplyLatency(latencyNanos);
    cluster.clock().addSample(reply.clusterTimeMillis, latencyNanos);
    outcomes.applyReply(call, reply, nowNanos);
    acknowledgements.recordReply(call, reply);
  }

  private void handleFailure(WriteCall call, IOException failure) {
    outcomes.applyFailure(call, failure, finishCall(call));
    call.server.health.recordFailure(failure);
    if (RpcException.getCode(failure) == Code.TIMEOUT && call.server.health.getChannel().isOpen()) {
      // The responses to claims or reads have kept the connection, so its loss causes no poll.
      cluster.locator().watchMap(call.sendNanos);
    }
  }

  /** Returns the current time. */
  private long finishCall(WriteCall call) {
    long nowNanos = loop.getMonotonicNanos();
    call.server.finishCall(call);
    context.counters().requestTimeNanos.addAndGet(nowNanos - call.sendNanos);
    requestStep(call.server);
    return nowNanos;
  }
}
