package io.rowshard.storage;

import io.netty.buffer.ByteBufAllocator;
import io.rowshard.protocol.FeatureGate;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.runtime.SlicedExecutor;
import io.rowshard.storage.memtable.ChunkPool;
import io.rowshard.storage.memtable.Memtable;

/**
 * What all stores of an engine share.
 *
 * @param workspace only for use on the event loop
 * @param singlePageReads the memory for reads of large rows that fit in one response
 * @param multiPageReads the memory for reads of larger rows
 * @param suspendedReads the memory for the snapshots of such reads that have freed their buffers
 * @param flushedRows the memory for the large rows that flushes are writing
 * @param mergedRows likewise for merges and repairs, which are paced and must not delay a flush. It
 *     also covers the index partitions that splits sample.
 * @param pageCompletions completes the pages of large rows, which copies each into its response
 */
record EngineContext(
    StorageConfig config,
    EventLoop loop,
    StorageClock clock,
    FeatureGate features,
    ByteBufAllocator allocator,
    StorageMetrics metrics,
    ChunkPool chunks,
    Memtable.Workspace workspace,
    PositionAllocator positions,
    ReadLimiter reads,
    MemoryPool singlePageReads,
    MemoryPool multiPageReads,
    MemoryPool suspendedReads,
    MemoryPool flushedRows,
    MemoryPool mergedRows,
    SlicedExecutor pageCompletions) {}
