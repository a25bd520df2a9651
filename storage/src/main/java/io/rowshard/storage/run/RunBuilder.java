package io.rowshard.storage.run;

import static java.util.Objects.requireNonNull;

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
import io.rowshard.storage.run.SectionIndex.Kind;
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
   * @param largeEntryBytes of an entry that is stored as fragments
   */
  public record Layout(int blockBytes, int partitionBytes, int chunkBytes, int largeEntryBytes) {}

  private static final int FILTER_BYTES_PER_KEY = 2;

  private static final int LONG_KEY_BYTES = 128;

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
  private ColumnIndex.@Nullable Builder largeEntry;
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

  /** Grows a section in proportion to a long key, because an index in memory has a key for each. */
  static long scaleForKey(int sectionBytes, Slice key) {
    return (long) sectionBytes * Math.max(1, key.getLength() / LONG_KEY_BYTES);
  }

  public void add(Slice key, Slice version) throws IOException {
    if (version.getLength() >= layout.largeEntryBytes) {
      addFragment(version);
      endLargeEntry(key);
      return;
    }
    if (version.getLength() >= layout.blockBytes) {
      endBlock(); // A read of a small row never has to decompress a large one.
    }
    int keyOffset = block.getLength() + EntryCursor.HEADER_BYTES;
    EntryCursor.append(block, key, version);
    lastKey.wrap(block.getArray(), keyOffset, key.getLength());
    countEntry(key, Version.getTimestampMillis(version));
    if (block.getLength() >= layout.blockBytes) {
      endBlock();
      endPartitionIfFull();
    }
  }

  /** Adds the next cells of a large entry. The first fragment supplies the entry's header. */
  public void addFragment(Slice fragment) {
    if (largeEntry == null) {
      endBlock();
      largeEntry = new ColumnIndex.Builder(this, layout, fragment);
    }
    largeEntry.addCells(fragment);
  }

  public boolean hasOpenLargeEntry() {
    return largeEntry != null;
  }

  /** Makes the fragments added since the previous entry the value of {@code key}. */
  public void endLargeEntry(Slice key) throws IOException {
    ColumnIndex.Builder entry = requireNonNull(largeEntry);
    largeEntry = null;
    lastKey.wrap(Slice.of(key.toByteArray()));
    writeIndex(entry.encodeIndex(), Kind.COLUMN_INDEX, partitionEntries);
    countEntry(key, entry.getTimestampMillis());
    endPartitionIfFull();
  }

  private void countEntry(Slice key, long timestampMillis) {
    if (entryCount++ == 0) {
      firstKey = key.toByteArray();
    }
    keyHashes.add(key.computeHash());
    if (EntryKey.Namespace.of(key) == EntryKey.Namespace.ROW) {
      newestRowMillis = Math.max(newestRowMillis, timestampMillis);
    } else {
      newestIdempotencyKeyMillis = Math.max(newestIdempotencyKeyMillis, timestampMillis);
    }
  }

  /** Caches an added entry unless it is large, so that the finished run finds it without a read. */
  public void cacheEntry(EntryKey key, Slice version) {
    if (version.getLength() < layout.largeEntryBytes) {
      context.cache().putEntry(new RunCache.EntryId(runId, key, RunCache.WHOLE_VERSION), version);
    }
  }

  private void endBlock() {
    if (block.getLength() > 0) {
      lastKey.wrap(Slice.of(lastKey.toByteArray())); // The block's array is about to be reused.
      writeBlock(block, lastKey, Kind.REGULAR, partitionEntries);
    }
  }

  /** Writes and clears {@code entries}, and lists the block in {@code indexEntries}. */
  void writeBlock(ByteBuilder entries, Slice indexKey, Kind kind, ByteBuilder indexEntries) {
    writeListedSection(entries.slice(0, new Slice()), indexKey, kind, indexEntries);
    rawBytes += entries.getLength();
    entries.clear();
  }

  private void writeListedSection(Slice raw, Slice indexKey, Kind kind, ByteBuilder indexEntries) {
    long offset = fileBytes;
    SectionIndex.appendEntry(indexEntries, indexKey, offset, writeSection(raw), kind);
  }

  /** Writes and caches an index that ends at the last key. */
  private void writeIndex(byte[] index, Kind kind, ByteBuilder parentEntries) throws IOException {
    context
        .cache()
        .partitions
        .put(new RunCache.SectionId(runId, fileBytes), SectionIndex.parse(index));
    writeListedSection(Slice.of(index), lastKey, kind, parentEntries);
  }

  private void endPartitionIfFull() throws IOException {
    if (partitionEntries.getLength() + FILTER_BYTES_PER_KEY * keyHashes.size()
        >= scaleForKey(layout.partitionBytes, lastKey)) {
      endPartition();
    }
  }

  private void endPartition() throws IOException {
    if (!keyHashes.isEmpty()) {
      byte[] partition = SectionIndex.encode(BloomFilter.build(keyHashes), partitionEntries);
      writeIndex(partition, Kind.REGULAR, directoryEntries);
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
    endBlock();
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
        RunInfo.newBuilder()
            .setFile(file)
            .setSummary(summary.encode())
            .setNewestTimestampMillis(Math.max(newestRowMillis, newestIdempotencyKeyMillis))
            .build(),
        runId,
        SectionIndex.parse(SectionIndex.encode(firstKey, directoryEntries)));
  }
}
