package io.rowshard.client.internal.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import io.rowshard.client.ErrorCode;
import io.rowshard.client.OverflowPolicy;
import io.rowshard.client.internal.ClientContext;
import io.rowshard.client.internal.ClientTuning;
import io.rowshard.client.internal.routing.Cluster;
import io.rowshard.client.internal.routing.LocationCache;
import io.rowshard.client.internal.routing.Locator;
import io.rowshard.client.internal.write.PendingWrite;
import io.rowshard.client.internal.write.RangeQueue;
import io.rowshard.client.internal.write.ServerQueue;
import io.rowshard.client.internal.write.WriteCall;
import io.rowshard.client.internal.write.WriteLedger;
import io.rowshard.protocol.rpc.RpcChannel;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes a slow server from a busy cluster, and keeps a slow server from filling the buffer.
 *
 * <p>A server is a <em>suspect</em> while a request to it has failed or is late; the client then
 * watches the map. An <em>unhealthy</em> server's rows are refused beyond its share, an equal part
 * of half the buffer. A server is unhealthy at once if its port is closed, and under any load once
 * the {@link SilenceDetector} reports it. A server that responds but saves nothing is unhealthy
 * after a stall. The stall may be short if the application writes at a steady pace and other
 * servers answer promptly. It must be long under a bulk load, where blocking the writer is the
 * right response.
 */
public final class HealthMonitor {
  /** This many waiting bytes indicate a bulk load. */
  private static final long BULK_BYTES = 4 << 20;

  /** How long a client counts as a bulk loader after healthy servers blocked it. */
  private static final long BULK_MEMORY_NANOS = SECONDS.toNanos(10);

  /** Overload explains a stall of up to this many times {@link ClientTuning#unhealthyNanos}. */
  private static final int OVERLOAD_FACTOR = 5;

  /** A stall of this many times the servers' mean latency is not explained by load. */
  private static final int OUTLIER_FACTOR = 8;

  /** The number of replies over which the mean latency decays. */
  private static final int MEAN_LATENCY_WINDOW = 16;

  /** How long after a server's failure a range that refuses writes is taken to be in recovery. */
  private static final long RECOVERY_NANOS = SECONDS.toNanos(10);

  private final ClientContext context;
  private final LocationCache cache;
  private final Locator locator;
  private final WriteLedger ledger;
  private final SilenceDetector silenceDetector;
  private final long lateNanos;
  private final BufferShare.UnhealthyTotal unhealthyTotal = new BufferShare.UnhealthyTotal();
  private final BufferShare refusingRanges = new BufferShare(unhealthyTotal);

  /** Requests in sending order, until they finish or become late. */
  private final ArrayDeque<WriteCall> recentCalls = new ArrayDeque<>();

  private final Set<ServerQueue> suspects = new LinkedHashSet<>();
  private final Set<ServerQueue> unhealthyServers = new LinkedHashSet<>();
  private long nextSuspectCheckNanos;
  private long lastPromptReplyNanos;
  private @Nullable ServerQueue lastPromptServer;

  /** The last prompt reply of any server but {@link #lastPromptServer}. */
  private long otherPromptReplyNanos;

  private long meanLatencyNanos;
  private long bulkUntilNanos;
  private long recoveryUntilNanos;
  private boolean needsShedding;
  private boolean isMetricStale;

  public HealthMonitor(
      ClientContext context, Cluster cluster, WriteLedger ledger, Runnable pollTask) {
    this.context = context;
    this.cache = cluster.cache();
    this.locator = cluster.locator();
    this.ledger = ledger;
    silenceDetector =
        new SilenceDetector(
            context,
            server -> {
              capServer(server);
              pollTask.run();
            });
    lateNanos = context.tuning().lateNanos();
    refusingRanges.setUnhealthy(true);
  }

  /** Returns the state of a new server. A null {@code channel} stands for no known owner. */
  public ServerQueue createServer(@Nullable RpcChannel channel) {
    ServerQueue server = new ServerQueue(channel, new BufferShare(unhealthyTotal));
    if (channel != null) {
      silenceDetector.addServer(server, channel);
    }
    return server;
  }

  /** Returns whether new rows may have to be refused, and so must reach the loop at once. */
  public boolean isCapping() {
    return unhealthyTotal.sizeBytes > 0;
  }

  /**
   * Returns whether replies are slow on average, as when this process or its network is saturated.
   */
  public boolean isCongested() {
    return meanLatencyNanos >= lateNanos / 2;
  }

  /** Fails {@code write}, the newest of its queue, if an unhealthy share cannot hold it. */
  public void enforceShare(PendingWrite write) {
    RangeQueue queue = write.queue;
    if (queue == null
        || context.overflowPolicy() == OverflowPolicy.BLOCK
        || !queue.getShare().isUnhealthy()
        || write.unansweredCount > 0
        || write.resolveTarget != null) {
      return;
    }
    long totalLimitBytes = context.bufferBytes() / 2;
    long shareLimitBytes = totalLimitBytes / Math.max(1, unhealthyServers.size());
    if (unhealthyTotal.sizeBytes > totalLimitBytes
        || queue.getShare().getSizeBytes() > shareLimitBytes) {
      ledger.fail(
          write,
          ErrorCode.BUFFER_FULL,
          "server=%s is slow or unavailable, and its share of buffer_bytes=%d is full"
              .formatted(queue.server, context.bufferBytes()));
    }
  }

  public void recordCall(WriteCall call) {
    recentCalls.add(call);
  }

  public void recordReply(ServerQueue server, long nowNanos) {
    // An outlier must not raise the mean that it is compared with.
    if (!server.share.isUnhealthy() || !hasRecentPromptReply(nowNanos)) {
      meanLatencyNanos += (server.lastLatencyNanos - meanLatencyNanos) / MEAN_LATENCY_WINDOW;
    }
    if (server.lastLatencyNanos < lateNanos / 2) {
      if (server != lastPromptServer) {
        lastPromptServer = server;
        otherPromptReplyNanos = lastPromptReplyNanos;
      }
      lastPromptReplyNanos = nowNanos;
    }
    if (!suspects.isEmpty() && suspects.contains(server)) {
      assessServer(server, nowNanos, /* hasReplied= */ true);
    }
  }

  public void recordFailure(ServerQueue server, IOException failure, long nowNanos) {
    if (RpcException.getCode(failure) == Code.DISCONNECTED) {
      recoveryUntilNanos = nowNanos + RECOVERY_NANOS;
    }
    suspects.add(server);
    assessServer(server, nowNanos, /* hasReplied= */ false);
  }

  private void capServer(ServerQueue server) {
    suspects.add(server);
    setUnhealthy(server, true);
  }

  /** Records that a range made no progress; {@code isMapStale} if it may have a new owner. */
  public void recordRefusal(RangeQueue queue, boolean isMapStale, long nowNanos) {
    long stallNanos = nowNanos - queue.firstRefusalNanos;
    if (isMapStale || stallNanos >= context.getRefusalWatchNanos()) {
      locator.watchMap();
    }
    if (queue.getShare() != refusingRanges
        && (stallNanos >= OVERLOAD_FACTOR * context.tuning().unhealthyNanos()
            || (nowNanos < recoveryUntilNanos
                && stallNanos >= lateNanos
                && !queue.server.isOverloaded)
            || isLateAmongPeers(stallNanos, queue.server.share, nowNanos))) {
      queue.setShare(refusingRanges);
      needsShedding = true;
    }
  }

  /** Records that the buffer was full, which indicates a bulk load unless a fault explains it. */
  public void recordBackpressure(long nowNanos) {
    // The reply that ends a block also ends the fault's signs, and the writer then catches up.
    boolean followsFault = nowNanos < recoveryUntilNanos;
    if (nowNanos < bulkUntilNanos || !(followsFault || isBufferFilledByFault())) {
      bulkUntilNanos = nowNanos + BULK_MEMORY_NANOS;
    }
  }

  private boolean isBufferFilledByFault() {
    long suspectBytes = suspects.stream().mapToLong(server -> server.share.getSizeBytes()).sum();
    long faultBytes = Math.max(unhealthyTotal.sizeBytes, isMajoritySuspect() ? 0 : suspectBytes);
    return faultBytes > context.bufferBytes() / 4;
  }

  private boolean isMajoritySuspect() {
    return 2 * suspects.size() > cache.getLiveServers().size();
  }

  /** Finds late requests, reassesses the suspects, and sheds what exceeds their shares. */
  public void checkServers(long nowNanos) {
    for (WriteCall call; (call = recentCalls.peek()) != null; recentCalls.remove()) {
      if (!call.isFinished) {
        if (nowNanos - call.sendNanos < lateNanos) {
          break;
        }
        suspects.add(call.server);
      }
    }
    capDominantServer(nowNanos);
    if (!suspects.isEmpty() && nowNanos >= nextSuspectCheckNanos) {
      nextSuspectCheckNanos = nowNanos + context.getHealthCheckIntervalNanos();
      List.copyOf(suspects)
          .forEach(server -> assessServer(server, nowNanos, /* hasReplied= */ false));
    }
    silenceDetector.scheduleCheck();
    if (!unhealthyServers.isEmpty()) {
      recoveryUntilNanos = nowNanos + RECOVERY_NANOS;
    }
    if (isMetricStale) {
      isMetricStale = false;
      context.counters().unhealthyServers =
          unhealthyServers.stream()
              .filter(unhealthy -> unhealthy.channel != null)
              .map(ServerQueue::toString)
              .toList();
    }
    if (needsShedding) {
      needsShedding = false;
      shedExcess();
    }
  }

  /**
   * Caps a server that is about to block a steady writer, before its request counts as late: it
   * holds most of a small buffer, while other servers answer much sooner.
   */
  private void capDominantServer(long nowNanos) {
    long halfBytes = context.bufferBytes() / 2;
    if (halfBytes >= BULK_BYTES || nowNanos < bulkUntilNanos) {
      return;
    }
    long minStallNanos = Math.max(lateNanos / 4, OUTLIER_FACTOR / 2 * meanLatencyNanos);
    for (WriteCall call : recentCalls) {
      if (nowNanos - call.sendNanos < minStallNanos) {
        break;
      }
      long peerReplyNanos =
          call.server == lastPromptServer ? otherPromptReplyNanos : lastPromptReplyNanos;
      if (!call.isFinished
          && call.server.share.getSizeBytes() > halfBytes
          && isRecent(peerReplyNanos, nowNanos)) {
        capServer(call.server);
      }
    }
  }

  /** Returns when {@link #checkServers} has work next, or {@link Long#MAX_VALUE}. */
  public long getNextCheckNanos() {
    return Math.min(
        suspects.isEmpty() ? Long.MAX_VALUE : nextSuspectCheckNanos,
        recentCalls.isEmpty()
            ? Long.MAX_VALUE
            : context.alignTimeout(recentCalls.element().sendNanos + lateNanos));
  }

  private void assessServer(ServerQueue server, long nowNanos, boolean hasReplied) {
    long stallNanos = server.getStallNanos(nowNanos);
    boolean hasWrites = server.hasWrites();
    if (!hasWrites && server.calls.isEmpty()) {
      server.clearFailures();
    } else if (server.failureCount > 0 || stallNanos >= lateNanos) {
      if (server.channel != null) {
        locator.avoidServer(server.channel.getAddress());
      }
      if (hasWrites) {
        locator.watchMap();
      }
      setUnhealthy(
          server,
          (server.lastFailure != null && RpcException.getCode(server.lastFailure) == Code.REFUSED)
              || (server.share.isUnhealthy() && !hasReplied)
              || stallNanos >= computeStallLimitNanos(server)
              || isLateAmongPeers(stallNanos, server.share, nowNanos));
      return;
    } else if (server.share.isUnhealthy() && !hasReplied) {
      return;
    }
    suspects.remove(server);
    setUnhealthy(server, false);
  }

  /** Returns the longest stall of {@code server} that the load on the cluster could explain. */
  private long computeStallLimitNanos(ServerQueue server) {
    long baseNanos = context.tuning().unhealthyNanos();
    long maxNanos = OVERLOAD_FACTOR * baseNanos;
    if (server.share.isUnhealthy()) {
      // Half the usual factor, so that a server near the limit does not alternate.
      return Longs.constrainToRange(OUTLIER_FACTOR / 2 * meanLatencyNanos, baseNanos, maxNanos);
    }
    if (isMajoritySuspect()) {
      return maxNanos;
    }
    long minNanos =
        context.counters().bufferedBytes.get() >= BULK_BYTES ? 2 * baseNanos : baseNanos;
    return Longs.constrainToRange(OUTLIER_FACTOR * meanLatencyNanos, minNanos, maxNanos);
  }

  private boolean hasRecentPromptReply(long nowNanos) {
    return isRecent(lastPromptReplyNanos, nowNanos);
  }

  private boolean isRecent(long replyNanos, long nowNanos) {
    return nowNanos - replyNanos < lateNanos + context.lingerNanos();
  }

  private boolean isLateAmongPeers(long stallNanos, BufferShare share, long nowNanos) {
    return stallNanos >= Math.max(lateNanos, OUTLIER_FACTOR * meanLatencyNanos)
        && hasRecentPromptReply(nowNanos)
        && lastPromptReplyNanos > nowNanos - stallNanos + lateNanos / 2
        && nowNanos >= bulkUntilNanos
        && share.getSizeBytes() < BULK_BYTES;
  }

  private void setUnhealthy(ServerQueue server, boolean isUnhealthy) {
    if (isUnhealthy ? unhealthyServers.add(server) : unhealthyServers.remove(server)) {
      server.share.setUnhealthy(isUnhealthy);
      needsShedding |= isUnhealthy;
      isMetricStale = true;
    }
  }

  /** Refuses the newest rows that were accepted before their server turned out to be unhealthy. */
  private void shedExcess() {
    PendingWrite write = ledger.getNewest();
    while (write != null && unhealthyTotal.sizeBytes > context.bufferBytes() / 2) {
      PendingWrite previous = write.previous;
      enforceShare(write);
      write = previous;
    }
  }
}
