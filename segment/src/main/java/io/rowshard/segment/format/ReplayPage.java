package io.rowshard.segment.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.segment.LogRecords;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The records that one server needs from consecutive groups of a segment, in log order:
 *
 * <pre>
 * -lastLsn:i64 recordBytes:u32 (length:u32 part)*     part: checksum:u32 {@link GroupPayload}
 * lastLsn:i64 part                                    for and from release 0.2.0
 * </pre>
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
  private static final int MAX_RECORD_BYTES = TARGET_BYTES + GroupPayload.MAX_RECORD_BYTES;

  /** Decodes the response to a request for {@code firstLsn} to {@code maxLsn}. Thread-safe. */
  public static ReplayPage decode(ByteBuf page, long firstLsn, long maxLsn) throws IOException {
    if (!page.isReadable(HEADER_BYTES)) {
      throw new IOException("replay page has only " + page.readableBytes() + " bytes");
    }
    long signedLsn = page.readLong();
    long lastLsn = Math.abs(signedLsn);
    if (lastLsn < firstLsn || lastLsn > maxLsn) {
      throw new IOException(
          "replay page has lastLsn=%d, expected %d to %d".formatted(lastLsn, firstLsn, maxLsn));
    }
    ByteBuf records = signedLsn < 0 ? decodeParts(page) : decodePart(page);
    if (records == null) {
      throw new IOException("replay page up to lsn=" + lastLsn + " is malformed");
    }
    try {
      return new ReplayPage(lastLsn, partitionByRange(records));
    } finally {
      records.release();
    }
  }

  /** Returns the records, which the caller releases, or null if {@code page} is malformed. */
  private static @Nullable ByteBuf decodeParts(ByteBuf page) {
    int recordBytes = page.readInt();
    if (recordBytes < 0 || recordBytes > MAX_RECORD_BYTES) {
      return null;
    }
    ByteBuf records = page.alloc().ioBuffer(recordBytes, recordBytes);
    while (page.isReadable(Integer.BYTES)) {
      int length = page.readInt();
      ByteBuf part =
          length >= Integer.BYTES && page.isReadable(length)
              ? decodePart(page.readSlice(length))
              : null;
      if (part == null) {
        break;
      }
      boolean fits = records.isWritable(part.readableBytes());
      if (fits) {
        records.writeBytes(part);
      }
      part.release();
      if (!fits) {
        break;
      }
    }
    if (records.isWritable()) {
      records.release();
      return null;
    }
    return records;
  }

  private static @Nullable ByteBuf decodePart(ByteBuf part) {
    int checksum = part.readInt();
    return new GroupPayload(part, checksum).decode(part.alloc()::ioBuffer, MAX_RECORD_BYTES);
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
