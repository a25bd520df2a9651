package io.rowshard.backup;

import io.rowshard.protocol.proto.BackupManifest;
import io.rowshard.protocol.proto.RunClaim;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One backup at a location.
 *
 * @param summary null unless the backup is complete
 */
public record BackupListing(String snapshotName, State state, @Nullable BackupSummary summary) {
  /** What the location's manifests and claims show. The parts are not read. */
  public enum State {
    COMPLETE,
    /** The manifest has a wrong checksum. */
    DAMAGED,
    /** The backup is running or was interrupted. */
    CREATING,
    /** The deletion is running or was interrupted. */
    DELETING
  }

  /** Returns the complete backups from the oldest snapshot on, and then the others by name. */
  public static List<BackupListing> listBackups(BackupRepository repository) throws IOException {
    Map<String, BackupListing> backups = new TreeMap<>();
    RunClaims claims = new RunClaims(repository);
    Map<String, RunClaim> deletions = claims.readDeletionClaims();
    addClaims(backups, deletions, State.DELETING);
    addClaims(backups, claims.readBackupClaims(), State.CREATING);
    for (String name : repository.listSnapshotNames()) {
      try {
        BackupManifest manifest = repository.findManifest(name);
        if (manifest != null && isBeingDeleted(name, manifest, deletions)) {
          backups.put(name, new BackupListing(name, State.DELETING, null));
        } else if (manifest != null) {
          BackupSummary summary = BackupSummary.summarizeManifest(manifest, 0);
          backups.put(name, new BackupListing(name, State.COMPLETE, summary));
        }
      } catch (RpcException e) {
        if (e.getCode() != Code.CORRUPT) {
          throw e;
        }
        backups.put(name, new BackupListing(name, State.DAMAGED, null));
      }
    }
    return backups.values().stream()
        .sorted(
            Comparator.comparing(
                backup -> backup.summary == null ? Instant.MAX : backup.summary.snapshotTime()))
        .toList();
  }

  /** The name alone does not decide, because an earlier backup may have had it. */
  private static boolean isBeingDeleted(
      String snapshotName, BackupManifest manifest, Map<String, RunClaim> deletions) {
    return deletions.values().stream()
        .filter(deletion -> deletion.getSnapshotName().equals(snapshotName))
        .anyMatch(deletion -> RunClaims.claimsAnyRun(deletion, manifest));
  }

  private static void addClaims(
      Map<String, BackupListing> backups, Map<String, RunClaim> claims, State state) {
    for (RunClaim claim : claims.values()) {
      backups.put(claim.getSnapshotName(), new BackupListing(claim.getSnapshotName(), state, null));
    }
  }
}
