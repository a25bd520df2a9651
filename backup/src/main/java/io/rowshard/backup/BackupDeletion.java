package io.rowshard.backup;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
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
import java.util.TreeMap;
import java.util.TreeSet;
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
   * @param areOtherDeletionsStopped also releases the claims of other backups' deletions, and
   *     states that no backup of release 0.2.0 runs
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
        && repository.listSnapshotNames().stream().noneMatch(this::isOwnName)) {
      throw new RpcException(
          Code.NOT_FOUND,
          "snapshot '%s' has no backup: %s is missing"
              .formatted(snapshotName, repository.describeManifest(snapshotName)));
    }

    Set<String> unusedRuns = new HashSet<>();
    repository.listAllParts((name, length) -> unusedRuns.add(RunParts.parseRunName(name)));
    Inventory inventory = readInventory();
    if (inventory.damageByName.keySet().stream().noneMatch(this::isOwnName)) {
      inventory.checkUndamaged();
    }
    unusedRuns.removeAll(inventory.listUsedRuns(name -> !isOwnName(name)));
    if (inventory.damageByName.size() > 1) {
      // Another damaged manifest may list any run. The deletion of the last one frees them.
      unusedRuns.clear();
    }
    if (inventory.hasUnclaimedBackup && !areOtherDeletionsStopped) {
      checkNoUnclaimedUpload(Sets.difference(unusedRuns, inventory.listUsedRuns(this::isOwnName)));
    }
    String claimName = claims.claimForDeletion(snapshotName, unusedRuns);
    // In this order, a backup of this name that has stored its manifest meanwhile loses that too.
    repository.deleteFiles(backupClaimNames);
    repository.deleteManifest(snapshotName);
    if (!unusedRuns.isEmpty()) {
      // A backup that stores its claim after this point sees the deletion's, and waits.
      inventory = readInventory();
      inventory.checkUndamaged();
      unusedRuns.removeAll(inventory.listUsedRuns(name -> true));
    }
    int fileCount = deleteParts(unusedRuns);

    for (Map.Entry<String, RunClaim> deletion : earlierDeletions.entrySet()) {
      if (areOtherDeletionsStopped || isOwnName(deletion.getValue().getSnapshotName())) {
        claims.releaseDeletionClaim(deletion.getKey(), deletion.getValue());
      }
    }
    repository.deleteFiles(List.of(claimName));
    return new Summary(fileCount, deletedBytes, claims.readDeletionClaims().size());
  }

  private boolean isOwnName(String name) {
    return BackupRepository.isSameName(name, snapshotName);
  }

  private List<String> selectOwnClaims(Map<String, RunClaim> claimsByName) {
    return claimsByName.entrySet().stream()
        .filter(entry -> isOwnName(entry.getValue().getSnapshotName()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Release 0.2.0 stores no claim, so only its uploads show that it relies on shared parts. */
  private void checkNoUnclaimedUpload(Set<String> unlistedRuns) throws IOException {
    Set<String> runNames = new TreeSet<>(unlistedRuns);
    for (RunClaim deletion : claims.readDeletionClaims().values()) {
      deletion.getRunNamesList().forEach(runNames::remove);
    }
    if (!runNames.isEmpty()) {
      throw new RpcException(
          Code.INVALID_ARGUMENT,
          "%d runs, such as %s, belong to no backup, so release 0.2.0 may be creating one that needs the files of '%s'; once no such command runs, repeat the delete with --other-deletes-are-stopped"
              .formatted(runNames.size(), runNames.iterator().next(), snapshotName));
    }
  }

  private Inventory readInventory() throws IOException {
    Inventory inventory = new Inventory();
    for (RunClaim claim : claims.readBackupClaims().values()) {
      inventory.runsByName.putAll(claim.getSnapshotName(), claim.getRunNamesList());
    }
    for (String name : repository.listSnapshotNames()) {
      try {
        BackupManifest manifest = repository.findManifest(name);
        if (manifest != null) {
          inventory.addManifest(name, manifest);
        }
      } catch (RpcException e) {
        if (e.getCode() != Code.CORRUPT) {
          throw e;
        }
        inventory.damageByName.put(name, e);
      }
    }
    return inventory;
  }

  /** The runs that the claims and manifests of all backups list. */
  private static final class Inventory {
    final SetMultimap<String, String> runsByName = HashMultimap.create();
    final Map<String, RpcException> damageByName = new TreeMap<>();

    /** Whether release 0.2.0 has stored a backup at the location. */
    boolean hasUnclaimedBackup;

    /** Must follow the claims. */
    void addManifest(String name, BackupManifest manifest) {
      hasUnclaimedBackup |= manifest.getSnapshotName().isEmpty() && !runsByName.containsKey(name);
      runsByName.putAll(name, RunClaims.listRunNames(manifest));
    }

    Set<String> listUsedRuns(Predicate<String> snapshotFilter) {
      return Set.copyOf(Multimaps.filterKeys(runsByName, snapshotFilter::test).values());
    }

    /** A damaged manifest stops the deletion, because its runs are unknown. */
    void checkUndamaged() throws RpcException {
      if (!damageByName.isEmpty()) {
        throw damageByName.values().iterator().next();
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
