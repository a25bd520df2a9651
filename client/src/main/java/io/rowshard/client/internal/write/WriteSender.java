package io.rowshard.client.internal.write;

import io.netty.buffer.ByteBuf;
import io.rowshard.client.internal.Backoff;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.health.HealthMonitor;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.client.internal.routing.ClusterClock;
import io.rowshard.client.internal.routing.LocationCache;
import io.rowshard.client.internal.routing.ServerChannels;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.runtime.Address;
import io.rowshard.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drains the range queues into one request per server, and schedules their retries.
 *
 * <p>A range is in at most one request, which carries a prefix of its queue. That is what lets a
 * server deduplicate and order writes by a single high-water mark.
 */
final class WriteSender {
  private static final Logger LOG = LoggerFactory.getLogger(WriteSender.class);

  /** A request's timeout is at least this many times the server's last latency. */
  private static final int LATENCY_FACTOR = 3;

  private final ClientContext context;
  private final EventLoop loop;
  private final LocationCache cache;
  private final ServerChannels channels;
  private final ClusterClock clock;
  private final OutcomeProcessor outcomes;
  private final HealthMonitor health;
  private final Consumer<RangeQueue> idleListener;
  private final Runnable pollTask;
  private final UUID session;
  private final long maxInFlightBytes;
  private final Int2ObjectMap<ServerQueue> servers = new Int2ObjectOpenHashMap<>();
  private final ArrayDeque<ServerQueue> changedServers = new ArrayDeque<>();
  private final ObjectLinkedOpenHashSet<ServerQueue> lingeringServers =
      new ObjectLinkedOpenHashSet<>();

  /** A caller waits for the writes up to this sequence, so they do not linger. */
  private long urgentSequence;

  WriteSender(
      ClientContext context,
      Cluster cluster,
      WriteLedger ledger,
      HealthMonitor health,
      Consumer<RangeQueue> idleListener,
      Runnable pollTask) {
    this.context = context;
    this.health = health;
    this.idleListener = idleListener;
    this.pollTask = pollTask;
    loop = context.loop();
    cache = cluster.cache();
    channels = cluster.channels();
    clock = cluster.clock();
    outcomes = new OutcomeProcessor(context, cluster, ledger, health);
    session = new UUID(loop.getRandom().nextLong(), loop.getRandom().nextLong());
    maxInFlightBytes = Math.min(context.tuning().maxInFlightBytes(), context.bufferBytes() / 4);
  }

  ServerQueue getServer(int serverId) {
    ServerQueue server = servers.get(serverId);
    if (server == null) {
      Address address = cache.getAddress(serverId);
      server = health.createServer(address == null ? null : channels.getChannel(address));
      servers.put(serverId, server);
    }
    return server;
  }

  void handleNewWrite(RangeQueue queue, PendingWrite write) {
    if (!queue.isBusy) {
      resumeRange(queue);
    } else if (queue.sentCount == 0) {
      queue.server.readyBytes += write.getSizeBytes();
      markChanged(queue.server);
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

  /** Sends what is due on each server whose state changed, and sets its linger timer. */
  void sendDueRequests(long nowNanos) {
    for (ServerQueue server; (server = changedServers.poll()) != null; ) {
      server.isChanged = false;
      while (canSend(server) && isDue(server, nowNanos)) {
        sendRequest(server, nowNanos);
      }
      setLingerTimer(server, canSend(server), nowNanos);
    }
  }

  void close() {
    List.copyOf(lingeringServers).forEach(server -> setLingerTimer(server, false, 0));
  }

  private void markChanged(ServerQueue server) {
    if (!server.isChanged) {
      server.isChanged = true;
      changedServers.add(server);
    }
  }

  /** Makes a queue ready for the next request, or idle if it is empty. */
  private void resumeRange(RangeQueue queue) {
    PendingWrite head = queue.getHead();
    queue.sentCount = 0;
    queue.isBusy = head != null;
    if (head == null) {
      idleListener.accept(queue);
    } else {
      queue.server.addReadyRange(queue, head);
      queue.server.readyBytes += queue.getSizeBytes();
      markChanged(queue.server);
    }
  }

  private boolean canSend(ServerQueue server) {
    // In congestion, rows that no caller awaits share requests, which lowers the request rate.
    boolean isCoalescing = health.isCongested() && !isAwaited(server);
    int maxCallCount =
        server.failureCount > 0 || server.isOverloaded || isCoalescing
            ? 1
            : context.tuning().maxInFlightRequests();
    return !server.readyRanges.isEmpty()
        && !server.isBackingOff
        && server.calls.size() < maxCallCount
        && server.inFlightBytes < maxInFlightBytes;
  }

  private boolean isDue(ServerQueue server, long nowNanos) {
    return isAwaited(server) || nowNanos >= context.getSendNanos(server.oldestReadyNanos);
  }

  /** Returns whether the client's progress depends on how soon this server replies. */
  private boolean isAwaited(ServerQueue server) {
    return context.lingerNanos() == 0
        || server.oldestReadySequence <= urgentSequence
        || server.readyBytes >= context.getBatchBytes();
  }

  private void setLingerTimer(ServerQueue server, boolean isLingering, long nowNanos) {
    long endNanos = isLingering ? context.getSendNanos(server.oldestReadyNanos) : 0;
    if (server.lingerTimer != null) {
      if (server.lingerEndNanos == endNanos) {
        return;
      }
      server.lingerTimer.cancel();
      clearLingerTimer(server);
    }
    if (isLingering) {
      lingeringServers.add(server);
      server.lingerEndNanos = endNanos;
      server.lingerTimer =
          loop.schedule(
              endNanos - nowNanos,
              () -> {
                clearLingerTimer(server);
                markChanged(server);
                pollTask.run();
              });
    }
  }

  private void clearLingerTimer(ServerQueue server) {
    server.lingerTimer = null;
    lingeringServers.remove(server);
  }

  private void sendRequest(ServerQueue server, long nowNanos) {
    RpcChannel channel = server.channel;
    if (channel == null && server.share.getSizeBytes() > 0) {
      backOff(server, new RpcException(Code.UNAVAILABLE, "the range is unassigned"), nowNanos);
      return;
    }
    WriteCall call = buildCall(server, nowNanos);
    if (channel == null || call.writes.isEmpty()) {
      return;
    }
    server.calls.add(call);
    server.inFlightBytes += call.sizeBytes;
    health.recordCall(call);
    context.counters().writeRequestCount.incrementAndGet();
    context.counters().sentRowCount.addAndGet(call.writes.size());
    long timeoutNanos =
        Math.max(
            context.getRequestTimeoutNanos(server.timeoutCount),
            Math.min(LATENCY_FACTOR * server.lastLatencyNanos, context.deliveryTimeoutNanos()));
    loop.observe(
        channel.call(
            WriteCall.METHOD, call, context.alignTimeout(nowNanos + timeoutNanos) - nowNanos),
        body -> handleResponse(call, channel, body),
        failure -> handleFailure(call, failure));
  }

  private WriteCall buildCall(ServerQueue server, long nowNanos) {
    WriteCall call = new WriteCall(session, server, nowNanos);
    call.maxDelayMicros = isAwaited(server) ? 0 : context.getServerDelayMicros();
    long limitBytes =
        Math.min(context.tuning().maxRequestBytes(), maxInFlightBytes - server.inFlightBytes);
    while (!server.readyRanges.isEmpty()
        && (call.writes.isEmpty() || call.hasCapacity(limitBytes))) {
      RangeQueue queue = server.readyRanges.remove();
      if (queue.getHead() == null) {
        resumeRange(queue);
      } else {
        server.readyBytes -= queue.getSizeBytes();
        call.addPrefix(queue, limitBytes, context, clock);
      }
    }
    if (server.readyRanges.isEmpty()) {
      server.resetReadyWrites();
    }
    return call;
  }

  private void handleResponse(WriteCall call, RpcChannel channel, ByteBuf body) {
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
    ServerQueue server = call.server;
    server.clearFailures();
    server.timeoutCount = 0;
    server.lastLatencyNanos = nowNanos - call.sendNanos;
    channels.recordReply(channel);
    clock.addSample(reply.clusterTimeMillis, server.lastLatencyNanos);
    String overloadReason = reply.findOverloadReason();
    server.isOverloaded = overloadReason != null;
    List<RangeQueue> refusedRanges = new ArrayList<>(0);
    int firstIndex = 0;
    for (RangeQueue queue : call.ranges) {
      int endIndex = firstIndex + queue.sentCount;
      if (outcomes.applyOutcomes(call, reply, queue, firstIndex, nowNanos)) {
        resumeRange(queue);
      } else {
        refusedRanges.add(queue);
      }
      firstIndex = endIndex;
    }
    if (overloadReason != null && !refusedRanges.isEmpty()) {
      outcomes.recordOverload(server, overloadReason, nowNanos);
      refusedRanges.forEach(this::resumeRange);
      server.sortReadyRanges();
      pauseServer(
          server, outcomes.computeRetryDelayNanos(refusedRanges, reply.retryAfterNanos, nowNanos));
    } else if (!refusedRanges.isEmpty()) {
      scheduleRetry(refusedRanges, reply.retryAfterNanos, nowNanos);
    }
    health.recordReply(server, nowNanos);
    pollTask.run();
  }

  /** Retries the ranges that one reply refused together, so that they share a request again. */
  private void scheduleRetry(List<RangeQueue> ranges, long retryAfterNanos, long nowNanos) {
    loop.schedule(
        outcomes.computeRetryDelayNanos(ranges, retryAfterNanos, nowNanos),
        () -> {
          ranges.forEach(this::resumeRange);
          pollTask.run();
        });
  }

  private void handleFailure(WriteCall call, IOException failure) {
    finishCall(call);
    Code code = RpcException.getCode(failure);
    if (code == Code.REFUSED || code == Code.UNREACHABLE || code == Code.PERMISSION_DENIED) {
      // The connection never opened, or the server refused the call before it read the body.
      call.writes.forEach(write -> write.unansweredCount--);
    }
    if (code == Code.TIMEOUT || code == Code.UNREACHABLE) {
      call.server.timeoutCount++;
    }
    call.ranges.forEach(this::resumeRange);
    backOff(call.server, failure, call.sendNanos);
    pollTask.run();
  }

  private long finishCall(WriteCall call) {
    long nowNanos = loop.getMonotonicNanos();
    call.isFinished = true;
    call.server.calls.remove(call);
    call.server.inFlightBytes -= call.sizeBytes;
    context.counters().requestTimeNanos.addAndGet(nowNanos - call.sendNanos);
    markChanged(call.server);
    return nowNanos;
  }

  private void backOff(ServerQueue server, IOException failure, long sendNanos) {
    server.recordFailure(failure, sendNanos);
    health.recordFailure(server, failure, loop.getMonotonicNanos());
    if (!server.isBackingOff) {
      pauseServer(server, Backoff.computeAfterFailure(loop.getRandom(), server.failureCount));
    }
  }

  private void pauseServer(ServerQueue server, long delayNanos) {
    if (!server.isBackingOff) {
      server.isBackingOff = true;
      loop.schedule(
          delayNanos,
          () -> {
            server.isBackingOff = false;
            markChanged(server);
            pollTask.run();
          });
    }
  }
}
