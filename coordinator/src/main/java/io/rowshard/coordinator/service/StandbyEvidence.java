package io.rowshard.coordinator.service;

import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.proto.PurgeStatus;
import io.rowshard.protocol.proto.ReplicationReport;
import io.rowshard.protocol.proto.StandbyRecord;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableRecord;
import io.rowshard.protocol.stream.TickTerms;
import org.jspecify.annotations.Nullable;

/**
 * What a primary may claim about its standby, for one generation. After a rollback of the primary,
 * the standby's positions and map versions can belong to a lost history, and then prove nothing.
 */
final class StandbyEvidence {
  private final Metadata metadata;
  private final Table table;

  /** The standby's last report, unless that was outside this cluster's history. */
  private @Nullable ReplicationReport report;

  private long purgeRequestPosition;

  StandbyEvidence(Metadata metadata, Table table) {
    this.metadata = metadata;
    this.table = table;
  }

  /**
   * Stores the standby's progress. Writers and switchovers rely on its position, so that advances
   * only while the standby has the table's current options and schema.
   */
  void recordReport(ReplicationReport next) {
    report = isInHistory(next) ? next : null;
    TableInfo info = table.getInfo();
    StandbyRecord.Builder standby =
        next.getStandby().toBuilder().clearMirroredPosition().clearMirroredTermId();
    if (report == null) {
      standby.clearPosition().clearTermId().clearPurgedVersion();
    } else if (!enforcesOptions(info.getMapVersion())
        || !RoleTransitions.hasSchema(next.getTable(), info)) {
      StandbyRecord stored = table.record.getStandby();
      standby.setPosition(stored.getPosition()).setTermId(stored.getTermId());
    }
    metadata.putStandbyRecord(table, standby.build());
    long schemaPosition = info.getReplication().getSchemaPosition();
    if (schemaPosition != 0 && standby.getPosition() >= schemaPosition) {
      // The standby can adopt each later schema at once, so its servers may wait for that.
      TableRecord.Builder record = table.record.toBuilder();
      record.getTableBuilder().getReplicationBuilder().clearSchemaPosition();
      metadata.putTable(record);
    }
  }

  private boolean isInHistory(ReplicationReport next) {
    TickTerms terms = metadata.getTickTerms();
    StandbyRecord standby = next.getStandby();
    return !next.getTable().getReplication().getSourceRolledBack()
        && terms.findTermId(standby.getPosition()) == standby.getTermId()
        && (!next.hasMirroredMapVersion()
            || terms.findTermId(standby.getMirroredPosition()) == standby.getMirroredTermId());
  }

  /** Returns whether the standby enforces the options of {@code mapVersion}, or later ones. */
  boolean enforcesOptions(long mapVersion) {
    return report != null
        && (report.hasMirroredMapVersion()
            ? report.getMirroredMapVersion() >= mapVersion
            : report.getTable().getOptions().equals(table.getInfo().getOptions()));
  }

  /**
   * Returns the standby's part of the result of the purge {@code version}, or null if that is not
   * known yet. An incomplete result counts only if its attempt followed {@code requestPosition}.
   */
  @Nullable PurgeStatus pollPurge(long version, long requestPosition) {
    purgeRequestPosition = Math.max(purgeRequestPosition, requestPosition);
    if (report == null || report.getStandby().getPurgedVersion() < version) {
      return null;
    }
    PurgeStatus.Builder status =
        PurgeStatus.newBuilder().addAllRemovedServers(report.getPurge().getRemovedServersList());
    if (!report.getStandby().getPurgeIncomplete()) {
      return status.build();
    }
    status.setStandbyIncomplete(true);
    if (!report.hasPurgeRequestPosition()) {
      return status.build();
    }
    return report.getPurgeRequestPosition() < requestPosition
        ? null
        : status.setStandby(report.getPurge()).build();
  }

  void addToReport(ReplicationReport.Builder own) {
    own.setPurgeRequestPosition(purgeRequestPosition);
  }
}
