package io.rowshard.segment.format;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.jspecify.annotations.Nullable;

/**
 * A group as it is sent and stored: {@code recordBytes:u32 data}. The data is an LZ4 block if it is
 * shorter than {@code recordBytes}, and otherwise the records themselves. The owner encodes it once
 * for all replicas, and only a recovery decodes it.
 *
 * @param checksum the CRC32C of {@code bytes}
 */
public record GroupPayload(ByteBuf bytes, int checksum) {
  public static final int MAX_RECORD_BYTES = 48 << 20;
  static final int HEADER_BYTES = Integer.BYTES;
  public static final int MAX_BYTES = HEADER_BYTES + MAX_RECORD_BYTES;

  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  /** Encodes and releases {@code records}. Thread-safe. */
  public static GroupPayload encode(
      ByteBuf records, boolean compress, IntFunction<ByteBuf> allocator) {
    int recordBytes = records.readableBytes();
    int capacity = compress ? COMPRESSOR.maxCompressedLength(recordBytes) : recordBytes;
    ByteBuf bytes = allocator.apply(HEADER_BYTES + capacity).writeInt(recordBytes);
    int dataBytes = recordBytes;
    if (compress) {
      ByteBuffer target = bytes.nioBuffer(HEADER_BYTES, capacity);
      int start = target.position();
      COMPRESSOR.compress(records.nioBuffer(), target);
      dataBytes = target.position() - start;
    }
    if (dataBytes < recordBytes) {
      bytes.writerIndex(HEADER_BYTES + dataBytes);
    } else {
      bytes.writeBytes(records);
    }
    records.release();
    return new GroupPayload(bytes, computeChecksum(bytes));
  }

  public static int computeChecksum(ByteBuf bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.nioBuffer());
    return (int) checksum.getValue();
  }

  public int getRecordBytes() {
    return bytes.getInt(bytes.readerIndex());
  }

  /** Returns the records, which the caller releases, or null if the payload is invalid. */
  @Nullable ByteBuf decode(IntFunction<ByteBuf> allocator, int maxRecordBytes) {
    int dataBytes = bytes.readableBytes() - HEADER_BYTES;
    if (dataBytes < 0 || computeChecksum(bytes) != checksum) {
      return null;
    }
    int recordBytes = getRecordBytes();
    if (recordBytes < dataBytes || recordBytes > maxRecordBytes) {
      return null;
    }
    ByteBuf data = bytes.slice(bytes.readerIndex() + HEADER_BYTES, dataBytes);
    boolean compressed = dataBytes < recordBytes;
    ByteBuf records = compressed ? allocator.apply(recordBytes) : data.retain();
    if ((!compressed || decompress(data, records, recordBytes))
        && GroupFormat.holdsWholeRecords(records)) {
      return records;
    }
    records.release();
    return null;
  }

  private static boolean decompress(ByteBuf data, ByteBuf records, int recordBytes) {
    ByteBuffer target = records.writerIndex(recordBytes).nioBuffer();
    try {
      DECOMPRESSOR.decompress(data.nioBuffer(), target);
      return !target.hasRemaining();
    } catch (LZ4Exception e) {
      return false;
    }
  }
}
