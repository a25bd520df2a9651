package io.rowshard.storage.memtable;

import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.EntrySource;
import io.rowshard.storage.entry.Slice;

/** The entries of a memtable in {@code [startKey, endKey)}, one version for each key. */
public final class MemtableSource implements EntrySource {
  private final Memtable memtable;
  private final Memtable.Workspace workspace;
  private final int[] sortedIds;
  private final ByteBuilder batch = new ByteBuilder();
  private final EntryCursor entry = new EntryCursor();
  private final Slice key = new Slice();
  private int nextIndex;
  private int endIndex;

  /** Sorts the memtable's new keys. Until a {@link #takeSnapshot}, the memtable must not change. */
  public MemtableSource(
      Memtable memtable, byte[] startKey, byte[] endKey, Memtable.Workspace workspace) {
    this.memtable = memtable;
    this.workspace = workspace;
    KeyTable keys = memtable.getKeys();
    sortedIds = keys.getSortedIds();
    nextIndex = keys.findLowerBound(sortedIds, 0, Slice.of(startKey));
    endIndex = keys.findLowerBound(sortedIds, nextIndex, Slice.of(endKey));
  }

  /**
   * Copies the first entries, up to either limit, and ends the source after them, so that it no
   * longer uses the memtable or the workspace.
   *
   * @return the first key that was left out, or {@code endKey} if that is less or there is none
   */
  public byte[] takeSnapshot(int entryLimit, int byteLimit, byte[] endKey) {
    copyBatch(entryLimit, byteLimit);
    boolean isCut =
        nextIndex < endIndex
            && memtable.getKeys().sliceKey(sortedIds[nextIndex], key).compare(endKey) < 0;
    endIndex = nextIndex;
    return isCut ? key.toByteArray() : endKey;
  }

  /** Returns the size of the entries that are copied now. */
  public int getCopiedBytes() {
    return batch.getLength();
  }

  private void copyBatch(int entryLimit, int byteLimit) {
    batch.clear();
    for (int count = 0;
        count < entryLimit && batch.getLength() < byteLimit && nextIndex < endIndex;
        count++) {
      int id = sortedIds[nextIndex++];
      EntryCursor.append(batch, memtable.getKeys().sliceKey(id, key), memtable.read(id, workspace));
    }
    entry.wrap(batch.getArray(), 0, batch.getLength());
  }

  @Override
  public Status next() {
    if (entry.next()) {
      return Status.READY;
    }
    copyBatch(1, Integer.MAX_VALUE);
    return entry.next() ? Status.READY : Status.EXHAUSTED;
  }

  @Override
  public EntryCursor getEntry() {
    return entry;
  }
}
