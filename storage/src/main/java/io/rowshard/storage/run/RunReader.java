package io.rowshard.storage.run;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.Slice;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads and decodes the sections of one run, through the cache. Confined to the event loop. */
final class RunReader {
  private interface Parser<T> {
    T parse(byte[] raw) throws IOException;
  }

  /** Decoding a smaller section costs less than handing it to another thread. */
  private static final int MAX_INLINE_DECODE_BYTES = 128 << 10;

  private final RunContext context;
  private final FileInfo file;
  private final RunSummary summary;
  private final long runId;

  /** The reads in progress, by offset, which concurrent callers share. */
  private final Map<Long, CompletableFuture<SectionIndex>> indexReads = new HashMap<>();

  private final Map<Long, CompletableFuture<byte[]>> blockReads = new HashMap<>();

  /** Stays in memory once read. It has one key for several megabytes of rows. */
  private @Nullable SectionIndex directory;

  RunReader(
      RunContext context,
      FileInfo file,
      RunSummary summary,
      long runId,
      @Nullable SectionIndex directory) {
    this.context = context;
    this.file = file;
    this.summary = summary;
    this.runId = runId;
    this.directory = directory;
  }

  RunContext getContext() {
    return context;
  }

  @Nullable SectionIndex peekDirectory() {
    return directory;
  }

  @Nullable SectionIndex peekPartition(SectionIndex directory, int index) {
    return context.cache().partitions.getIfPresent(getSectionId(directory, index));
  }

  CompletableFuture<SectionIndex> loadDirectory(Priority priority) {
    if (directory != null) {
      return completedFuture(directory);
    }
    long length = summary.checkpointOffset() - summary.directoryOffset();
    return readShared(
        indexReads,
        summary.directoryOffset(),
        length,
        priority,
        SectionIndex::parse,
        loaded -> directory = loaded);
  }

  CompletableFuture<SectionIndex> loadPartition(
      SectionIndex directory, int index, Priority priority) {
    return loadIndex(
        directory.getOffset(index), directory.getLength(index), priority, SectionIndex::parse);
  }

  CompletableFuture<ColumnIndex> loadColumnIndex(long offset, int length, Priority priority) {
    return loadIndex(offset, length, priority, ColumnIndex::parseFragments)
        .thenApply(ColumnIndex::new);
  }

  private CompletableFuture<SectionIndex> loadIndex(
      long offset, int length, Priority priority, Parser<SectionIndex> parser) {
    RunCache.SectionId id = new RunCache.SectionId(runId, offset);
    SectionIndex cached = context.cache().partitions.getIfPresent(id);
    if (cached != null) {
      return completedFuture(cached);
    }
    return readShared(
        indexReads,
        offset,
        length,
        priority,
        parser,
        loaded -> context.cache().partitions.put(id, loaded));
  }

  /** Reads the value of a block that has one entry. */
  CompletableFuture<Slice> loadOnlyValue(SectionIndex blocks, int index, Priority priority) {
    return loadBlock(blocks, index, priority)
        .thenCompose(
            bytes -> {
              EntryCursor only = new EntryCursor().wrap(bytes, 0, bytes.length);
              return only.next()
                  ? completedFuture(only.getValue())
                  : failedFuture(
                      describeCorruption(
                          blocks.getOffset(index), new IOException("block is empty")));
            });
  }

  CompletableFuture<byte[]> loadBlock(SectionIndex partition, int index, Priority priority) {
    RunCache cache = context.cache();
    RunCache.SectionId id = getSectionId(partition, index);
    byte[] cached = cache.blocks.getIfPresent(id);
    if (cached != null) {
      return completedFuture(cached);
    }
    return readShared(
        blockReads,
        id.offset(),
        partition.getLength(index),
        priority,
        block -> {
          EntryCursor.prepareBlock(block, block.length);
          return block;
        },
        block -> {
          if (priority == Priority.FOREGROUND && cache.isCacheable(block.length)) {
            cache.blocks.put(id, block);
          }
        });
  }

  CompletableFuture<byte[]> readCheckpoint(Priority priority) {
    long offset = summary.checkpointOffset();
    return readSection(offset, file.getLength() - offset, priority, checkpoint -> checkpoint);
  }

  private <T> CompletableFuture<T> readShared(
      Map<Long, CompletableFuture<T>> reads,
      long offset,
      long length,
      Priority priority,
      Parser<T> parser,
      Consumer<T> onLoaded) {
    CompletableFuture<T> existing = reads.get(offset);
    if (existing != null) {
      return existing;
    }
    CompletableFuture<T> read = new CompletableFuture<>();
    reads.put(offset, read);
    context
        .loop()
        .observe(
            readSection(offset, length, priority, parser),
            loaded -> {
              reads.remove(offset);
              onLoaded.accept(loaded);
              read.complete(loaded);
            },
            failure -> {
              reads.remove(offset);
              read.completeExceptionally(failure);
            });
    return read;
  }

  private <T> CompletableFuture<T> readSection(
      long offset, long length, Priority priority, Parser<T> parser) {
    ByteBuilder section = new ByteBuilder();
    return read(offset, length, priority, section)
        .thenCompose(
            unused -> {
              Callable<T> decode =
                  () -> {
                    try {
                      return parser.parse(Sections.decode(section.getArray(), (int) length));
                    } catch (IOException e) {
                      throw describeCorruption(offset, e);
                    }
                  };
              return Sections.peekRawLength(section.getArray()) <= MAX_INLINE_DECODE_BYTES
                  ? Futures.callNow(decode)
                  : context.loop().submit(EventLoop.Pool.READ, decode);
            });
  }

  /** Appends a part of the file to {@code target}. */
  CompletableFuture<Void> read(long offset, long length, Priority priority, ByteBuilder target) {
    if (offset < 0
        || length <= 0
        || length > Math.min(Integer.MAX_VALUE, file.getLength() - offset)) {
      return failedFuture(
          describeCorruption(offset, new IOException("length " + length + " is out of bounds")));
    }
    context.reads().increment();
    context.readBytes().increment((double) length);
    return context
        .files()
        .read(file, offset, (int) length, priority)
        .thenAccept(
            (ByteBuf bytes) -> {
              target.append(bytes, bytes.readerIndex(), (int) length);
              bytes.release();
            });
  }

  IOException describeCorruption(long offset, IOException cause) {
    return new IOException(
        "run %x is corrupt at offset %d: %s"
            .formatted(file.getFileId(), offset, cause.getMessage()),
        cause);
  }

  /** Evicts from the cache the partitions of a run that is no longer used. */
  void evictPartitions() {
    for (int index = 0; directory != null && index < directory.getCount(); index++) {
      context.cache().partitions.invalidate(getSectionId(directory, index));
    }
  }

  private RunCache.SectionId getSectionId(SectionIndex parent, int index) {
    return new RunCache.SectionId(runId, parent.getOffset(index));
  }
}
