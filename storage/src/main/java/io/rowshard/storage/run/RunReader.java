package io.rowshard.storage.run;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RunFooter;
import io.rowshard.protocol.proto.RunSample;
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

  private record ParsedFooter(RunFooter footer, KeyIntervals intervals) {
    static ParsedFooter parse(byte[] raw) throws IOException {
      RunFooter footer = RunFooter.parseFrom(raw);
      return new ParsedFooter(
          footer.toBuilder().clearIntervalBounds().build(),
          KeyIntervals.parse(footer.getIntervalBoundsList()));
    }
  }

  /** Decoding a smaller section costs less than handing it to another thread. */
  private static final int MAX_INLINE_DECODE_BYTES = 128 << 10;

  private final RunContext context;
  private volatile FileInfo file;
  private final RunSummary summary;
  private final long runId;

  /** The reads in progress, by offset, which concurrent callers share. */
  private final Map<Long, CompletableFuture<SectionIndex>> indexReads = new HashMap<>();

  private final Map<Long, CompletableFuture<byte[]>> blockReads = new HashMap<>();
  private final Map<Long, CompletableFuture<ParsedFooter>> footerReads = new HashMap<>();

  /** Stays in memory once read, without its intervals. */
  private @Nullable RunFooter footer;

  private IndexCache.Handle intervalsHandle = IndexCache.Handle.EVICTED;
  private IndexCache.Handle directoryHandle = IndexCache.Handle.EVICTED;

  RunReader(
      RunContext context,
      FileInfo file,
      RunSummary summary,
      long runId,
      @Nullable RunFooter footer) {
    this.context = context;
    this.file = file;
    this.summary = summary;
    this.runId = runId;
    this.footer = footer == null ? summary.derivedFooter() : footer;
  }

  void replaceFile(FileInfo replacement) {
    file = replacement;
  }

  RunContext getContext() {
    return context;
  }

  private long getFooterOffset() {
    return file.getLength() - summary.footerBytes();
  }

  @Nullable RunFooter peekFooter() {
    return footer;
  }

  CompletableFuture<RunFooter> loadFooter(Priority priority) {
    return footer != null
        ? completedFuture(footer)
        : readFooter(priority).thenApply(ParsedFooter::footer);
  }

  @Nullable KeyIntervals peekIntervals() {
    if (intervalsHandle.isEvicted()) {
      if (summary.derivedFooter() != null) {
        return KeyIntervals.ALL_KEYS;
      }
      intervalsHandle = context.cache().findHandle(runId, getFooterOffset());
    }
    return intervalsHandle.getIndex(KeyIntervals.class);
  }

  CompletableFuture<KeyIntervals> loadIntervals(Priority priority) {
    KeyIntervals cached = peekIntervals();
    return cached != null
        ? completedFuture(cached)
        : readFooter(priority).thenApply(ParsedFooter::intervals);
  }

  private CompletableFuture<ParsedFooter> readFooter(Priority priority) {
    return readShared(
        footerReads,
        getFooterOffset(),
        summary.footerBytes(),
        priority,
        ParsedFooter::parse,
        loaded -> {
          footer = loaded.footer;
          context.cache().putIndex(runId, getFooterOffset(), loaded.intervals);
        });
  }

  CompletableFuture<RunSample> loadSample(Priority priority) {
    return summary.derivedFooter() != null
        ? completedFuture(RunSample.getDefaultInstance())
        : loadFooter(priority)
            .thenCompose(loaded -> loadSample(loaded.getSampleOffset(), priority));
  }

  private CompletableFuture<RunSample> loadSample(long offset, Priority priority) {
    RunCache.Sample cached = context.cache().peekIndex(runId, offset, RunCache.Sample.class);
    if (cached != null) {
      return completedFuture(cached.rows());
    }
    return readSection(offset, getFooterOffset() - offset, priority, RunSample::parseFrom)
        .thenApply(
            sample -> {
              context.cache().putIndex(runId, offset, new RunCache.Sample(sample));
              return sample;
            });
  }

  @Nullable SectionIndex peekDirectory() {
    if (directoryHandle.isEvicted() && footer != null) {
      directoryHandle = context.cache().findHandle(runId, footer.getDirectoryOffset());
    }
    return directoryHandle.getIndex(SectionIndex.class);
  }

  @Nullable SectionIndex peekPartition(SectionIndex directory, int index) {
    return directory.peekSection(index, context.cache(), runId);
  }

  private @Nullable SectionIndex peekIndex(long offset) {
    return context.cache().peekIndex(runId, offset, SectionIndex.class);
  }

  CompletableFuture<SectionIndex> loadDirectory(Priority priority) {
    return loadFooter(priority)
        .thenCompose(
            loaded ->
                loadIndex(
                    loaded.getDirectoryOffset(),
                    loaded.getCheckpointOffset() - loaded.getDirectoryOffset(),
                    priority,
                    SectionIndex::parse));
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

  /** A background read leaves the cache as it is, because a merge uses each index once. */
  private CompletableFuture<SectionIndex> loadIndex(
      long offset, long length, Priority priority, Parser<SectionIndex> parser) {
    SectionIndex cached = peekIndex(offset);
    if (cached != null) {
      return completedFuture(cached);
    }
    if (priority != Priority.FOREGROUND) {
      return readSection(offset, length, priority, parser);
    }
    return readShared(
        indexReads,
        offset,
        length,
        priority,
        parser,
        loaded -> context.cache().putIndex(runId, offset, loaded));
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

  /** Returns a block if a get or scan has cached it. Thread-safe. */
  byte @Nullable [] peekBlock(SectionIndex partition, int index) {
    RunCache.SectionId id = getSectionId(partition, index);
    byte[] scanned = context.cache().scans.peekBlock(id);
    return scanned != null ? scanned : context.cache().blocks.getIfPresent(id);
  }

  /** Decodes a block of a longer read into {@code target}. Thread-safe. */
  void decodeBlock(
      SectionIndex partition, int index, Slice section, Priority priority, ByteBuilder target)
      throws IOException {
    try {
      Sections.decodeBlock(section.getArray(), section.getOffset(), section.getLength(), target);
    } catch (IOException e) {
      throw describeCorruption(partition.getOffset(index), e);
    }
    if (priority == Priority.FOREGROUND) {
      context
          .cache()
          .scans
          .offerBlock(getSectionId(partition, index), target.slice(0, new Slice()));
    }
  }

  CompletableFuture<byte[]> readCheckpoint(Priority priority) {
    return loadFooter(priority)
        .thenCompose(
            loaded ->
                readSection(
                    loaded.getCheckpointOffset(),
                    loaded.getSampleOffset() - loaded.getCheckpointOffset(),
                    priority,
                    checkpoint -> checkpoint));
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
                      return parser.parse(Sections.decode(section.getArray(), 0, (int) length));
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
    return context.read(file, offset, (int) length, priority, target);
  }

  IOException describeCorruption(long offset, IOException cause) {
    return new IOException(
        "run %x is corrupt at offset %d: %s"
            .formatted(file.getFileId(), offset, cause.getMessage()),
        cause);
  }

  /** Evicts from the cache the indexes of a run that is no longer used. */
  void evictIndexes() {
    SectionIndex directory = peekDirectory();
    for (int index = 0; directory != null && index < directory.getCount(); index++) {
      context.cache().evictIndex(runId, directory.getOffset(index));
    }
    if (footer != null) {
      context.cache().evictIndex(runId, footer.getDirectoryOffset());
      context.cache().evictIndex(runId, footer.getSampleOffset());
      context.cache().evictIndex(runId, getFooterOffset());
    }
  }

  private RunCache.SectionId getSectionId(SectionIndex parent, int index) {
    return new RunCache.SectionId(runId, parent.getOffset(index));
  }
}
