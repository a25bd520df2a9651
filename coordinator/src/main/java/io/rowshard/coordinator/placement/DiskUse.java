package io.rowshard.coordinator.placement;

import static java.util.Comparator.comparingDouble;
import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * A model of the disks that take part in moves. A disk's <i>fill</i> is the share of its capacity
 * that runs and logs take, and its capacity is their size plus the free space. Disks of equal fill
 * thus become full together, whatever their sizes and whatever else they hold.
 *
 * <p>The runs' bytes come from the metadata, so garbage and unfinished files affect no fill. Every
 * worthwhile move lowers the sum of {@code storedBytes² / capacityBytes}, so constant data causes
 * no cycle of moves.
 */
final class DiskUse {
  /** Moves start when two fills differ by this share of the mean fill. They stop at half of it. */
  private static final double START_TOLERANCE = 0.1;

  /** One server's disk. */
  static final class Disk {
    final int serverId;
    final boolean isTarget;
    private final double capacityBytes;
    private long storedBytes;

    Disk(int serverId, long storedBytes, long capacityBytes, boolean isTarget) {
      this.serverId = serverId;
      this.storedBytes = storedBytes;
      this.capacityBytes = (double) Math.max(1, capacityBytes);
      this.isTarget = isTarget;
    }

    double getFill() {
      return (double) storedBytes / capacityBytes;
    }
  }

  private final Int2ObjectMap<Disk> disksByServerId = new Int2ObjectOpenHashMap<>();
  private final NavigableSet<Disk> targets =
      new TreeSet<>(comparingDouble(Disk::getFill).thenComparingInt(disk -> disk.serverId));
  private final double meanFill;
  private final double stopTolerance;

  /** Fills that differ by less than {@code minImbalance} never start moves. */
  DiskUse(List<Disk> disks, double minImbalance) {
    disks.forEach(disk -> disksByServerId.put(disk.serverId, disk));
    disks.stream().filter(disk -> disk.isTarget).forEach(targets::add);
    meanFill =
        (double) disks.stream().mapToLong(disk -> disk.storedBytes).sum()
            / Math.max(1, disks.stream().mapToDouble(disk -> disk.capacityBytes).sum());
    stopTolerance = Math.max(minImbalance, START_TOLERANCE * meanFill) / 2;
  }

  boolean containsAll(List<Integer> serverIds) {
    return serverIds.stream().allMatch(serverId -> disksByServerId.containsKey((int) serverId));
  }

  Disk getDisk(int serverId) {
    return requireNonNull(disksByServerId.get(serverId));
  }

  /** Returns the disks that can receive files, emptiest first. */
  Collection<Disk> getTargets() {
    return targets;
  }

  boolean isBelowMean(Disk disk) {
    return disk.getFill() < meanFill;
  }

  /** Returns whether the fill of {@code source} exceeds that of the emptiest target enough. */
  boolean canOffload(Disk source, boolean hasStarted) {
    return !targets.isEmpty()
        && source.getFill() - targets.first().getFill() > (hasStarted ? 1 : 2) * stopTolerance;
  }

  boolean isUneven(boolean hasStarted) {
    return disksByServerId.values().stream().anyMatch(disk -> canOffload(disk, hasStarted));
  }

  /** Returns the bytes that the disks store beyond the mean fill. */
  long computeExcessBytes() {
    return disksByServerId.values().stream()
        .mapToLong(disk -> Math.max(0, disk.storedBytes - (long) (meanFill * disk.capacityBytes)))
        .sum();
  }

  /**
   * Returns by how much the fills of {@code sourceIds} exceed those of {@code targetIds}, halfway
   * through a move of {@code holderBytes} for each, beyond the tolerance. The move is worthwhile if
   * this is positive, and its reverse then is not. A server in both lists does not count.
   */
  double computeGain(List<Integer> sourceIds, List<Integer> targetIds, long holderBytes) {
    double difference = 0;
    double step = 0;
    double tolerance = 0;
    for (int index = 0; index < sourceIds.size(); index++) {
      if (!targetIds.contains(sourceIds.get(index))) {
        Disk source = getDisk(sourceIds.get(index));
        difference += source.getFill();
        step += (double) holderBytes / source.capacityBytes;
        tolerance = stopTolerance;
      }
      if (!sourceIds.contains(targetIds.get(index))) {
        Disk target = getDisk(targetIds.get(index));
        difference -= target.getFill();
        step += (double) holderBytes / target.capacityBytes;
      }
    }
    return difference - step / 2 - tolerance;
  }

  /** Adds {@code byteCount}, which may be negative, to each modeled one of {@code serverIds}. */
  void addBytes(List<Integer> serverIds, long byteCount) {
    for (int serverId : serverIds) {
      Disk disk = disksByServerId.get(serverId);
      if (disk != null) {
        targets.remove(disk);
        disk.storedBytes += byteCount;
        if (disk.isTarget) {
          targets.add(disk);
        }
      }
    }
  }
}
