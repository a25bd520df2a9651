package io.rowshard.backup;

import io.rowshard.protocol.proto.BackupManifest;
import io.rowshard.protocol.proto.RunClaim;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One backup at a location.
 *
 * @param summary null unless the backup is complete
 */
public record BackupListing(String snapshotName, State state, @Nullable BackupSummary summary) {
  /** What the location's manifests, claims and listing of parts show. The parts are not read. */
  public enum State {
    COMPLETE,
    /** The manifest has a wrong checksum, or a part is missing or has a wrong length. */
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
    Map<String, RunClaim> backupClaims = claims.readBackupClaims();
    addClaims(backups, backupClaims, State.CREATING);
    Set<String> names = new TreeSet<>(repository.listSnapshotNames());
    backupClaims.values().stream()
        .filter(RunClaim::hasManifest)
        .forEach(claim -> names.add(claim.getSnapshotName()));
    Map<String, Long> storedBytesByRun = new HashMap<>();
    // A manifest follows its parts, so this listing has those of every manifest in names.
    repository.listAllParts(
        (name, length) -> storedBytesByRun.merge(RunParts.parseRunName(name), length, Long::sum));
    for (String name : names) {
      BackupListing backup = inspectManifest(repository, name, deletions, storedBytesByRun);
      if (backup != null) {
        backups.put(BackupRepository.shortenName(name), backup);
      }
    }
    return backups.values().stream()
        .sorted(
            Comparator.comparing(
                    (BackupListing backup) ->
                        backup.summary == null ? Instant.MAX : backup.summary.snapshotTime())
                .thenComparing(BackupListing::snapshotName))
        .toList();
  }

  /** Returns null if the manifest has just been deleted. */
  private static @Nullable BackupListing inspectManifest(
      BackupRepository repository,
      String listedName,
      Map<String, RunClaim> deletions,
      Map<String, Long> storedBytesByRun)
      throws IOException {
    BackupManifest manifest;
    try {
      manifest = repository.findManifest(listedName);
    } catch (RpcException e) {
      if (e.getCode() != Code.CORRUPT) {
        throw e;
      }
      return new BackupListing(listedName, State.DAMAGED, null);
    }
    if (manifest == null) {
      return null;
    }
    String name = manifest.getSnapshotName().isEmpty() ? listedName : manifest.getSnapshotName();
    if (isBeingDeleted(name, manifest, deletions)) {
      return new BackupListing(name, State.DELETING, null);
    }
    boolean hasAllParts =
        RunParts.listRuns(manifest, manifest.getRangesList()).stream()
            .allMatch(
                run ->
                    storedBytesByRun.getOrDefault(run.getRunName(), 0L) == run.file().getLength());
    return hasAllParts
        ? new BackupListing(name, State.COMPLETE, BackupSummary.summarizeManifest(manifest, 0))
        : new BackupListing(name, State.DAMAGED, null);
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
      backups.put(
          BackupRepository.shortenName(claim.getSnapshotName()),
          new BackupListing(claim.getSnapshotName(), state, null));
    }
  }
}
