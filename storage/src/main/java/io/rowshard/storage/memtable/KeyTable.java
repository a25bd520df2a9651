package io.rowshard.storage.memtable;

import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Slice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Gives each distinct key a consecutive ID. Lookups use a hash table, and the keys are sorted only
 * when a scan or a flush asks for their order.
 */
final class KeyTable {
  static final int NOT_FOUND = -1;

  private final ByteBuilder keys = new ByteBuilder();

  /** Key {@code id} lies between elements {@code id} and {@code id + 1}. */
  private final IntArrayList keyOffsets = IntArrayList.of(0);

  /** Open addressing. A slot holds {@code hash:32 (id + 1):32}, or 0 if it is free. */
  private long[] slots = new long[4];

  /** The IDs below this array's length, in key order. It is replaced, never changed. */
  private int[] sortedIds = IntArrays.EMPTY_ARRAY;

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

  /**
   * Returns all IDs in key order, sorting only the keys added since the last call. Synchronized
   * because a flush and a scan may both ask a frozen memtable.
   */
  synchronized int[] getSortedIds() {
    int oldCount = sortedIds.length;
    if (oldCount == getKeyCount()) {
      return sortedIds;
    }
    int[] newIds = new int[getKeyCount() - oldCount];
    Arrays.setAll(newIds, index -> oldCount + index);
    Slice key = new Slice();
    IntArrays.mergeSort(newIds, (left, right) -> compare(sliceKey(left, key), right));
    int[] merged = new int[getKeyCount()];
    int oldIndex = 0;
    for (int index = 0; index < newIds.length; index++) {
      int oldEnd = findLowerBound(sortedIds, oldIndex, sliceKey(newIds[index], key));
      System.arraycopy(sortedIds, oldIndex, merged, oldIndex + index, oldEnd - oldIndex);
      merged[oldEnd + index] = newIds[index];
      oldIndex = oldEnd;
    }
    System.arraycopy(sortedIds, oldIndex, merged, oldIndex + newIds.length, oldCount - oldIndex);
    sortedIds = merged;
    return merged;
  }

  /** Returns the first index of {@code ids}, from {@code low}, whose key is at least the key. */
  int findLowerBound(int[] ids, int low, Slice key) {
    int high = ids.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compare(key, ids[middle]) > 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int compare(Slice key, int id) {
    int offset = keyOffsets.getInt(id);
    return key.compare(keys.getArray(), offset, keyOffsets.getInt(id + 1) - offset);
  }
}
