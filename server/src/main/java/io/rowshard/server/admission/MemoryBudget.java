package io.rowshard.server.admission;

/**
 * The division of a server's memory.
 *
 * @param requests requests that wait for their turn, a load, log capacity or a newer map
 * @param responses reads in progress, and responses that are held or that clients have not read
 * @param log groups that are appended but not committed
 * @param sessions duplicate detection and retained outcomes
 * @param replay the log records of recovering ranges
 * @param pending the records that ranges have acknowledged before their replay. They are future
 *     memtable content, so they also count against {@code memtableBytes}.
 * @param memtableBytes the limit on all memtables, whose size the storage engine counts
 */
public record MemoryBudget(
    MemoryPool requests,
    MemoryPool responses,
    MemoryPool log,
    MemoryPool sessions,
    MemoryPool replay,
    MemoryPool pending,
    long memtableBytes) {

  public static MemoryBudget divide(long memoryBytes) {
    return new MemoryBudget(
        /* requests= */ new MemoryPool(memoryBytes / 24),
        /* responses= */ new MemoryPool(memoryBytes / 16),
        /* log= */ new MemoryPool(memoryBytes / 32),
        /* sessions= */ new MemoryPool(memoryBytes / 5),
        /* replay= */ new MemoryPool(memoryBytes / 8),
        /* pending= */ new MemoryPool(memoryBytes / 5),
        /* memtableBytes= */ memoryBytes * 3 / 10);
  }

  /** Returns the size of the storage engine's cache, from which it derives its bound on loads. */
  public static long computeCacheBytes(long memoryBytes) {
    return memoryBytes / 10;
  }
}
