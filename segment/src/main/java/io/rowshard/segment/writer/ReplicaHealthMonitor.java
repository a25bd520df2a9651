package io.rowshard.segment.writer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Iterables;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.Methods;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.proto.CheckReplicasRequest;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.segment.RunFiles;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.peer.Peers;
import io.rowshard.segment.peer.Peers.Traffic;
import io.rowshard.segment.peer.Placement;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.OptionalLong;

/**
 * Learns which replicas of the local log's segments and the local ranges' runs are missing or
 * corrupt, and their holders' free space. It asks each holder in batches, periodically and after
 * each of the holder's restarts. It keeps no list of files: callers name them repeatedly, and what
 * they stop naming is removed.
 */
final class ReplicaHealthMonitor {
  private static final long BATCH_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /** A report outlives this many check intervals, each of which would renew it. */
  private static final int DAMAGE_RETENTION_INTERVALS = 3;

  private interface ReplicaPredicate {
    boolean test(long fileId, int serverId);
  }

  private static final class Holder {
    final Long2LongMap damageExpiryNanos = new Long2LongOpenHashMap(0);

    // Both have only the files that isConfirmedReadable has asked about.
    final Long2LongMap answerExpiryNanos = new Long2LongOpenHashMap(0);
    final LongSet awaitedFileIds = new LongOpenHashSet(0);

    LongSet checkedFileIds = new LongOpenHashSet(0);
    LongList nextBatch = new LongArrayList();
    long incarnation;
    long intervalIndex;
    OptionalLong freeBytes = OptionalLong.empty();
  }

  private final SegmentContext context;
  private final Peers peers;
  private final Placement placement;
  private final Int2ObjectMap<Holder> holders = new Int2ObjectOpenHashMap<>();
  private long changeCount;

  ReplicaHealthMonitor(SegmentContext context, Peers peers, Placement placement) {
    this.context = context;
    this.peers = peers;
    this.placement = placement;
  }

  /** See {@link RunFiles#getHealthVersion}. No term of the sum ever decreases. */
  long getVersion() {
    return changeCount + placement.getServersVersion() + getIntervalIndex();
  }

  /** Records an event, or an answer that may change without one. */
  void advanceVersion() {
    changeCount++;
  }

  private long getIntervalIndex() {
    return context.getNowNanos() / context.config().checkIntervalNanos();
  }

  /** Returns false while no copy could be written, however damaged the file is. */
  boolean needsRepair(FileInfo file) {
    if (placement.areHoldersMisplaced(file.getServerIdsList())) {
      advanceVersion(); // The choice of new holders depends on recent failures.
    }
    return (isDamaged(file) || placement.canImprovePlacement(file.getServerIdsList()))
        && placement.hasDiskSpaceForRun();
  }

  /** Also starts the checks that are due. */
  boolean isDamaged(FileInfo file) {
    boolean damaged = false;
    for (int i = 0; i < file.getServerIdsCount(); i++) {
      int serverId = file.getServerIds(i);
      requestCheck(file.getFileId(), serverId);
      damaged |=
          placement.needsEvacuation(serverId, context.config().repairDelayNanos())
              || isDamaged(file.getFileId(), serverId);
    }
    return damaged;
  }

  /** See {@link RunFiles#getRedundancy}. */
  int getRedundancy(FileInfo file) {
    return computeRedundancy(file, (fileId, serverId) -> true);
  }

  /** See {@link RunFiles#isConfirmedReadable}. */
  boolean isConfirmedReadable(FileInfo file) {
    return computeRedundancy(file, this::hasRecentAnswer) >= 0;
  }

  /** Also renews an answer that is older than one check interval. */
  private boolean hasRecentAnswer(long fileId, int serverId) {
    Holder holder = getHolder(serverId);
    long remainingNanos = holder.answerExpiryNanos.get(fileId) - context.getNowNanos();
    if (remainingNanos < getRetentionNanos() - context.config().checkIntervalNanos()
        && holder.awaitedFileIds.add(fileId)) {
      holder.checkedFileIds.remove(fileId);
      requestCheck(fileId, serverId);
    }
    return remainingNanos > 0;
  }

  private long getRetentionNanos() {
    return DAMAGE_RETENTION_INTERVALS * context.config().checkIntervalNanos();
  }

  private int computeRedundancy(FileInfo file, ReplicaPredicate isCounted) {
    boolean isCoded = Replicas.isCoded(file);
    int intactCount = 0;
    for (int index = 0; index < file.getServerIdsCount(); index++) {
      int serverId = file.getServerIds(index);
      long fileId = isCoded ? file.getShardIds(index) : file.getFileId();
      if (placement.isLive(serverId)
          && !isDamaged(fileId, serverId)
          && isCounted.test(fileId, serverId)) {
        intactCount++;
      }
    }
    return intactCount - (isCoded ? Limits.DATA_SHARD_COUNT : 1);
  }

  /** Returns the free disk space in a server's last response, if it has been asked. */
  OptionalLong getFreeBytes(int serverId) {
    Holder holder = holders.get(serverId);
    return holder == null ? OptionalLong.empty() : holder.freeBytes;
  }

  /** Returns whether a flush would protect the groups of a sealed segment better than it does. */
  boolean needsRelease(SegmentInfo segment) {
    return isDegraded(segment)
        || placement.canImprovePlacement(Replicas.listServerIds(segment.getReplicasList()));
  }

  /** Returns whether a replica is damaged, or its process has ended or must transfer its files. */
  boolean isDegraded(SegmentInfo segment) {
    return placement.hasLostReplica(segment.getReplicasList())
        || segment.getReplicasList().stream()
            .anyMatch(replica -> isDamaged(segment.getFileId(), replica.getServerId()));
  }

  /** Starts the checks that are due. All replicas of {@code segment} must have been created. */
  void requestChecks(SegmentInfo segment) {
    segment
        .getReplicasList()
        .forEach(replica -> requestCheck(segment.getFileId(), replica.getServerId()));
  }

  /** Sends an empty check to each silent rack, because no new file is placed there. */
  void probeSilentRacks() {
    for (int serverId : placement.getSilentRacks().chooseProbeTargets(context.loop().getRandom())) {
      peers.call(
          serverId,
          Traffic.INTERACTIVE,
          Methods.CHECK_REPLICAS,
          CheckReplicasRequest.getDefaultInstance(),
          response -> {},
          failure -> {});
    }
  }

  boolean isDamaged(long fileId, int serverId) {
    Holder holder = holders.get(serverId);
    return holder != null && holder.damageExpiryNanos.get(fileId) > context.getNowNanos();
  }

  void reportDamage(long fileId, int serverId) {
    advanceVersion();
    getHolder(serverId).damageExpiryNanos.put(fileId, context.getNowNanos() + getRetentionNanos());
  }

  /** Returns the holder's state, after starting a new interval if one is due. */
  private Holder getHolder(int serverId) {
    Holder holder = holders.computeIfAbsent(serverId, id -> new Holder());
    long nowNanos = context.getNowNanos();
    long incarnation = placement.getIncarnation(serverId);
    if (holder.incarnation != incarnation || holder.intervalIndex != getIntervalIndex()) {
      boolean hasRestarted = holder.incarnation != incarnation;
      holder
          .answerExpiryNanos
          .values()
          .removeIf((long expiryNanos) -> hasRestarted || expiryNanos <= nowNanos);
      holder.incarnation = incarnation;
      holder.intervalIndex = getIntervalIndex();
      holder.checkedFileIds = new LongOpenHashSet(0);
      holder.damageExpiryNanos.values().removeIf((long expiryNanos) -> expiryNanos <= nowNanos);
    }
    return holder;
  }

  /** Starts the check of one replica or shard, if it is due. */
  void requestCheck(long fileId, int serverId) {
    if (!placement.isLive(serverId)) {
      advanceVersion(); // The delay before a repair is running.
      return;
    }
    Holder holder = getHolder(serverId);
    if (holder.checkedFileIds.add(fileId)) {
      if (holder.nextBatch.isEmpty()) {
        context.loop().schedule(BATCH_DELAY_NANOS, () -> sendBatch(serverId, holder));
      }
      holder.nextBatch.add(fileId);
    }
  }

  private void sendBatch(int serverId, Holder holder) {
    LongList batch = holder.nextBatch;
    holder.nextBatch = new LongArrayList();
    long incarnation = holder.incarnation;
    peers.call(
        serverId,
        Traffic.BULK,
        Methods.CHECK_REPLICAS,
        CheckReplicasRequest.newBuilder().addAllFileIds(batch).build(),
        response -> {
          long expiryNanos = context.getNowNanos() + getRetentionNanos();
          holder.freeBytes = OptionalLong.of(response.getDiskFreeBytes());
          Iterables.concat(response.getMissingFileIdsList(), response.getCorruptFileIdsList())
              .forEach(fileId -> reportDamage(fileId, serverId));
          batch.forEach(
              (long fileId) -> {
                if (holder.awaitedFileIds.remove(fileId) && holder.incarnation == incarnation) {
                  holder.answerExpiryNanos.put(fileId, expiryNanos);
                }
              });
        },
        failure -> {
          advanceVersion();
          batch.forEach((long fileId) -> holder.checkedFileIds.remove(fileId));
          batch.forEach((long fileId) -> holder.awaitedFileIds.remove(fileId));
        });
  }
}
