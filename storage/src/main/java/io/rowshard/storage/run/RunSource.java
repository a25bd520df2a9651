package io.rowshard.storage.run;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rowshard.runtime.MemoryPool;
import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.EntrySource;
import io.rowshard.storage.entry.FragmentSource;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.entry.StoredBlock;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a run in {@code [startKey, endKey)}. Each fetch reads consecutive blocks of one
 * partition, which are decompressed one at a time. In the foreground, cached blocks need no fetch.
 * A fetch of a single block fills the block cache, and a longer one the {@link ScanCache}.
 */
final class RunSource implements EntrySource {
  private final RunReader reader;
  private final Slice startKey;
  private final Slice endKey;
  private final int maxFetchBytes;
  private final MemoryPool budget;
  private final Priority priority;
  private final ByteBuilder fetched = new ByteBuilder();
  private final ByteBuilder block = new ByteBuilder();
  private final EntryCursor entry = new EntryCursor();

  private int fetchBytes;

  /** The part of {@link #fetchBytes} that {@link #budget} has granted. */
  private int grantedBytes;

  private @Nullable SectionIndex directory;
  private @Nullable SectionIndex partition;
  private int partitionIndex;
  private boolean isLastPartition;

  /** Blocks from {@link #nextBlockIndex} up to {@link #fetchedEndIndex} await decoding. */
  private int nextBlockIndex;

  private int fetchedEndIndex;
  private int nextBlockOffset;
  private int lastSelectedIndex = Integer.MAX_VALUE;

  /** Whether entries of the current block must be compared with the bounds. */
  private boolean isBoundaryBlock;

  /** The current block, if it came from {@link #fetched} and has the codec of merges. */
  private @Nullable StoredBlock storedBlock;

  private boolean isPastStart;
  private boolean isFullyFetched;

  RunSource(
      RunReader reader,
      byte[] startKey,
      byte[] endKey,
      int firstFetchBytes,
      int maxFetchBytes,
      MemoryPool budget,
      Priority priority) {
    this.reader = reader;
    this.startKey = Slice.of(startKey);
    this.endKey = Slice.of(endKey);
    this.fetchBytes = Math.min(firstFetchBytes, maxFetchBytes);
    this.maxFetchBytes = maxFetchBytes;
    this.budget = budget;
    this.priority = priority;
  }

  /** Returns the entries of all the blocks that {@code blocks} lists, which have row keys. */
  static RunSource openBlocks(
      RunReader reader, SectionIndex blocks, int fetchBytes, Priority priority) {
    byte[] endKey = EntryKey.Namespace.ROW.getUpperBound(Bytes.EMPTY);
    RunSource source =
        new RunSource(
            reader,
            Bytes.EMPTY,
            endKey,
            fetchBytes,
            fetchBytes,
            new MemoryPool(fetchBytes),
            priority);
    source.partition = blocks;
    source.isLastPartition = true;
    source.isFullyFetched = blocks.getCount() == 0;
    return source;
  }

  /**
   * Makes a source of {@link #openBlocks}, which has not started or is exhausted, continue with the
   * blocks from {@code startIndex} to {@code lastIndex}.
   */
  void selectBlocks(int startIndex, int lastIndex) {
    nextBlockIndex = startIndex;
    fetchedEndIndex = startIndex;
    lastSelectedIndex = lastIndex;
    isFullyFetched = startIndex > lastIndex;
  }

  @Override
  public EntryCursor getEntry() {
    return entry;
  }

  @Override
  public Status next() throws IOException {
    while (true) {
      while (entry.next()) {
        isPastStart = isPastStart || entry.getKey().compare(startKey) >= 0;
        if (isBoundaryBlock && entry.getKey().compare(endKey) >= 0) {
          return Status.EXHAUSTED;
        }
        if (isPastStart) {
          return Status.READY;
        }
      }
      if (nextBlockIndex < fetchedEndIndex) {
        decodeNextBlock(requireNonNull(partition));
      } else if (isFullyFetched) {
        return Status.EXHAUSTED;
      } else if (partition == null || nextBlockIndex == partition.getCount()) {
        return Status.NEEDS_FETCH;
      } else if (partition.isLarge(nextBlockIndex)) {
        openLargeEntry(partition);
      } else if (!tryOpenCachedBlock(partition)) {
        return Status.NEEDS_FETCH;
      }
    }
  }

  private boolean tryOpenCachedBlock(SectionIndex blocks) {
    byte[] cached =
        priority == Priority.FOREGROUND ? reader.peekBlock(blocks, nextBlockIndex) : null;
    if (cached != null) {
      claimBlock(blocks);
      openNextBlock(blocks, cached, cached.length);
    }
    return cached != null;
  }

  @Override
  public @Nullable StoredBlock peekBlock() {
    return entry.getKey().getOffset() == EntryCursor.HEADER_BYTES ? storedBlock : null;
  }

  /** Presents the key from the index, with an empty value. */
  private void openLargeEntry(SectionIndex blocks) {
    EntryCursor.append(block.clear(), blocks.getLastKey(nextBlockIndex), Slice.of(Bytes.EMPTY));
    claimBlock(blocks);
    openNextBlock(blocks, block.getArray(), block.getLength());
  }

  @Override
  public CompletableFuture<FragmentSource> openFragments() {
    return new LargeEntry(reader, requireNonNull(partition), nextBlockIndex - 1, priority)
        .openFragments();
  }

  /** Reads the whole value of the current entry, which is in a large block. */
  CompletableFuture<Slice> fetchLargeValue() {
    return reader.loadOnlyValue(requireNonNull(partition), nextBlockIndex - 1, priority);
  }

  /** Counts one more block as fetched. */
  private void claimBlock(SectionIndex blocks) {
    isFullyFetched =
        blocks.getLastKey(fetchedEndIndex++).compare(endKey) >= 0
            || fetchedEndIndex > lastSelectedIndex
            || (fetchedEndIndex == blocks.getCount() && isLastPartition);
  }

  private void decodeNextBlock(SectionIndex blocks) throws IOException {
    int length = blocks.getLength(nextBlockIndex);
    Slice section = new Slice().wrap(fetched.getArray(), nextBlockOffset, length);
    reader.decodeBlock(blocks, nextBlockIndex, section, priority, block);
    nextBlockOffset += length;
    openNextBlock(blocks, block.getArray(), block.getLength());
    if (Sections.hasCodec(section, Codec.ZSTD)) {
      storedBlock =
          new StoredBlock(
              section, block.slice(0, new Slice()), blocks.getLastKey(nextBlockIndex - 1));
    }
  }

  private void openNextBlock(SectionIndex blocks, byte[] array, int length) {
    storedBlock = null;
    entry.wrap(array, 0, length);
    isBoundaryBlock = blocks.getLastKey(nextBlockIndex++).compare(endKey) >= 0;
  }

  @Override
  public CompletableFuture<Integer> fetch() {
    if (partition != null && nextBlockIndex < partition.getCount()) {
      return fetchBlocks(partition);
    }
    return directory != null
        ? fetchPartition(directory)
        : reader.loadDirectory(priority).thenCompose(this::fetchPartition);
  }

  private CompletableFuture<Integer> fetchPartition(SectionIndex directory) {
    this.directory = directory;
    partitionIndex = partition == null ? directory.find(startKey) : partitionIndex + 1;
    if (partitionIndex == directory.getCount() || directory.getHeader().compare(endKey) >= 0) {
      isFullyFetched = true;
      return completedFuture(0);
    }
    return reader
        .loadPartition(directory, partitionIndex, priority)
        .thenCompose(
            blocks -> {
              partition = blocks;
              isLastPartition = partitionIndex + 1 == directory.getCount();
              nextBlockIndex = blocks.find(startKey);
              fetchedEndIndex = nextBlockIndex;
              return nextBlockIndex < blocks.getCount()
                      && !blocks.isLarge(nextBlockIndex)
                      && tryOpenCachedBlock(blocks)
                  ? completedFuture(0)
                  : fetchBlocks(blocks);
            });
  }

  private CompletableFuture<Integer> fetchBlocks(SectionIndex blocks) {
    grantedBytes += budget.chargeUpTo(fetchBytes - grantedBytes);
    long length = 0;
    while (!isFullyFetched
        && fetchedEndIndex < blocks.getCount()
        && !blocks.isLarge(fetchedEndIndex)
        && length <= grantedBytes) {
      length += Integer.toUnsignedLong(blocks.getLength(fetchedEndIndex));
      claimBlock(blocks);
    }
    if (fetchedEndIndex == nextBlockIndex) {
      return completedFuture(0);
    }
    int byteCount = (int) length;
    fetchBytes = (int) Math.min(maxFetchBytes, Math.max(fetchBytes, 2 * length));
    if (priority == Priority.FOREGROUND && fetchedEndIndex == nextBlockIndex + 1) {
      return reader
          .loadBlock(blocks, nextBlockIndex, priority)
          .thenApply(
              cached -> {
                openNextBlock(blocks, cached, cached.length);
                return byteCount;
              });
    }
    nextBlockOffset = 0;
    return reader
        .read(blocks.getOffset(nextBlockIndex), length, priority, fetched.clear())
        .thenApply(unused -> byteCount);
  }
}
