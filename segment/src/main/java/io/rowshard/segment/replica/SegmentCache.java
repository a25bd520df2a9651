package io.rowshard.segment.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.runtime.Disk;
import io.rowshard.runtime.EventLoop.Pool;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.ReplicaName;
import io.rowshard.segment.format.SegmentContent;
import io.rowshard.segment.format.SegmentContent.Extent;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Holds fenced log replicas in memory for a few seconds, so that one read of the disk serves all
 * the servers that recover ranges from them.
 */
final class SegmentCache {
  private static final long RETENTION_NANOS = SECONDS.toNanos(3);

  private final SegmentContext context;
  private final LocalDisk disk;
  private final Long2ObjectLinkedOpenHashMap<SegmentContent> contents =
      new Long2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectLinkedOpenHashMap<List<CompletableFuture<SegmentContent>>> loads =
      new Long2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectMap<CompletableFuture<Extent>> extents = new Long2ObjectOpenHashMap<>();
  private long cachedBytes;

  SegmentCache(SegmentContext context, LocalDisk disk) {
    this.context = context;
    this.disk = disk;
  }

  boolean contains(ReplicaName name) {
    return contents.containsKey(name.fileId());
  }

  /**
   * Finds a replica's valid groups without loading them, because a restart fences all unsealed
   * replicas at once, and together they can exceed the heap.
   */
  CompletableFuture<Extent> findExtent(ReplicaName name) {
    long fileId = name.fileId();
    SegmentContent cached = contents.get(fileId);
    if (cached != null) {
      return CompletableFuture.completedFuture(
          new Extent(cached.getFirstLsn(), cached.getLastLsn()));
    }
    CompletableFuture<Extent> extent = extents.get(fileId);
    if (extent == null) {
      extent = context.scheduler().submitForeground(Pool.REPLICA, () -> readExtent(name));
      extents.put(fileId, extent);
      context
          .loop()
          .observe(
              extent,
              found -> context.loop().schedule(RETENTION_NANOS, () -> extents.remove(fileId)),
              failure -> extents.remove(fileId));
    }
    return extent;
  }

  /** Bypasses the cache. Blocks. */
  Extent readExtent(ReplicaName name) throws IOException {
    try (Disk.File file = disk.files.open(name.toString(), Disk.Mode.DIRECT)) {
      return SegmentContent.readExtent(file, name, disk.buffers, context.allocator());
    }
  }

  /** A load first evicts replicas for all running ones, whose number callers must bound. */
  CompletableFuture<SegmentContent> load(ReplicaName name) {
    SegmentContent cached = contents.getAndMoveToLast(name.fileId());
    if (cached != null) {
      return CompletableFuture.completedFuture(cached);
    }
    CompletableFuture<SegmentContent> waiter = new CompletableFuture<>();
    List<CompletableFuture<SegmentContent>> waiters = loads.get(name.fileId());
    if (waiters == null) {
      waiters = new ArrayList<>();
      loads.put(name.fileId(), waiters);
      evictExcessSegments();
      context
          .loop()
          .observe(
              context.scheduler().submitForeground(Pool.REPLICA, () -> readContent(name)),
              content -> onLoaded(name.fileId(), content),
              failure ->
                  loads.remove(name.fileId()).forEach(each -> each.completeExceptionally(failure)));
    }
    waiters.add(waiter);
    return waiter;
  }

  private SegmentContent readContent(ReplicaName name) throws IOException {
    try (Disk.File file = disk.files.open(name.toString(), Disk.Mode.DIRECT)) {
      return SegmentContent.read(file, name, disk.buffers, context.allocator());
    }
  }

  private void onLoaded(long fileId, SegmentContent content) {
    context.metrics().loadedSegments.increment();
    cachedBytes += content.getByteCount();
    List<CompletableFuture<SegmentContent>> waiters = loads.remove(fileId);
    evictExcessSegments();
    contents.put(fileId, content);
    context.loop().schedule(RETENTION_NANOS, () -> evictSegment(fileId));
    waiters.forEach(waiter -> waiter.complete(content));
  }

  private void evictExcessSegments() {
    long loadBytes = (long) loads.size() * context.config().segmentBytes();
    while (cachedBytes + loadBytes > context.config().recoveryCacheBytes() && !contents.isEmpty()) {
      evictSegment(contents.firstLongKey());
    }
  }

  private void evictSegment(long fileId) {
    SegmentContent content = contents.remove(fileId);
    if (content != null) {
      cachedBytes -= content.getByteCount();
    }
  }
}
