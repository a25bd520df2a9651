package io.rowshard.coordinator.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rowshard.protocol.cluster.ReplicationRoles;
import io.rowshard.protocol.cluster.StoredSchema;
import io.rowshard.protocol.proto.TableInfo;
import java.util.List;

/**
 * Relates a purge to the deletions of HBase families. The adapter hides a family when it commits
 * the deletion, and deletes the cells later, so a purge must start after the deletion's end.
 */
final class FamilyDeletions {
  private FamilyDeletions() {}

  /** Returns the deleted families that may still have cells. A standby's primary reports them. */
  static List<String> listPendingFamilies(TableInfo table) {
    if (ReplicationRoles.isStandby(table)) {
      return List.of();
    }
    return StoredSchema.decodeSchema(table.getSchema().toByteArray()).stream()
        .flatMap(schema -> schema.deletions().stream())
        .map(deletion -> new String(deletion.family(), UTF_8))
        .toList();
  }

  /**
   * Returns whether a deletion has started or ended since the purge {@code purgeVersion} started.
   * Both set a fence above the table's previous version.
   */
  static boolean hasChangedSince(TableInfo table, long purgeVersion) {
    return !table.getDropped()
        && table.getColumnFencesList().stream()
            .anyMatch(fence -> fence.getMinWriteVersion() > purgeVersion);
  }
}
