package io.rowshard.protocol.cluster;

import io.rowshard.protocol.proto.WriteQuota;

/** The arithmetic of a {@link WriteQuota}, in its <em>unit</em>: rows or bytes. */
public final class WriteQuotas {
  private WriteQuotas() {}

  public static boolean isValid(WriteQuota quota) {
    return Math.min(quota.getRowsPerSecond(), quota.getBytesPerSecond()) == 0
        && getUnitsPerSecond(quota) > 0;
  }

  public static long getUnitsPerSecond(WriteQuota quota) {
    return Math.max(quota.getRowsPerSecond(), quota.getBytesPerSecond());
  }

  /** Returns the units that {@code rowCount} rows of {@code byteCount} bytes in all take. */
  public static long computeCost(WriteQuota quota, long rowCount, long byteCount) {
    return quota.getRowsPerSecond() > 0 ? rowCount : byteCount;
  }

  /** Returns the reason for which a write to {@code tableName} waits or has failed. */
  public static String describeExcess(String tableName, WriteQuota quota) {
    return "the writes of table '%s' exceed its quota of %s_per_second=%d"
        .formatted(
            tableName, quota.getRowsPerSecond() > 0 ? "rows" : "bytes", getUnitsPerSecond(quota));
  }
}
