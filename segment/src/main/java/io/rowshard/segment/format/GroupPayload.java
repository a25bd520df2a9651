package io.rowshard.segment.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A group as it is sent and stored: a {@link CompressedBlock} of its records. The owner encodes it
 * once for all replicas, and only a recovery decodes it.
 *
 * @param checksum the CRC32C of {@code bytes}
 */
public record GroupPayload(ByteBuf bytes, int checksum) {
  public static final int MAX_RECORD_BYTES = 48 << 20;
  public static final int MAX_BYTES = CompressedBlock.HEADER_BYTES + MAX_RECORD_BYTES;

  /** Encodes and releases {@code records}. Thread-safe. */
  public static GroupPayload encode(ByteBuf records, boolean compress, ByteBufAllocator allocator) {
    ByteBuf bytes = CompressedBlock.encode(records, compress, allocator);
    return new GroupPayload(bytes, computeChecksum(bytes));
  }

  public static int computeChecksum(ByteBuf bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.nioBuffer());
    return (int) checksum.getValue();
  }

  public int getRecordBytes() {
    return CompressedBlock.getContentBytes(bytes);
  }

  /** Returns the records, which the caller releases, or null if the payload is invalid. */
  @Nullable ByteBuf decode(ByteBufAllocator allocator) {
    if (computeChecksum(bytes) != checksum) {
      return null;
    }
    ByteBuf records = CompressedBlock.decode(bytes, MAX_RECORD_BYTES, allocator::ioBuffer);
    if (records == null || GroupFormat.holdsWholeRecords(records)) {
      return records;
    }
    records.release();
    return null;
  }
}
