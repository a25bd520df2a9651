package io.rowshard.coordinator.service;

import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Range;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.coordinator.replica.ReplicaService;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.cluster.ReplicationRoles;
import io.rowshard.protocol.proto.RangeRecord;
import java.util.List;

/**
 * The one-time changes of the metadata that a new cluster version needs. They commit in the
 * transaction that raises the version, and a server applies both in one step. A new cluster needs
 * none.
 */
final class VersionMigrations {
  private VersionMigrations() {}

  /** {@code metadata} already has the latest version, which can be several above the previous. */
  static void applyMigrations(
      Metadata metadata, ReplicaService replicas, ClusterVersion previousVersion) {
    if (!previousVersion.isEnabled(Feature.RESTORE_ORIGIN_RULES)) {
      SnapshotService.migrateRestoredTables(metadata);
    }
    if (!previousVersion.isEnabled(Feature.LOSS_TIMES)) {
      for (Table table : List.copyOf(metadata.getTables())) {
        // Release 0.3.0 has left such losses unnumbered at version 2.
        if (!ReplicationRoles.isStandby(table.getInfo())) {
          replicas.numberEarlierLosses(table);
        }
        addLossTimes(metadata, table);
      }
    }
  }

  /** The present time is an upper bound on the times that were not recorded. */
  private static void addLossTimes(Metadata metadata, Table table) {
    long nowMillis = metadata.getExpiryTimeMillis();
    if (table.getInfo().getReplication().getGeneration() > 0) {
      metadata.putTable(table.record.toBuilder().setStandbyEndMillis(nowMillis));
    }
    for (Range range : List.copyOf(table.ranges)) {
      if (range.getLossBound().getPosition() != 0) {
        RangeRecord.Builder record = range.decodeRecord().toBuilder();
        record.getLossBoundBuilder().setAcceptanceMillis(nowMillis);
        metadata.updateRange(range, record.build());
      }
    }
  }
}
