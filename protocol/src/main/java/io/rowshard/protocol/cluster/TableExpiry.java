package io.rowshard.protocol.cluster;

import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.ExpiryPause;
import io.rowshard.protocol.proto.TableInfo;

/** Computes the timestamps below which a table's entries are expired at a given expiry time. */
public final class TableExpiry {
  private TableExpiry() {}

  public static long computeRowCutoffMillis(TableInfo table, long expiryTimeMillis) {
    long timeToLiveMillis = table.getOptions().getTimeToLiveMillis();
    return Math.max(
        table.getExpiredBeforeMillis(),
        timeToLiveMillis > 0 ? subtractAge(table, expiryTimeMillis, timeToLiveMillis) : 0);
  }

  public static long computeKeyCutoffMillis(TableInfo table, long expiryTimeMillis) {
    long retentionMillis = table.getOptions().getIdempotencyKeyRetentionMillis();
    long ageMillis = retentionMillis > 0 ? retentionMillis : Limits.DEFAULT_KEY_RETENTION_MILLIS;
    return Math.max(
        table.getKeysExpiredBeforeMillis(), subtractAge(table, expiryTimeMillis, ageMillis));
  }

  /** Returns the time {@code ageMillis} before {@code timeMillis}, not counting the pauses. */
  private static long subtractAge(TableInfo table, long timeMillis, long ageMillis) {
    long cutoffMillis = timeMillis - ageMillis;
    for (int index = table.getExpiryPausesCount() - 1; index >= 0; index--) {
      ExpiryPause pause = table.getExpiryPauses(index);
      long endMillis =
          pause.hasEndMillis() ? Math.min(pause.getEndMillis(), timeMillis) : timeMillis;
      if (cutoffMillis < endMillis) {
        cutoffMillis -= Math.max(0, endMillis - pause.getStartMillis());
      }
    }
    return cutoffMillis;
  }
}
