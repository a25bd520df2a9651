package io.rowshard.client;

/** The stable cause of a {@link RowshardException}. */
public enum ErrorCode {
  /** No outcome arrived within {@code deliveryTimeout} or the timeout given to {@code close}. */
  TIMEOUT,
  /**
   * The buffer, or the stalled ranges' share of it, was full, or too many calls were outstanding.
   */
  BUFFER_FULL,
  /** The client was closed. */
  CLIENT_CLOSED,
  /** The calling thread was interrupted; its interrupt status is set. */
  INTERRUPTED,
  TABLE_NOT_FOUND,
  TABLE_EXISTS,
  SNAPSHOT_NOT_FOUND,
  SNAPSHOT_EXISTS,
  /**
   * An argument or a cell is malformed or over a limit, a timestamp has expired, or a counter would
   * overflow.
   */
  INVALID_ARGUMENT,
  /**
   * A different mutation of the row, or one with another event time, has used the idempotency key.
   */
  KEY_CONFLICT,
  /**
   * The event time precedes the table's retention for keys or an accepted loss of data, so a replay
   * is undetectable.
   */
  KEY_EXPIRED,
  PERMISSION_DENIED,
  /** The client's process lacked memory or threads, or too many callbacks are blocked. */
  RESOURCE_EXHAUSTED,
  /** A server refused a write because of a missing write grant, full disks or a wrong clock. */
  REFUSED,
  /** The server runs a release that does not know the request. */
  UNSUPPORTED,
  /** The servers now belong to another cluster, or have an incompatible protocol version. */
  INCOMPATIBLE_CLUSTER,
  /** Snapshots or unreachable servers, which the message names, may still hold purged data. */
  PURGE_INCOMPLETE,
  /** Some writes failed; see {@link FlushException#getFailures}. */
  WRITES_FAILED,
  /** A defect, or a reply that violates the protocol. */
  INTERNAL,
  /**
   * Whether a cell has expired depends on a gap in the cluster time that no operator has confirmed
   * yet. See {@link Admin#confirmTime}.
   */
  TIME_UNCONFIRMED,
  /**
   * An accepted loss of data may include the idempotency key, and its repair has not finished.
   * Unlike after {@link #KEY_EXPIRED}, repeat the write later.
   */
  REPAIR_PENDING,
  /** The table has no change stream. See {@link Admin#enableChangeStream}. */
  STREAM_NOT_ENABLED,
  /** The cursor belongs to an earlier stream, an earlier table of that name, or another cluster. */
  STREAM_REPLACED,
  /**
   * Changes after the cursor are gone, because of the retention, a purge, or full or lost disks; or
   * the cursor is ahead of a cluster that was rolled back.
   */
  CURSOR_EXPIRED,
  /** An operator has accepted a loss of writes after the cursor; see {@link DataLossException}. */
  DATA_LOST
}
