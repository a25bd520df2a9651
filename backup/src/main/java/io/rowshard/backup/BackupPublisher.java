package io.rowshard.backup;

import com.google.common.base.Splitter;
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

  /** The manifest to store, which names the directory of the parts, and the parts to upload. */
  record Upload(BackupManifest manifest, Collection<Part> parts) {}

  private static final String GENERATION_SEPARATOR = "_";

  private final String snapshotName;

  BackupPublisher(String snapshotName) {
    this.snapshotName = snapshotName;
  }

  Upload prepareLocation(BackupRepository repository, BackupManifest snapshot) throws IOException {
    repository.createDirectories(snapshot.getClusterId());
    checkStoredManifest(repository, snapshot);
    RunClaims claims = new RunClaims(repository);
    BackupManifest manifest = chooseGeneration(snapshot, claims.readTombstones());
    repository.createDirectories(manifest.getClusterId());
    claims.claimForBackup(snapshotName, RunClaims.listRunNames(manifest));
    checkNoDeletion(repository, manifest);
    return new Upload(manifest, findMissingParts(repository, manifest).values());
  }

  /**
   * Returns {@code snapshot} with the first directory in which none of its runs has a tombstone.
   */
  private static BackupManifest chooseGeneration(
      BackupManifest snapshot, Collection<RunClaim> tombstones) {
    BackupManifest manifest = snapshot;
    for (int generation = 1; hasTombstone(manifest, tombstones); generation++) {
      String directory = snapshot.getClusterId() + GENERATION_SEPARATOR + generation;
      manifest = snapshot.toBuilder().setClusterId(directory).build();
    }
    return manifest;
  }

  private static boolean hasTombstone(BackupManifest manifest, Collection<RunClaim> tombstones) {
    return tombstones.stream().anyMatch(tombstone -> RunClaims.claimsAnyRun(tombstone, manifest));
  }

  /** A deletion may remove a claimed run at any later time, even after a new upload. */
  private static void checkNoDeletion(BackupRepository repository, BackupManifest manifest)
      throws IOException {
    RunClaims claims = new RunClaims(repository);
    for (RunClaim deletion : claims.readDeletionClaims().values()) {
      if (RunClaims.claimsAnyRun(deletion, manifest)) {
        throw new RpcException(
            Code.UNAVAILABLE,
            "the deletion of backup '%s' removes files that this backup needs; if it was interrupted, repeat `backup delete` with --other-deletes-are-stopped"
                .formatted(deletion.getSnapshotName()));
      }
    }
    if (hasTombstone(manifest, claims.readTombstones())) {
      // The next pass chooses another generation.
      throw new RpcException(
          Code.UNAVAILABLE,
          "an interrupted deletion may still remove files that this backup needs");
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
    RunClaims claims = new RunClaims(repository);
    if (claims.readTombstones().stream()
        .anyMatch(
            tombstone -> BackupRepository.isSameName(tombstone.getSnapshotName(), snapshotName))) {
      claims.storeManifestCopy(snapshotName, manifest);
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
        && !(getSourceClusterId(stored).equals(getSourceClusterId(manifest))
            && stored.getTablesList().equals(manifest.getTablesList()))) {
      throw new RpcException(
          Code.ALREADY_EXISTS,
          "%s belongs to another snapshot named '%s'"
              .formatted(repository.describeManifest(snapshotName), snapshotName));
    }
    return stored != null;
  }

  private static String getSourceClusterId(BackupManifest manifest) {
    return Splitter.on(GENERATION_SEPARATOR).splitToList(manifest.getClusterId()).get(0);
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
