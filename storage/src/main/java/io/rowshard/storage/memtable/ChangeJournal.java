package io.rowshard.storage.memtable;

import io.rowshard.protocol.stream.ChangeFormat;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.EntryCursor;
import io.rowshard.storage.entry.EntryKey;
import io.rowshard.storage.entry.Slice;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The changes in one memtable, in ascending order of position. It holds only their addresses,
 * because the arena keeps every version that was added. Another thread may read it once the
 * memtable is frozen.
 */
public final class ChangeJournal {
  private static final int BYTES_PER_CHANGE = 2 * Long.BYTES + 2 * Integer.BYTES;
  private static final int BYTES_PER_KEY_ENTRY = 64;

  /** The version that a change stores under its idempotency key. */
  private record KeyEntry(int keyId, long address, int length) {}

  private final Arena arena;
  private final KeyTable keys;
  private final LongArrayList positions = new LongArrayList();
  private final LongArrayList addresses = new LongArrayList();
  private final IntArrayList lengths = new IntArrayList();
  private final IntArrayList keyIds = new IntArrayList();

  /** By the index of the change. Not iterated. */
  private final Int2ObjectMap<KeyEntry> keyEntries = new Int2ObjectOpenHashMap<>(0);

  ChangeJournal(Arena arena, KeyTable keys) {
    this.arena = arena;
    this.keys = keys;
  }

  /**
   * Positions descend only in the replay of a log with an accepted loss, where a copy can stand in
   * for a lost pending record. Readers get an error for that period, and not that change.
   */
  void addChange(long position, int keyId, long versionAddress, int versionLength) {
    if (positions.isEmpty() || position > getLastPosition()) {
      positions.add(position);
      addresses.add(versionAddress);
      lengths.add(versionLength);
      keyIds.add(keyId);
    }
  }

  /**
   * Adds an idempotency key to the change at {@code position}, which need not have changed its row.
   */
  void addKeyEntry(long position, int keyId, long versionAddress, int versionLength) {
    addChange(position, keyId, versionAddress, /* versionLength= */ 0);
    if (position == getLastPosition()) {
      keyEntries.put(getChangeCount() - 1, new KeyEntry(keyId, versionAddress, versionLength));
    }
  }

  long getHeapBytes() {
    return (long) BYTES_PER_CHANGE * positions.elements().length
        + (long) BYTES_PER_KEY_ENTRY * keyEntries.size();
  }

  /** Returns at least 1. */
  public int getChangeCount() {
    return positions.size();
  }

  public long getPosition(int index) {
    return positions.getLong(index);
  }

  public long getLastPosition() {
    return getPosition(getChangeCount() - 1);
  }

  /** Returns the index of the first change above {@code position}, or the number of changes. */
  public int findIndexAfter(long position) {
    int index = Arrays.binarySearch(positions.elements(), 0, positions.size(), position);
    return index >= 0 ? index + 1 : -index - 1;
  }

  /** Points {@code view} at the row key of a change. */
  public Slice sliceRowKey(int index, Slice view) {
    return EntryKey.sliceRowKey(keys.sliceKey(keyIds.getInt(index), view), view);
  }

  /** Returns the number of bytes that {@link #appendChange} adds. */
  public int getChangeBytes(int index, Slice rowKey, boolean includesKey) {
    KeyEntry keyEntry = includesKey ? keyEntries.get(index) : null;
    int byteCount = lengths.getInt(index);
    if (keyEntry != null) {
      byteCount +=
          EntryCursor.HEADER_BYTES
              + keys.sliceKey(keyEntry.keyId, new Slice()).getLength()
              + keyEntry.length;
    }
    return byteCount == 0 ? 0 : ChangeFormat.HEADER_BYTES + rowKey.getLength() + byteCount;
  }

  /**
   * Appends a change in the {@link ChangeFormat}, unless it has only an excluded idempotency key.
   * {@code rowKey} is its {@link #sliceRowKey}.
   */
  public void appendChange(int index, Slice rowKey, boolean includesKey, ByteBuilder target) {
    int length = lengths.getInt(index);
    KeyEntry keyEntry = includesKey ? keyEntries.get(index) : null;
    if (length == 0 && keyEntry == null) {
      return;
    }
    int flag = keyEntry == null ? 0 : ChangeFormat.HAS_KEY_ENTRY;
    target.appendLong(getPosition(index)).appendShort(flag | rowKey.getLength()).appendInt(length);
    arena.copy(addresses.getLong(index), length, target.append(rowKey));
    if (keyEntry != null) {
      Slice key = keys.sliceKey(keyEntry.keyId, new Slice());
      target.appendShort(key.getLength()).appendInt(keyEntry.length).append(key);
      arena.copy(keyEntry.address, keyEntry.length, target);
    }
  }
}
