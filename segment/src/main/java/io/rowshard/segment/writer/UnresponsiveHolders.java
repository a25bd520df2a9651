package io.rowshard.segment.writer;

import io.rowshard.protocol.proto.Empty;
import io.rowshard.protocol.proto.ReadRunRequest;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.peer.Peers;
import io.rowshard.segment.peer.Peers.Traffic;
import io.rowshard.segment.peer.SegmentMethods;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A circuit breaker for the holders that have not responded since a read timed out. Further reads
 * from them fail at once, because each would keep memory or a slot that other ranges need for
 * another timeout. An outage lasts only while a probe is pending, so it ends with any response.
 */
final class UnresponsiveHolders {
  private static final int MAX_PROBES_PER_TIMEOUT = 50;

  /** The probes of a holder end when no read has needed it for this many timeouts. */
  private static final int MAX_IDLE_TIMEOUT_COUNT = 60;

  private static final class Outage {
    final IOException cause;
    long lastReadNanos;
    long nextProbeNanos = Long.MIN_VALUE;

    Outage(IOException cause) {
      this.cause = cause;
    }
  }

  private final SegmentContext context;
  private final Peers peers;
  private final Map<Integer, Outage> outagesByServerId = new HashMap<>();

  UnresponsiveHolders(SegmentContext context, Peers peers) {
    this.context = context;
    this.peers = peers;
  }

  void recordResponse(int serverId) {
    outagesByServerId.remove(serverId);
  }

  /** Records the failure of a read that was sent. */
  void recordFailure(int serverId, IOException failure) {
    if (!isSilence(failure) || outagesByServerId.containsKey(serverId)) {
      return;
    }
    Outage outage = new Outage(failure);
    outage.lastReadNanos = context.getNowNanos();
    outagesByServerId.put(serverId, outage);
    probeHolder(serverId, outage);
  }

  private static boolean isSilence(IOException failure) {
    Code code = RpcException.getCode(failure);
    return code == Code.TIMEOUT || code == Code.UNREACHABLE;
  }

  private long getMinProbeIntervalNanos() {
    return context.config().rpcTimeoutNanos() / MAX_PROBES_PER_TIMEOUT;
  }

  private void probeHolder(int serverId, Outage outage) {
    long startNanos = context.getNowNanos();
    peers.call(
        serverId,
        Traffic.INTERACTIVE,
        SegmentMethods.AWAIT_PROGRESS,
        Empty.getDefaultInstance(),
        response -> recordResponse(serverId),
        failure -> {
          long nowNanos = context.getNowNanos();
          // If a probe fails at once, so does a read.
          if (isSilence(failure)
              && nowNanos - startNanos >= getMinProbeIntervalNanos()
              && nowNanos - outage.lastReadNanos
                  < MAX_IDLE_TIMEOUT_COUNT * context.config().rpcTimeoutNanos()
              && outage.equals(outagesByServerId.get(serverId))) {
            probeHolder(serverId, outage);
          } else {
            outagesByServerId.remove(serverId, outage);
          }
        });
  }

  /**
   * Returns why {@code request} fails, or null if it may be sent. A refused request also serves as
   * a probe, because a disk with one hung operation may complete others.
   */
  @Nullable IOException findRefusal(int serverId, ReadRunRequest request) {
    Outage outage = outagesByServerId.get(serverId);
    if (outage == null) {
      return null;
    }
    long nowNanos = context.getNowNanos();
    if (nowNanos >= outage.nextProbeNanos) {
      outage.nextProbeNanos = nowNanos + getMinProbeIntervalNanos();
      peers.call(
          serverId,
          Traffic.INTERACTIVE,
          SegmentMethods.READ_RUN,
          request.toBuilder().setLength(1).setForeground(true).setRepair(false).build(),
          content -> recordResponse(serverId),
          failure -> recordFailure(serverId, failure));
    }
    return outage.cause;
  }
}
