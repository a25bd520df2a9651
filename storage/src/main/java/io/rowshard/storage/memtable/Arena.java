package io.rowshard.storage.memtable;

import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * An append-only sequence of bytes in pooled chunks. A record may span chunks, so no space is
 * wasted and large records need no special case.
 */
final class Arena {
  private final ChunkPool pool;
  private final int chunkBytes;
  private final int chunkShift;
  private final List<ByteBuffer> chunks = new ArrayList<>();
  private long length;

  Arena(ChunkPool pool) {
    this.pool = pool;
    chunkBytes = pool.getChunkBytes();
    chunkShift = Integer.numberOfTrailingZeros(chunkBytes);
  }

  long getLength() {
    return length;
  }

  long getCapacity() {
    return (long) chunks.size() << chunkShift;
  }

  void append(Slice source) {
    for (int offset = source.getOffset(); offset < source.getEndOffset(); ) {
      if (length == getCapacity()) {
        chunks.add(pool.acquire());
      }
      int chunkOffset = (int) length & (chunkBytes - 1);
      int byteCount = Math.min(source.getEndOffset() - offset, chunkBytes - chunkOffset);
      chunks.get(chunks.size() - 1).put(chunkOffset, source.getArray(), offset, byteCount);
      offset += byteCount;
      length += byteCount;
    }
  }

  /** Appends the bytes at {@code address} to {@code target}, and returns their offset there. */
  int copy(long address, int totalBytes, ByteBuilder target) {
    int targetOffset = target.extend(totalBytes);
    for (int copiedBytes = 0; copiedBytes < totalBytes; ) {
      long position = address + copiedBytes;
      int chunkOffset = (int) position & (chunkBytes - 1);
      int byteCount = Math.min(totalBytes - copiedBytes, chunkBytes - chunkOffset);
      chunks
          .get((int) (position >>> chunkShift))
          .get(chunkOffset, target.getArray(), targetOffset + copiedBytes, byteCount);
      copiedBytes += byteCount;
    }
    return targetOffset;
  }

  void release() {
    pool.release(chunks);
    chunks.clear();
  }
}
