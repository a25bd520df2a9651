package io.rowshard.segment.writer;

import static java.util.concurrent.TimeUnit.SECONDS;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * Decides when a replica is late. It is compared with other servers and not with a fixed timeout,
 * because leaving it helps only if they are faster.
 *
 * <p>A replica gets four times the latency of its peers on the same call, so replicas that share a
 * busy disk are slow together and none is late. It also gets twice the recent peak latency of the
 * other servers, so stalls that are usual in the cluster pass. A server's own history never counts
 * in its favor. That allowance is limited, but one for delays that recently hit two replicas of one
 * call is not: those indicate a load that a spare would have too.
 */
final class LatenessPolicy {
  private static final int PEER_LATENCY_FACTOR = 4;
  private static final int PEAK_LATENCY_FACTOR = 2;

  /** Recent peaks raise the timeout to at most this multiple of its base. */
  private static final int MAX_TIMEOUT_FACTOR = 5;

  private static final long PEAK_HALF_LIFE_NANOS = SECONDS.toNanos(15);

  /** Short, because a pause of the owner itself raises this peak, which has no limit. */
  private static final long MAJORITY_PEAK_HALF_LIFE_NANOS = SECONDS.toNanos(1);

  /** The transfer time allowed for a backlog: 100 MB/s. */
  private static final int NANOS_PER_BYTE = 10;

  private record Peak(long latencyNanos, long observedNanos) {
    long getDecayedNanos(long nowNanos, long halfLifeNanos) {
      return latencyNanos >> Math.min(63, (nowNanos - observedNanos) / halfLifeNanos);
    }
  }

  private final long baseNanos;
  private final long maxPeakNanos;
  private final Int2ObjectMap<Peak> peaksByServerId = new Int2ObjectOpenHashMap<>();

  /** Of the time until the second acknowledgement of a call. */
  private Peak majorityPeak = new Peak(0, 0);

  LatenessPolicy(long baseNanos) {
    this.baseNanos = baseNanos;
    this.maxPeakNanos = baseNanos * MAX_TIMEOUT_FACTOR / PEAK_LATENCY_FACTOR;
  }

  long getBaseNanos() {
    return baseNanos;
  }

  /** Records that {@code serverId} has just acknowledged {@code call}. */
  void recordLatency(int serverId, ReplicatedCall call, long nowNanos) {
    if (call.getAcknowledgedCount() == 2
        && call.getLatencyNanos() >= getMajorityPeakNanos(nowNanos)) {
      majorityPeak = new Peak(call.getLatencyNanos(), nowNanos);
    }
    long latencyNanos =
        Math.min(maxPeakNanos, nowNanos - call.getSentNanos() - getTransferNanos(call));
    if (latencyNanos * PEAK_LATENCY_FACTOR > baseNanos) {
      Peak peak = peaksByServerId.get(serverId);
      if (peak == null || latencyNanos >= peak.getDecayedNanos(nowNanos, PEAK_HALF_LIFE_NANOS)) {
        peaksByServerId.put(serverId, new Peak(latencyNanos, nowNanos));
      }
    }
  }

  /** Returns the age at which the pending replicas of a partly acknowledged call are late. */
  long getTimeoutNanos(ReplicatedCall call, long nowNanos) {
    long timeoutNanos = baseNanos;
    IntList pendingServerIds = call.getPendingServerIds();
    for (Int2ObjectMap.Entry<Peak> entry : peaksByServerId.int2ObjectEntrySet()) {
      if (!pendingServerIds.contains(entry.getIntKey())) {
        long peakNanos = entry.getValue().getDecayedNanos(nowNanos, PEAK_HALF_LIFE_NANOS);
        timeoutNanos = Math.max(timeoutNanos, peakNanos * PEAK_LATENCY_FACTOR);
      }
    }
    timeoutNanos += getTransferNanos(call);
    if (call.getAcknowledgedCount() == 1) {
      // The only answer is usually the local one, and says nothing about the network.
      timeoutNanos *= PEER_LATENCY_FACTOR;
    }
    timeoutNanos = Math.max(timeoutNanos, call.getLatencyNanos() * PEER_LATENCY_FACTOR);
    return Math.max(timeoutNanos, getMajorityPeakNanos(nowNanos) * PEER_LATENCY_FACTOR);
  }

  private long getMajorityPeakNanos(long nowNanos) {
    return majorityPeak.getDecayedNanos(nowNanos, MAJORITY_PEAK_HALF_LIFE_NANOS);
  }

  private static long getTransferNanos(ReplicatedCall call) {
    return call.getBacklogBytes() * NANOS_PER_BYTE;
  }
}
