package io.rowshard.segment.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.jspecify.annotations.Nullable;

/**
 * {@code contentBytes:u32 data}. The data is an LZ4 block if it is shorter than {@code
 * contentBytes}, and otherwise the content itself. Thread-safe.
 */
final class CompressedBlock {
  static final int HEADER_BYTES = Integer.BYTES;

  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  private CompressedBlock() {}

  /** Encodes and releases {@code content}. */
  static ByteBuf encode(ByteBuf content, boolean compress, ByteBufAllocator allocator) {
    int contentBytes = content.readableBytes();
    int capacity = compress ? COMPRESSOR.maxCompressedLength(contentBytes) : contentBytes;
    ByteBuf block = allocator.ioBuffer(HEADER_BYTES + capacity).writeInt(contentBytes);
    int dataBytes = contentBytes;
    if (compress) {
      ByteBuffer target = block.nioBuffer(HEADER_BYTES, capacity);
      int start = target.position();
      COMPRESSOR.compress(content.nioBuffer(), target);
      dataBytes = target.position() - start;
    }
    if (dataBytes < contentBytes) {
      block.writerIndex(HEADER_BYTES + dataBytes);
    } else {
      block.writeBytes(content);
    }
    content.release();
    return block;
  }

  static int getContentBytes(ByteBuf block) {
    return block.getInt(block.readerIndex());
  }

  /** Returns the content in a new buffer of {@code allocate}, or null if the block is invalid. */
  static @Nullable ByteBuf decode(ByteBuf block, int maxBytes, IntFunction<ByteBuf> allocate) {
    int dataBytes = block.readableBytes() - HEADER_BYTES;
    if (dataBytes < 0) {
      return null;
    }
    int contentBytes = getContentBytes(block);
    if (contentBytes < dataBytes || contentBytes > maxBytes) {
      return null;
    }
    ByteBuf data = block.slice(block.readerIndex() + HEADER_BYTES, dataBytes);
    ByteBuf content = allocate.apply(contentBytes).clear();
    if (dataBytes == contentBytes) {
      return content.writeBytes(data);
    }
    if (decompress(data, content.writerIndex(contentBytes).nioBuffer())) {
      return content;
    }
    content.release();
    return null;
  }

  private static boolean decompress(ByteBuf data, ByteBuffer target) {
    try {
      DECOMPRESSOR.decompress(data.nioBuffer(), target);
      return !target.hasRemaining();
    } catch (LZ4Exception e) {
      return false;
    }
  }
}
