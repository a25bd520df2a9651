package io.rowshard.coordinator.replica;

import io.rowshard.protocol.Limits;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.EnumMap;
import java.util.Map;

/** The referenced replicas that their holders have not reported as intact. */
final class ReplicaDefects {
  enum Defect {
    MISSING,
    CORRUPT,
    /** The file exists, but may have lost a suffix. */
    UNVERIFIED
  }

  private final Int2ObjectMap<Map<Defect, LongSet>> fileIdsByServer = new Int2ObjectOpenHashMap<>();
  private final Long2IntOpenHashMap damagedCountsByFile = new Long2IntOpenHashMap();
  private int unreadableFileCount;

  /** Replaces any earlier defect of the replica. */
  void add(int serverId, long fileId, Defect defect) {
    remove(serverId, fileId);
    fileIdsByServer
        .computeIfAbsent(serverId, unused -> new EnumMap<>(Defect.class))
        .computeIfAbsent(defect, unused -> new LongOpenHashSet())
        .add(fileId);
    if (defect != Defect.UNVERIFIED
        && damagedCountsByFile.addTo(fileId, 1) + 1 == Limits.REPLICA_COUNT) {
      unreadableFileCount++;
    }
  }

  void remove(int serverId, long fileId) {
    if (isDamaged(serverId, fileId)) {
      int previousCount = damagedCountsByFile.addTo(fileId, -1);
      if (previousCount == Limits.REPLICA_COUNT) {
        unreadableFileCount--;
      } else if (previousCount == 1) {
        damagedCountsByFile.remove(fileId);
      }
    }
    getFileIds(serverId).values().forEach(fileIds -> fileIds.remove(fileId));
  }

  void removeAll(int serverId) {
    for (LongSet fileIds : getFileIds(serverId).values()) {
      for (long fileId : fileIds.toLongArray()) {
        remove(serverId, fileId);
      }
    }
    fileIdsByServer.remove(serverId);
  }

  /** Returns whether the replica is missing or corrupt. */
  boolean isDamaged(int serverId, long fileId) {
    return hasDefect(serverId, fileId, Defect.MISSING)
        || hasDefect(serverId, fileId, Defect.CORRUPT);
  }

  boolean hasDefect(int serverId, long fileId, Defect defect) {
    return getFileIds(serverId).getOrDefault(defect, LongSet.of()).contains(fileId);
  }

  /** Returns a copy of the IDs for which {@link #isDamaged} holds. */
  LongSet listDamagedFileIds(int serverId) {
    LongSet fileIds = new LongOpenHashSet();
    fileIds.addAll(getFileIds(serverId).getOrDefault(Defect.MISSING, LongSet.of()));
    fileIds.addAll(getFileIds(serverId).getOrDefault(Defect.CORRUPT, LongSet.of()));
    return fileIds;
  }

  int countReplicas(int serverId, Defect defect) {
    return getFileIds(serverId).getOrDefault(defect, LongSet.of()).size();
  }

  /** Returns whether enough servers have damage for a coded file to be unreadable. */
  boolean canAffectTooManyShards() {
    return fileIdsByServer.keySet().intStream().filter(this::hasDamage).count()
        > Limits.SHARD_COUNT - Limits.DATA_SHARD_COUNT;
  }

  private boolean hasDamage(int serverId) {
    return countReplicas(serverId, Defect.MISSING) + countReplicas(serverId, Defect.CORRUPT) > 0;
  }

  /** Returns a copy of the IDs of which some replica is missing or corrupt. */
  LongSet copyDamagedFileIds() {
    return damagedCountsByFile.clone().keySet();
  }

  /** Returns the number of replicated files whose replicas are all missing or corrupt. */
  int getUnreadableFileCount() {
    return unreadableFileCount;
  }

  boolean isUnreadable(long fileId) {
    return damagedCountsByFile.get(fileId) == Limits.REPLICA_COUNT;
  }

  private Map<Defect, LongSet> getFileIds(int serverId) {
    return fileIdsByServer.getOrDefault(serverId, Map.of());
  }
}
