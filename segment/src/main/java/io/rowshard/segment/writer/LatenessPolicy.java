package io.rowshard.segment.writer;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides when a replica is late. Leaving it helps only if other servers are faster, so the time
 * counts from its peers' acknowledgements of the same call.
 *
 * <p>The delay is fixed while switches stay within a budget. Each one beyond the budget doubles it,
 * so in {@code t} seconds a log switches at most about {@code BURST_COUNT + t + log2(t / delay)}
 * times. Where every server has stalls, the delay settles at the length that one stall per second
 * exceeds, and the log still leaves a failed replica soon after that.
 */
final class LatenessPolicy {
  private static final int BURST_COUNT = 4;
  private static final long REFILL_NANOS = SECONDS.toNanos(1);
  private static final int MAX_DOUBLING_COUNT = 16;
  private static final int PEER_LATENCY_FACTOR = 3;

  /** The transfer time allowed for a backlog: 100 MB/s. */
  private static final int NANOS_PER_BYTE = 10;

  private final long baseNanos;

  /** The time from which the whole burst is available again. */
  private long refilledNanos;

  /** The latest time until a call's second acknowledgement, or until it was left without one. */
  private long majorityLatencyNanos;

  LatenessPolicy(long baseNanos) {
    this.baseNanos = baseNanos;
  }

  long getBaseNanos() {
    return baseNanos;
  }

  /** Records that a replica has just acknowledged {@code call}. */
  void recordAcknowledgement(ReplicatedCall call) {
    if (call.getAcknowledgedCount() == 2) {
      majorityLatencyNanos = call.getLatencyNanos();
    }
  }

  void recordSwitch(ReplicatedCall lateCall, long nowNanos) {
    if (lateCall.getAcknowledgedCount() == 1) {
      majorityLatencyNanos = nowNanos - lateCall.getSentNanos();
    }
    refilledNanos = Math.max(refilledNanos, nowNanos) + REFILL_NANOS;
  }

  /**
   * Returns the age at which the pending replicas of a partly acknowledged call are late. They also
   * get a multiple of their peers' latency, because a spare on equally busy servers gains nothing.
   */
  long getTimeoutNanos(ReplicatedCall call, long nowNanos) {
    long transferNanos = call.getBacklogBytes() * NANOS_PER_BYTE;
    long delayNanos =
        call.getAcknowledgedCount() == 1
            ? getSoleTimeoutNanos(transferNanos, nowNanos)
            : getDelayNanos(nowNanos) + transferNanos;
    return call.getLatencyNanos()
        + Math.max(delayNanos, PEER_LATENCY_FACTOR * call.getLatencyNanos());
  }

  /**
   * Returns the timeout of an operation that has no peer to compare with. A call's only answer is
   * usually the local one, and says nothing about the network.
   */
  long getSoleTimeoutNanos(long transferNanos, long nowNanos) {
    return 2 * Math.max(getDelayNanos(nowNanos) + transferNanos, majorityLatencyNanos);
  }

  private long getDelayNanos(long nowNanos) {
    long excessCount = Math.floorDiv(refilledNanos - nowNanos - 1, REFILL_NANOS) + 2 - BURST_COUNT;
    return baseNanos << Math.max(0, Math.min(excessCount, MAX_DOUBLING_COUNT));
  }
}
