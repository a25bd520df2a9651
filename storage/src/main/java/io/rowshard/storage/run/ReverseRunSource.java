package io.rowshard.storage.run;

import static io.rowshard.segment.RunFiles.Priority.FOREGROUND;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rowshard.runtime.MemoryPool;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Bytes;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.EntrySource;
import io.rowshard.storage.entry.FragmentSource;
import io.rowshard.storage.entry.Slice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a run in {@code [startKey, endKey)}, descending. It fetches and caches as {@link
 * RunSource} does. Entries have no backward links, so it lists the offsets of each block first.
 */
final class ReverseRunSource implements EntrySource {
  private final RunReader reader;
  private final Slice startKey;
  private final Slice endKey;
  private final int maxFetchBytes;
  private final MemoryPool budget;
  private final ByteBuilder fetched = new ByteBuilder();
  private final ByteBuilder decoded = new ByteBuilder();
  private final EntryCursor entry = new EntryCursor();

  /** The entries of the current block that have not been visited. */
  private final IntArrayList entryOffsets = new IntArrayList();

  private Slice block = new Slice();
  private int fetchBytes;

  /** The part of {@link #fetchBytes} that {@link #budget} has granted. */
  private int grantedBytes;

  private @Nullable SectionIndex directory;
  private @Nullable SectionIndex partition;
  private int partitionIndex;

  /** The current block. Those below it, down to {@link #fetchedStartIndex}, await decoding. */
  private int blockIndex;

  private int fetchedStartIndex;

  ReverseRunSource(
      RunReader reader,
      byte[] startKey,
      byte[] endKey,
      int firstFetchBytes,
      int maxFetchBytes,
      MemoryPool budget) {
    this.reader = reader;
    this.startKey = Slice.of(startKey);
    this.endKey = Slice.of(endKey);
    this.maxFetchBytes = maxFetchBytes;
    this.budget = budget;
    fetchBytes = Math.min(firstFetchBytes, maxFetchBytes);
  }

  @Override
  public EntryCursor getEntry() {
    return entry;
  }

  @Override
  public Status next() throws IOException {
    while (entryOffsets.isEmpty()) {
      if (partition == null || blockIndex == 0) {
        return directory == null || hasKeysBefore(directory, partitionIndex)
            ? Status.NEEDS_FETCH
            : Status.EXHAUSTED;
      }
      if (!hasKeysBefore(partition, blockIndex)) {
        return Status.EXHAUSTED;
      }
      if (blockIndex > fetchedStartIndex) {
        decodePreviousBlock(partition);
      } else if (partition.isLarge(blockIndex - 1)) {
        EntryCursor.append(
            decoded.clear(), partition.getLastKey(--fetchedStartIndex), Slice.of(Bytes.EMPTY));
        openPreviousBlock(decoded.slice(0, new Slice()));
      } else if (!tryOpenCachedBlock(partition)) {
        return Status.NEEDS_FETCH;
      }
    }
    entry.wrap(block.getArray(), entryOffsets.popInt(), block.getLength()).next();
    return entry.getKey().compare(startKey) >= 0 ? Status.READY : Status.EXHAUSTED;
  }

  /** Returns whether the sections below {@code index} have a key from {@link #startKey} on. */
  private boolean hasKeysBefore(SectionIndex sections, int index) {
    return index > 0 && sections.getLastKey(index - 1).compare(startKey) >= 0;
  }

  /** Returns the index after the last section that may have a key below {@link #endKey}. */
  private int findEndIndex(SectionIndex sections) {
    return Math.min(sections.find(endKey) + 1, sections.getCount());
  }

  private void decodePreviousBlock(SectionIndex blocks) throws IOException {
    long offset = blocks.getOffset(blockIndex - 1);
    int fetchedOffset = (int) (offset - blocks.getOffset(fetchedStartIndex));
    Slice section =
        new Slice().wrap(fetched.getArray(), fetchedOffset, blocks.getLength(blockIndex - 1));
    reader.decodeBlock(blocks, blockIndex - 1, section, FOREGROUND, decoded);
    openPreviousBlock(decoded.slice(0, new Slice()));
  }

  private boolean tryOpenCachedBlock(SectionIndex blocks) {
    byte[] cached = reader.peekBlock(blocks, blockIndex - 1);
    if (cached != null) {
      fetchedStartIndex--;
      openPreviousBlock(Slice.of(cached));
    }
    return cached != null;
  }

  private void openPreviousBlock(Slice entries) {
    block = entries;
    blockIndex--;
    int offset = 0;
    entry.wrap(entries.getArray(), 0, entries.getLength());
    while (entry.next() && entry.getKey().compare(endKey) < 0) {
      entryOffsets.add(offset);
      offset = entry.getValue().getEndOffset();
    }
  }

  @Override
  public CompletableFuture<FragmentSource> openFragments() {
    return new LargeEntry(reader, requireNonNull(partition), blockIndex, FOREGROUND)
        .openFragments();
  }

  @Override
  public CompletableFuture<Integer> fetch() {
    if (partition != null && blockIndex > 0) {
      return fetchBlocks(partition);
    }
    if (directory != null) {
      return fetchPreviousPartition(directory);
    }
    return reader
        .loadDirectory(FOREGROUND)
        .thenCompose(
            partitions -> {
              directory = partitions;
              partitionIndex =
                  partitions.getHeader().compare(endKey) < 0 ? findEndIndex(partitions) : 0;
              return fetchPreviousPartition(partitions);
            });
  }

  private CompletableFuture<Integer> fetchPreviousPartition(SectionIndex partitions) {
    if (!hasKeysBefore(partitions, partitionIndex)) {
      return completedFuture(0);
    }
    return reader
        .loadPartition(partitions, --partitionIndex, FOREGROUND)
        .thenCompose(
            blocks -> {
              partition = blocks;
              blockIndex = findEndIndex(blocks);
              fetchedStartIndex = blockIndex;
              return hasKeysBefore(blocks, blockIndex)
                      && !blocks.isLarge(blockIndex - 1)
                      && tryOpenCachedBlock(blocks)
                  ? completedFuture(0)
                  : fetchBlocks(blocks);
            });
  }

  private CompletableFuture<Integer> fetchBlocks(SectionIndex blocks) {
    grantedBytes += budget.chargeUpTo(fetchBytes - grantedBytes);
    long length = 0;
    while (hasKeysBefore(blocks, fetchedStartIndex)
        && !blocks.isLarge(fetchedStartIndex - 1)
        && length <= grantedBytes) {
      length += Integer.toUnsignedLong(blocks.getLength(--fetchedStartIndex));
    }
    if (fetchedStartIndex == blockIndex) {
      return completedFuture(0);
    }
    int byteCount = (int) length;
    fetchBytes = (int) Math.min(maxFetchBytes, Math.max(fetchBytes, 2 * length));
    CompletableFuture<Void> read =
        fetchedStartIndex == blockIndex - 1
            ? reader
                .loadBlock(blocks, fetchedStartIndex, FOREGROUND)
                .thenAccept(cached -> openPreviousBlock(Slice.of(cached)))
            : reader.read(blocks.getOffset(fetchedStartIndex), length, FOREGROUND, fetched.clear());
    return read.thenApply(unused -> byteCount);
  }
}
