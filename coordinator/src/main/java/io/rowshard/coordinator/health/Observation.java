package io.rowshard.coordinator.health;

/**
 * The facts about one server with an open log, from which the {@link HealthPolicy} decides.
 *
 * @param rack empty if it has no label
 * @param lastContactNanos the time of its last heartbeat or registration, or 0
 * @param lastReturnNanos when it last registered or ended an absence, or 0 if not in this term
 * @param logStallNanos the age of its oldest log write that has not completed
 * @param blockedByOtherRacks whether its log lacks a working server in any other rack
 * @param diskFaulty whether its own disk hangs or fails
 * @param latencyMillis its highest recent write or heartbeat latency
 * @param leaving whether an operator has asked it to give up its ranges
 * @param decommissioned whether it has given up all its ranges and replicas
 * @param failedOpen whether another server has just opened a range that this one could not open
 * @param unconfirmedNanos for how long it has lacked a table's change without getting a newer map
 */
record Observation(
    int serverId,
    String machine,
    String rack,
    Liveness liveness,
    long lastContactNanos,
    long lastReturnNanos,
    long logStallNanos,
    boolean blockedByOtherRacks,
    boolean diskFaulty,
    int latencyMillis,
    double rowsPerSecond,
    int rangeCount,
    boolean leaving,
    boolean decommissioned,
    boolean failedOpen,
    long unconfirmedNanos) {}
