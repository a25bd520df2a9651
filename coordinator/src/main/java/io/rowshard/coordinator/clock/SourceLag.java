package io.rowshard.coordinator.clock;

import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.cluster.TimeGap;
import io.rowshard.protocol.proto.ExpiryPause;
import io.rowshard.protocol.proto.ReplicationReport;
import io.rowshard.protocol.proto.StandbyRecord;
import io.rowshard.protocol.proto.TableInfo;
import java.util.List;

/**
 * Converts the ages of a standby's entries from its primary's expiry time to its own. The two
 * differ while either cluster has a gap, a rejected step or wrong clocks. All functions are pure.
 */
public final class SourceLag {
  private SourceLag() {}

  /**
   * Returns {@code record} with the differences at {@code report}.
   *
   * @param standby the entry that mirrors {@code report}
   * @param expiryTimeMillis of this cluster, when it requested {@code report}
   * @param timeMillis the cluster time at that request, which is later during a gap
   */
  public static StandbyRecord measureLag(
      StandbyRecord record,
      TableInfo standby,
      ReplicationReport report,
      long expiryTimeMillis,
      long timeMillis) {
    long lagMillis = TimeGap.computeLengthMillis(expiryTimeMillis, report.getExpiryTimeMillis());
    long timestampLagMillis =
        Math.max(
            Math.min(
                lagMillis, TimeGap.computeLengthMillis(expiryTimeMillis, report.getTimeMillis())),
            Math.min(
                report.getStoredStepMillis(),
                TimeGap.computeLengthMillis(
                    Math.max(timeMillis, expiryTimeMillis), report.getExpiryTimeMillis())));
    long stepLeadMillis =
        timestampLagMillis > lagMillis
            ? Math.max(0, report.getExpiryTimeMillis() + timestampLagMillis - expiryTimeMillis)
            : 0;
    TableInfo source = report.getTable();
    // The standby mirrors keys_expired_before_millis, which does not advance with the time.
    long sourceCutoffMillis =
        TableExpiry.computeChangeCutoffMillis(
            source, report.getExpiryTimeMillis(), TableExpiry.getKeyRetentionMillis(source));
    return record.toBuilder()
        .setSourceExpiryLagMillis(lagMillis)
        .setSourceTimestampLagMillis(timestampLagMillis)
        .setSourceStepLeadMillis(stepLeadMillis)
        .setSourceKeyCutoffLeadMillis(
            sourceCutoffMillis - computeBaseCutoffMillis(standby, expiryTimeMillis))
        .build();
  }

  /**
   * Returns the key cutoff with all pauses subtracted. The real cutoff jumps when it passes a
   * pause, which a primary without that pause does not follow.
   */
  private static long computeBaseCutoffMillis(TableInfo standby, long expiryTimeMillis) {
    // At this age, the cutoff precedes every pause.
    long ageMillis = expiryTimeMillis;
    return TableExpiry.computeChangeCutoffMillis(standby, expiryTimeMillis, ageMillis)
        + ageMillis
        - TableExpiry.getKeyRetentionMillis(standby);
  }

  /**
   * Returns {@code standby} with the cutoffs that its primary would have after {@code
   * confirm-time}. Call this when it starts to take writes, at the cluster time {@code nowMillis}.
   */
  public static TableInfo adoptCutoffs(
      TableInfo standby,
      StandbyRecord record,
      long copyKeyCutoffMillis,
      long expiryTimeMillis,
      long nowMillis) {
    // A copy omits the keys below the primary's cutoff, so their events must stay refused. It may
    // have followed the last report.
    long keyCutoffMillis =
        Math.max(
            copyKeyCutoffMillis,
            computeBaseCutoffMillis(standby, expiryTimeMillis)
                + record.getSourceKeyCutoffLeadMillis());
    return addLagPauses(standby, record, expiryTimeMillis).toBuilder()
        .setKeysExpiredBeforeMillis(
            Math.max(standby.getKeysExpiredBeforeMillis(), Math.min(keyCutoffMillis, nowMillis)))
        .build();
  }

  /** Returns {@code record} without the lag that has changed {@code before} to {@code after}. */
  static StandbyRecord clearLag(
      StandbyRecord record, TableInfo before, TableInfo after, long expiryTimeMillis) {
    return record.toBuilder()
        .clearSourceExpiryLagMillis()
        .clearSourceTimestampLagMillis()
        .clearSourceStepLeadMillis()
        .setSourceKeyCutoffLeadMillis(
            record.getSourceKeyCutoffLeadMillis()
                + computeBaseCutoffMillis(before, expiryTimeMillis)
                - computeBaseCutoffMillis(after, expiryTimeMillis))
        .build();
  }

  /** Excludes the lag from the age of keys, and that of the timestamps from the age of cells. */
  static TableInfo addLagPauses(TableInfo standby, StandbyRecord record, long expiryTimeMillis) {
    long stepEndMillis = expiryTimeMillis + record.getSourceStepLeadMillis();
    long stepStartMillis = stepEndMillis - record.getSourceTimestampLagMillis();
    ExpiryPause gap =
        ExpiryPause.newBuilder()
            .setClockStep(true)
            .setKeysOnly(true)
            .setStartMillis(expiryTimeMillis - record.getSourceExpiryLagMillis())
            .setEndMillis(stepStartMillis)
            .build();
    ExpiryPause step =
        ExpiryPause.newBuilder()
            .setClockStep(true)
            .setStartMillis(stepStartMillis)
            .setEndMillis(stepEndMillis)
            .build();
    return ClockStepPauses.insertPauses(standby, List.of(gap, step));
  }
}
