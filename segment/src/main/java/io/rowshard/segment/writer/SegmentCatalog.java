package io.rowshard.segment.writer;

import static java.util.Objects.requireNonNull;

import io.rowshard.protocol.proto.LogManifest;
import io.rowshard.protocol.proto.SegmentInfo;
import io.rowshard.segment.ReplicatedLog;
import io.rowshard.segment.context.SegmentContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** The owner's copy of its log's manifest. Every change is passed on to metadata. */
final class SegmentCatalog {
  private static final class Entry {
    SegmentInfo info;

    /** When the segment was first seen to need a release, or 0. */
    long degradedSinceNanos;

    Entry(SegmentInfo info) {
      this.info = info;
    }
  }

  private final SegmentContext context;
  private final ReplicaHealthMonitor healthMonitor;
  private final LongSupplier committedLsn;
  private final ReplicatedLog.Listener listener;
  private final Long2ObjectMap<Entry> entries = new Long2ObjectLinkedOpenHashMap<>();
  private long releasedLsn;
  private long requiredFlushLsn;
  private long registeredCommittedLsn;
  private long firstRetainedFileId;

  SegmentCatalog(
      SegmentContext context,
      ReplicaHealthMonitor healthMonitor,
      LongSupplier committedLsn,
      ReplicatedLog.Listener listener) {
    this.context = context;
    this.healthMonitor = healthMonitor;
    this.committedLsn = committedLsn;
    this.listener = listener;
  }

  /** Adds a spare. It may be used once the future completes. */
  CompletableFuture<Void> add(SegmentInfo spare, boolean urgent) {
    entries.put(spare.getFileId(), new Entry(spare));
    return registerManifest(urgent);
  }

  /** Records that the log has taken a spare. */
  void markUsed(long fileId, boolean urgent) {
    Entry entry = requireNonNull(entries.get(fileId));
    entry.info = entry.info.toBuilder().setUsed(true).build();
    context.loop().observe(registerManifest(urgent), registered -> {});
  }

  /** Removes a segment through which no group has committed or ever will. */
  void remove(long fileId) {
    entries.remove(fileId);
    registerLater();
  }

  /** Records the committed groups of a segment that takes no more appends. */
  void sealSegment(long fileId, long firstLsn, long lastLsn) {
    if (lastLsn < firstLsn || lastLsn <= releasedLsn) {
      remove(fileId);
      return;
    }
    Entry entry = requireNonNull(entries.get(fileId));
    entry.info =
        entry.info.toBuilder().setSealed(true).setFirstLsn(firstLsn).setLastLsn(lastLsn).build();
    updateRequiredFlushLsn();
    registerLater();
  }

  void release(long lsn) {
    releasedLsn = Math.max(releasedLsn, lsn);
    if (entries
        .values()
        .removeIf(entry -> entry.info.getSealed() && entry.info.getLastLsn() <= releasedLsn)) {
      updateRequiredFlushLsn();
      registerLater();
    }
  }

  /** Requires the release of all segments below {@code firstRetainedFileId}. */
  void retireSegments(long firstRetainedFileId) {
    this.firstRetainedFileId = firstRetainedFileId;
    updateRequiredFlushLsn();
  }

  boolean isRetired(SegmentInfo segment) {
    return segment.getFileId() < firstRetainedFileId;
  }

  long getRequiredFlushLsn() {
    return requiredFlushLsn;
  }

  /**
   * Does the periodic work. The committed LSN is a lower bound for a recovery from disks that are
   * all old. It changes only with an append, so an idle log causes no transaction.
   */
  void maintainManifest() {
    entries.values().forEach(entry -> healthMonitor.requestChecks(entry.info));
    updateRequiredFlushLsn();
    if (committedLsn.getAsLong() > registeredCommittedLsn) {
      registerLater();
    }
  }

  /**
   * Computes the LSN that the server should flush past. That covers segments that have lacked a
   * replica or a rack for a while, which leaves the first seconds after a failure to recovery. It
   * also covers the older half of too many segments, because small groups fill files without
   * filling memtables.
   */
  private void updateRequiredFlushLsn() {
    long nowNanos = context.getNowNanos();
    long requiredLsn = 0;
    int sealedCount = 0;
    for (Entry entry : entries.values()) {
      if (!entry.info.getSealed()) {
        continue;
      }
      sealedCount++;
      if (isRetired(entry.info)) {
        requiredLsn = Math.max(requiredLsn, entry.info.getLastLsn());
      } else if (!healthMonitor.needsRelease(entry.info)) {
        entry.degradedSinceNanos = 0;
      } else if (entry.degradedSinceNanos == 0) {
        entry.degradedSinceNanos = nowNanos;
      } else if (nowNanos - entry.degradedSinceNanos >= context.config().reprotectDelayNanos()) {
        requiredLsn = Math.max(requiredLsn, entry.info.getLastLsn());
      }
    }
    requiredFlushLsn =
        sealedCount > context.config().maxSealedCount()
            ? Math.max(requiredLsn, getSealedLastLsn(sealedCount / 2))
            : requiredLsn;
  }

  /** Returns the last LSN of the sealed segment at {@code index} in LSN order. */
  private long getSealedLastLsn(int index) {
    return entries.values().stream()
        .filter(entry -> entry.info.getSealed())
        .mapToLong(entry -> entry.info.getLastLsn())
        .sorted()
        .toArray()[index];
  }

  private void registerLater() {
    context.loop().observe(registerManifest(false), registered -> {});
  }

  private CompletableFuture<Void> registerManifest(boolean urgent) {
    registeredCommittedLsn = committedLsn.getAsLong();
    LogManifest.Builder manifest =
        LogManifest.newBuilder()
            .setReleasedLsn(releasedLsn)
            .setCommittedLsn(registeredCommittedLsn);
    entries.values().forEach(entry -> manifest.addSegments(entry.info));
    return listener.registerManifest(manifest.build(), urgent);
  }
}
