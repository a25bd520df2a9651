package io.rowshard.segment;

/**
 * Decides when a replica is late. It is compared with its peers and not with a fixed timeout, so
 * replicas that share a busy disk or network are slow together and none of them is late.
 *
 * <p>Each abandoned replica doubles the allowance for a while. If abandoning replicas does not
 * help, it therefore soon stops.
 */
final class LatenessPolicy {
  private static final int PEER_LATENCY_FACTOR = 4;
  private static final int MAX_BACKOFF_EXPONENT = 4;

  /** The backoff halves after this many base allowances without an abandoned replica. */
  private static final int DECAY_FACTOR = 64;

  /** The transfer time allowed for a backlog: 100 MB/s. */
  private static final int NANOS_PER_BYTE = 10;

  private final long baseNanos;
  private int backoffExponent;
  private long lastBackoffNanos;

  LatenessPolicy(long baseNanos) {
    this.baseNanos = baseNanos;
  }

  long getBaseNanos() {
    return baseNanos;
  }

  /** Returns the time until the pending replicas of {@code call} may be late; 0 if they are. */
  long getRemainingNanos(ReplicatedCall call, long nowNanos) {
    if (call.getAcknowledgedCount() == 0) {
      return baseNanos;
    }
    long allowanceNanos =
        (baseNanos << getBackoffExponent(nowNanos)) + call.getBacklogBytes() * NANOS_PER_BYTE;
    if (call.getAcknowledgedCount() == 1) {
      // The only answer is usually the local one, and says nothing about the network.
      allowanceNanos *= PEER_LATENCY_FACTOR;
    }
    allowanceNanos = Math.max(allowanceNanos, call.getLatencyNanos() * PEER_LATENCY_FACTOR);
    return Math.max(0, call.getSentNanos() + allowanceNanos - nowNanos);
  }

  /** Records that the pending replicas of {@code call} were abandoned. */
  void backOff(ReplicatedCall call, long nowNanos) {
    // Calls that were in flight together had one cause.
    if (call.getSentNanos() >= lastBackoffNanos) {
      backoffExponent = Math.min(MAX_BACKOFF_EXPONENT, getBackoffExponent(nowNanos) + 1);
      lastBackoffNanos = nowNanos;
    }
  }

  private int getBackoffExponent(long nowNanos) {
    long decayCount = (nowNanos - lastBackoffNanos) / (baseNanos * DECAY_FACTOR);
    return (int) Math.max(0, backoffExponent - decayCount);
  }
}
