package io.rowshard.server.read;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.client.ColumnPage;
import io.rowshard.protocol.client.ScanPage;
import io.rowshard.protocol.proto.ScanRequest;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.runtime.PeerIdentity;
import io.rowshard.server.admission.ClientAccount;
import io.rowshard.server.admission.HeldRequest;
import io.rowshard.storage.RangeStore;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.concurrent.CompletableFuture;

/**
 * Builds the next page of a long scan while the current one travels to its client. That page is
 * older than its request, but newer than the scan's start, which is all that a scan promises.
 */
final class PagePrefetcher {
  private record Prefetch(
      RangeStore store,
      ScanRequest request,
      PeerIdentity caller,
      CompletableFuture<ByteBuf> page,
      HeldRequest hold,
      ClientAccount client) {
    void releaseMemory() {
      client.releaseResponse(request.getByteLimit());
    }

    boolean canAnswer(ScanRequest actual, PeerIdentity actualCaller) {
      return caller.equals(actualCaller)
          && request.getRangeId() == actual.getRangeId()
          && request.getEpoch() == actual.getEpoch()
          && request.getStartKey().equals(actual.getStartKey())
          && request.getEndKey().equals(actual.getEndKey())
          && request.getReversed() == actual.getReversed()
          && request.getSelection().equals(actual.getSelection())
          && request.getExclusionsList().equals(actual.getExclusionsList())
          && request.getRowLimit() <= actual.getRowLimit()
          && request.getByteLimit() <= actual.getByteLimit();
    }
  }

  private final EventLoop loop;
  private final MemoryPool memory;

  /** Not iterated. */
  private final Long2ObjectMap<Prefetch> prefetchesByScanId = new Long2ObjectOpenHashMap<>();

  PagePrefetcher(EventLoop loop, MemoryPool memory) {
    this.loop = loop;
    this.memory = memory;
  }

  /** Returns the page of {@code request}, as {@link RangeStore#scan} does. */
  CompletableFuture<ByteBuf> readPage(
      RangeStore store, ScanRequest request, PeerIdentity caller, ClientAccount client) {
    if (request.getScanId() == 0) {
      return store.scan(request, caller);
    }
    Prefetch prefetch = prefetchesByScanId.get(request.getScanId());
    CompletableFuture<ByteBuf> page;
    if (prefetch != null && prefetch.canAnswer(request, caller)) {
      prefetchesByScanId.remove(request.getScanId()).hold.release();
      prefetch.releaseMemory(); // The request has its own reservation.
      page = prefetch.page;
    } else {
      discardPrefetch(request.getScanId());
      page = store.scan(request, caller);
    }
    return page.thenApply(
        body -> {
          startPrefetch(store, request, caller, client, body);
          return body;
        });
  }

  private void startPrefetch(
      RangeStore store,
      ScanRequest previous,
      PeerIdentity caller,
      ClientAccount client,
      ByteBuf previousPage) {
    long scanId = previous.getScanId();
    // The next page covers a part of the same keys, so it needs no more.
    long bufferBytes = store.estimateScanBufferBytes(previous);
    if (!memory.isSpare(previous.getByteLimit() + bufferBytes)
        || prefetchesByScanId.containsKey(scanId)) {
      return;
    }
    ScanPage.Summary summary = ScanPage.readSummary(previousPage);
    int rowLimit = previous.getRowLimit() - summary.rowCount();
    if (rowLimit > 0
        && !summary.resumeKey().isEmpty()
        && summary.readId() == ColumnPage.NO_READ_ID) {
      ScanRequest.Builder remainder = previous.toBuilder().setRowLimit(rowLimit);
      ScanRequest next =
          (previous.getReversed()
                  ? remainder.setEndKey(summary.resumeKey())
                  : remainder.setStartKey(summary.resumeKey()))
              .build();
      HeldRequest hold =
          HeldRequest.tryHold(
              loop,
              client,
              next.getSerializedSize(),
              ClientAccount.NEXT_REQUEST_TIMEOUT_NANOS,
              () -> discardPrefetch(scanId));
      if (hold != null) {
        client.reserveResponse(next.getByteLimit() + bufferBytes);
        CompletableFuture<ByteBuf> page =
            store
                .scan(next, caller)
                .whenComplete((body, failure) -> client.releaseResponse(bufferBytes));
        prefetchesByScanId.put(scanId, new Prefetch(store, next, caller, page, hold, client));
      }
    }
  }

  private void discardPrefetch(long scanId) {
    Prefetch prefetch = prefetchesByScanId.remove(scanId);
    if (prefetch != null) {
      prefetch.hold.release();
      loop.observe(
          prefetch.page,
          page -> {
            prefetch.store.cancelRead(ScanPage.readSummary(page).readId(), prefetch.caller);
            page.release();
            prefetch.releaseMemory();
          },
          failure -> prefetch.releaseMemory());
    }
  }
}
