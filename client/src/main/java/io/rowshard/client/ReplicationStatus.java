package io.rowshard.client;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * One table's side of a replication.
 *
 * @param generation the number of promotions so far
 * @param peerAddresses some servers of the other cluster
 * @param watermark every write that the primary saved before this time is on the standby; empty
 *     until the first copy is complete
 * @param lag the age of the watermark, or zero without one
 * @param copyingRangeCount the standby's ranges that are being copied, which prevents a promotion
 * @param lossWindowStart after a forced promotion, writes that the former primary saved from this
 *     time on may be lost
 * @param problem why the standby does not advance
 */
public record ReplicationStatus(
    Role role,
    int generation,
    List<String> peerAddresses,
    Optional<Instant> watermark,
    Duration lag,
    int copyingRangeCount,
    Optional<Instant> lossWindowStart,
    Optional<String> problem) {
  /** Only a primary takes writes. */
  public enum Role {
    PRIMARY,
    /** A primary during a switchover. */
    DRAINING,
    /** A former primary, which may have writes that its successor lacks. */
    FENCED,
    STANDBY,
    /** A standby during a switchover or a promotion. */
    PROMOTING
  }
}
