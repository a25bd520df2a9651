package io.rowshard.coordinator.service;

import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.protocol.ClusterVersion;
import io.rowshard.protocol.Feature;

/**
 * The one-time changes of the metadata that a new cluster version needs. They commit in the
 * transaction that raises the version, and a server applies both in one step. A new cluster needs
 * none.
 */
final class VersionMigrations {
  private VersionMigrations() {}

  /** {@code metadata} already has the latest version, which can be several above the previous. */
  static void applyMigrations(Metadata metadata, ClusterVersion previousVersion) {
    if (!previousVersion.isEnabled(Feature.RESTORE_ORIGIN_RULES)) {
      SnapshotService.migrateRestoredTables(metadata);
    }
  }
}
