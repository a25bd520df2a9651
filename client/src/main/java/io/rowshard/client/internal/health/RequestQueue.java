package io.rowshard.client.internal.health;

/**
 * The writes or the reads of one client to one server, as its {@link MonitoredServer} sees them.
 */
public interface RequestQueue {
  /** Returns whether any write or read waits for the server. */
  boolean hasWork();

  /** Returns when the oldest unanswered request was sent, or {@link Long#MAX_VALUE}. */
  long getOldestRequestNanos();

  /**
   * Returns when the oldest request was sent that the server may hold without being late, or {@link
   * Long#MAX_VALUE}.
   */
  default long getHeldRequestNanos() {
    return Long.MAX_VALUE;
  }

  /** Called after the server's state has changed. */
  void handleStateChange();
}
