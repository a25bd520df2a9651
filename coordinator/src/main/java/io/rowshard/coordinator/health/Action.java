package io.rowshard.coordinator.health;

/** What the {@link HealthPolicy} asks the coordinator to do. */
sealed interface Action {
  /** Why a server loses its log. */
  enum Cause {
    CRASH,
    SILENCE,
    LOG_STALL,
    /** The server sends heartbeats, but another rack needs it for replicas and cannot use it. */
    UNUSABLE_RACK,
    /** The server is slow, and has not released the ranges that it was asked to shed. */
    SHED_TIMEOUT,
    /** The server sends heartbeats, but does not confirm the change of a table. */
    UNCONFIRMED_TABLE_CHANGE
  }

  /** Closes the server's log and assigns its ranges to other servers. */
  record Evict(int serverId, Cause cause, long timeNanos) implements Action {}

  /** Moves the server's ranges beyond {@code rangeLimit}. It is repeated until they have moved. */
  record Shed(int serverId, int rangeLimit) implements Action {}
}
