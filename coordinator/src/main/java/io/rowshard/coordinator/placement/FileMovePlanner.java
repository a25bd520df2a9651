package io.rowshard.coordinator.placement;

import static java.util.Comparator.comparingDouble;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.rowshard.coordinator.metadata.ManifestSnapshot;
import io.rowshard.coordinator.placement.DiskUse.Disk;
import io.rowshard.coordinator.placement.MovableFiles.Candidate;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.cluster.Topology;
import io.rowshard.protocol.proto.FileInfo;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * Plans one round of moves that even out the {@link DiskUse}. It shares no mutable state with the
 * event loop, and runs on a background thread.
 *
 * <p>A coded file moves up to three shards. A replicated file moves whole, to a copyset that other
 * files already use, so that moves do not raise the chance that three failures lose a file. A new
 * copyset is the last resort.
 */
final class FileMovePlanner {
  /** Further moves of a server would only wait for these, and be decided too early. */
  private static final int MAX_MOVE_COUNT_PER_SERVER = 64;

  /** Bounds the search for a target, which racks can make fail for every server. */
  private static final int MAX_COPYSET_TARGET_COUNT = 16;

  private final DiskUse disks;
  private final Topology topology;
  private final boolean keepsSnapshots;
  private final ListMultimap<Integer, List<Integer>> copysetsByServerId =
      ArrayListMultimap.create();
  private final Int2IntOpenHashMap moveCountsByServerId = new Int2IntOpenHashMap();
  private final List<FileMove> moves = new ArrayList<>();

  /** With {@code keepsSnapshots}, no file of a snapshot moves. */
  FileMovePlanner(DiskUse disks, Topology topology, boolean keepsSnapshots) {
    this.keepsSnapshots = keepsSnapshots;
    this.disks = disks;
    this.topology = topology;
  }

  /** Returns moves of files other than {@code busyFileIds}, and applies them to the model. */
  List<FileMove> planMoves(
      ManifestSnapshot manifests, IntSet snapshotTableIds, LongSet busyFileIds, long seed) {
    MovableFiles files =
        new MovableFiles(
            manifests.listRanges(),
            snapshotTableIds,
            file -> !busyFileIds.contains(file.getFileId()) && isUseful(file),
            new Random(seed));
    Set<List<Integer>> copysets = new LinkedHashSet<>(files.getCopysets());
    manifests
        .listSegments()
        .forEach(segment -> copysets.add(segment.getServerIdsList().stream().sorted().toList()));
    copysets.forEach(this::addCopyset);
    List<Candidate> copyable =
        files.getCandidates().stream()
            .filter(each -> each.canCopy() && !(keepsSnapshots && each.isInSnapshot()))
            .toList();
    copyable.forEach(this::planMove);
    if (moves.isEmpty()) {
      // A trim rewrites the whole run, and leaves files that a later round can copy.
      files.getCandidates().stream().filter(Candidate::canTrim).forEach(this::planMove);
    }
    if (moves.isEmpty()) {
      for (Candidate candidate : copyable) {
        createCopyset(candidate.file);
        planMove(candidate);
      }
    }
    return moves;
  }

  /** A file with an absent or leaving holder, or on too few racks, is left to the repair. */
  private boolean isUseful(FileInfo file) {
    return disks.containsAll(file.getServerIdsList())
        && topology.countRacks(file.getServerIdsList()) >= topology.getTargetRackCount()
        && canOffloadHolder(file, /* hasStarted= */ true);
  }

  private boolean canOffloadHolder(FileInfo file, boolean hasStarted) {
    return file.getServerIdsList().stream()
        .anyMatch(serverId -> disks.canOffload(disks.getDisk(serverId), hasStarted));
  }

  private void addCopyset(List<Integer> copyset) {
    if (disks.containsAll(copyset)
        && !copysetsByServerId.containsEntry(copyset.get(0), copyset)
        && copyset.stream().allMatch(serverId -> disks.getDisk(serverId).isTarget)
        && !topology.hasSharedMachine(copyset)
        && topology.countRacks(copyset) >= topology.getTargetRackCount()) {
      copyset.forEach(serverId -> copysetsByServerId.put(serverId, copyset));
    }
  }

  private void planMove(Candidate candidate) {
    FileInfo file = candidate.file;
    List<Integer> serverIds = Replicas.isCoded(file) ? replaceHolders(file) : chooseCopyset(file);
    if (serverIds.equals(file.getServerIdsList())) {
      return;
    }
    FileMove copy = FileMove.create(candidate.listReplacingRanges().get(0), file, serverIds);
    if (copy.participantIds().stream().anyMatch(this::isAtMoveLimit)) {
      return;
    }
    copy.participantIds().forEach(serverId -> moveCountsByServerId.addTo(serverId, 1));
    disks.addBytes(copy.listSourceIds(), -Replicas.computeHolderBytes(file));
    disks.addBytes(copy.listTargetIds(), Replicas.computeHolderBytes(file));
    for (MovableFiles.Referrer range : candidate.listReplacingRanges()) {
      moves.add(candidate.canCopy() ? copy : FileMove.create(range, file, List.of()));
    }
  }

  private boolean isAtMoveLimit(int serverId) {
    return moveCountsByServerId.get(serverId) >= MAX_MOVE_COUNT_PER_SERVER;
  }

  /** Returns the holders of {@code file}, with the fullest ones replaced where that is a gain. */
  private List<Integer> replaceHolders(FileInfo file) {
    List<Integer> serverIds = new ArrayList<>(file.getServerIdsList());
    List<Disk> sources =
        serverIds.stream()
            .filter(serverId -> !isAtMoveLimit(serverId))
            .map(disks::getDisk)
            .sorted(comparingDouble(Disk::getFill).reversed())
            .toList();
    int movedCount = 0;
    for (Disk source : sources) {
      if (movedCount < Limits.SHARD_COUNT - Limits.DATA_SHARD_COUNT
          && replaceHolder(file, serverIds, source)) {
        movedCount++;
      }
    }
    return List.copyOf(serverIds);
  }

  /** Replaces {@code source} in {@code serverIds} with the emptiest target that the racks allow. */
  private boolean replaceHolder(FileInfo file, List<Integer> serverIds, Disk source) {
    int index = serverIds.indexOf(source.serverId);
    long holderBytes = Replicas.computeHolderBytes(file);
    boolean hasSkippedTarget = false;
    for (Disk target : disks.getTargets()) {
      // Bytes that go to a disk above the mean, for want of a better one now, would move again.
      if (disks.computeGain(List.of(source.serverId), List.of(target.serverId), holderBytes) <= 0
          || (hasSkippedTarget && !disks.isBelowMean(target))) {
        break;
      }
      serverIds.set(index, target.serverId);
      if (!file.getServerIdsList().contains(target.serverId)
          && Replicas.isSafeMove(file, serverIds, topology)) {
        if (!isAtMoveLimit(target.serverId)) {
          return true;
        }
        hasSkippedTarget = true;
      }
    }
    serverIds.set(index, source.serverId);
    return false;
  }

  /** Returns the best copyset of the emptiest targets, or the present holders if none is a gain. */
  private List<Integer> chooseCopyset(FileInfo file) {
    List<Integer> best = file.getServerIdsList();
    double bestGain = 0;
    List<Disk> targets =
        disks.getTargets().stream()
            .filter(target -> !isAtMoveLimit(target.serverId))
            .limit(MAX_COPYSET_TARGET_COUNT)
            .toList();
    for (Disk target : targets) {
      for (List<Integer> copyset : copysetsByServerId.get(target.serverId)) {
        double gain = disks.computeGain(file.getServerIdsList(), copyset, file.getLength());
        if (gain > bestGain && Replicas.isSafeMove(file, copyset, topology)) {
          best = copyset;
          bestGain = gain;
        }
      }
    }
    return best;
  }

  /**
   * Adds a copyset for {@code file} if no known one is a gain. All peers of a new server may be
   * full, and the known copysets may join each empty server to a full one.
   */
  private void createCopyset(FileInfo file) {
    if (!Replicas.isCoded(file)
        && canOffloadHolder(file, /* hasStarted= */ false)
        && chooseCopyset(file).equals(file.getServerIdsList())) {
      addCopyset(replaceHolders(file).stream().sorted().toList());
    }
  }
}
