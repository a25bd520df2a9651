package io.rowshard.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.rowshard.protocol.proto.BackupManifest;
import io.rowshard.protocol.proto.RunClaim;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The files with which commands exclude each other. A backup claims the runs that it needs, and a
 * deletion those that it will remove. Each stores its claim before it reads the other kind, so at
 * least one sees the other. A claim never expires, because its command may be paused.
 *
 * <p>A request of a failed deletion can take effect at any later time. Releasing its claim
 * therefore leaves a tombstone, and no backup uses the names in a tombstone again.
 *
 * <p>Claims lie beside the manifests. Storing one thus refreshes a network file system's cached
 * listing of all of them.
 */
final class RunClaims {
  private static final String BACKUP_SUFFIX = ".claim";
  private static final String DELETION_SUFFIX = ".deleting";
  private static final String TOMBSTONE_SUFFIX = ".tombstone";

  private final BackupRepository repository;

  RunClaims(BackupRepository repository) {
    this.repository = repository;
  }

  static List<String> listRunNames(BackupManifest manifest) {
    return RunParts.listRuns(manifest, manifest.getRangesList()).stream()
        .map(RunParts::getRunName)
        .toList();
  }

  static boolean claimsAnyRun(RunClaim claim, BackupManifest manifest) {
    return !Collections.disjoint(Set.copyOf(listRunNames(manifest)), claim.getRunNamesList());
  }

  /**
   * The claim remains until its backup is deleted, so a backup needs no permission to delete. A
   * command that resumes the backup finds the same file.
   */
  void claimForBackup(String snapshotName, Collection<String> runNames) throws IOException {
    RunClaim claim = createClaim(snapshotName, runNames);
    storeClaim(Hashing.sha256().hashBytes(claim.toByteArray()) + BACKUP_SUFFIX, claim);
  }

  /**
   * Stores the manifest again, under a name that no deletion has used. The copy is a claim, so that
   * every release deletes it with its backup.
   */
  void storeManifestCopy(String snapshotName, BackupManifest manifest) throws IOException {
    storeClaim(
        UUID.randomUUID() + getCopySuffix(snapshotName),
        createClaim(snapshotName, listRunNames(manifest)).toBuilder()
            .setManifest(BackupRepository.addName(snapshotName, manifest))
            .build());
  }

  @Nullable BackupManifest findManifestCopy(String snapshotName) throws IOException {
    return readClaims(getCopySuffix(snapshotName)).values().stream()
        .findFirst()
        .map(RunClaim::getManifest)
        .orElse(null);
  }

  private static String getCopySuffix(String snapshotName) {
    return "."
        + Hashing.sha256().hashString(BackupRepository.shortenName(snapshotName), UTF_8)
        + BACKUP_SUFFIX;
  }

  /** Returns the claim's file name, which no other command has. */
  String claimForDeletion(String snapshotName, Collection<String> runNames) throws IOException {
    return storeClaim(UUID.randomUUID() + DELETION_SUFFIX, createClaim(snapshotName, runNames));
  }

  /**
   * Stores a tombstone for the claim of another deletion. The claim's file stays, because only that
   * stops a backup of release 0.3.0.
   */
  void releaseDeletionClaim(String claimName, RunClaim claim) throws IOException {
    String name = getTombstoneName(claimName);
    storeClaim(name.substring(name.lastIndexOf('/') + 1), claim);
  }

  private static String getTombstoneName(String claimName) {
    return claimName.replace(DELETION_SUFFIX, TOMBSTONE_SUFFIX);
  }

  private static RunClaim createClaim(String snapshotName, Collection<String> runNames) {
    return RunClaim.newBuilder()
        .setSnapshotName(snapshotName)
        .addAllRunNames(runNames.stream().sorted().toList())
        .build();
  }

  @CanIgnoreReturnValue
  private String storeClaim(String baseName, RunClaim claim) throws IOException {
    String name = BackupRepository.MANIFEST_DIRECTORY + "/" + baseName;
    // S3 also refuses a creation during another request for that name, which may yet fail.
    if (!repository.createFile(name, claim)
        && repository.findFile(name, RunClaim.parser()) == null) {
      throw new RpcException(
          Code.UNAVAILABLE, "the creation of " + name + " conflicted with another request");
    }
    return name;
  }

  /** Returns the claims of backups, finished or not, by file name. */
  Map<String, RunClaim> readBackupClaims() throws IOException {
    return readClaims(BACKUP_SUFFIX);
  }

  /** Returns the unreleased claims of running and interrupted deletions, by file name. */
  Map<String, RunClaim> readDeletionClaims() throws IOException {
    Map<String, RunClaim> claims = readClaims(DELETION_SUFFIX);
    if (!claims.isEmpty()) {
      Set<String> tombstoneNames = Set.copyOf(repository.listManifestDirectory(TOMBSTONE_SUFFIX));
      claims.keySet().removeIf(name -> tombstoneNames.contains(getTombstoneName(name)));
    }
    return claims;
  }

  /** Call it after {@link #readDeletionClaims}, so that a concurrent release hides no claim. */
  Collection<RunClaim> readTombstones() throws IOException {
    return readClaims(TOMBSTONE_SUFFIX).values();
  }

  private Map<String, RunClaim> readClaims(String suffix) throws IOException {
    Map<String, RunClaim> claims = new LinkedHashMap<>();
    for (String name : repository.listManifestDirectory(suffix)) {
      RunClaim claim = repository.findFile(name, RunClaim.parser());
      if (claim != null) {
        claims.put(name, claim);
      }
    }
    return claims;
  }
}
