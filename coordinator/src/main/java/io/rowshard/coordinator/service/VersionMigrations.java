package io.rowshard.coordinator.service;

import io.rowshard.coordinator.metadata.Metadata;
import java.util.List;
import java.util.function.Consumer;

/**
 * The one-time changes of the metadata from cluster version 1 to 2. They commit in the transaction
 * that raises the version, and a server applies both in one step. A new cluster needs none.
 */
final class VersionMigrations {
  private static final List<Consumer<Metadata>> MIGRATIONS =
      List.of(SnapshotService::migrateRestoredTables);

  private VersionMigrations() {}

  /** {@code metadata} already has the new version. */
  static void applyMigrations(Metadata metadata) {
    MIGRATIONS.forEach(migration -> migration.accept(metadata));
  }
}
