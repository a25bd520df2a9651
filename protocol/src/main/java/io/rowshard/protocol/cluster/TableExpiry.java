package io.rowshard.protocol.cluster;

import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.ExpiryPause;
import io.rowshard.protocol.proto.TableInfo;

/** Computes the timestamps below which a table's entries are expired at a given expiry time. */
public final class TableExpiry {
  /** The least advance of the expiry time. Each is a transaction, and delays expiry by as much. */
  public static final long STEP_MILLIS = 500;

  private TableExpiry() {}

  public static long computeRowCutoffMillis(TableInfo table, long expiryTimeMillis) {
    long timeToLiveMillis = table.getOptions().getTimeToLiveMillis();
    return Math.max(
        table.getExpiredBeforeMillis(),
        timeToLiveMillis > 0
            ? subtractAge(table, expiryTimeMillis, timeToLiveMillis, /* isKey= */ false)
            : 0);
  }

  public static long computeKeyCutoffMillis(TableInfo table, long expiryTimeMillis) {
    return Math.max(
        table.getKeysExpiredBeforeMillis(),
        subtractAge(table, expiryTimeMillis, getKeyRetentionMillis(table), /* isKey= */ true));
  }

  public static long getKeyRetentionMillis(TableInfo table) {
    long retentionMillis = table.getOptions().getIdempotencyKeyRetentionMillis();
    return retentionMillis > 0 ? retentionMillis : Limits.DEFAULT_KEY_RETENTION_MILLIS;
  }

  /** Returns the time below which a change is older than {@code ageMillis}. It ages like a key. */
  public static long computeChangeCutoffMillis(
      TableInfo table, long expiryTimeMillis, long ageMillis) {
    return subtractAge(table, expiryTimeMillis, ageMillis, /* isKey= */ true);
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
      long floorMillis = getFloorMillis(table, pause);
      if (resultMillis > floorMillis && precedesRestore(resultMillis, pause)) {
        resultMillis = Math.max(resultMillis - getLengthMillis(pause), floorMillis);
      }
    }
    return resultMillis;
  }

  /**
   * Like {@link #computeExpiryTimestampMillis}, for a cell whose timestamp is its write time. If
   * {@code writeMillis} is before the restore, the clock is behind, and the lifetime starts there.
   */
  public static long computeWriteExpiryTimestampMillis(TableInfo table, long writeMillis) {
    return Math.min(
        writeMillis,
        computeExpiryTimestampMillis(table, computeTableTimeMillis(table, writeMillis)));
  }

  /**
   * Returns the least timestamp for which {@link #computeExpiryTimestampMillis} is at least {@code
   * rowCutoffMillis}. A put with a lower one has already expired. With a time to live, so has one
   * that only a pause's floor would keep above the cutoff: it would expire late.
   *
   * <p>The result must never decrease, or the retry of a refused put would count as a duplicate.
   */
  public static long computeMinTimestampMillis(TableInfo table, long rowCutoffMillis) {
    boolean refusesFloor =
        table.hasMinTimestampMillis() && table.getOptions().getTimeToLiveMillis() > 0;
    long resultMillis = rowCutoffMillis;
    for (ExpiryPause pause : table.getExpiryPausesList()) {
      long floorMillis = getFloorMillis(table, pause);
      boolean isRaised = refusesFloor ? resultMillis >= floorMillis : resultMillis > floorMillis;
      if (isRaised && precedesRestore(resultMillis, pause)) {
        resultMillis =
            Math.min(
                resultMillis + getLengthMillis(pause),
                pause.getEndMillis() + pause.getLeadMillis());
      }
    }
    return Math.max(resultMillis, table.getMinTimestampMillis());
  }

  /** Returns whether {@code table} belongs to a snapshot or was restored from one. */
  public static boolean hasSnapshotPause(TableInfo table) {
    return table.getExpiryPausesList().stream().anyMatch(pause -> !pause.getClockStep());
  }

  /**
   * Returns {@code expiryTimeMillis}, or the time of the table's snapshot or restore if that is
   * later. Cutoffs for an earlier time could be below those of the snapshot.
   */
  public static long computeTableTimeMillis(TableInfo table, long expiryTimeMillis) {
    long timeMillis = Math.max(expiryTimeMillis, findSnapshotStartMillis(table));
    for (int index = 0; index < table.getExpiryPausesCount(); index++) {
      ExpiryPause pause = table.getExpiryPauses(index);
      timeMillis = Math.max(timeMillis, pause.getClockStep() ? 0 : pause.getEndMillis());
    }
    return timeMillis;
  }

  /**
   * Returns the expiry time of the last snapshot in the history of {@code table}, or 0. The time of
   * a cluster that restores a backup may be earlier.
   */
  public static long findSnapshotStartMillis(TableInfo table) {
    for (int index = table.getExpiryPausesCount() - 1; index >= 0; index--) {
      if (!table.getExpiryPauses(index).getClockStep()) {
        return table.getExpiryPauses(index).getStartMillis();
      }
    }
    return 0;
  }

  /**
   * Returns how far the snapshot that {@code table} was restored from is ahead of both times of the
   * cluster, or 0. Its cutoffs and the timestamps of its new cells are ahead by as much.
   */
  public static long computeSnapshotLeadMillis(
      TableInfo table, long clusterMillis, long expiryTimeMillis) {
    return TimeGap.computeLengthMillis(
        findSnapshotStartMillis(table), Math.max(clusterMillis, expiryTimeMillis));
  }

  /** Returns the pause that the snapshot of {@code table} started. */
  public static ExpiryPause getSnapshotPause(TableInfo table) {
    return table.getExpiryPauses(table.getExpiryPausesCount() - 1);
  }

  /** Returns the cluster time at which the snapshot of {@code table} began. */
  public static long getSnapshotTimeMillis(TableInfo table) {
    ExpiryPause pause = getSnapshotPause(table);
    return Math.max(pause.getStartMillis(), pause.getClusterTimeMillis());
  }

  /** Returns whether a restore ended {@code pause}, and it applies to {@code timestampMillis}. */
  private static boolean precedesRestore(long timestampMillis, ExpiryPause pause) {
    return !pause.getClockStep()
        && pause.hasEndMillis()
        && timestampMillis < pause.getEndMillis() + pause.getLeadMillis();
  }

  /** Returns the value below which {@code pause} lowers no timestamp, because it has expired. */
  private static long getFloorMillis(TableInfo table, ExpiryPause pause) {
    if (pause.hasExpiredBeforeMillis()) {
      return pause.getExpiredBeforeMillis();
    }
    // In cluster version 1, a pause without a floor lowers nothing.
    return table.hasMinTimestampMillis() ? table.getExpiredBeforeMillis() : Long.MAX_VALUE;
  }

  private static long getLengthMillis(ExpiryPause pause) {
    return Math.max(0, pause.getEndMillis() - pause.getStartMillis());
  }

  /**
   * Returns the time {@code ageMillis} before {@code expiryTimeMillis}, not counting the pauses
   * that apply to an idempotency key or to a cell.
   */
  private static long subtractAge(
      TableInfo table, long expiryTimeMillis, long ageMillis, boolean isKey) {
    long timeMillis = computeTableTimeMillis(table, expiryTimeMillis);
    long cutoffMillis = timeMillis - ageMillis;
    for (int index = table.getExpiryPausesCount() - 1; index >= 0; index--) {
      ExpiryPause pause = table.getExpiryPauses(index);
      long endMillis =
          pause.hasEndMillis() ? Math.min(pause.getEndMillis(), timeMillis) : timeMillis;
      if (pause.getClockStep() && index + 1 < table.getExpiryPausesCount()) {
        // A snapshot can start before the expiry time has passed the step.
        endMillis = Math.min(endMillis, table.getExpiryPauses(index + 1).getStartMillis());
      }
      if ((isKey || appliesToCell(pause, cutoffMillis))
          && cutoffMillis < endMillis + pause.getLeadMillis()) {
        long pausedMillis = cutoffMillis - Math.max(0, endMillis - pause.getStartMillis());
        cutoffMillis =
            isKey || pause.getSetbackStartMillis() == 0
                ? pausedMillis
                : Math.max(pausedMillis, Math.min(cutoffMillis, pause.getSetbackStartMillis()));
      }
    }
    return cutoffMillis;
  }

  private static boolean appliesToCell(ExpiryPause pause, long timestampMillis) {
    return !pause.getKeysOnly()
        && (pause.getStepEndMillis() == 0 || timestampMillis < pause.getStepEndMillis());
  }
}
