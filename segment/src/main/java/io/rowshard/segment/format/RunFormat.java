package io.rowshard.segment.format;

import static io.rowshard.runtime.Disk.BLOCK_BYTES;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The blocks of a run replica: {@code content:4088 magic:u32 checksum:u32}. The checksum also
 * depends on the file ID and the block's index, so any aligned read can be verified by itself and a
 * misdirected write is detected. The last block's content is padded with zeros.
 */
public final class RunFormat {
  static final int TRAILER_BYTES = 2 * Integer.BYTES;
  public static final int CONTENT_BYTES = BLOCK_BYTES - TRAILER_BYTES;

  /** The most content that one read may request. Its blocks fill the largest I/O buffer. */
  public static final int MAX_READ_BYTES =
      (AlignedBufferPool.MAX_BUFFER_BYTES / BLOCK_BYTES - 1) * CONTENT_BYTES;

  /** "RSR" and the format version. */
  private static final int MAGIC = 0x52535201;

  private static final int CHECKSUM_OFFSET = BLOCK_BYTES - Integer.BYTES;

  private final CRC32C checksum = new CRC32C();
  private final ByteBuffer identity = ByteBuffer.allocate(2 * Long.BYTES);

  /** Creates an instance for one file and one thread. */
  public RunFormat(long fileId) {
    identity.putLong(0, fileId);
  }

  public static long getBlockCount(long contentBytes) {
    return (contentBytes + CONTENT_BYTES - 1) / CONTENT_BYTES;
  }

  /** Fills in the trailer of every block from 0 to the limit of {@code blocks}. */
  public void writeTrailers(ByteBuffer blocks, long firstBlockIndex) {
    ByteBuffer view = blocks.duplicate();
    long blockIndex = firstBlockIndex;
    for (int offset = 0; offset < blocks.limit(); offset += BLOCK_BYTES) {
      blocks.putInt(offset + CONTENT_BYTES, MAGIC);
      blocks.putInt(offset + CHECKSUM_OFFSET, computeChecksum(view, offset, blockIndex++));
    }
  }

  /** Returns the index of the first invalid block from 0 to the limit of {@code blocks}, or -1. */
  public long findInvalidBlock(ByteBuffer blocks, long firstBlockIndex) {
    ByteBuffer view = blocks.duplicate();
    long blockIndex = firstBlockIndex;
    for (int offset = 0; offset < blocks.limit(); offset += BLOCK_BYTES, blockIndex++) {
      if (blocks.limit() - offset < BLOCK_BYTES
          || blocks.getInt(offset + CONTENT_BYTES) != MAGIC
          || blocks.getInt(offset + CHECKSUM_OFFSET) != computeChecksum(view, offset, blockIndex)) {
        return blockIndex;
      }
    }
    return -1;
  }

  private int computeChecksum(ByteBuffer view, int offset, long blockIndex) {
    checksum.reset();
    checksum.update(identity.putLong(Long.BYTES, blockIndex).array());
    checksum.update(view.limit(offset + CHECKSUM_OFFSET).position(offset));
    return (int) checksum.getValue();
  }
}
