package io.rowshard.protocol;

import java.util.regex.Pattern;

/** The limits that clients, servers and coordinators must agree on. */
public final class Limits {
  /** Every file has a replica on this many machines, so writes need as many. */
  public static final int REPLICA_COUNT = 3;

  /** A coded file has this many shards, each on another machine. */
  public static final int SHARD_COUNT = 9;

  /** Any this many shards of a coded file determine the others. */
  public static final int DATA_SHARD_COUNT = 6;

  public static final Pattern TABLE_NAME = Pattern.compile("[^\\p{Cntrl}]{1,255}");
  public static final int MAX_ROW_KEY_BYTES = 4 << 10;
  public static final int MAX_COLUMN_NAME_BYTES = 1 << 10;

  /** The most rows that a verification of a standby names. */
  public static final int MAX_DIFFERING_ROW_COUNT = 100;

  public static final int MAX_IDEMPOTENCY_KEY_BYTES = 1 << 10;
  public static final int MAX_CELL_BYTES = 10 << 20;

  /** The limit on a mutation's encoding. */
  public static final int MAX_MUTATION_BYTES = 16 << 20;

  /** The limit on the columns of an increment, append or delete, which each take an object. */
  public static final int MAX_EVALUATED_COLUMN_COUNT = 1 << 16;

  /** The limit on the cells that one mutation returns, which its session retains. */
  public static final int MAX_RESULT_BYTES = 1 << 20;

  /** How far a client's timestamp may be ahead of its mutation's deadline. */
  public static final long MAX_TIMESTAMP_LEAD_MILLIS = 24 * 3_600_000L;

  /** The limit on a request's mutations, which bounds the size of its response. */
  public static final int MAX_REQUEST_MUTATION_COUNT = 1 << 16;

  /** The limit on the ranges that one split creates. */
  public static final int MAX_SPLIT_PART_COUNT = 64;

  /** The limit on the encoding of a read's columns and column ranges. */
  public static final int MAX_SELECTION_BYTES = 256 << 10;

  /** The limits on the row keys of one request of a batched get. */
  public static final int MAX_BATCH_KEY_COUNT = 1 << 13;

  public static final int MAX_BATCH_KEY_BYTES = 512 << 10;

  /** The limit on a client's request. */
  public static final int MAX_FRAME_BYTES = 32 << 20;

  /** The longest delivery timeout, which bounds how long a server remembers a session. */
  public static final long MAX_DELIVERY_TIMEOUT_MILLIS = 3_600_000;

  /** How long an unacknowledged outcome is kept past its mutation's deadline. */
  public static final long OUTCOME_RETENTION_MILLIS = 600_000;

  /** How long an idempotency key is kept if its table sets no retention. */
  public static final long DEFAULT_KEY_RETENTION_MILLIS = 24 * 3_600_000L;

  /**
   * The most servers that share a closed log's ranges: enough to recover it in parallel, and few
   * enough that its holders keep up.
   */
  public static final int MAX_RECOVERY_SERVER_COUNT = 32;

  /** The credit that a backlog gets at least. A smaller request would cost more than its rows. */
  public static final int MIN_CREDIT_BYTES = 16 << 10;

  /** Bounds the work of a scan for each row. */
  public static final int MAX_EXCLUSION_COUNT = 16;

  public static final long MIN_STREAM_RETENTION_MILLIS = 1_000;
  public static final long DEFAULT_STREAM_RETENTION_MILLIS = 25 * 60_000;
  public static final long MAX_STREAM_RETENTION_MILLIS = 24 * 3_600_000;

  private Limits() {}
}
