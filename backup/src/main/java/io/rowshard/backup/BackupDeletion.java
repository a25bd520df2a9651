package io.rowshard.backup;

import io.rowshard.protocol.proto.BackupManifest;
import io.rowshard.protocol.proto.RunClaim;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Deletes one backup, and every part that no other backup needs. It may be paused or killed at any
 * step, beside other deletions and backups; {@link RunClaims} keeps those safe.
 */
public final class BackupDeletion {
  /**
   * The parts that a deletion has removed.
   *
   * @param otherDeletionCount the other deletions at the location that are running or were
   *     interrupted
   */
  public record Summary(int fileCount, long byteCount, int otherDeletionCount) {}

  private final BackupRepository repository;
  private final RunClaims claims;
  private final String snapshotName;
  private long deletedBytes;

  private BackupDeletion(BackupRepository repository, String snapshotName) {
    this.repository = repository;
    this.snapshotName = snapshotName;
    claims = new RunClaims(repository);
  }

  /**
   * Deletes the backup of {@code snapshotName}, or finishes its interrupted deletion.
   *
   * @param areOtherDeletionsStopped releases the claims of all earlier deletions, which is safe
   *     only if none of their processes still runs
   */
  public static Summary deleteBackup(
      BackupRepository repository, String snapshotName, boolean areOtherDeletionsStopped)
      throws IOException {
    return new BackupDeletion(repository, snapshotName).run(areOtherDeletionsStopped);
  }

  private Summary run(boolean areOtherDeletionsStopped) throws IOException {
    Map<String, RunClaim> earlierDeletions = claims.readDeletionClaims();
    List<String> backupClaimNames = selectOwnClaims(claims.readBackupClaims());
    if (backupClaimNames.isEmpty()
        && selectOwnClaims(earlierDeletions).isEmpty()
        && !repository.listSnapshotNames().contains(snapshotName)) {
      throw new RpcException(
          Code.NOT_FOUND,
          "snapshot '%s' has no backup: %s is missing"
              .formatted(snapshotName, repository.describeManifest(snapshotName)));
    }

    Set<String> unusedRuns = new HashSet<>();
    repository.listAllParts((name, length) -> unusedRuns.add(RunParts.parseRunName(name)));
    removeUsedRuns(unusedRuns, name -> !name.equals(snapshotName));
    String claimName = claims.claimForDeletion(snapshotName, unusedRuns);
    // In this order, a backup of this name that has stored its manifest meanwhile loses that too.
    repository.deleteFiles(backupClaimNames);
    repository.deleteManifest(snapshotName);
    // A backup that stores its claim after this point sees the deletion's, and waits.
    removeUsedRuns(unusedRuns, name -> true);
    int fileCount = deleteParts(unusedRuns);

    if (areOtherDeletionsStopped) {
      repository.deleteFiles(List.copyOf(earlierDeletions.keySet()));
    }
    repository.deleteFiles(List.of(claimName));
    return new Summary(fileCount, deletedBytes, claims.readDeletionClaims().size());
  }

  private List<String> selectOwnClaims(Map<String, RunClaim> claimsByName) {
    return claimsByName.entrySet().stream()
        .filter(entry -> entry.getValue().getSnapshotName().equals(snapshotName))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** A damaged file stops the deletion, because its runs are unknown. */
  private void removeUsedRuns(Set<String> runNames, Predicate<String> snapshotFilter)
      throws IOException {
    for (RunClaim claim : claims.readBackupClaims().values()) {
      if (snapshotFilter.test(claim.getSnapshotName())) {
        claim.getRunNamesList().forEach(runNames::remove);
      }
    }
    for (String name : repository.listSnapshotNames()) {
      BackupManifest manifest = snapshotFilter.test(name) ? repository.findManifest(name) : null;
      if (manifest != null) {
        RunClaims.listRunNames(manifest).forEach(runNames::remove);
      }
    }
  }

  private int deleteParts(Set<String> runNames) throws IOException {
    List<String> partNames = new ArrayList<>();
    repository.listAllParts(
        (name, length) -> {
          if (runNames.contains(RunParts.parseRunName(name))) {
            partNames.add(name);
            deletedBytes += length;
          }
        });
    repository.deleteFiles(partNames);
    return partNames.size();
  }
}
