package io.rowshard.storage.run;

import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The layout of the part of a {@link CombinedFilter} that covers one interval of keys. Page {@code
 * i} holds slice {@code i} of the Bloom filter of every partition that overlaps the interval.
 * Blocks of a filter ascend with the hash, so one page has a key's block of all filters. Immutable.
 */
final class FilterGroup {
  /** The Bloom filter of one partition, whose keys end at {@code lastKey}. */
  record Filter(int runIndex, Slice lastKey, Slice blocks) {}

  /** Where the slice of one filter is in each page. */
  private record Slot(int runIndex, Slice lastKey, int blockCount, int offset) {}

  private static final int MAX_PAGE_COUNT = 64;

  /** By run, and ascending within each. */
  private final List<Slot> slots = new ArrayList<>();

  private final Slice lastKey;
  private final long fileOffset;
  private final int pageCount;
  private final int pageBytes;

  /** Lays out {@code filters}, which are in the order of {@link #slots}. */
  FilterGroup(Slice lastKey, long fileOffset, List<Filter> filters, int targetPageBytes) {
    this.lastKey = Slice.of(lastKey.toByteArray());
    this.fileOffset = fileOffset;
    long filterBytes = filters.stream().mapToLong(filter -> filter.blocks.getLength()).sum();
    pageCount = (int) Math.min(MAX_PAGE_COUNT, 1 + filterBytes / targetPageBytes);
    int offset = 0;
    for (Filter filter : filters) {
      int blockCount = filter.blocks.getLength() / BloomFilter.BLOCK_BYTES;
      slots.add(
          new Slot(filter.runIndex, Slice.of(filter.lastKey.toByteArray()), blockCount, offset));
      offset += getSliceBlockCount(blockCount) * BloomFilter.BLOCK_BYTES;
    }
    pageBytes = offset;
  }

  /** Includes the blocks that the slice shares with both of its neighbors. */
  private int getSliceBlockCount(int blockCount) {
    return Math.min(blockCount, (blockCount + pageCount - 1) / pageCount + 1);
  }

  private int getFirstBlock(Slot slot, int pageIndex) {
    return (int) ((long) pageIndex * slot.blockCount / pageCount);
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
      for (int index = 0; index < slots.size(); index++) {
        Slot slot = slots.get(index);
        Slice blocks = filters.get(index).blocks;
        int firstBlock = getFirstBlock(slot, pageIndex);
        int copiedCount =
            Math.min(getSliceBlockCount(slot.blockCount), slot.blockCount - firstBlock);
        System.arraycopy(
            blocks.getArray(),
            blocks.getOffset() + firstBlock * BloomFilter.BLOCK_BYTES,
            page,
            slot.offset,
            copiedCount * BloomFilter.BLOCK_BYTES);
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
    int testedRunIndex = -1;
    for (Slot slot : slots) {
      if (slot.runIndex == testedRunIndex || slot.lastKey.compare(key.getBytes()) < 0) {
        continue;
      }
      testedRunIndex = slot.runIndex;
      int block =
          BloomFilter.scaleHash(key.getHash(), slot.blockCount) - getFirstBlock(slot, pageIndex);
      if (slot.blockCount == 0
          || BloomFilter.mightContain(
              page, slot.offset + block * BloomFilter.BLOCK_BYTES, key.getHash())) {
        candidates.set(slot.runIndex);
      }
    }
    return candidates;
  }
}
