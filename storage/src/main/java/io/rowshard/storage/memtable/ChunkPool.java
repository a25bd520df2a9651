package io.rowshard.storage.memtable;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The off-heap memory of all memtables, in chunks of one size so that it cannot fragment. It grows
 * to the peak demand, which the server bounds. Thread-safe, because replay runs off the loop.
 */
public final class ChunkPool {
  private static final int CHUNKS_PER_SLAB = 32;

  private final int chunkBytes;
  private final boolean isDirect;
  private final ArrayDeque<ByteBuffer> freeChunks = new ArrayDeque<>();
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong heapBytes = new AtomicLong();

  /**
   * Creates an empty pool.
   *
   * @param chunkBytes a power of two
   * @param isDirect false puts the chunks on the heap, where a simulated node's memory belongs
   */
  public ChunkPool(int chunkBytes, boolean isDirect) {
    this.isDirect = isDirect;
    this.chunkBytes = chunkBytes;
  }

  /** Returns the memory of all memtables: their chunks, and their indexes on the heap. */
  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns the part of {@link #getUsedBytes} that the keys and indexes take. */
  public long getHeapBytes() {
    return heapBytes.get();
  }

  void addUsedBytes(long addedBytes, long addedHeapBytes) {
    usedBytes.addAndGet(addedBytes);
    heapBytes.addAndGet(addedHeapBytes);
  }

  int getChunkBytes() {
    return chunkBytes;
  }

  synchronized ByteBuffer acquire() {
    if (freeChunks.isEmpty()) {
      int slabBytes = chunkBytes * CHUNKS_PER_SLAB;
      ByteBuffer slab =
          isDirect ? ByteBuffer.allocateDirect(slabBytes) : ByteBuffer.allocate(slabBytes);
      for (int offset = 0; offset < slab.capacity(); offset += chunkBytes) {
        freeChunks.add(slab.slice(offset, chunkBytes));
      }
    }
    return freeChunks.removeLast();
  }

  synchronized void release(List<ByteBuffer> chunks) {
    freeChunks.addAll(chunks);
  }
}
