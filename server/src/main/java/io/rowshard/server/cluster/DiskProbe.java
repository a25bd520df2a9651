package io.rowshard.server.cluster;

import io.rowshard.runtime.EventLoop;

/**
 * Times synced writes of the identity file. A slow server may have lost its ranges and its
 * replicas' appends, so nothing else would show whether its disk has recovered.
 */
final class DiskProbe {
  private final EventLoop loop;
  private final IdentityFile identity;
  private boolean isPending;
  private long startNanos;
  private long lastDelayNanos;

  DiskProbe(EventLoop loop, IdentityFile identity) {
    this.loop = loop;
    this.identity = identity;
  }

  /** Returns the last probe's duration or the pending one's age, and starts the next if needed. */
  long takeDelayNanos(boolean isProbeNeeded) {
    long nowNanos = loop.getMonotonicNanos();
    if (isPending) {
      return Math.max(lastDelayNanos, nowNanos - startNanos);
    }
    long delayNanos = lastDelayNanos;
    if (isProbeNeeded) {
      isPending = true;
      startNanos = nowNanos;
      identity.verifyWritable(this::finishProbe);
    } else {
      lastDelayNanos = 0;
    }
    return delayNanos;
  }

  private void finishProbe() {
    isPending = false;
    lastDelayNanos = loop.getMonotonicNanos() - startNanos;
  }
}
