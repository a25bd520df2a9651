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

  /**
   * Returns the value that row cutoffs are compared with, for a cell that is written now with
   * {@code timestampMillis}. Cutoffs are lowered by the pauses, in which this cell did not exist,
   * so its value is lowered equally.
   */
  public static long computeExpiryTimestampMillis(TableInfo table, long timestampMillis) {
    long resultMillis = timestampMillis;
    for (int index = table.getExpiryPausesCount() - 1; index >= 0; index--) {
      ExpiryPause pause = table.getExpiryPauses(index);
      if (isLoweredBy(pause, resultMillis)) {
        resultMillis =
            Math.max(resultMillis - getLengthMillis(pause), pause.getExpiredBeforeMillis());
      }
    }
    return resultMillis;
  }

  /**
   * Returns the least timestamp for which {@link #computeExpiryTimestampMillis} is at least {@code
   * rowCutoffMillis}. A put with a lower one has already expired.
   */
  public static long computeMinTimestampMillis(TableInfo table, long rowCutoffMillis) {
    long resultMillis = rowCutoffMillis;
    for (ExpiryPause pause : table.getExpiryPausesList()) {
      if (isLoweredBy(pause, resultMillis)) {
        resultMillis =
            Math.min(
                resultMillis + getLengthMillis(pause),
                pause.getEndMillis() + pause.getLeadMillis());
      }
    }
    return resultMillis;
  }

  /** Returns whether {@code table} belongs to a snapshot or was restored from one. */
  public static boolean hasSnapshotPause(TableInfo table) {
    return table.getExpiryPausesList().stream().anyMatch(pause -> !pause.getClockStep());
  }

  private static boolean isLoweredBy(ExpiryPause pause, long timestampMillis) {
    return pause.hasExpiredBeforeMillis()
        && timestampMillis > pause.getExpiredBeforeMillis()
        && timestampMillis < pause.getEndMillis() + pause.getLeadMillis();
  }

  private static long getLengthMillis(ExpiryPause pause) {
    return Math.max(0, pause.getEndMillis() - pause.getStartMillis());
  }

  /** Returns the time {@code ageMillis} before {@code timeMillis}, not counting the pauses. */
  private static long subtractAge(TableInfo table, long timeMillis, long ageMillis) {
    long cutoffMillis = timeMillis - ageMillis;
    for (int index = table.getExpiryPausesCount() - 1; index >= 0; index--) {
      ExpiryPause pause = table.getExpiryPauses(index);
      long endMillis =
          pause.hasEndMillis() ? Math.min(pause.getEndMillis(), timeMillis) : timeMillis;
      if (pause.getClockStep() && index + 1 < table.getExpiryPausesCount()) {
        // A snapshot can start before the expiry time has passed the step.
        endMillis = Math.min(endMillis, table.getExpiryPauses(index + 1).getStartMillis());
      }
      if (cutoffMillis < endMillis + pause.getLeadMillis()) {
        cutoffMillis -= Math.max(0, endMillis - pause.getStartMillis());
      }
    }
    return cutoffMillis;
  }
}
