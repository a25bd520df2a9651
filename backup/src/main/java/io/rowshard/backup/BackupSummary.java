package io.rowshard.backup;

import io.rowshard.protocol.cluster.TableExpiry;
import io.rowshard.protocol.proto.BackupManifest;
import io.rowshard.protocol.proto.TableInfo;
import java.time.Instant;
import java.util.List;

/**
 * The result of a backup, restore or verification.
 *
 * @param copiedBytes what this job has transferred. It can exceed {@code totalBytes}, because a run
 *     is copied again if a repair replaces it or a failure discards it.
 */
public record BackupSummary(
    List<String> tables, Instant snapshotTime, long totalBytes, long copiedBytes) {
  static BackupSummary summarizeManifest(BackupManifest manifest, long copiedBytes) {
    TableInfo table = manifest.getTables(0);
    return new BackupSummary(
        manifest.getTablesList().stream().map(TableInfo::getName).toList(),
        Instant.ofEpochMilli(TableExpiry.getSnapshotTimeMillis(table)),
        RunParts.sumLengths(RunParts.listRuns(manifest, manifest.getRangesList())),
        copiedBytes);
  }
}
