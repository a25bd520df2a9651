package io.rowshard.protocol.cluster;

import io.rowshard.protocol.proto.TableInfo;

/**
 * The messages that refuse a put for its timestamp. Only a refusal by the table's current time to
 * live names a <em>discard cutoff</em>: omitting the cells below it changes no read. A table also
 * refuses what an earlier time to live has expired, and timestamps of cells that a restore has kept
 * live. Such a put must fail. HBase adapters of all releases parse these texts.
 */
public final class ExpiredTimestamps {
  private ExpiredTimestamps() {}

  /**
   * Describes the refusal of {@code timestampMillis}, which is below {@code minTimestampMillis}.
   */
  public static String describeRefusal(
      TableInfo table, long timestampMillis, long minTimestampMillis, long expiryTimeMillis) {
    long cutoffMillis = computeDiscardCutoffMillis(table, expiryTimeMillis);
    return timestampMillis < cutoffMillis
        ? "timestamp %d has already expired: the table keeps cells from %d on, in epoch milliseconds"
            .formatted(timestampMillis, cutoffMillis)
        : "timestamp %d has already expired: since a restore or a change of its time to live, the table accepts timestamps only from %d on, in epoch milliseconds; write older cells to a new table"
            .formatted(timestampMillis, minTimestampMillis);
  }

  /** A cell below the result is older than the time to live, and no live cell is as old. */
  private static long computeDiscardCutoffMillis(TableInfo table, long expiryTimeMillis) {
    return Math.min(
        expiryTimeMillis - table.getOptions().getTimeToLiveMillis(),
        TableExpiry.computeRowCutoffMillis(
            table.toBuilder().clearExpiredBeforeMillis().build(), expiryTimeMillis));
  }
}
