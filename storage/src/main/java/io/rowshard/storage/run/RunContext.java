package io.rowshard.storage.run;

import io.micrometer.core.instrument.Counter;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.runtime.EventLoop;
import io.rowshard.runtime.MemoryPool;
import io.rowshard.segment.RunFiles;
import io.rowshard.storage.entry.ByteBuilder;
import java.util.concurrent.CompletableFuture;

/**
 * What a run needs in order to be read.
 *
 * @param reads counts reads of run files
 * @param readBytes counts their bytes
 * @param copiedBlocks counts the blocks that merges wrote without compressing them again
 * @param fragmentFetchBytes the size of one read of a large entry's fragments
 * @param unindexedReads bounds the server's reads of large entries of format version 1
 */
public record RunContext(
    EventLoop loop,
    RunFiles files,
    RunCache cache,
    Counter reads,
    Counter readBytes,
    Counter copiedBlocks,
    int fragmentFetchBytes,
    MemoryPool unindexedReads) {
  /** Appends a part of {@code file} to {@code target}. */
  CompletableFuture<Void> read(
      FileInfo file, long offset, int length, RunFiles.Priority priority, ByteBuilder target) {
    reads.increment();
    readBytes.increment(length);
    return files
        .read(file, offset, length, priority)
        .thenAccept(
            bytes -> {
              target.append(bytes, bytes.readerIndex(), length);
              bytes.release();
            });
  }
}
