package io.rowshard.segment;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The frame of a group in a log replica: a header, the records, and zeros up to a block boundary,
 * so that no later write touches a synced block.
 *
 * <pre>
 * magic:u32 fileId:u64 salt:u64 lsn:u64 length:u32 recordsChecksum:u32 headerChecksum:u32
 * </pre>
 *
 * <p>A recycled file still holds frames of earlier segments, which have another file ID, and row
 * values, which cannot imitate a header because clients do not know the salt.
 */
final class GroupFormat {
  static final int HEADER_BYTES = 40;
  static final int MAX_GROUP_BYTES = 48 << 20;

  /** "RSL" and the format version. */
  private static final int MAGIC = 0x52534C01;

  private static final int CHECKED_BYTES = HEADER_BYTES - Integer.BYTES;

  record Header(long lsn, int length, int recordsChecksum) {}

  private GroupFormat() {}

  static int getFrameBytes(int recordBytes) {
    return AlignedBufferPool.alignUp(HEADER_BYTES + recordBytes);
  }

  static int computeChecksum(ByteBuf records) {
    CRC32C checksum = new CRC32C();
    for (ByteBuffer part : records.nioBuffers()) {
      checksum.update(part);
    }
    return (int) checksum.getValue();
  }

  static void writeHeader(ByteBuffer target, ReplicaName name, Header header) {
    int start = target.position();
    target.putInt(MAGIC).putLong(name.fileId()).putLong(name.tag());
    target.putLong(header.lsn).putInt(header.length).putInt(header.recordsChecksum);
    target.putInt(computeHeaderChecksum(target, start));
  }

  /** Consumes a header, or returns null if the next bytes are not one of this replica. */
  static @Nullable Header readHeader(ByteBuffer source, ReplicaName name) {
    int start = source.position();
    if (source.remaining() < HEADER_BYTES
        || source.getInt() != MAGIC
        || source.getLong() != name.fileId()
        || source.getLong() != name.tag()) {
      return null;
    }
    Header header = new Header(source.getLong(), source.getInt(), source.getInt());
    boolean valid =
        source.getInt() == computeHeaderChecksum(source, start)
            && header.lsn > 0
            && header.length >= 0
            && header.length <= MAX_GROUP_BYTES;
    return valid ? header : null;
  }

  /** Returns whether the readable bytes are a sequence of whole {@link LogRecords}. */
  static boolean holdsWholeRecords(ByteBuf records) {
    int offset = records.readerIndex();
    while (records.writerIndex() - offset >= LogRecords.HEADER_BYTES) {
      int length = LogRecords.getLength(records, offset);
      if (length < LogRecords.HEADER_BYTES || length > records.writerIndex() - offset) {
        return false;
      }
      offset += length;
    }
    return offset == records.writerIndex();
  }

  private static int computeHeaderChecksum(ByteBuffer buffer, int start) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(start, CHECKED_BYTES));
    return (int) checksum.getValue();
  }
}
