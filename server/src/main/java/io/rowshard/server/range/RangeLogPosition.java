package io.rowshard.server.range;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.RangeManifest;
import io.rowshard.protocol.proto.UnflushedReplay;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import org.jspecify.annotations.Nullable;

/**
 * Which of one range's log records are in its memtable, in its runs, and in committed manifests.
 */
public final class RangeLogPosition {
  /** The first LSN of each memtable, oldest first, that no committed manifest covers. */
  private final LongArrayFIFOQueue uncoveredLsns = new LongArrayFIFOQueue(3);

  /** The size of the largest row of each frozen one of those memtables, and their sum. */
  private final IntArrayFIFOQueue maxRowBytes = new IntArrayFIFOQueue(3);

  private long frozenRowBytes;
  private long lastLsn;

  /** The last group before {@link #lastLsn} that has a record of this range. */
  private long previousLsn;

  /** One bit for the hash of each row written in the group {@link #lastLsn}. */
  private long lastGroupRowMask;

  private long memtableLogBytes;
  private long memtableLogOffset;
  private long flushedLsn;
  private boolean hasCopiedRecords;

  /** Null unless the oldest memtable holds a replay. */
  private @Nullable UnflushedReplay unflushedReplay;

  /** Whether the first of {@link #uncoveredLsns} is that of such a memtable. */
  private boolean isReplayUncovered;

  /** Returns a mask with one bit set, for {@link #findLastLsn}. */
  public static long getRowMask(ByteBuf buffer, int keyOffset, int keyLength) {
    int hash = 0;
    for (int i = Math.max(0, keyLength - 16); i < keyLength; i++) {
      hash = 31 * hash + buffer.getByte(keyOffset + i);
    }
    return 1L << hash;
  }

  /**
   * Notes that the range has no record up to {@code committedLsn}, because it is assigned later. A
   * recovery before its first flush then skips that part of the log.
   */
  public void startAfter(long committedLsn) {
    flushedLsn = committedLsn;
  }

  /** Notes a record of {@code length} bytes, {@code logOffset} bytes from the start of the log. */
  public void addRecord(long lsn, long logOffset, int length, long rowMask) {
    addMemtableBytes(lsn, logOffset, length);
    addRows(lsn, rowMask);
  }

  private void addRows(long lsn, long rowMask) {
    if (lsn != lastLsn) {
      previousLsn = lastLsn;
      lastLsn = lsn;
      lastGroupRowMask = 0;
    }
    lastGroupRowMask |= rowMask;
  }

  /**
   * Notes that the first memtable holds {@code byteCount} bytes of replayed records. They count as
   * records of the open group {@code lsn}, in which the copy of their tail starts.
   */
  public void addReplay(UnflushedReplay replay, long lsn, long logOffset, long byteCount) {
    addMemtableBytes(lsn, logOffset, byteCount);
    unflushedReplay = replay;
    isReplayUncovered = true;
  }

  private void addMemtableBytes(long lsn, long logOffset, long byteCount) {
    if (memtableLogBytes == 0) {
      uncoveredLsns.enqueue(lsn);
      memtableLogOffset = logOffset;
    }
    memtableLogBytes += byteCount;
  }

  /** Returns the replay that the store's runs lack, which every manifest must name, or null. */
  public @Nullable UnflushedReplay getUnflushedReplay() {
    return unflushedReplay;
  }

  /** Returns an LSN above which no group has a record of a row in {@code rowMask}. */
  public long findLastLsn(long rowMask) {
    return (lastGroupRowMask & rowMask) != 0 ? lastLsn : previousLsn;
  }

  public long getLastLsn() {
    return lastLsn;
  }

  /** Returns the size of the records in the memtable that takes writes. */
  public long getMemtableLogBytes() {
    return memtableLogBytes;
  }

  /** Returns the log offset of the first record in that memtable, which must not be empty. */
  public long getMemtableLogOffset() {
    return memtableLogOffset;
  }

  /** Returns the LSN of the first record in that memtable, which must not be empty. */
  public long getMemtableFirstLsn() {
    return uncoveredLsns.lastLong();
  }

  public void onFreeze(int memtableMaxRowBytes) {
    if (memtableLogBytes == 0) {
      return;
    }
    memtableLogBytes = 0;
    maxRowBytes.enqueue(memtableMaxRowBytes);
    frozenRowBytes += memtableMaxRowBytes;
  }

  /** Returns an upper bound on what a recovery would replay of one row from frozen memtables. */
  public long getFrozenRowBytes() {
    return frozenRowBytes;
  }

  /** Returns the LSN up to which the store's runs hold every record without a later copy. */
  public long getFlushedLsn() {
    return flushedLsn;
  }

  public void onFlush(long lsn) {
    flushedLsn = Math.max(flushedLsn, lsn); // lsn=0 if the range has logged no record.
    hasCopiedRecords = false;
    unflushedReplay = null;
  }

  /**
   * Notes copies of pending records in the group {@code lsn}. The next flush must cover them, even
   * if they stay incomplete: their sessions may expire, and a replay would then apply them again.
   */
  public void addCopies(long lsn) {
    addRows(lsn, /* rowMask= */ -1);
  }

  /**
   * Notes that the committed groups above {@code supersededLsn} hold a copy of every pending
   * record. The originals stay needed until {@link #coverRecords} reports that LSN.
   */
  public void supersedeRecords(long supersededLsn, long copyLogOffset) {
    maxRowBytes.enqueue(0);
    uncoveredLsns.enqueue(supersededLsn + 1);
    memtableLogOffset = copyLogOffset;
    flushedLsn = supersededLsn;
    hasCopiedRecords = true;
  }

  /** Returns whether records above {@link #getFlushedLsn} are older than their groups. */
  public boolean hasCopiedRecords() {
    return hasCopiedRecords;
  }

  public void onManifestCommit(RangeManifest manifest) {
    // A replayed memtable may have no record that a flushed LSN could pass. The release of an
    // unopened range has no manifest, and follows no flush.
    if (isReplayUncovered && unflushedReplay == null && !manifest.hasUnflushedReplay()) {
      isReplayUncovered = false;
      coverOldestMemtable();
    }
    coverRecords(manifest.getFlushedLsn());
  }

  /** Notes that metadata needs none of the range's own records up to {@code lsn}. */
  public void coverRecords(long lsn) {
    while (!uncoveredLsns.isEmpty() && uncoveredLsns.firstLong() <= lsn) {
      coverOldestMemtable();
    }
  }

  private void coverOldestMemtable() {
    uncoveredLsns.dequeueLong();
    frozenRowBytes -= maxRowBytes.dequeueInt();
  }

  /** Returns the lowest LSN that a recovery of this range would need. */
  public long getFirstNeededLsn() {
    return uncoveredLsns.isEmpty() ? Long.MAX_VALUE : uncoveredLsns.firstLong();
  }
}
