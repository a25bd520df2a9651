package io.rowshard.segment.format;

import static io.rowshard.runtime.Disk.BLOCK_BYTES;

import io.rowshard.segment.format.ReplicaName.Kind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The last block of a run replica in a recycled file: {@code zeros fileId:u64 blockCount:u64
 * magic:u32 checksum:u32}. It holds the file's name, so the rename to that name needs no sync.
 * Every block of a run has another magic at that offset, so row values cannot imitate it.
 */
public final class RunDescriptor {
  /** "RSD" and the format version. */
  private static final int MAGIC = 0x52534401;

  private static final int CHECKSUM_OFFSET = BLOCK_BYTES - Integer.BYTES;
  private static final int MAGIC_OFFSET = CHECKSUM_OFFSET - Integer.BYTES;
  private static final int BLOCK_COUNT_OFFSET = MAGIC_OFFSET - Long.BYTES;
  private static final int FILE_ID_OFFSET = BLOCK_COUNT_OFFSET - Long.BYTES;

  private RunDescriptor() {}

  /**
   * Writes zeros and the descriptor of {@code run} from the position to the limit of the buffer.
   */
  public static void writeTail(ReplicaName run, ByteBuffer target) {
    ByteBuffer block = target.slice(target.limit() - BLOCK_BYTES, BLOCK_BYTES);
    AlignedBufferPool.fillZeros(target, target.limit());
    block.putLong(FILE_ID_OFFSET, run.fileId()).putLong(BLOCK_COUNT_OFFSET, run.tag());
    block.putInt(MAGIC_OFFSET, MAGIC).putInt(CHECKSUM_OFFSET, computeChecksum(block));
  }

  /**
   * Returns the run that the last block of a file names, or null if it is no valid descriptor.
   *
   * @throws IOException if the block is an intact descriptor of another version
   */
  public static @Nullable ReplicaName parse(ByteBuffer block) throws IOException {
    int magic = block.getInt(MAGIC_OFFSET);
    if (magic >>> Byte.SIZE != MAGIC >>> Byte.SIZE
        || block.getInt(CHECKSUM_OFFSET) != computeChecksum(block)) {
      return null;
    }
    if (magic != MAGIC) {
      throw new IOException(
          "run descriptor has format version %d, expected %d"
              .formatted(magic & 0xFF, MAGIC & 0xFF));
    }
    return new ReplicaName(
        block.getLong(FILE_ID_OFFSET), block.getLong(BLOCK_COUNT_OFFSET), Kind.RUN);
  }

  private static int computeChecksum(ByteBuffer block) {
    CRC32C checksum = new CRC32C();
    checksum.update(block.slice(FILE_ID_OFFSET, CHECKSUM_OFFSET - FILE_ID_OFFSET));
    return (int) checksum.getValue();
  }
}
