package io.rowshard.segment.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.segment.LogRecords;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;

/**
 * The records that one server needs from consecutive groups of a segment: {@code lastLsn:u64
 * checksum:u32}, then one {@link GroupPayload} with the records in log order.
 *
 * @param lastLsn the last group that the page covers
 * @param recordsByRangeId a heap buffer of the exact size for each range. An object for each record
 *     would double the memory of small records, and a shared buffer would live until the last range
 *     opens.
 */
public record ReplayPage(long lastLsn, Long2ObjectMap<ByteBuf> recordsByRangeId) {
  /** A page takes no more groups once it has this many bytes of records. */
  static final int TARGET_BYTES = 3 << 20;

  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  /** Returns a new heap buffer. */
  static ByteBuf encode(long lastLsn, ByteBuf records, boolean compress) {
    ByteBuf page = Unpooled.buffer(0);
    GroupPayload payload =
        GroupPayload.encode(
            records.retainedSlice(),
            compress,
            byteCount ->
                page.capacity(HEADER_BYTES + byteCount).slice(HEADER_BYTES, byteCount).clear());
    page.writeLong(lastLsn).writeInt(payload.checksum());
    return page.writerIndex(HEADER_BYTES + payload.bytes().readableBytes());
  }

  /** Decodes the response to a request for {@code firstLsn} to {@code maxLsn}. Thread-safe. */
  public static ReplayPage decode(ByteBuf page, long firstLsn, long maxLsn) throws IOException {
    if (!page.isReadable(HEADER_BYTES)) {
      throw new IOException("replay page has only " + page.readableBytes() + " bytes");
    }
    long lastLsn = page.readLong();
    if (lastLsn < firstLsn || lastLsn > maxLsn) {
      throw new IOException(
          "replay page has lastLsn=%d, expected %d to %d".formatted(lastLsn, firstLsn, maxLsn));
    }
    int checksum = page.readInt();
    ByteBuf records =
        new GroupPayload(page, checksum)
            .decode(page.alloc()::ioBuffer, TARGET_BYTES + GroupPayload.MAX_RECORD_BYTES);
    if (records == null) {
      throw new IOException("replay page up to lsn=" + lastLsn + " is malformed");
    }
    try {
      return new ReplayPage(lastLsn, partitionByRange(records));
    } finally {
      records.release();
    }
  }

  private static Long2ObjectMap<ByteBuf> partitionByRange(ByteBuf records) {
    Long2IntOpenHashMap byteCounts = new Long2IntOpenHashMap();
    LogRecords.visitRecords(
        records, (rangeId, offset, length) -> byteCounts.addTo(rangeId, length));
    Long2ObjectMap<ByteBuf> buffers = new Long2ObjectOpenHashMap<>();
    byteCounts.forEach(
        (rangeId, byteCount) ->
            buffers.put(rangeId, Unpooled.wrappedBuffer(new byte[byteCount]).clear()));
    LogRecords.visitRecords(
        records,
        (rangeId, offset, length) -> buffers.get(rangeId).writeBytes(records, offset, length));
    return buffers;
  }
}
