package io.rowshard.segment.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.proto.ReadSegmentRequest;
import io.rowshard.protocol.proto.RecordFilter;
import io.rowshard.segment.LogRecords;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The records that one server needs from consecutive groups of a segment: {@code lastLsn:u64}, then
 * {@code lsn:u64 length:u32 records} for each group that has any.
 *
 * @param lastLsn the last group that the page covers
 */
public record ReplayPage(long lastLsn, List<Group> groups) {
  private static final int GROUP_HEADER_BYTES = Long.BYTES + Integer.BYTES;

  /** A page takes no more groups once it has this size. */
  private static final int TARGET_BYTES = 1 << 20;

  /** Some of a group's records, on the heap. */
  public record Group(long lsn, ByteBuf records) {}

  /** Encodes the first page of {@code request}, whose groups {@code content} must hold. */
  public static ByteBuf encode(
      SegmentContent content, ReadSegmentRequest request, ByteBufAllocator allocator) {
    Long2ObjectMap<RecordFilter> filters = new Long2ObjectOpenHashMap<>(request.getFiltersCount());
    request.getFiltersList().forEach(filter -> filters.put(filter.getRangeId(), filter));
    // The slack holds the group that crosses the target, so a typical page is never reallocated.
    int capacity = (int) Math.min(TARGET_BYTES + TARGET_BYTES / 4, content.getByteCount());
    ByteBuf page = allocator.ioBuffer(capacity).writeLong(0);
    long lsn = request.getFirstLsn() - 1;
    while (lsn < request.getLastLsn() && page.readableBytes() < TARGET_BYTES) {
      lsn++;
      encodeGroup(lsn, content.getGroup(lsn), filters, page);
    }
    return page.setLong(0, lsn);
  }

  private static void encodeGroup(
      long lsn, SegmentContent.Group group, Long2ObjectMap<RecordFilter> filters, ByteBuf page) {
    int groupOffset = page.writerIndex();
    page.writeLong(lsn).writeInt(0);
    ByteBuf records = group.records();
    for (int i = 0; i < group.rangeIds().size(); i++) {
      RecordFilter filter = filters.get(group.rangeIds().getLong(i));
      if (filter != null && lsn > filter.getFlushedLsn()) {
        int offset = group.offsets().getInt(i);
        if (filter.getEpoch() == LogRecords.getEpoch(records, offset)) {
          page.writeBytes(records, offset, LogRecords.getLength(records, offset));
        }
      }
    }
    int selectedBytes = page.writerIndex() - groupOffset - GROUP_HEADER_BYTES;
    if (selectedBytes == 0) {
      page.writerIndex(groupOffset);
    } else {
      page.setInt(groupOffset + Long.BYTES, selectedBytes);
    }
  }

  /** Copies and validates the response to a request for {@code firstLsn} to {@code maxLsn}. */
  public static ReplayPage decode(ByteBuf response, long firstLsn, long maxLsn) throws IOException {
    ByteBuf page = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(response));
    checkFormat(page.isReadable(Long.BYTES), page);
    long lastLsn = page.readLong();
    checkFormat(lastLsn >= firstLsn && lastLsn <= maxLsn, page);
    List<Group> groups = new ArrayList<>();
    long previousLsn = firstLsn - 1;
    while (page.isReadable()) {
      checkFormat(page.isReadable(GROUP_HEADER_BYTES), page);
      long lsn = page.readLong();
      int length = page.readInt();
      checkFormat(
          lsn > previousLsn && lsn <= lastLsn && length > 0 && page.isReadable(length), page);
      ByteBuf records = page.readSlice(length);
      checkFormat(GroupFormat.holdsWholeRecords(records), page);
      groups.add(new Group(lsn, records));
      previousLsn = lsn;
    }
    return new ReplayPage(lastLsn, groups);
  }

  private static void checkFormat(boolean valid, ByteBuf page) throws IOException {
    if (!valid) {
      throw new IOException("replay page is malformed before offset=" + page.readerIndex());
    }
  }
}
