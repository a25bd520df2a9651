package io.rowshard.segment.format;

import io.netty.buffer.ByteBuf;
import io.rowshard.segment.LogRecords;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The frame of a group in a log replica: a header, a {@link GroupPayload}, and zeros up to a block
 * boundary, so that no later write touches a synced block.
 *
 * <pre>
 * magic:u32 fileId:u64 salt:u64 lsn:u64 length:u32 payloadChecksum:u32 headerChecksum:u32
 * </pre>
 *
 * <p>A recycled file still holds frames of earlier segments, which have another file ID, and row
 * values, which cannot imitate a header because clients do not know the salt.
 */
public final class GroupFormat {
  static final int HEADER_BYTES = 40;

  /** "RSL" and the format version. */
  private static final int MAGIC = 0x52534C02;

  private static final int CHECKED_BYTES = HEADER_BYTES - Integer.BYTES;

  public record Header(long lsn, int length, int payloadChecksum) {}

  private GroupFormat() {}

  public static int getFrameBytes(int payloadBytes) {
    return AlignedBufferPool.alignUp(HEADER_BYTES + payloadBytes);
  }

  public static void writeHeader(ByteBuffer target, ReplicaName name, Header header) {
    int start = target.position();
    target.putInt(MAGIC).putLong(name.fileId()).putLong(name.tag());
    target.putLong(header.lsn).putInt(header.length).putInt(header.payloadChecksum);
    target.putInt(computeHeaderChecksum(target, start));
  }

  /**
   * Consumes a header, or returns null if the next bytes are not one of this replica.
   *
   * @throws IOException if it is an intact header of another format version
   */
  public static @Nullable Header readHeader(ByteBuffer source, ReplicaName name)
      throws IOException {
    if (source.remaining() < HEADER_BYTES) {
      return null;
    }
    int checksum = computeHeaderChecksum(source, source.position());
    int magic = source.getInt();
    if (source.getLong() != name.fileId() || source.getLong() != name.tag()) {
      return null;
    }
    Header header = new Header(source.getLong(), source.getInt(), source.getInt());
    if (source.getInt() != checksum) {
      return null;
    }
    if (magic != MAGIC) {
      throw new IOException(
          "%s has format version %d, expected %d".formatted(name, magic & 0xFF, MAGIC & 0xFF));
    }
    boolean valid = header.lsn > 0 && header.length >= 0 && header.length <= GroupPayload.MAX_BYTES;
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
