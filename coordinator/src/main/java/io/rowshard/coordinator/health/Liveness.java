package io.rowshard.coordinator.health;

/** The stages of failure detection. A heartbeat returns a server to the first. */
public enum Liveness {
  RESPONSIVE,
  /** Heartbeats are overdue. */
  SILENT,
  /** The coordinator's ping failed, and no indirect prober has confirmed it. */
  UNREACHABLE,
  /** The failure is confirmed, and the process may still be running. */
  FAILED,
  /** The process is known to have ended. */
  DEAD;

  public boolean isAtLeast(Liveness other) {
    return compareTo(other) >= 0;
  }
}
