package io.rowshard.coordinator.health;

/** The time for which a server that lost ranges receives none, so that ranges do not oscillate. */
record Quarantine(int incidentCount, long durationNanos, long endNanos) {
  static final Quarantine NONE = new Quarantine(0, 0, 0);
  private static final int MAX_DOUBLINGS = 4;

  /** An incident this many base durations after the last quarantine is unrelated to it. */
  private static final int MEMORY_DURATIONS = 30;

  /**
   * Returns a quarantine twice as long as this one. A first crash has none, because a restart has
   * usually removed its cause.
   */
  Quarantine addIncident(long nowNanos, long baseNanos, boolean isCrash) {
    int earlierCount = nowNanos - endNanos > MEMORY_DURATIONS * baseNanos ? 0 : incidentCount;
    int doublings = Math.min(isCrash ? earlierCount - 1 : earlierCount, MAX_DOUBLINGS);
    long nextNanos = doublings < 0 ? 0 : baseNanos << doublings;
    return new Quarantine(earlierCount + 1, nextNanos, nowNanos + nextNanos);
  }

  Quarantine endAt(long nowNanos) {
    return new Quarantine(incidentCount, durationNanos, Math.min(endNanos, nowNanos));
  }

  Quarantine restart(long nowNanos) {
    return new Quarantine(incidentCount, durationNanos, nowNanos + durationNanos);
  }
}
