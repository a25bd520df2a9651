package io.rowshard.server.read;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.ScanPage;
import io.rowshard.protocol.proto.ScanRequest;
import io.rowshard.runtime.EventLoop;
import io.rowshard.storage.RangeStore;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.concurrent.CompletableFuture;

/**
 * Builds the next page of a long scan while the current one travels to its client. That page is
 * older than its request, but newer than the scan's start, which is all that a scan promises.
 */
final class PagePrefetcher {
  static final long EXPIRY_NANOS = SECONDS.toNanos(1);

  private record Prefetch(
      ScanRequest request, CompletableFuture<ByteBuf> page, EventLoop.Timer expiry) {
    boolean canAnswer(ScanRequest actual) {
      return request.getRangeId() == actual.getRangeId()
          && request.getEpoch() == actual.getEpoch()
          && request.getStartKey().equals(actual.getStartKey())
          && request.getEndKey().equals(actual.getEndKey())
          && request.getRowLimit() <= actual.getRowLimit()
          && request.getByteLimit() <= actual.getByteLimit();
    }
  }

  private final EventLoop loop;
  private final long maxPrefetchCount;

  /** Not iterated. */
  private final Long2ObjectMap<Prefetch> prefetchesByScanId = new Long2ObjectOpenHashMap<>();

  PagePrefetcher(EventLoop loop, long maxPrefetchCount) {
    this.loop = loop;
    this.maxPrefetchCount = maxPrefetchCount;
  }

  /** Returns the page of {@code request}, as {@link RangeStore#scan} does. */
  CompletableFuture<ByteBuf> readPage(RangeStore store, ScanRequest request) {
    if (request.getScanId() == 0) {
      return scanStore(store, request);
    }
    Prefetch prefetch = prefetchesByScanId.get(request.getScanId());
    CompletableFuture<ByteBuf> page;
    if (prefetch != null && prefetch.canAnswer(request)) {
      prefetchesByScanId.remove(request.getScanId()).expiry.cancel();
      page = prefetch.page;
    } else {
      discardPrefetch(request.getScanId());
      page = scanStore(store, request);
    }
    return page.thenApply(
        body -> {
          startPrefetch(store, request, body);
          return body;
        });
  }

  private void startPrefetch(RangeStore store, ScanRequest previous, ByteBuf previousPage) {
    long scanId = previous.getScanId();
    if (prefetchesByScanId.size() >= maxPrefetchCount || prefetchesByScanId.containsKey(scanId)) {
      return;
    }
    ScanPage.Summary summary = ScanPage.readSummary(previousPage);
    int rowLimit = previous.getRowLimit() - summary.rowCount();
    if (rowLimit > 0 && !summary.resumeKey().isEmpty()) {
      ScanRequest next =
          previous.toBuilder().setStartKey(summary.resumeKey()).setRowLimit(rowLimit).build();
      EventLoop.Timer expiry = loop.schedule(EXPIRY_NANOS, () -> discardPrefetch(scanId));
      prefetchesByScanId.put(scanId, new Prefetch(next, scanStore(store, next), expiry));
    }
  }

  private void discardPrefetch(long scanId) {
    Prefetch prefetch = prefetchesByScanId.remove(scanId);
    if (prefetch != null) {
      prefetch.expiry.cancel();
      loop.observe(prefetch.page, ByteBuf::release, failure -> {});
    }
  }

  private static CompletableFuture<ByteBuf> scanStore(RangeStore store, ScanRequest request) {
    return store.scan(
        request.getStartKey().toByteArray(),
        request.getEndKey().toByteArray(),
        request.getRowLimit(),
        request.getByteLimit());
  }
}
