package io.rowshard.simulator;

import io.rowshard.runtime.Disk;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;

/**
 * A file's content, as readers see it and as the device holds it. Pages are immutable, and stored
 * without their trailing zeros, since log groups are mostly padding.
 */
final class Inode {
  private static final int PAGE_BYTES = Disk.BLOCK_BYTES;
  private static final int SECTOR_BYTES = 512;
  private static final byte[] ZERO_RUN = new byte[64];
  private static final byte[] ZERO_PAGE = new byte[0];

  /** Recently written pages by hash, so that the replicas of a file share their memory. */
  private static final AtomicReferenceArray<byte[]> RECENT_PAGES =
      new AtomicReferenceArray<>(1 << 14);

  private final BitSet dirtyPages = new BitSet();
  private byte[][] pages = new byte[0][];
  private byte[][] durablePages = new byte[0][];
  private long length;
  private long durableLength;
  private boolean isDeleted;

  boolean isDeleted() {
    return isDeleted;
  }

  void setDeleted(boolean isDeleted) {
    this.isDeleted = isDeleted;
  }

  long getLength() {
    return length;
  }

  int read(long offset, ByteBuffer target) {
    int totalBytes = (int) Math.max(0, Math.min(target.remaining(), length - offset));
    for (long position = offset, end = offset + totalBytes; position < end; ) {
      int pageOffset = (int) (position % PAGE_BYTES);
      int count = (int) Math.min(PAGE_BYTES - pageOffset, end - position);
      target.put(expandPage(pages[getPageIndex(position)]), pageOffset, count);
      position += count;
    }
    return totalBytes;
  }

  void write(long offset, ByteBuffer source, int byteCount) {
    long end = offset + byteCount;
    grow(end);
    for (long position = offset; position < end; ) {
      int index = getPageIndex(position);
      int pageOffset = (int) (position % PAGE_BYTES);
      int count = (int) Math.min(PAGE_BYTES - pageOffset, end - position);
      byte[] page = expandPage(pages[index]);
      source.get(page, pageOffset, count);
      pages[index] = deduplicatePage(trimPage(page));
      dirtyPages.set(index);
      position += count;
    }
  }

  void syncRange(long startOffset, long endOffset) {
    int endIndex = getPageIndex(endOffset + PAGE_BYTES - 1);
    for (int index = dirtyPages.nextSetBit(getPageIndex(startOffset));
        index >= 0 && index < endIndex;
        index = dirtyPages.nextSetBit(index + 1)) {
      durablePages[index] = pages[index];
      dirtyPages.clear(index);
    }
    durableLength = Math.max(durableLength, endOffset);
  }

  /** Shortens the file for readers. The device keeps the pages until {@link #syncTruncation}. */
  void truncateUnsynced(long newLength) {
    int pageCount = getPageIndex(newLength);
    Arrays.fill(pages, pageCount, pages.length, ZERO_PAGE);
    dirtyPages.clear(pageCount, pages.length);
    length = newLength;
  }

  void syncTruncation() {
    if (length < durableLength) {
      Arrays.fill(durablePages, getPageIndex(length + PAGE_BYTES - 1), pages.length, ZERO_PAGE);
      durableLength = length;
    }
  }

  /** Marks the dirty pages clean without writing them, as Linux does when a sync fails. */
  void discardDirtyPages() {
    dirtyPages.clear();
  }

  /** Keeps none, all or a random subset of the unsynced sectors. A sector is never split. */
  void losePower(RandomGenerator random, boolean isTearing) {
    double survivalProbability = isTearing ? random.nextInt(3) / 2.0 : 0;
    if (length < durableLength) {
      length = isTearing && random.nextBoolean() ? length : durableLength;
    } else if (survivalProbability < 1) {
      length =
          isTearing && random.nextBoolean()
              ? random.nextLong(durableLength, length + 1)
              : durableLength;
    }
    for (int index = 0; index < pages.length; index++) {
      long validBytes = Math.max(0, length - (long) index * PAGE_BYTES);
      if (validBytes == 0) {
        pages[index] = ZERO_PAGE;
      } else if (pages[index] != durablePages[index]) {
        byte[] page = expandPage(durablePages[index]);
        byte[] unsyncedPage = expandPage(pages[index]);
        for (int start = 0; start < PAGE_BYTES; start += SECTOR_BYTES) {
          if (random.nextDouble() < survivalProbability) {
            System.arraycopy(unsyncedPage, start, page, start, SECTOR_BYTES);
          }
        }
        Arrays.fill(page, (int) Math.min(validBytes, PAGE_BYTES), PAGE_BYTES, (byte) 0);
        pages[index] = trimPage(page);
      }
    }
    durablePages = pages.clone();
    durableLength = length;
    dirtyPages.clear();
  }

  /** Durably removes all pages from {@code pageCount} on. */
  void truncatePages(int pageCount) {
    Arrays.fill(pages, pageCount, pages.length, ZERO_PAGE);
    Arrays.fill(durablePages, pageCount, pages.length, ZERO_PAGE);
    dirtyPages.clear(pageCount, pages.length);
    length = (long) pageCount * PAGE_BYTES;
    durableLength = Math.min(durableLength, length);
  }

  void flipBit(long offset, int bitIndex) {
    int index = getPageIndex(offset);
    byte[] page = expandPage(pages[index]);
    page[(int) (offset % PAGE_BYTES)] ^= (byte) (1 << bitIndex);
    if (durablePages[index] == pages[index]) {
      durablePages[index] = page;
    }
    pages[index] = page;
  }

  /** Returns a fully synced copy of what readers see now. */
  Inode copy() {
    Inode copy = new Inode();
    copy.pages = pages.clone();
    copy.durablePages = pages.clone();
    copy.length = length;
    copy.durableLength = length;
    return copy;
  }

  private void grow(long minLength) {
    length = Math.max(length, minLength);
    int oldCount = pages.length;
    int neededCount = getPageIndex(length + PAGE_BYTES - 1);
    if (neededCount > oldCount) {
      int newCount = Math.max(neededCount, 2 * oldCount);
      pages = Arrays.copyOf(pages, newCount);
      durablePages = Arrays.copyOf(durablePages, newCount);
      Arrays.fill(pages, oldCount, newCount, ZERO_PAGE);
      Arrays.fill(durablePages, oldCount, newCount, ZERO_PAGE);
    }
  }

  private static byte[] expandPage(byte[] page) {
    return Arrays.copyOf(page, PAGE_BYTES);
  }

  private static byte[] deduplicatePage(byte[] page) {
    CRC32C checksum = new CRC32C();
    checksum.update(page);
    int index = (int) (checksum.getValue() % RECENT_PAGES.length());
    byte[] recentPage = RECENT_PAGES.get(index);
    if (Arrays.equals(page, recentPage)) {
      return recentPage;
    }
    RECENT_PAGES.set(index, page);
    return page;
  }

  private static byte[] trimPage(byte[] page) {
    int length = page.length;
    while (length > 0
        && Arrays.equals(page, length - ZERO_RUN.length, length, ZERO_RUN, 0, ZERO_RUN.length)) {
      length -= ZERO_RUN.length;
    }

    return length == 0 ? ZERO_PAGE : Arrays.copyOf(page, length);
  }

  private static int getPageIndex(long offset) {
    return Math.toIntExact(offset / PAGE_BYTES);
  }
}
