package io.rowshard.coordinator.health;

/**
 * The {@link HealthPolicy}'s verdict on one server.
 *
 * @param isNearFailure whether other servers of its machine or rack have just failed, so that it
 *     may be next
 */
public record ServerHealth(
    Condition condition,
    long sinceNanos,
    Capacity capacity,
    DelayCost delayCost,
    Quarantine quarantine,
    boolean isNearFailure) {
  public static final ServerHealth INITIAL =
      new ServerHealth(Condition.SERVING, 0, Capacity.FULL, DelayCost.NONE, Quarantine.NONE, false);

  /** Whether a server makes progress. */
  enum Condition {
    SERVING,
    /** It sends heartbeats, but its log commits nothing. */
    STALLED,
    /** Its heartbeats are overdue. */
    SILENT,
    /** It cannot be reached. */
    MISSING,
    /** It went missing together with many others, and has a grace period in which to return. */
    IN_OUTAGE,
    /** It has no log. */
    EVICTED
  }

  /** Returns whether the server should receive ranges. */
  public boolean isEligible(long nowNanos) {
    return condition != Condition.STALLED
        && !isNearFailure
        && !capacity.isSlow()
        && nowNanos >= getQuarantineIfRegistered(nowNanos).endNanos();
  }

  public boolean isStalled() {
    return condition == Condition.STALLED;
  }

  public boolean isInOutage() {
    return condition == Condition.IN_OUTAGE;
  }

  /** An evicted server's quarantine counts from its return. */
  Quarantine getQuarantineIfRegistered(long nowNanos) {
    return condition == Condition.EVICTED ? quarantine.restart(nowNanos) : quarantine;
  }

  ServerHealth withCondition(Condition next, long nowNanos) {
    return next == condition
        ? this
        : new ServerHealth(
            next,
            nowNanos,
            capacity,
            delayCost,
            getQuarantineIfRegistered(nowNanos),
            isNearFailure);
  }

  ServerHealth withCapacity(Capacity next) {
    return new ServerHealth(condition, sinceNanos, next, delayCost, quarantine, isNearFailure);
  }

  ServerHealth withDelayCost(DelayCost next) {
    return new ServerHealth(condition, sinceNanos, capacity, next, quarantine, isNearFailure);
  }

  ServerHealth withQuarantine(Quarantine next) {
    return new ServerHealth(condition, sinceNanos, capacity, delayCost, next, isNearFailure);
  }

  ServerHealth withNearFailure(boolean next) {
    return new ServerHealth(condition, sinceNanos, capacity, delayCost, quarantine, next);
  }
}
