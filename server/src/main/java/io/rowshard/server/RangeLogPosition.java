package io.rowshard.server;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;

/**
 * Which of one range's log records are in its memtable, in its runs, and in committed manifests.
 */
final class RangeLogPosition {
  /** The first LSN of each memtable, oldest first, that no committed manifest covers. */
  private final LongArrayFIFOQueue uncoveredLsns = new LongArrayFIFOQueue(3);

  /** The size of the largest row of each frozen one of those memtables, and their sum. */
  private final IntArrayFIFOQueue maxRowBytes = new IntArrayFIFOQueue(3);

  private long frozenRowBytes;
  private long lastLsn;

  /** One bit for the hash of each row written in the group {@link #lastLsn}. */
  private long lastGroupRowMask;

  private long memtableLogBytes;
  private long memtableLogOffset;
  private long flushedLsn;

  /** Returns a mask with one bit set, for {@link #isWrittenIn}. */
  static long getRowMask(ByteBuf buffer, int keyOffset, int keyLength) {
    int hash = 0;
    for (int i = Math.max(0, keyLength - 16); i < keyLength; i++) {
      hash = 31 * hash + buffer.getByte(keyOffset + i);
    }
    return 1L << hash;
  }

  /** Notes a record of {@code length} bytes, {@code logOffset} bytes from the start of the log. */
  void addRecord(long lsn, long logOffset, int length, long rowMask) {
    if (memtableLogBytes == 0) {
      uncoveredLsns.enqueue(lsn);
      memtableLogOffset = logOffset;
    }
    memtableLogBytes += length;
    lastGroupRowMask = lsn == lastLsn ? lastGroupRowMask | rowMask : rowMask;
    lastLsn = lsn;
  }

  /** Returns false only if the open group {@code lsn} has no record of a row in {@code rowMask}. */
  boolean isWrittenIn(long lsn, long rowMask) {
    return lastLsn == lsn && (lastGroupRowMask & rowMask) != 0;
  }

  long getLastLsn() {
    return lastLsn;
  }

  /** Returns the size of the records in the memtable that takes writes. */
  long getMemtableLogBytes() {
    return memtableLogBytes;
  }

  /** Returns the log offset of the first record in that memtable, which must not be empty. */
  long getMemtableLogOffset() {
    return memtableLogOffset;
  }

  /** Returns the LSN of the first record in that memtable, which must not be empty. */
  long getMemtableFirstLsn() {
    return uncoveredLsns.lastLong();
  }

  void onFreeze(int memtableMaxRowBytes) {
    memtableLogBytes = 0;
    maxRowBytes.enqueue(memtableMaxRowBytes);
    frozenRowBytes += memtableMaxRowBytes;
  }

  /** Returns an upper bound on what a recovery would replay of one row from frozen memtables. */
  long getFrozenRowBytes() {
    return frozenRowBytes;
  }

  /** Returns the LSN up to which the store's runs hold every record. */
  long getFlushedLsn() {
    return flushedLsn;
  }

  void onFlush(long lsn) {
    flushedLsn = lsn;
  }

  void onManifestCommit(long manifestFlushedLsn) {
    while (!uncoveredLsns.isEmpty() && uncoveredLsns.firstLong() <= manifestFlushedLsn) {
      uncoveredLsns.dequeueLong();
      frozenRowBytes -= maxRowBytes.dequeueInt();
    }
  }

  /** Returns the lowest LSN that a recovery of this range would need. */
  long getFirstNeededLsn() {
    return uncoveredLsns.isEmpty() ? Long.MAX_VALUE : uncoveredLsns.firstLong();
  }
}
