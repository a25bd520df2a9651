package io.rowshard.testing.history;

/** Evidence that a promise was broken. {@code description} lists the operations involved. */
public record Violation(Kind kind, String description) {
  /**
   * What went wrong, with the promise or invariant of {@code docs/reference/guarantees.md} that
   * forbids it.
   */
  public enum Kind {
    /** A saved write is missing from a read that started later. */
    LOST_WRITE("P1"),
    /** A read returned an older state than a read that had already completed. */
    STALE_READ("P1"),
    /** The observed states and the real-time order admit no single order of a row's writes. */
    NOT_LINEARIZABLE("P1"),
    /** A row holds bytes that no client wrote, or only part of a mutation. */
    CORRUPT_ROW("P1"),
    /** A timestamp that a server assigned is far from the time of the write. */
    WRONG_TIMESTAMP("I15"),
    /** A scan returned rows out of order, out of bounds or beyond its limit. */
    MALFORMED_SCAN("P1"),
    /** A snapshot has a write, but lacks one that was saved before that was issued. */
    INCONSISTENT_CUT("P1"),
    /** A write has no outcome although its client is still open. */
    MISSING_OUTCOME("P2"),
    /** A write has two outcomes, or an operation failed in a way that the API does not allow. */
    INVALID_OUTCOME("P2"),
    /** A write that failed as, or was resolved to, {@code NOT_APPLIED} is visible. */
    NOT_APPLIED_VISIBLE("P2"),
    /** An increment or append took effect more than once. */
    DUPLICATE_EFFECT("P3"),
    /** An increment returned a value that its own application did not produce. */
    WRONG_RESULT("P3"),
    /** Two writes of one client to one row were applied in the opposite order. */
    CLIENT_ORDER("P4"),
    /** A call's outcome arrived after its delivery timeout. */
    LATE_OUTCOME("P5"),
    /** A write to a range of a healthy server failed or stalled. */
    HEALTHY_RANGE_STALLED("P5"),
    /** A server, range or client did not recover after the faults had ended. */
    NO_RECOVERY("P5"),
    /** A file was placed in one rack although another one was available. */
    TOO_FEW_RACKS("I1"),
    /** A range opened although a replayed record was not synced on three machines. */
    UNSYNCED_REPLAY("I11"),
    /** A write took effect over 2 s after its delivery timeout. */
    LATE_WRITE("I8"),
    /** Committed metadata breaks a rule of epochs, logs or replica sets. */
    INVALID_METADATA("I11"),
    /** A file was deleted although metadata references it, then or later. */
    LIVE_FILE_DELETED("I12"),
    /** A file holds data that a successful purge should have removed. */
    PURGED_DATA_STORED("I12"),
    /** A client or a directory of another cluster took part in this one. */
    FOREIGN_CLUSTER("I13"),
    /** A request acted on the state that a table had before a change that had returned. */
    CHANGE_NOT_ENFORCED("I14"),
    /** A cell disappeared within its time to live. */
    EARLY_EXPIRY("I15"),
    /** A cell or an idempotency key outlasted its lifetime in a healthy cluster. */
    LATE_EXPIRY("I15"),
    /** A read returned a cell that an earlier read had found expired. */
    EXPIRED_CELL_VISIBLE("I15"),
    /**
     * The status was healthy, or a wait for replicas ended, while a file lacked a replica or a
     * rack.
     */
    FALSE_HEALTH("I16"),
    /** A node stored what the previous release cannot read, before the upgrade was finalized. */
    EARLY_FORMAT("U1"),
    /** A change stream lacks a write that took effect, or reports a gap without a cause. */
    MISSING_CHANGE("S1"),
    /** A change stream repeats, reorders or invents a write, or does not fold to its table. */
    WRONG_CHANGE("S1"),
    /** A change arrived after a watermark that covers its write. */
    EARLY_WATERMARK("S2"),
    /** A standby or a promoted table has a row that its primary never had, or bills twice. */
    WRONG_REPLICA("R1"),
    /** A standby lacks a write from before its watermark, its loss window or its switchover. */
    UNREPLICATED_WRITE("R2"),
    /** A table took a write although it was not the primary. */
    SPLIT_BRAIN("R3"),
    /** One step of an event loop did too much work. */
    LONG_STEP("I17");

    private final String promise;

    Kind(String promise) {
      this.promise = promise;
    }

    public String getPromise() {
      return promise;
    }
  }

  @Override
  public String toString() {
    return kind.getPromise() + " " + kind + ": " + description;
  }
}
