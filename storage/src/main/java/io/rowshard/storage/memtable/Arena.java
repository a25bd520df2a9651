package io.rowshard.storage.memtable;

import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Slice;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * An append-only sequence of bytes in pooled chunks. A record may span chunks, so no space is
 * wasted and large records need no special case. One thread appends, and others may meanwhile read
 * the bytes that it had appended when it passed them the address.
 */
final class Arena {
  private final ChunkPool pool;
  private final int chunkBytes;
  private final int chunkShift;
  private volatile ByteBuffer[] chunks = {};
  private int chunkCount;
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
    return (long) chunkCount << chunkShift;
  }

  void append(Slice source) {
    for (int offset = source.getOffset(); offset < source.getEndOffset(); ) {
      if (length == getCapacity()) {
        if (chunkCount == chunks.length) {
          chunks = Arrays.copyOf(chunks, 2 * chunkCount + 1);
        }
        chunks[chunkCount++] = pool.acquire();
      }
      int chunkOffset = (int) length & (chunkBytes - 1);
      int byteCount = Math.min(source.getEndOffset() - offset, chunkBytes - chunkOffset);
      chunks[chunkCount - 1].put(chunkOffset, source.getArray(), offset, byteCount);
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
      chunks[(int) (position >>> chunkShift)].get(
          chunkOffset, target.getArray(), targetOffset + copiedBytes, byteCount);
      copiedBytes += byteCount;
    }
    return targetOffset;
  }

  void release() {
    pool.release(Arrays.asList(chunks).subList(0, chunkCount));
    chunks = new ByteBuffer[0];
    chunkCount = 0;
  }
}
