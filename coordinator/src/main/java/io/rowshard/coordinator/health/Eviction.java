package io.rowshard.coordinator.health;

/** The {@link HealthPolicy}'s decision to close a server's log and spread its ranges. */
record Eviction(int serverId, Location location, Cause cause, long timeNanos) {
  /** Decides which part of the {@link FaultBudget} an eviction needs. */
  enum Severity {
    /** The server has stopped, and a probe has confirmed that. */
    FAILED,
    /** The server sends heartbeats, but requests wait for it without limit. */
    BLOCKING,
    /** The server completes requests late. */
    SLOW
  }

  /** Why a server loses its log. */
  enum Cause {
    CRASH(Severity.FAILED),
    SILENCE(Severity.FAILED),
    LOG_STALL(Severity.BLOCKING),
    /** Every table command waits for the server. */
    UNCONFIRMED_TABLE_CHANGE(Severity.BLOCKING),
    /** Another rack needs the server for replicas, and cannot use it. */
    UNUSABLE_RACK(Severity.BLOCKING),
    /** Its {@link DelayCost} exceeds that of an eviction, or it is slow and releases no range. */
    SEVERE_DELAY(Severity.SLOW);

    final Severity severity;

    Cause(Severity severity) {
      this.severity = severity;
    }
  }
}
