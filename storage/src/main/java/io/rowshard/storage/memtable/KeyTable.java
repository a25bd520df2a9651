package io.rowshard.storage.memtable;

import static java.util.Objects.requireNonNull;

import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Slice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Gives each distinct key a consecutive ID. Lookups use a hash table, and the keys are sorted only
 * when a scan or a flush asks for their order.
 */
final class KeyTable {
  static final int NOT_FOUND = -1;

  private static final int MAX_INLINE_SORTED_COUNT = 1 << 10;
  private static final int MAX_INLINE_COPIED_COUNT = 1 << 18;

  private final ByteBuilder keys = new ByteBuilder();

  /** Key {@code id} lies between elements {@code id} and {@code id + 1}. */
  private final IntArrayList keyOffsets = IntArrayList.of(0);

  /** Open addressing. A slot holds {@code hash:32 (id + 1):32}, or 0 if it is free. */
  private long[] slots = new long[4];

  /** The IDs below this array's length, in key order. It is replaced, never changed. */
  private final AtomicReference<int[]> sortedIds = new AtomicReference<>(IntArrays.EMPTY_ARRAY);

  int getKeyCount() {
    return keyOffsets.size() - 1;
  }

  long getHeapBytes() {
    return keys.getArray().length
        + (long) Long.BYTES * slots.length
        + 2L * Integer.BYTES * keyOffsets.elements().length;
  }

  Slice sliceKey(int id, Slice view) {
    int offset = keyOffsets.getInt(id);
    return view.wrap(keys.getArray(), offset, keyOffsets.getInt(id + 1) - offset);
  }

  int find(Slice key, long hash) {
    return (int) slots[findSlot(key, (int) hash)] - 1;
  }

  int findOrAdd(Slice key, long hash) {
    int slot = findSlot(key, (int) hash);
    if (slots[slot] != 0) {
      return (int) slots[slot] - 1;
    }
    keyOffsets.add(keys.append(key).getLength());
    slots[slot] = (hash << Integer.SIZE) | getKeyCount();
    if (getKeyCount() > slots.length / 4 * 3) {
      growSlots();
    }
    return getKeyCount() - 1;
  }

  /** Returns the slot that holds {@code key}, or the free slot where it belongs. */
  private int findSlot(Slice key, int hash) {
    int mask = slots.length - 1;
    for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
      long element = slots[slot];
      if (element == 0
          || ((int) (element >>> Integer.SIZE) == hash && compare(key, (int) element - 1) == 0)) {
        return slot;
      }
    }
  }

  private void growSlots() {
    long[] grown = new long[slots.length * 2];
    int mask = grown.length - 1;
    for (long element : slots) {
      if (element != 0) {
        int slot = (int) (element >>> Integer.SIZE) & mask;
        while (grown[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        grown[slot] = element;
      }
    }
    slots = grown;
  }

  private int compare(Slice key, int id) {
    int offset = keyOffsets.getInt(id);
    return key.compare(keys.getArray(), offset, keyOffsets.getInt(id + 1) - offset);
  }

  /** The keys at the instant of its creation. Any thread may read it while more are added. */
  final class Snapshot {
    private final byte[] keyBytes = keys.getArray();
    private final int[] offsets = keyOffsets.elements();
    private final int keyCount = KeyTable.this.getKeyCount();
    private final int[] earlierIds = requireNonNull(sortedIds.get());

    int getKeyCount() {
      return keyCount;
    }

    Slice sliceKey(int id, Slice view) {
      return view.wrap(keyBytes, offsets[id], offsets[id + 1] - offsets[id]);
    }

    /** A sort compares the new keys, and copies the IDs of all others. */
    boolean needsBackgroundSort() {
      int newKeyCount = keyCount - earlierIds.length;
      return newKeyCount > MAX_INLINE_SORTED_COUNT
          || (newKeyCount > 0 && keyCount > MAX_INLINE_COPIED_COUNT);
    }

    /** Returns all IDs in key order, sorting only the keys that no earlier snapshot had sorted. */
    int[] sortIds() {
      int oldCount = earlierIds.length;
      if (oldCount == keyCount) {
        return earlierIds;
      }
      int[] newIds = new int[keyCount - oldCount];
      Arrays.setAll(newIds, index -> oldCount + index);
      Slice key = new Slice();
      IntArrays.mergeSort(newIds, (left, right) -> compareKey(sliceKey(left, key), right));
      int[] merged = new int[keyCount];
      int oldIndex = 0;
      for (int index = 0; index < newIds.length; index++) {
        int oldEnd = findLowerBound(earlierIds, oldIndex, sliceKey(newIds[index], key));
        System.arraycopy(earlierIds, oldIndex, merged, oldIndex + index, oldEnd - oldIndex);
        merged[oldEnd + index] = newIds[index];
        oldIndex = oldEnd;
      }
      System.arraycopy(earlierIds, oldIndex, merged, oldIndex + newIds.length, oldCount - oldIndex);
      sortedIds.updateAndGet(known -> known.length > keyCount ? known : merged);
      return merged;
    }

    /** Returns the first index of {@code ids}, from {@code low}, whose key is at least the key. */
    int findLowerBound(int[] ids, int low, Slice key) {
      int high = ids.length;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (compareKey(key, ids[middle]) > 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }

    private int compareKey(Slice key, int id) {
      return key.compare(keyBytes, offsets[id], offsets[id + 1] - offsets[id]);
    }
  }
}
