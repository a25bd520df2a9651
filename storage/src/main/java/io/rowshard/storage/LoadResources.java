package io.rowshard.storage;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.runtime.SlicedExecutor;
import io.rowshard.storage.run.BatchLookup;
import io.rowshard.storage.run.BlockBufferPool;
import io.rowshard.storage.run.LookupQueue;

/** What the {@link RangeLoader}s of an engine share. Confined to the event loop. */
final class LoadResources {
  final MemoryPool sharedRounds;

  // These have no capacity, so they grant one reservation at a time.
  final MemoryPool exclusiveRounds;
  final MemoryPool filterWrites;

  final SlicedExecutor roundStarts;
  private final EventLoop loop;
  private final LookupQueue lookupQueue;
  private final BlockBufferPool buffers;
  private final int blockBytes;

  LoadResources(StorageConfig config, EventLoop loop, MeterRegistry registry) {
    this.loop = loop;
    long readBufferBytes = config.loadBytes() / 4;
    sharedRounds = new MemoryPool(loop, config.loadBytes() - readBufferBytes);
    exclusiveRounds = new MemoryPool(loop, 0);
    filterWrites = new MemoryPool(loop, 0);
    roundStarts = new SlicedExecutor(loop);
    lookupQueue = new LookupQueue(loop, readBufferBytes);
    blockBytes = config.blockBytes();
    // A block ends with the entry that fills it.
    buffers = new BlockBufferPool(config.getMergedBlockBytes() + blockBytes);
    Gauge.builder(
            "rowshard.storage.load.bytes",
            () -> sharedRounds.getUsedBytes() + exclusiveRounds.getUsedBytes())
        .description("Memory reserved for the cells that increments and appends read from runs")
        .register(registry);
  }

  /** Returns a context for the lookups of one range. */
  BatchLookup.Context createLookupContext() {
    return new BatchLookup.Context(loop, lookupQueue.createRangeQueue(), buffers, blockBytes);
  }
}
