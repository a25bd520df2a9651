package io.rowshard.storage;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBufAllocator;
import io.rowshard.runtime.EventLoop;

/** Creates the {@link StorageEngine}. */
public final class StorageEngines {
  private StorageEngines() {}

  /** Creates an engine that is confined to {@code loop}. It needs no closing beyond its stores'. */
  public static StorageEngine create(
      StorageConfig config,
      EventLoop loop,
      StorageClock clock,
      ByteBufAllocator allocator,
      MeterRegistry registry) {
    return new LsmStorageEngine(config, loop, clock, allocator, registry);
  }
}
