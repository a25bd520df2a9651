package io.rowshard.storage.run;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.Version;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Encodes entries, given in key order, as the chunks of a run file. Its memory is one chunk, one
 * partition and the directory. It does no I/O, and is used by one thread at a time.
 */
public final class RunBuilder {
  /**
   * The sizes at which the builder ends each unit.
   *
   * @param blockBytes of a data block, before compression
   * @param partitionBytes of a partition's index entries and Bloom filter
   * @param chunkBytes of one append to the file
   */
  public record Layout(int blockBytes, int partitionBytes, int chunkBytes) {}

  private static final int FILTER_BYTES_PER_KEY = 2;

  /**
   * Partitions grow in proportion to longer keys, because the directory has a key for each
   * partition and stays in memory.
   */
  private static final int LONG_KEY_BYTES = 128;

  /** An entry the size of this many blocks is marked as large, and is read only when needed. */
  private static final int BLOCKS_PER_LARGE_ENTRY = 16;

  private final RunContext context;
  private final ByteBufAllocator allocator;
  private final Layout layout;
  private final long runId;
  private final ByteBuilder block = new ByteBuilder();
  private final ByteBuilder partitionEntries = new ByteBuilder();
  private final ByteBuilder directoryEntries = new ByteBuilder();
  private final ByteBuilder section = new ByteBuilder();
  private final LongArrayList keyHashes = new LongArrayList();

  private final Slice lastKey = new Slice();

  private byte[] firstKey = Bytes.EMPTY;
  private @Nullable ByteBuf chunk;
  private long fileBytes;
  private long entryCount;
  private long rawBytes;
  private long newestRowMillis = RunSummary.NO_TIMESTAMP;
  private long newestIdempotencyKeyMillis = RunSummary.NO_TIMESTAMP;
  private long directoryOffset;
  private long checkpointOffset;

  public RunBuilder(RunContext context, ByteBufAllocator allocator, Layout layout) {
    this.context = context;
    this.allocator = allocator;
    this.layout = layout;
    runId = context.cache().allocateRunId();
  }

  public void add(Slice key, Slice version) throws IOException {
    if (entryCount++ == 0) {
      firstKey = key.toByteArray();
    }
    if (version.getLength() >= layout.blockBytes) {
      endBlock(false); // A read of a small row never has to decompress a large one.
    }
    int keyOffset = block.getLength() + EntryCursor.HEADER_BYTES;
    EntryCursor.append(block, key, version);
    lastKey.wrap(block.getArray(), keyOffset, key.getLength());
    keyHashes.add(key.computeHash());
    long timestampMillis = Version.getTimestampMillis(version);
    if (EntryKey.Namespace.of(key) == EntryKey.Namespace.ROW) {
      newestRowMillis = Math.max(newestRowMillis, timestampMillis);
    } else {
      newestIdempotencyKeyMillis = Math.max(newestIdempotencyKeyMillis, timestampMillis);
    }
    if (block.getLength() >= layout.blockBytes) {
      endBlock(version.getLength() / layout.blockBytes >= BLOCKS_PER_LARGE_ENTRY);
      if (partitionEntries.getLength() + FILTER_BYTES_PER_KEY * keyHashes.size()
          >= (long) layout.partitionBytes * Math.max(1, key.getLength() / LONG_KEY_BYTES)) {
        endPartition();
      }
    }
  }

  /** Caches an added entry, so that the finished run finds it without a read. */
  public void cacheEntry(EntryKey key, Slice version) {
    if (context.cache().isCacheable(version.getLength())) {
      context.cache().entries.put(new RunCache.EntryId(runId, key), version.toByteArray());
    }
  }

  private void endBlock(boolean isLarge) {
    if (block.getLength() > 0) {
      lastKey.wrap(Slice.of(lastKey.toByteArray())); // Lets go of a large block's array.
      long offset = fileBytes;
      int length = writeSection(block.slice(0, new Slice()));
      SectionIndex.appendEntry(partitionEntries, lastKey, offset, length, isLarge);
      rawBytes += block.getLength();
      block.clear();
    }
  }

  private void endPartition() throws IOException {
    if (!keyHashes.isEmpty()) {
      byte[] partition = SectionIndex.encode(BloomFilter.build(keyHashes), partitionEntries);
      long offset = fileBytes;
      int length = writeSection(Slice.of(partition));
      SectionIndex.appendEntry(directoryEntries, lastKey, offset, length, false);
      context
          .cache()
          .partitions
          .put(new RunCache.SectionId(runId, offset), SectionIndex.parse(partition));
      partitionEntries.clear();
      keyHashes.clear();
    }
  }

  private int writeSection(Slice raw) {
    Sections.encode(raw, section);
    if (chunk == null) {
      chunk = allocator.ioBuffer(layout.chunkBytes);
    }
    chunk.writeBytes(section.getArray(), 0, section.getLength());
    int length = section.getLength();
    section.clear();
    fileBytes += length;
    return length;
  }

  /** Returns whether to call {@link #takeChunk}, because another block might not fit. */
  public boolean isChunkFull() {
    return chunk != null && chunk.readableBytes() + 2L * layout.blockBytes >= layout.chunkBytes;
  }

  /** Returns the bytes encoded since the last call. The caller releases them. */
  public ByteBuf takeChunk() {
    ByteBuf taken = chunk == null ? Unpooled.EMPTY_BUFFER : chunk;
    chunk = null;
    return taken;
  }

  /** Encodes the rest of the file, which the next {@link #takeChunk} returns. */
  public void finish(byte[] checkpoint) throws IOException {
    endBlock(false);
    endPartition();
    directoryOffset = fileBytes;
    checkpointOffset =
        directoryOffset + writeSection(Slice.of(SectionIndex.encode(firstKey, directoryEntries)));
    writeSection(Slice.of(checkpoint));
  }

  /** Opens the finished run, whose entries had been filtered by {@code cutoffs}. */
  public Run open(FileInfo file, long rangeId, Cutoffs cutoffs) throws IOException {
    RunSummary summary =
        new RunSummary(
            rangeId,
            entryCount,
            rawBytes,
            directoryOffset,
            checkpointOffset,
            newestRowMillis,
            newestIdempotencyKeyMillis,
            cutoffs.nowMillis(),
            cutoffs.rowMillis());
    return new Run(
        context,
        RunInfo.newBuilder().setFile(file).setSummary(summary.encode()).build(),
        runId,
        SectionIndex.parse(SectionIndex.encode(firstKey, directoryEntries)));
  }
}
