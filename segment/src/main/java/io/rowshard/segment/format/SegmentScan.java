package io.rowshard.segment.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.rowshard.protocol.proto.ReadSegmentRequest;
import io.rowshard.protocol.proto.RecordFilter;
import io.rowshard.segment.LogRecords;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link ReplayPage} for each of several requests in one pass over a segment. It
 * decompresses a group once, and visits each record once. Its working buffers are off the heap.
 * Passes may run on any thread, one at a time.
 */
public final class SegmentScan {
  private static final class PageBuilder {
    final ReadSegmentRequest request;
    final ByteBuf records;
    long lastLsn;

    PageBuilder(ReadSegmentRequest request, ByteBuf records) {
      this.records = records;
      this.request = request;
      this.lastLsn = request.getFirstLsn() - 1;
    }

    boolean acceptsGroup(long lsn) {
      return lsn == lastLsn + 1
          && lsn <= request.getLastLsn()
          && records.readableBytes() < ReplayPage.TARGET_BYTES;
    }
  }

  /** A page's filter for one range. {@code next} belongs to another request for that range. */
  private record Target(PageBuilder page, RecordFilter filter, @Nullable Target next) {}

  private final List<PageBuilder> pages = new ArrayList<>();
  private final Long2ObjectMap<Target> targetsByRangeId = new Long2ObjectOpenHashMap<>();
  private final ByteBufAllocator allocator;

  public SegmentScan(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  /** Returns the first page of each request, whose groups {@code content} must hold. */
  public List<ByteBuf> encodePages(SegmentContent content, List<ReadSegmentRequest> requests)
      throws IOException {
    pages.clear();
    targetsByRangeId.clear();
    requests.forEach(this::addRequest);
    try {
      for (long lsn = Math.max(1, content.getFirstLsn()); lsn <= content.getLastLsn(); lsn++) {
        addGroup(lsn, content.getGroup(lsn));
      }
      return pages.stream()
          .map(page -> ReplayPage.encode(page.lastLsn, page.records, page.request.getRemote()))
          .toList();
    } finally {
      pages.forEach(page -> page.records.release());
    }
  }

  private void addRequest(ReadSegmentRequest request) {
    PageBuilder page = new PageBuilder(request, allocator.ioBuffer());
    pages.add(page);
    for (RecordFilter filter : request.getFiltersList()) {
      long rangeId = filter.getRangeId();
      targetsByRangeId.put(rangeId, new Target(page, filter, targetsByRangeId.get(rangeId)));
    }
  }

  private void addGroup(long lsn, GroupPayload group) throws IOException {
    boolean isNeeded = false;
    for (PageBuilder page : pages) {
      if (page.acceptsGroup(lsn)) {
        page.lastLsn = lsn;
        isNeeded = true;
      }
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
            if (each.page.lastLsn == lsn
                && lsn >= each.page.request.getFirstLsn()
                && lsn > each.filter.getFlushedLsn()
                && each.filter.getEpoch() == LogRecords.getEpoch(records, offset)) {
              each.page.records.writeBytes(records, offset, length);
            }
          }
        });
    records.release();
  }
}
