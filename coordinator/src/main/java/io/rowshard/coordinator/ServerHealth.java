package io.rowshard.coordinator;

import io.rowshard.protocol.proto.HeartbeatRequest;

/** What the current term has observed of one server. Times are on the {@link TermLoop}'s clock. */
final class ServerHealth {
  private static final int MAX_QUARANTINE_DOUBLINGS = 4;

  /** Incidents this many initial quarantine periods apart are unrelated. */
  private static final int INCIDENT_MEMORY_PERIODS = 30;

  /** The stages of suspicion. A heartbeat returns a server to the first. */
  enum Liveness {
    RESPONSIVE,
    /** Heartbeats are overdue. */
    SILENT,
    /** The coordinator's ping failed, and no witness has confirmed it. */
    UNREACHABLE,
    /** The failure is confirmed, and the process may still be running. */
    FAILED,
    /** The process is known to have ended. */
    DEAD;

    boolean isAtLeast(Liveness other) {
      return compareTo(other) >= 0;
    }
  }

  Liveness liveness = Liveness.RESPONSIVE;

  /** The last heartbeat, without its range loads. */
  HeartbeatRequest heartbeat = HeartbeatRequest.getDefaultInstance();

  /** The time of the last heartbeat or registration, or 0 if this term has seen neither. */
  long lastContactNanos;

  /** The earliest time for another probe of a silent server. */
  long nextProbeNanos;

  /** When the server's log was first reported as stalled, or 0. */
  long stalledSinceNanos;

  /** Whether the server went missing in a wide outage, and so has extra time to return. */
  boolean awaited;

  /** The longest write or heartbeat latency in the current sampling period. */
  int maxLatencyMillis;

  /** The servers that last reported this one's replicas as late. */
  int lateReportCount;

  /** Rises while the server is slow and falls while it is not. */
  long slowNanos;

  /** When the server's ranges began to move away because it is slow, or 0. */
  long sheddingSinceNanos;

  long evictionNanos;
  private long quarantineEndNanos;
  private long quarantineDurationNanos;
  private long lastIncidentNanos;
  private int incidentCount;

  boolean isStalled() {
    return stalledSinceNanos != 0;
  }

  boolean isShedding() {
    return sheddingSinceNanos != 0;
  }

  /** Returns whether the server has lost its ranges too recently to receive others. */
  boolean isQuarantined(long nowNanos) {
    return isShedding() || nowNanos < quarantineEndNanos;
  }

  /**
   * Quarantines the server, for twice as long as after its previous incident. A first crash is
   * exempt, because a restart has usually removed its cause.
   */
  void recordIncident(long nowNanos, long initialDurationNanos) {
    if (nowNanos - lastIncidentNanos > INCIDENT_MEMORY_PERIODS * initialDurationNanos) {
      incidentCount = 0;
    }
    int doublingCount = liveness == Liveness.DEAD ? incidentCount - 1 : incidentCount;
    quarantineDurationNanos =
        doublingCount < 0
            ? 0
            : initialDurationNanos << Math.min(doublingCount, MAX_QUARANTINE_DOUBLINGS);
    quarantineEndNanos = nowNanos + quarantineDurationNanos;
    lastIncidentNanos = nowNanos;
    incidentCount++;
    slowNanos = 0;
    sheddingSinceNanos = 0;
  }

  /** Forgets the previous log's symptoms. An evicted server's quarantine counts from its return. */
  void resetForNewLog(long nowNanos, boolean evicted) {
    heartbeat = HeartbeatRequest.getDefaultInstance();
    stalledSinceNanos = 0;
    if (evicted) {
      quarantineEndNanos = nowNanos + quarantineDurationNanos;
    }
  }
}
