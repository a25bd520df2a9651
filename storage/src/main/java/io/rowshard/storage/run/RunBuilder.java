package io.rowshard.storage.run;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.FeatureGate;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.RunFooter;
import io.rowshard.protocol.proto.RunInfo;
import io.rowshard.protocol.proto.RunSample;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.Cutoffs;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntryKey.Namespace;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.StoredBlock;
import io.rowshard.storage.run.SectionIndex.Kind;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Encodes entries, given in key order, as the chunks of a run file. Its memory is one chunk, one
 * partition and the directory. It does no I/O, and is used by one thread at a time.
 */
public final class RunBuilder {
  /**
   * The codec, and the sizes at which the builder ends each unit.
   *
   * @param blockBytes of a data block, before compression
   * @param smallBlockBytes of a fragment of a large entry, and of a block of many entries
   * @param partitionBytes of a partition's index entries and Bloom filter
   * @param chunkBytes of one append to the file
   * @param largeEntryBytes of an entry that is stored as fragments
   * @param minGapRatio of a gap that ends a key interval, to the median gap between keys
   * @param cachedIndexBytes of the partitions and column indexes that are put in the cache
   */
  public record Layout(
      Codec codec,
      int blockBytes,
      int smallBlockBytes,
      int partitionBytes,
      int chunkBytes,
      int largeEntryBytes,
      int minGapRatio,
      long cachedIndexBytes) {}

  /** Bounds the work of finding one small entry, such as a counter. */
  private static final int MANY_ENTRIES = 256;

  private static final int FILTER_BYTES_PER_KEY = 2;

  private static final int LONG_KEY_BYTES = 128;

  private final RunContext context;
  private final ByteBufAllocator allocator;
  private final Layout layout;
  private final long runId;
  private final FooterBuilder footerBuilder;
  private final ByteBuilder block = new ByteBuilder();
  private final ByteBuilder partitionEntries = new ByteBuilder();
  private final ByteBuilder directoryEntries = new ByteBuilder();
  private final ByteBuilder section = new ByteBuilder();

  // Of the input block that the current block is expected to repeat; otherwise empty.
  private final ByteBuilder expectedEntries = new ByteBuilder();
  private final ByteBuilder expectedSection = new ByteBuilder();

  private final LongArrayList keyHashes = new LongArrayList();

  private final Slice lastKey = new Slice();

  private byte[] firstKey = Bytes.EMPTY;
  private @Nullable ByteBuf chunk;
  private ColumnIndex.@Nullable Builder largeEntry;
  private long fileBytes;
  private long indexBytes;
  private int blockEntryCount;
  private boolean wasExpectedBlockChanged;
  private Namespace namespace = Namespace.ROW;
  private long rowsEndOffset;
  private OptionalLong hashedKeysOffset = OptionalLong.empty();
  private RunFooter footer = RunFooter.getDefaultInstance();
  private int footerBytes;
  private long eventLagMillis;

  /** {@code hasRowSample} is for a range with a run that lacks {@link Run#hasGarbageSample}. */
  public RunBuilder(
      RunContext context, ByteBufAllocator allocator, Layout layout, boolean hasRowSample) {
    this.context = context;
    this.allocator = allocator;
    this.layout = layout;
    runId = context.cache().allocateRunId();
    footerBuilder = new FooterBuilder(layout.minGapRatio, hasRowSample);
  }

  /** Grows a section in proportion to a long key, because an index in memory has a key for each. */
  static long scaleForKey(int sectionBytes, Slice key) {
    return (long) sectionBytes * Math.max(1, key.getLength() / LONG_KEY_BYTES);
  }

  public void add(Slice key, Slice version) throws IOException {
    if (version.getLength() >= layout.largeEntryBytes) {
      addFragment(key, version);
      endLargeEntry(key);
      return;
    }
    startEntry(key, version);
    if (version.getLength() >= layout.blockBytes) {
      endBlock(); // A read of a small row never has to decompress a large one.
    }
    int keyOffset = block.getLength() + EntryCursor.HEADER_BYTES;
    EntryCursor.append(block, key, version);
    lastKey.wrap(block.getArray(), keyOffset, key.getLength());
    footerBuilder.addCells(version);
    footerBuilder.endEntry();
    int limitBytes = ++blockEntryCount < MANY_ENTRIES ? layout.blockBytes : layout.smallBlockBytes;
    if (block.getLength() >= limitBytes || block.getLength() == expectedEntries.getLength()) {
      endBlock();
      endPartitionIfFull();
    }
  }

  /**
   * Announces that the next entries come from {@code input}. If they arrive unchanged, its stored
   * bytes are written, which saves their compression. After a block that did change, a short block
   * is not ended for this, so a merge that drops many entries still writes full blocks.
   */
  public void expectBlock(@Nullable StoredBlock input) throws IOException {
    if (input == null
        || input.entries().getLength() < layout.smallBlockBytes
        || ((wasExpectedBlockChanged || expectedEntries.getLength() > 0)
            && block.getLength() > 0
            && block.getLength() < input.entries().getLength() / 2)) {
      return;
    }
    endBlock();
    endPartitionIfFull();
    expectedEntries.clear().append(input.entries());
    expectedSection.clear().append(input.section());
  }

  /** Adds the next cells of the large entry of {@code key}. The first fragment has its header. */
  public void addFragment(Slice key, Slice fragment) throws IOException {
    if (largeEntry == null) {
      startEntry(key, fragment);
      endBlock();
      largeEntry = new ColumnIndex.Builder(this, layout, fragment);
    }
    footerBuilder.addCells(fragment);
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
    footerBuilder.endEntry();
    endPartitionIfFull();
  }

  /** No block or partition has both rows and idempotency keys. */
  private void enterNamespace(Namespace next) throws IOException {
    if (next != namespace) {
      endBlock();
      endPartition();
      namespace = next;
      rowsEndOffset = fileBytes;
    }
  }

  private void startEntry(Slice key, Slice firstFragment) throws IOException {
    enterNamespace(Namespace.of(key));
    if (hashedKeysOffset.isEmpty() && EntryKey.isHashed(key)) {
      endBlock();
      hashedKeysOffset = OptionalLong.of(fileBytes);
    }
    if (firstKey.length == 0) {
      firstKey = key.toByteArray();
    }
    long keyHash = key.computeHash();
    keyHashes.add(keyHash);
    footerBuilder.startEntry(key, keyHash, firstFragment);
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
      boolean isCopy =
          block.slice(0, new Slice()).compare(expectedEntries.slice(0, new Slice())) == 0;
      if (isCopy) {
        long offset = fileBytes;
        int length = appendToFile(expectedSection);
        SectionIndex.appendEntry(partitionEntries, lastKey, offset, length, Kind.REGULAR);
        block.clear();
        context.copiedBlocks().increment();
      } else {
        writeBlock(block, lastKey, Kind.REGULAR, partitionEntries);
      }
      wasExpectedBlockChanged = expectedEntries.getLength() > 0 ? !isCopy : wasExpectedBlockChanged;
      expectedEntries.clear();
      blockEntryCount = 0;
    }
  }

  /** Writes and clears {@code entries}, and lists the block in {@code indexEntries}. */
  void writeBlock(ByteBuilder entries, Slice indexKey, Kind kind, ByteBuilder indexEntries) {
    writeListedSection(entries.slice(0, new Slice()), indexKey, kind, indexEntries);
    entries.clear();
  }

  private void writeListedSection(Slice raw, Slice indexKey, Kind kind, ByteBuilder indexEntries) {
    long offset = fileBytes;
    SectionIndex.appendEntry(indexEntries, indexKey, offset, writeSection(raw), kind);
  }

  /** Writes an index that ends at the last key, and caches it within the layout's limit. */
  private void writeIndex(byte[] index, Kind kind, ByteBuilder parentEntries) throws IOException {
    indexBytes += index.length;
    if (indexBytes <= layout.cachedIndexBytes) {
      context.cache().putIndex(runId, fileBytes, SectionIndex.parse(index));
    }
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
    Sections.encode(raw, layout.codec, section);
    return appendToFile(section);
  }

  /** Writes and clears {@code bytes}, and returns their length. */
  private int appendToFile(ByteBuilder bytes) {
    if (chunk == null) {
      chunk = allocator.ioBuffer(layout.chunkBytes);
    }
    int length = bytes.getLength();
    chunk.writeBytes(bytes.getArray(), 0, length);
    bytes.clear();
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

  /**
   * Returns whether the file has reached {@code limitBytes}, and may end here because no large
   * entry is open. Its index, checkpoint and footer add to its final size.
   */
  public boolean hasReachedSize(long limitBytes) {
    return largeEntry == null && fileBytes >= limitBytes;
  }

  /** Encodes the rest of the file, which the next {@link #takeChunk} returns. */
  public void finish(byte[] checkpoint, FeatureGate features) throws IOException {
    enterNamespace(Namespace.IDEMPOTENCY_KEY);
    endBlock();
    endPartition();
    RunFooter.Builder finished = footerBuilder.buildFooter(rowsEndOffset, fileBytes);
    if (features.isEnabled(Feature.BACKFILL_BOUNDS)) {
      footerBuilder.addBackfillBounds(finished);
    }
    eventLagMillis = features.isEnabled(Feature.LOSS_TIMES) ? footerBuilder.getEventLagMillis() : 0;
    byte[] directory = SectionIndex.encode(firstKey, directoryEntries);
    context.cache().putIndex(runId, fileBytes, SectionIndex.parse(directory));
    writeSection(Slice.of(directory));
    finished.setCheckpointOffset(fileBytes);
    writeSection(Slice.of(checkpoint));
    finished.setSampleOffset(fileBytes);
    RunSample sample = footerBuilder.buildSample();
    context.cache().putIndex(runId, fileBytes, new RunCache.Sample(sample));
    writeSection(Slice.of(sample.toByteArray()));
    context
        .cache()
        .putIndex(runId, fileBytes, KeyIntervals.parse(finished.getIntervalBoundsList()));
    footerBytes = writeSection(Slice.of(finished.build().toByteArray()));
    footer = finished.clearIntervalBounds().build();
  }

  /** The index and footer count too if the file has nothing else. */
  private long computeHashedKeyBytes() {
    long offset = hashedKeysOffset.orElse(footer.getDirectoryOffset());
    return hashedKeysOffset.isPresent() && offset == 0
        ? fileBytes
        : footer.getDirectoryOffset() - offset;
  }

  /**
   * Opens the finished run, whose entries had been filtered by {@code cutoffs}. {@link RunSummary}
   * and {@link RunInfo} describe the other parameters.
   */
  public Run open(FileInfo file, long rangeId, boolean isContinuation, Cutoffs cutoffs)
      throws IOException {
    long newestRowMillis = footer.getRows().getNewestTimestampMillis();
    long newestKeyMillis = footer.getIdempotencyKeys().getNewestTimestampMillis();
    RunSummary summary =
        new RunSummary(
            rangeId,
            footerBytes,
            newestRowMillis,
            newestKeyMillis,
            cutoffs.nowMillis(),
            cutoffs.rowMillis(),
            footerBuilder.getLeadMillis(Namespace.ROW),
            footerBuilder.getLeadMillis(Namespace.IDEMPOTENCY_KEY),
            computeHashedKeyBytes(),
            eventLagMillis,
            null);
    return new Run(
        context,
        RunInfo.newBuilder()
            .setFile(file)
            .setSummary(summary.encode())
            .setContinuation(isContinuation)
            .setNewestTimestampMillis(Math.max(newestRowMillis, newestKeyMillis))
            .build(),
        runId,
        footer);
  }
}
