package io.rowshard.coordinator.health;

/**
 * The time for which a server that lost ranges receives none, so that ranges do not oscillate.
 *
 * @param incidentCount the recent incidents whose cause may remain, such as a delay or a pause
 * @param transientCount those whose cause the server's return has usually removed: a crash, or the
 *     failure of its rack
 */
record Quarantine(int incidentCount, int transientCount, long durationNanos, long endNanos) {
  static final Quarantine NONE = new Quarantine(0, 0, 0, 0);
  private static final int MAX_DOUBLINGS = 4;

  /** An incident this many base durations after the last quarantine is unrelated to it. */
  private static final int MEMORY_DURATIONS = 30;

  /**
   * Returns a quarantine twice as long as that of the last incident of the same kind. A first
   * transient incident has none, but does not end a running one.
   */
  Quarantine addIncident(long nowNanos, long baseNanos, boolean isTransient) {
    Quarantine earlier = nowNanos - endNanos > MEMORY_DURATIONS * baseNanos ? NONE : this;
    int doublings =
        Math.min(isTransient ? earlier.transientCount - 1 : earlier.incidentCount, MAX_DOUBLINGS);
    long nextNanos = Math.max(doublings < 0 ? 0 : baseNanos << doublings, endNanos - nowNanos);
    return new Quarantine(
        earlier.incidentCount + (isTransient ? 0 : 1),
        earlier.transientCount + (isTransient ? 1 : 0),
        nextNanos,
        nowNanos + nextNanos);
  }

  /** Makes the only incident transient, because the server has returned as a new process. */
  Quarantine addRestart() {
    return incidentCount == 1 && transientCount == 0 ? new Quarantine(0, 1, 0, endNanos) : this;
  }

  Quarantine endAt(long nowNanos) {
    return new Quarantine(
        incidentCount, transientCount, durationNanos, Math.min(endNanos, nowNanos));
  }

  Quarantine restart(long nowNanos) {
    return new Quarantine(incidentCount, transientCount, durationNanos, nowNanos + durationNanos);
  }
}
