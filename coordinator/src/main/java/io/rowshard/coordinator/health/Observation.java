package io.rowshard.coordinator.health;

import java.util.function.BooleanSupplier;

/**
 * The facts about one server with an open log, from which the {@link HealthPolicy} decides.
 *
 * @param rack empty if it has no label
 * @param lastContactNanos the time of its last heartbeat or registration, or 0
 * @param lastReturnNanos when it last registered or ended an absence, or 0 if not in this term
 * @param lastRecoveryNanos see {@link RecoveryLoad#getLastLoadNanos}
 * @param silenceTimeoutNanos how long it may be silent, judged by the gaps between heartbeats
 * @param logStallNanos the age of its oldest log write that has not completed
 * @param blockedByOtherRacks whether its log lacks a working server in any other rack
 * @param diskFaulty whether its own disk hangs or fails
 * @param delayMillis its highest recent delay of a write, a timer, a sync or a heartbeat
 * @param medianDelayMillis the median delay of the writes in its last heartbeat
 * @param stepDelayMillis the highest delay of a timer, a sync or a heartbeat in it
 * @param cpuPressure the share of the last seconds in which its process could not run
 * @param recentCpuPressure the same for about its last status
 * @param hasOutgoingMoves whether it has been asked to release a range that it still owns
 * @param hasRecentBacklog whether it is behind its clients, or has only just caught up
 * @param isWarm whether its process had a log before this one, or has shed load
 * @param leaving whether an operator has asked it to release its ranges
 * @param decommissioned whether it has released all its ranges and replicas
 * @param failedOpen whether another server has just opened a range that this one could not open
 * @param readsFailing whether it still cannot repeat a read that failed
 * @param canRangesOpenElsewhere whether every run of its ranges has a holder that is not stalled;
 *     it decodes each manifest
 * @param unconfirmedNanos for how long it has lacked a table's change without getting a newer map
 */
record Observation(
    int serverId,
    String machine,
    String rack,
    Liveness liveness,
    long lastContactNanos,
    long lastReturnNanos,
    long lastRecoveryNanos,
    long silenceTimeoutNanos,
    long logStallNanos,
    boolean blockedByOtherRacks,
    boolean diskFaulty,
    int delayMillis,
    int medianDelayMillis,
    int stepDelayMillis,
    double cpuPressure,
    double recentCpuPressure,
    double rowsPerSecond,
    int rangeCount,
    boolean hasOutgoingMoves,
    boolean hasRecentBacklog,
    boolean isWarm,
    boolean leaving,
    boolean decommissioned,
    boolean failedOpen,
    boolean readsFailing,
    BooleanSupplier canRangesOpenElsewhere,
    long unconfirmedNanos) {
  Location getLocation() {
    return new Location(machine, rack);
  }
}
