package io.rowshard.server.lifecycle;

import io.rowshard.runtime.MemoryPool;

/**
 * Doubles the replay pool with unused session memory. The logs of a failed rack, or a restarted
 * server's own, then fit at once. Otherwise each owner postpones other logs, and their holders scan
 * them several times.
 */
final class ReplayMemoryLoan {
  /** A loan starts or continues only while sessions use less than one part in this many. */
  static final int SESSION_DIVISOR = 4;

  private final MemoryPool replayPool;
  private final MemoryPool sessionPool;
  private final long replayBytes;
  private final long maxSessionBytes;
  private long loanBytes;

  ReplayMemoryLoan(MemoryPool replayPool, MemoryPool sessionPool) {
    this.replayPool = replayPool;
    this.sessionPool = sessionPool;
    replayBytes = replayPool.getCapacityBytes();
    maxSessionBytes = sessionPool.getCapacityBytes() / SESSION_DIVISOR;
  }

  /**
   * Resizes the replay pool, and returns the session memory that this takes. A loan that is no
   * longer requested or affordable shrinks as its records are released.
   */
  long updateLoan(boolean isRequested) {
    loanBytes =
        isRequested && sessionPool.getUsedBytes() < maxSessionBytes
            ? replayBytes
            : Math.min(loanBytes, Math.max(0, replayPool.getUsedBytes() - replayBytes));
    replayPool.setLentBytes(-loanBytes);
    return loanBytes * 5 / 2; // The heap that a replay of the smallest records takes.
  }
}
