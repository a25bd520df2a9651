package io.rowshard.coordinator.metadata;

import io.rowshard.protocol.cluster.TableExpiry;
import java.util.List;

/**
 * The hidden tables that hold one snapshot. It has no record of its own.
 *
 * @param tables not empty, in ascending order of ID
 */
public record Snapshot(List<Table> tables) {
  public int getId() {
    return tables.get(0).getInfo().getSnapshotId();
  }

  public String getName() {
    return tables.get(0).record.getSnapshot().getSnapshotName();
  }

  public long getCreationToken() {
    return tables.get(0).record.getCreationToken();
  }

  public boolean isComplete() {
    return tables.get(0).record.getSnapshot().getComplete();
  }

  public boolean isDamaged() {
    return tables.stream().anyMatch(table -> table.record.getSnapshot().getDamaged());
  }

  /** Returns whether a restore from a backup adds the ranges. Such a snapshot is never complete. */
  public boolean isImported() {
    return tables.get(0).record.getSnapshot().getSourceTableId() == 0;
  }

  /** Returns the expiry time at which the snapshot began. */
  public long getExpiryTimeMillis() {
    return tables.stream()
        .mapToLong(table -> TableExpiry.getSnapshotPause(table.getInfo()).getStartMillis())
        .min()
        .orElseThrow();
  }

  /** Returns the cluster time at which the snapshot began. */
  public long getTimeMillis() {
    return TableExpiry.getSnapshotTimeMillis(tables.get(0).getInfo());
  }

  public List<String> listTableNames() {
    return tables.stream().map(table -> table.getInfo().getName()).toList();
  }
}
