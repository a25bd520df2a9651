package io.rowshard.storage.run;

import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.Slice;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The layout of the part of a {@link CombinedFilter} that covers one interval of keys. Page {@code
 * i} holds slice {@code i} of the Bloom filter of every partition that overlaps the interval.
 * Blocks of a filter ascend with the hash, so one page has a key's block of all filters. Immutable.
 */
final class FilterGroup {
  /** The Bloom filter of one partition, whose keys end at {@code lastKey}. */
  record Filter(int runIndex, Slice lastKey, Slice blocks) {}

  private static final int MAX_PAGE_COUNT = 64;

  // One element for each filter: by run, and ascending within each. They stay on the heap for as
  // long as the file, so a filter's last key is reduced to its position.
  private final int[] runIndexes;
  private final int[] blockCounts;
  private final int[] lastPositions;

  private final Slice lastKey;

  /** The length of the prefix of {@link #lastKey} that all filters that end in the group share. */
  private final int prefixLength;

  private final long fileOffset;
  private final int pageCount;
  private final int pageBytes;

  /** Lays out {@code filters}, which are ordered by run, and ascend within each. */
  FilterGroup(Slice lastKey, long fileOffset, List<Filter> filters, int targetPageBytes) {
    this.lastKey = Slice.of(lastKey.toByteArray());
    this.fileOffset = fileOffset;
    byte[] leastKey =
        filters.stream().map(Filter::lastKey).min(Slice::compare).orElseThrow().toByteArray();
    prefixLength = Math.max(0, Arrays.mismatch(leastKey, this.lastKey.getArray()));
    runIndexes = filters.stream().mapToInt(Filter::runIndex).toArray();
    blockCounts =
        filters.stream()
            .mapToInt(filter -> filter.blocks.getLength() / BloomFilter.BLOCK_BYTES)
            .toArray();
    lastPositions = filters.stream().mapToInt(filter -> computePosition(filter.lastKey)).toArray();
    long filterBytes = filters.stream().mapToLong(filter -> filter.blocks.getLength()).sum();
    pageCount = (int) Math.min(MAX_PAGE_COUNT, 1 + filterBytes / targetPageBytes);
    pageBytes = IntStream.range(0, filters.size()).map(this::getSliceBytes).sum();
  }

  /** Returns the four bytes after the prefix, as a number that never falls as the key rises. */
  private int computePosition(Slice key) {
    byte[] bytes = Arrays.copyOf(key.toByteArray(), prefixLength + Integer.BYTES);
    int order = Arrays.compareUnsigned(bytes, 0, prefixLength, lastKey.getArray(), 0, prefixLength);
    if (order != 0) {
      return order < 0 ? Integer.MIN_VALUE : Integer.MAX_VALUE;
    }
    return ByteBuffer.wrap(bytes).getInt(prefixLength) + Integer.MIN_VALUE;
  }

  /** Includes the blocks that the slice shares with both of its neighbors. */
  private int getSliceBytes(int filterIndex) {
    int blockCount = blockCounts[filterIndex];
    return BloomFilter.BLOCK_BYTES
        * Math.min(blockCount, (blockCount + pageCount - 1) / pageCount + 1);
  }

  private int getFirstBlock(int filterIndex, int pageIndex) {
    return (int) ((long) pageIndex * blockCounts[filterIndex] / pageCount);
  }

  Slice getLastKey() {
    return lastKey;
  }

  int getSectionBytes() {
    return Sections.HEADER_BYTES + pageBytes;
  }

  long getSectionOffset(EntryKey key) {
    return fileOffset + (long) BloomFilter.scaleHash(key.getHash(), pageCount) * getSectionBytes();
  }

  /** Returns a section for each page, given the filters of the constructor. */
  byte[] encodePages(List<Filter> filters) {
    byte[] sections = new byte[Math.multiplyExact(pageCount, getSectionBytes())];
    byte[] page = new byte[pageBytes];
    ByteBuilder section = new ByteBuilder();
    for (int pageIndex = 0; pageIndex < pageCount; pageIndex++) {
      Arrays.fill(page, (byte) 0);
      for (int index = 0, offset = 0; index < filters.size(); offset += getSliceBytes(index++)) {
        Slice blocks = filters.get(index).blocks;
        int skippedBytes = getFirstBlock(index, pageIndex) * BloomFilter.BLOCK_BYTES;
        int copiedBytes = Math.min(getSliceBytes(index), blocks.getLength() - skippedBytes);
        System.arraycopy(
            blocks.getArray(), blocks.getOffset() + skippedBytes, page, offset, copiedBytes);
      }
      Sections.encode(Slice.of(page), Codec.NONE, section);
      System.arraycopy(
          section.getArray(), 0, sections, pageIndex * getSectionBytes(), getSectionBytes());
    }
    return sections;
  }

  /** Returns the indexes of the runs that may have {@code key}, given the key's page. */
  BitSet findCandidateRuns(EntryKey key, byte[] page) {
    BitSet candidates = new BitSet();
    int pageIndex = BloomFilter.scaleHash(key.getHash(), pageCount);
    int position = computePosition(key.getBytes());
    int testedRunIndex = -1;
    for (int index = 0, offset = 0; index < runIndexes.length; offset += getSliceBytes(index++)) {
      if (runIndexes[index] == testedRunIndex || lastPositions[index] < position) {
        continue;
      }
      // After a tie, the key may also belong to the run's next filter.
      testedRunIndex = lastPositions[index] > position ? runIndexes[index] : -1;
      int block =
          BloomFilter.scaleHash(key.getHash(), blockCounts[index])
              - getFirstBlock(index, pageIndex);
      if (blockCounts[index] == 0
          || BloomFilter.mightContain(
              page, offset + block * BloomFilter.BLOCK_BYTES, key.getHash())) {
        candidates.set(runIndexes[index]);
      }
    }
    return candidates;
  }
}
