package io.rowshard.storage;

import io.netty.buffer.ByteBufAllocator;
import io.rowshard.runtime.EventLoop;
import io.rowshard.storage.memtable.ChunkPool;
import io.rowshard.storage.memtable.Memtable;

/**
 * What all stores of an engine share.
 *
 * @param workspace only for use on the event loop
 */
record EngineContext(
    StorageConfig config,
    EventLoop loop,
    StorageClock clock,
    ByteBufAllocator allocator,
    StorageMetrics metrics,
    ChunkPool chunks,
    Memtable.Workspace workspace,
    ReadLimiter reads,
    CursorSigner cursors) {}
