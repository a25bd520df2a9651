package io.rowshard.storage.memtable;

import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.EntrySource;
import io.rowshard.storage.entry.Slice;

/** The entries of a memtable in {@code [startKey, endKey)}, one version for each key. */
public final class MemtableSource implements EntrySource {
  private final Memtable memtable;
  private final Memtable.Workspace workspace;
  private final KeyTable keys;
  private final ByteBuilder batch = new ByteBuilder();
  private final EntryCursor entry = new EntryCursor();
  private final Slice key = new Slice();
  private int nextNode;
  private int endNode;

  /** Until a {@link #snapshot}, the memtable must not change. */
  public MemtableSource(
      Memtable memtable, byte[] startKey, byte[] endKey, Memtable.Workspace workspace) {
    this.memtable = memtable;
    this.workspace = workspace;
    keys = memtable.getKeys();
    nextNode = keys.seek(Slice.of(startKey), false);
    endNode =
        Slice.of(startKey).compare(endKey) < 0 ? keys.seek(Slice.of(endKey), false) : nextNode;
  }

  /**
   * Copies the first entries, up to either limit, and ends the source after them, so that it no
   * longer uses the memtable or the workspace.
   *
   * @return the first key that was left out, or {@code endKey} if that is less or there is none
   */
  public byte[] snapshot(int entryLimit, int byteLimit, byte[] endKey) {
    copyBatch(entryLimit, byteLimit);
    boolean isCut = nextNode != endNode && keys.sliceNodeKey(nextNode, key).compare(endKey) < 0;
    endNode = nextNode;
    return isCut ? key.toByteArray() : endKey;
  }

  private void copyBatch(int entryLimit, int byteLimit) {
    batch.clear();
    for (int count = 0;
        count < entryLimit && batch.getLength() < byteLimit && nextNode != endNode;
        count++) {
      EntryCursor.append(
          batch, keys.sliceNodeKey(nextNode, key), memtable.read(keys.getId(nextNode), workspace));
      nextNode = keys.getNextNode(nextNode);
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
