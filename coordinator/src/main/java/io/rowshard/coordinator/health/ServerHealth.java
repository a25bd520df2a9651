package io.rowshard.coordinator.health;

import io.rowshard.coordinator.CoordinatorConfig;
import io.rowshard.protocol.proto.HeartbeatRequest;

/** What the current term has observed of one server. Times are on the {@link TermLoop}'s clock. */
public final class ServerHealth {
  private static final int MAX_QUARANTINE_DOUBLINGS = 4;

  /** An overloaded server misses deadlines that a healthy one meets, so it has longer ones. */
  private static final int OVERLOAD_TIMEOUT_FACTOR = 4;

  /** An incident this many initial periods after the last quarantine is unrelated to it. */
  private static final int INCIDENT_MEMORY_PERIODS = 30;

  /** The stages of failure detection. A heartbeat returns a server to the first. */
  public enum Liveness {
    RESPONSIVE,
    /** Heartbeats are overdue. */
    SILENT,
    /** The coordinator's ping failed, and no witness has confirmed it. */
    UNREACHABLE,
    /** The failure is confirmed, and the process may still be running. */
    FAILED,
    /** The process is known to have ended. */
    DEAD;

    public boolean isAtLeast(Liveness other) {
      return compareTo(other) >= 0;
    }
  }

  public Liveness liveness = Liveness.RESPONSIVE;

  /** The last heartbeat, without its range loads. */
  public HeartbeatRequest heartbeat = HeartbeatRequest.getDefaultInstance();

  /** The time of the last heartbeat or registration, or 0 if this term has seen neither. */
  public long lastContactNanos;

  /** The earliest time for another probe of a silent server. */
  long nextProbeNanos;

  /** When the server's log was first reported as stalled, or 0. */
  long stalledSinceNanos;

  /** Whether the server went missing in a wide outage, and so has extra time to return. */
  public boolean awaited;

  /** The longest write or heartbeat latency in the current sampling period. */
  int maxLatencyMillis;

  /** The servers that last reported this one's replicas as late. */
  int lateReportCount;

  /** Rises while the server is slow and falls while it is not. */
  long slowNanos;

  /** Whether the server was already slow when it last sent a heartbeat without a stall. */
  boolean overloaded;

  /**
   * Until this time, recoveries load the cluster, and a server may be late without having failed.
   */
  long recoveryEndNanos;

  long recoveryStartNanos;

  /** How many ranges the server may keep while it is shedding. */
  public int retainedRangeCount = Integer.MAX_VALUE;

  // The state of the SheddingPolicy.
  int stepRangeCount;
  long nextStepNanos;
  int lastRangeCount;
  long lastProgressNanos;

  long evictionNanos;
  private long quarantineEndNanos;
  private long quarantineDurationNanos;

  private int incidentCount;

  /** Returns how long this server may be silent, or its log stalled, before it is evicted. */
  long getTimeoutNanos(CoordinatorConfig config) {
    // A server that fell silent before the recoveries began does not get longer.
    boolean loadedByRecovery =
        lastContactNanos > recoveryStartNanos && lastContactNanos < recoveryEndNanos;
    return config.silenceTimeoutNanos()
        * (overloaded || loadedByRecovery ? OVERLOAD_TIMEOUT_FACTOR : 1);
  }

  /** Returns whether the server has been slow for a noticeable part of the slow timeout. */
  public boolean isSlow(CoordinatorConfig config) {
    return isShedding() || slowNanos >= config.slowTimeoutNanos() / 4;
  }

  public boolean isStalled() {
    return stalledSinceNanos != 0;
  }

  public boolean isShedding() {
    return retainedRangeCount != Integer.MAX_VALUE;
  }

  /** Returns whether the server has lost its ranges too recently to receive others. */
  public boolean isQuarantined(long nowNanos) {
    return isShedding() || nowNanos < quarantineEndNanos;
  }

  /**
   * Quarantines the server, for twice as long as after its previous incident. A first crash is
   * exempt, because a restart has usually removed its cause.
   */
  public void recordIncident(long nowNanos, long initialDurationNanos) {
    if (nowNanos - quarantineEndNanos > INCIDENT_MEMORY_PERIODS * initialDurationNanos) {
      incidentCount = 0;
    }
    int doublingCount = liveness == Liveness.DEAD ? incidentCount - 1 : incidentCount;
    quarantineDurationNanos =
        doublingCount < 0
            ? 0
            : initialDurationNanos << Math.min(doublingCount, MAX_QUARANTINE_DOUBLINGS);
    quarantineEndNanos = nowNanos + quarantineDurationNanos;

    incidentCount++;
    slowNanos = 0;
    retainedRangeCount = Integer.MAX_VALUE;
  }

  /** Clears the previous log's symptoms. An evicted server's quarantine counts from its return. */
  void resetForNewLog(long nowNanos, boolean evicted) {
    heartbeat = HeartbeatRequest.getDefaultInstance();
    stalledSinceNanos = 0;
    overloaded = false;
    if (evicted) {
      quarantineEndNanos = nowNanos + quarantineDurationNanos;
    }
  }
}
