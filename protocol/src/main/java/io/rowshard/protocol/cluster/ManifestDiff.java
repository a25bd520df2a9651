package io.rowshard.protocol.cluster;

import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RangeManifest;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/**
 * The {@linkplain Manifests#listReplicatedFiles replicated files} in which two manifests differ.
 * Each repetition of a run's file counts.
 *
 * @param runCount the number of all runs in the new manifest
 */
public record ManifestDiff(List<FileInfo> addedFiles, List<FileInfo> removedFiles, int runCount) {
  /** Builds only the files that differ, in at most three passes over the lists of runs. */
  public static ManifestDiff compare(RangeManifest oldManifest, RangeManifest newManifest) {
    LongList oldIds = Manifests.listRunFileIds(oldManifest);
    Long2IntOpenHashMap unmatchedCounts = new Long2IntOpenHashMap(oldIds.size());
    for (int index = 0; index < oldIds.size(); index++) {
      unmatchedCounts.addTo(oldIds.getLong(index), 1);
    }
    List<FileInfo> added =
        Manifests.listRunFiles(newManifest, fileId -> !tryDecrement(unmatchedCounts, fileId));
    List<FileInfo> removed =
        unmatchedCounts.isEmpty()
            ? List.of()
            : Manifests.listRunFiles(oldManifest, fileId -> tryDecrement(unmatchedCounts, fileId));
    return new ManifestDiff(
        Manifests.concatenateFiles(
            added, ChangeFile.subtractFiles(newManifest.getChanges(), oldManifest.getChanges())),
        Manifests.concatenateFiles(
            removed, ChangeFile.subtractFiles(oldManifest.getChanges(), newManifest.getChanges())),
        oldIds.size() + added.size() - removed.size());
  }

  private static boolean tryDecrement(Long2IntOpenHashMap counts, long fileId) {
    int count = counts.remove(fileId);
    if (count > 1) {
      counts.put(fileId, count - 1);
    }
    return count > 0;
  }
}
