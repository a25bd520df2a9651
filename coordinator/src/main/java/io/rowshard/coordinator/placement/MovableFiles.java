package io.rowshard.coordinator.placement;

import io.rowshard.coordinator.metadata.Range;
import io.rowshard.protocol.cluster.ChangeFile;
import io.rowshard.protocol.cluster.Manifests;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RangeRecord;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A sample of the files whose move would free their present holders, with the ranges that must
 * replace them. It scans all manifests, and belongs on a background thread.
 *
 * <p>The sample is uniform over the files' ages, so that expiry later empties all disks alike.
 */
final class MovableFiles {
  private static final int MAX_FILE_COUNT_PER_OWNER = 64;

  /** Files below this share of the mean length cost a commit each, and hold few bytes in all. */
  private static final double MIN_LENGTH_SHARE = 1.0 / 16;

  /** A range that references a file. */
  record Referrer(long rangeId, int tableId, int ownerLogId) {
    static Referrer create(RangeRecord range) {
      return new Referrer(range.getRangeId(), range.getTableId(), range.getOwnerLogId());
    }
  }

  /** One file of the sample. */
  static final class Candidate {
    final FileInfo file;
    private final Referrer sampledReferrer;
    private final List<Referrer> liveReferrers = new ArrayList<>(1);
    private boolean isInSnapshot;
    private boolean isChangeFile;

    /** Separate repairs of a shared file yield files that share their other shards. */
    private boolean sharesShards;

    private Candidate(FileInfo file, Referrer sampledReferrer) {
      this.file = file;
      this.sampledReferrer = sampledReferrer;
    }

    boolean isInSnapshot() {
      return isInSnapshot;
    }

    /** Returns whether one copy can replace the file, because snapshots adopt any copy. */
    boolean canCopy() {
      return !sharesShards && liveReferrers.size() <= 1;
    }

    /** Returns whether the file is a run that only the disjoint ranges of one table share. */
    boolean canTrim() {
      return !sharesShards
          && !isInSnapshot
          && !isChangeFile
          && liveReferrers.size() > 1
          && liveReferrers.stream().map(Referrer::tableId).distinct().count() == 1;
    }

    /** Returns the ranges whose owners must replace the file. */
    List<Referrer> listReplacingRanges() {
      return liveReferrers.isEmpty() ? List.of(sampledReferrer) : liveReferrers;
    }
  }

  private final List<Candidate> candidates = new ArrayList<>();
  private final Long2ObjectMap<Candidate> candidatesByStoredId = new Long2ObjectOpenHashMap<>();
  private final Set<List<Integer>> copysets = new LinkedHashSet<>();

  /** Samples the files of {@code ranges} for which {@code isUseful} holds. */
  MovableFiles(
      List<RangeRecord> ranges,
      IntSet snapshotTableIds,
      Predicate<FileInfo> isUseful,
      Random random) {
    sampleFiles(ranges, isUseful, random);
    double meanLength =
        candidates.stream().mapToLong(each -> each.file.getLength()).average().orElse(0);
    candidates.removeIf(each -> (double) each.file.getLength() < MIN_LENGTH_SHARE * meanLength);
    if (!candidates.isEmpty()) {
      ranges.forEach(
          range -> recordReferences(range, snapshotTableIds.contains(range.getTableId())));
    }
  }

  /** Returns the sample. The files of a range are adjacent, so that their moves share commits. */
  List<Candidate> getCandidates() {
    return candidates;
  }

  /** Returns the holders of all replicated files in the ranges, each in ascending order. */
  Set<List<Integer>> getCopysets() {
    return copysets;
  }

  private void sampleFiles(List<RangeRecord> ranges, Predicate<FileInfo> isUseful, Random random) {
    Int2IntOpenHashMap countsByOwnerLogId = new Int2IntOpenHashMap();
    for (int index : IntArrays.shuffle(IntStream.range(0, ranges.size()).toArray(), random)) {
      RangeRecord range = ranges.get(index);
      if (!Range.isOpen(range)
          || countsByOwnerLogId.get(range.getOwnerLogId()) >= MAX_FILE_COUNT_PER_OWNER) {
        continue;
      }
      List<FileInfo> files = Manifests.listReplicatedFiles(range.getManifest());
      // The plan may end within this range, and must not prefer its oldest files.
      for (int fileIndex : IntArrays.shuffle(IntStream.range(0, files.size()).toArray(), random)) {
        FileInfo file = files.get(fileIndex);
        List<Long> storedIds = listStoredIds(file);
        if (isUseful.test(file)
            && storedIds.stream().noneMatch(id -> candidatesByStoredId.containsKey((long) id))) {
          Candidate candidate = new Candidate(file, Referrer.create(range));
          candidates.add(candidate);
          storedIds.forEach(storedId -> candidatesByStoredId.put((long) storedId, candidate));
          countsByOwnerLogId.addTo(range.getOwnerLogId(), 1);
        }
      }
    }
  }

  private void recordReferences(RangeRecord range, boolean isInSnapshot) {
    Manifests.listRunFiles(range.getManifest())
        .forEach(file -> recordReference(file, range, isInSnapshot, /* isChangeFile= */ false));
    ChangeFile.listFiles(range.getManifest().getChanges())
        .forEach(file -> recordReference(file, range, isInSnapshot, /* isChangeFile= */ true));
  }

  private void recordReference(
      FileInfo file, RangeRecord range, boolean isInSnapshot, boolean isChangeFile) {
    if (!Replicas.isCoded(file)) {
      copysets.add(file.getServerIdsList().stream().sorted().toList());
    }
    for (int index = 0; index < file.getServerIdsCount(); index++) {
      Candidate candidate = candidatesByStoredId.get(Replicas.getStoredId(file, index));
      if (candidate != null && candidate.file.getFileId() != file.getFileId()) {
        candidate.sharesShards = true;
      } else if (candidate != null) {
        candidate.isInSnapshot |= isInSnapshot;
        candidate.isChangeFile |= isChangeFile;
        if (!isInSnapshot) {
          candidate.liveReferrers.add(Referrer.create(range));
        }
        return;
      }
    }
  }

  private static List<Long> listStoredIds(FileInfo file) {
    return Replicas.isCoded(file) ? file.getShardIdsList() : List.of(file.getFileId());
  }
}
