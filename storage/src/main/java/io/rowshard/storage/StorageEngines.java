package io.rowshard.storage;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBufAllocator;
import io.rowshard.protocol.FeatureGate;
import io.rowshard.runtime.EventLoop;
import io.rowshard.storage.run.Codec;
import java.io.File;
import java.io.IOException;

/** Creates the {@link StorageEngine}. */
public final class StorageEngines {
  private StorageEngines() {}

  /** See {@link Codec#loadNativeLibrary}. */
  public static void loadNativeLibraries(File fallbackDirectory) throws IOException {
    Codec.loadNativeLibrary(fallbackDirectory);
  }

  /** Creates an engine that is confined to {@code loop}. It needs no closing beyond its stores'. */
  public static StorageEngine create(
      StorageConfig config,
      EventLoop loop,
      StorageClock clock,
      FeatureGate features,
      ByteBufAllocator allocator,
      MeterRegistry registry) {
    return new LsmStorageEngine(config, loop, clock, features, allocator, registry);
  }
}
