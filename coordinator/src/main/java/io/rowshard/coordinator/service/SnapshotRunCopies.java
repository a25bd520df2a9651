package io.rowshard.coordinator.service;

import io.rowshard.coordinator.metadata.FileReferences;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.RunInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Keeps a run that several snapshot ranges share from being stored once for each after its repair.
 *
 * <p>Each owner repairs its own range, by replacing a file with one of the same content. The first
 * such copy is remembered, and replaces those that other ranges commit later. This is not stored,
 * so a new term may keep one more copy.
 */
final class SnapshotRunCopies {
  private final FileReferences files;
  private final Predicate<FileInfo> isIntact;
  private final Map<FileInfo, FileInfo> copiesBySource = new HashMap<>();
  private int sizeAfterPruning;

  /** {@code isIntact} is asked only about files that a manifest references. */
  SnapshotRunCopies(FileReferences files, Predicate<FileInfo> isIntact) {
    this.files = files;
    this.isIntact = isIntact;
  }

  /**
   * Returns {@code newManifest} of a snapshot's range, with the earlier copy of each run of {@code
   * oldManifest} that has an intact one. Remembers the other copies in it.
   */
  RangeManifest shareCopies(RangeManifest oldManifest, RangeManifest newManifest) {
    List<FileInfo> sources = Manifests.listRunFiles(oldManifest);
    List<RunInfo> runs = new ArrayList<>(Manifests.listRuns(newManifest));
    if (runs.size() != sources.size()) {
      return newManifest;
    }
    pruneCopies();
    boolean isChanged = false;
    for (int index = 0; index < runs.size(); index++) {
      FileInfo source = sources.get(index);
      FileInfo file = runs.get(index).getFile();
      FileInfo copy = copiesBySource.get(source);
      if (copy != null && isNeeded(copy) && isIntact.test(copy)) {
        files.discardFile(file);
        runs.set(index, runs.get(index).toBuilder().setFile(copy).build());
        isChanged = true;
      } else if (file.getFileId() != source.getFileId()) {
        copiesBySource.put(source, file);
      }
    }
    return isChanged ? Manifests.setRuns(newManifest.toBuilder(), runs).build() : newManifest;
  }

  /** Takes amortized constant time for each copy. */
  private void pruneCopies() {
    if (copiesBySource.size() > 2 * sizeAfterPruning) {
      copiesBySource.keySet().removeIf(source -> !isNeeded(source));
      sizeAfterPruning = copiesBySource.size();
    }
  }

  private boolean isNeeded(FileInfo file) {
    return Replicas.listReplicas(file).stream()
        .allMatch(replica -> files.isNeeded(replica.getFileId()));
  }
}
