package io.rowshard.storage.memtable;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * A memtable as it was at one instant, which any thread may read while writes continue. Taking it
 * copies nothing: keys and versions are only appended, and the writer saves a key's chain here
 * before it replaces it.
 */
public final class MemtableSnapshot {
  private final Memtable memtable;
  private final KeyTable.Snapshot keys;

  /** The memtable's own arrays. An element is unchanged unless its chain was saved. */
  private final long[] headAddresses;

  private final int[] chainBytes;

  /** By key ID. Not iterated. */
  private final Int2ObjectMap<VersionChain> savedChains = new Int2ObjectOpenHashMap<>(0);

  MemtableSnapshot(
      Memtable memtable, KeyTable.Snapshot keys, long[] headAddresses, int[] chainBytes) {
    this.memtable = memtable;
    this.keys = keys;
    this.headAddresses = headAddresses;
    this.chainBytes = chainBytes;
  }

  KeyTable.Snapshot getKeys() {
    return keys;
  }

  /** Returns whether sorting the keys takes too long for an event loop. */
  public boolean needsBackgroundSort() {
    return keys.needsBackgroundSort();
  }

  synchronized VersionChain getChain(int id) {
    VersionChain saved = savedChains.get(id);
    return saved == null ? new VersionChain(memtable, headAddresses[id], chainBytes[id]) : saved;
  }

  /** The writer calls this before it changes the chain of key {@code id}. */
  synchronized void saveChain(int id) {
    if (id < keys.getKeyCount()) {
      savedChains.put(id, getChain(id));
    }
  }

  /** Ends a snapshot from {@link Memtable#openSnapshot}, on the thread that writes. */
  public void close() {
    memtable.closeSnapshot(this);
  }
}
