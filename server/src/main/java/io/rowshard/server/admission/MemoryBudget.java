package io.rowshard.server.admission;

import io.rowshard.runtime.MemoryPool;

/**
 * The division of a server's memory.
 *
 * <p>Work whose size depends on data or concurrency reserves its bytes in a pool first, and a large
 * item is processed in bounded parts. A part that cannot be divided, such as one cell, may exceed
 * its pool, and then runs alone. The pools that can be on the heap, including those of the storage
 * engine, leave an eighth of it free for such parts and for the garbage collector.
 *
 * @param requests requests that wait for their turn, a load, log capacity or a newer map
 * @param responses reads and backup transfers in progress, and responses that are held or that
 *     clients have not read
 * @param log groups that are appended but not committed
 * @param sessions duplicate detection and retained outcomes
 * @param replay the log records of recovering ranges. A replay of the smallest records takes 2.5
 *     times their size in heap, with an object and a memtable index entry for each.
 * @param pending the records that ranges have acknowledged before their replay. They are future
 *     memtable content, so they also count against {@code memtableBytes}.
 * @param memtableBytes the limit on all memtables, as {@link #computeMemtableCharge} counts them
 */
public record MemoryBudget(
    MemoryPool requests,
    MemoryPool responses,
    MemoryPool log,
    MemoryPool sessions,
    MemoryPool replay,
    MemoryPool pending,
    long memtableBytes) {

  /** The ratio of {@code memtableBytes} to the limit on the memtables' keys and indexes. */
  static final int MEMTABLE_HEAP_WEIGHT = 5;

  /** Returns the size of the heap. The rest holds the memtables' values and the network buffers. */
  public static long computeHeapBytes(long memoryBytes) {
    // The copies of one mutation or cell of the maximum size do not shrink with the pools.
    return Math.max(192 << 20, memoryBytes * 2 / 3);
  }

  public static MemoryBudget divide(long memoryBytes) {
    return new MemoryBudget(
        /* requests= */ new MemoryPool(memoryBytes / 24),
        /* responses= */ new MemoryPool(memoryBytes / 16),
        /* log= */ new MemoryPool(memoryBytes / 32),
        /* sessions= */ new MemoryPool(computeSessionBytes(memoryBytes)),
        /* replay= */ new MemoryPool(memoryBytes / 32),
        /* pending= */ new MemoryPool(memoryBytes * 2 / 15),
        /* memtableBytes= */ memoryBytes / 5);
  }

  /** Returns the size of the session pool while ranges borrow none of it. */
  public static long computeSessionBytes(long memoryBytes) {
    return memoryBytes / 5;
  }

  /** Returns the size of the storage engine's cache, from which it derives its other pools. */
  public static long computeCacheBytes(long memoryBytes) {
    return memoryBytes / 12;
  }

  /** Returns the memory for the log segments that a server reads for recoveries. */
  public static long computeRecoveryCacheBytes(long memoryBytes) {
    return memoryBytes / 48;
  }

  /**
   * Returns how much of {@code memtableBytes} content of {@code totalBytes} takes, if {@code
   * heapBytes} of it are keys and indexes. One limit thus bounds both kinds of memory.
   */
  public static long computeMemtableCharge(long totalBytes, long heapBytes) {
    return Math.max(totalBytes, MEMTABLE_HEAP_WEIGHT * heapBytes);
  }
}
