package io.rowshard.segment.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.rowshard.protocol.proto.ReadSegmentRequest;
import io.rowshard.protocol.proto.RecordFilter;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.LogRecords;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link ReplayPage} for each of several requests in one pass over a segment. It
 * decompresses a group once, and visits each record once. Its working buffers are off the heap.
 * Passes may run on any thread, one at a time.
 */
public final class SegmentScan {
  /** A page's filter for one range. {@code next} belongs to another request for that range. */
  private record Target(ReplayPageBuilder page, RecordFilter filter, @Nullable Target next) {}

  private final List<ReplayPageBuilder> pages = new ArrayList<>();
  private final Long2ObjectMap<Target> targetsByRangeId = new Long2ObjectOpenHashMap<>();
  private final ByteBufAllocator allocator;

  public SegmentScan(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  /**
   * Runs {@link #encodePages} on the pool for computation, which has no more threads than the
   * machine has cores. It calls {@code requests} there, when the scan starts.
   */
  public CompletableFuture<List<ByteBuf>> submitScan(
      EventLoop loop, SegmentContent content, Supplier<List<ReadSegmentRequest>> requests) {
    return loop.submit(EventLoop.Pool.FLUSH, () -> encodePages(content, requests.get()));
  }

  /** Returns the first page of each request, whose groups {@code content} must hold. */
  public List<ByteBuf> encodePages(SegmentContent content, List<ReadSegmentRequest> requests)
      throws IOException {
    requests.forEach(this::addRequest);
    try {
      for (long lsn = Math.max(1, content.getFirstLsn()); lsn <= content.getLastLsn(); lsn++) {
        addGroup(lsn, content.getGroup(lsn));
      }
      return pages.stream().map(ReplayPageBuilder::buildPage).toList();
    } finally {
      pages.forEach(ReplayPageBuilder::releaseBuffer);
      pages.clear();
      targetsByRangeId.clear();
    }
  }

  private void addRequest(ReadSegmentRequest request) {
    ReplayPageBuilder page = new ReplayPageBuilder(request, allocator);
    pages.add(page);
    for (RecordFilter filter : request.getFiltersList()) {
      long rangeId = filter.getRangeId();
      targetsByRangeId.put(rangeId, new Target(page, filter, targetsByRangeId.get(rangeId)));
    }
  }

  private void addGroup(long lsn, GroupPayload group) throws IOException {
    boolean isNeeded = false;
    for (ReplayPageBuilder page : pages) {
      isNeeded |= page.tryAddGroup(lsn);
    }
    if (!isNeeded) {
      return;
    }
    ByteBuf records = group.decode(allocator::ioBuffer, GroupPayload.MAX_RECORD_BYTES);
    if (records == null) {
      throw new IOException("the group with lsn=" + lsn + " cannot be decoded");
    }
    LogRecords.visitRecords(
        records,
        (rangeId, offset, length) -> {
          for (Target each = targetsByRangeId.get(rangeId); each != null; each = each.next) {
            if (each.page.isAtGroup(lsn)
                && lsn > each.filter.getFlushedLsn()
                && each.filter.getEpoch() == LogRecords.getEpoch(records, offset)) {
              each.page.addRecord(records, offset, length);
            }
          }
        });
    records.release();
  }
}
