package io.rowshard.protocol.rpc;

/** A request whose response the caller may read late, which saves it a wake-up. */
public interface DeferrableRequest {
  /** Returns how long the response may wait in the caller's socket, or 0. */
  long getMaxResponseDelayNanos();
}
