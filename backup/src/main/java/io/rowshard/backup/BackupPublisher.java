package io.rowshard.backup;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.protocol.proto.BackupManifest;
import io.rowshard.protocol.proto.RunClaim;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The steps of a backup at its location, before and after the uploads. The manifest is written
 * last, and only after a listing has shown every part. That also detects a server that writes to
 * another directory of the same path. A claim keeps deletions from removing the parts. Thread-safe;
 * every method blocks.
 */
final class BackupPublisher {
  record Part(RunParts run, int index) {
    int getLength() {
      return run.getLength(index);
    }
  }

  private final String snapshotName;

  BackupPublisher(String snapshotName) {
    this.snapshotName = snapshotName;
  }

  /** Returns the parts to upload. */
  Collection<Part> prepareLocation(BackupRepository repository, BackupManifest manifest)
      throws IOException {
    checkStoredManifest(repository, manifest);
    repository.createDirectories(manifest.getClusterId());
    new RunClaims(repository).claimForBackup(snapshotName, RunClaims.listRunNames(manifest));
    checkNoDeletion(repository, manifest);
    return findMissingParts(repository, manifest).values();
  }

  /** A deletion may remove a claimed run at any later time, even after a new upload. */
  private static void checkNoDeletion(BackupRepository repository, BackupManifest manifest)
      throws IOException {
    for (RunClaim deletion : new RunClaims(repository).readDeletionClaims().values()) {
      if (RunClaims.claimsAnyRun(deletion, manifest)) {
        throw new RpcException(
            Code.UNAVAILABLE,
            "the deletion of backup '%s' removes files that this backup needs; if it was interrupted, repeat `backup delete` with --other-deletes-are-stopped"
                .formatted(deletion.getSnapshotName()));
      }
    }
  }

  private static void checkComplete(BackupRepository repository, BackupManifest manifest)
      throws IOException {
    checkNoDeletion(repository, manifest);
    Set<String> missingNames = findMissingParts(repository, manifest).keySet();
    if (!missingNames.isEmpty()) {
      // A network file system may serve a cached listing for a while.
      throw new RpcException(
          Code.UNAVAILABLE,
          "%d files that servers have written are not visible here, such as %s; all machines must share the location"
              .formatted(missingNames.size(), missingNames.iterator().next()));
    }
  }

  BackupManifest completeBackup(BackupRepository repository, BackupManifest manifest)
      throws IOException {
    checkComplete(repository, manifest);
    if (checkStoredManifest(repository, manifest)) {
      repository.writeManifest(snapshotName, manifest);
    } else if (!repository.createManifest(snapshotName, manifest)) {
      // The next pass finds out whose it is.
      throw new RpcException(
          Code.UNAVAILABLE,
          "another command has just created " + repository.describeManifest(snapshotName));
    }
    // A deletion of this very backup may have released the claim before the manifest existed.
    checkComplete(repository, manifest);
    return manifest;
  }

  /** Returns whether this snapshot has a manifest, and fails if another snapshot has its name. */
  @CanIgnoreReturnValue
  private boolean checkStoredManifest(BackupRepository repository, BackupManifest manifest)
      throws IOException {
    BackupManifest stored = repository.findManifest(snapshotName);
    if (stored != null
        && !(stored.getClusterId().equals(manifest.getClusterId())
            && stored.getTablesList().equals(manifest.getTablesList()))) {
      throw new RpcException(
          Code.ALREADY_EXISTS,
          "%s belongs to another snapshot named '%s'"
              .formatted(repository.describeManifest(snapshotName), snapshotName));
    }
    return stored != null;
  }

  private static Map<String, Part> findMissingParts(
      BackupRepository repository, BackupManifest manifest) throws IOException {
    Map<String, Part> parts = new LinkedHashMap<>();
    for (RunParts run : RunParts.listRuns(manifest, manifest.getRangesList())) {
      for (int index = 0; index < run.getPartCount(); index++) {
        parts.put(run.getName(index), new Part(run, index));
      }
    }
    repository.listParts(
        manifest.getClusterId(),
        (name, length) ->
            parts.computeIfPresent(
                name, (unused, part) -> part.getLength() == length ? null : part));
    return parts;
  }
}
