package io.rowshard.protocol.cluster;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.proto.RangeRoute;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The routes of all tables, as parallel arrays in order of version. Every server holds every route,
 * which takes about 65 bytes here and no object for the garbage collector to trace.
 *
 * <p>A change appends a row and marks the row that it replaces. The capacity is fixed, and {@link
 * #copy} reclaims the replaced rows.
 */
final class RouteIndex {
  private static final int EMPTY_SLOT = -1;

  private final long[] versions;
  private final long[] rangeIds;
  private final int[] tableIds;
  private final int[] epochs;
  private final int[] serverIds;

  /** The start key of a row is in {@link #keys}, from its offset to that of the next row. */
  private final int[] keyOffsets;

  // Hash tables of row indexes, with linear probing. An entry is overwritten but never removed.
  private final int[] rowsByKey;
  private final int[] rowsByRangeId;

  private final BitSet replacedRows = new BitSet();
  private byte[] keys;
  private int rowCount;
  private int replacedRowCount;
  private boolean isSorted = true;

  RouteIndex(int capacity) {
    versions = new long[capacity];
    rangeIds = new long[capacity];
    tableIds = new int[capacity];
    epochs = new int[capacity];
    serverIds = new int[capacity];
    keyOffsets = new int[capacity + 1];
    keys = new byte[capacity * Long.BYTES];
    rowsByKey = new int[capacity + capacity / 3 + 1];
    Arrays.fill(rowsByKey, EMPTY_SLOT);
    rowsByRangeId = rowsByKey.clone();
  }

  /** Returns the number of rows, replaced ones included. */
  int getRowCount() {
    return rowCount;
  }

  int getFreeRowCount() {
    return versions.length - rowCount;
  }

  /** Returns whether {@link #copy} would free about half of the memory, or more. */
  boolean isMostlyUnused() {
    return rowCount - replacedRowCount < versions.length / 2;
  }

  /** Returns whether routes were put in order of version, as {@link #findRowAfter} requires. */
  boolean isSorted() {
    return isSorted;
  }

  /** Replaces the route with the same table and start key, if any. A row must be free. */
  void put(RangeRoute route) {
    int row = rowCount++;
    versions[row] = route.getMapVersion();
    rangeIds[row] = route.getRangeId();
    tableIds[row] = route.getTableId();
    epochs[row] = route.getEpoch();
    serverIds[row] = route.getServerId();
    keyOffsets[row + 1] = Math.addExact(keyOffsets[row], route.getStartKey().size());
    if (keyOffsets[row + 1] > keys.length) {
      keys = Arrays.copyOf(keys, Math.max(keyOffsets[row + 1], keys.length + keys.length / 2));
    }
    route.getStartKey().copyTo(keys, keyOffsets[row]);
    isSorted &= row == 0 || versions[row - 1] < versions[row];

    long keyHash = ((long) route.getTableId() << Integer.SIZE) + hashKey(row);
    int slot = findSlot(rowsByKey, keyHash, other -> hasSameKey(row, other));
    if (rowsByKey[slot] != EMPTY_SLOT) {
      replacedRows.set(rowsByKey[slot]);
      replacedRowCount++;
    }
    rowsByKey[slot] = row;
    rowsByRangeId[findRangeSlot(route.getRangeId())] = row;
  }

  @Nullable RangeRoute findRoute(long rangeId) {
    int row = rowsByRangeId[findRangeSlot(rangeId)];
    return row == EMPTY_SLOT || isReplaced(row) ? null : getRoute(row);
  }

  /** Returns the first row above {@code version}, or the row count. */
  int findRowAfter(long version) {
    int index = Arrays.binarySearch(versions, 0, rowCount, version);
    return index >= 0 ? index + 1 : -index - 1;
  }

  boolean isReplaced(int row) {
    return replacedRows.get(row);
  }

  long getVersion(int row) {
    return versions[row];
  }

  int getTableId(int row) {
    return tableIds[row];
  }

  RangeRoute getRoute(int row) {
    return RangeRoute.newBuilder()
        .setTableId(tableIds[row])
        .setStartKey(
            ByteString.copyFrom(keys, keyOffsets[row], keyOffsets[row + 1] - keyOffsets[row]))
        .setRangeId(rangeIds[row])
        .setEpoch(epochs[row])
        .setServerId(serverIds[row])
        .setMapVersion(versions[row])
        .build();
  }

  /**
   * Returns a sorted index of the current routes of the tables that {@code tableFilter} accepts. It
   * has {@code minFreeRowCount} free rows, and enough more to amortize the copy.
   */
  public RouteIndex copy(int minFreeRowCount, IntPredicate tableFilter) {
    int[] rows =
        IntStream.range(0, rowCount)
            .filter(row -> !isReplaced(row) && tableFilter.test(tableIds[row]))
            .toArray();
    IntArrays.mergeSort(rows, (left, right) -> Long.compare(versions[left], versions[right]));
    int requiredCount = rows.length + minFreeRowCount;
    RouteIndex copy = new RouteIndex(requiredCount + requiredCount / 4);
    for (int row : rows) {
      copy.put(getRoute(row));
    }
    return copy;
  }

  private long hashKey(int row) {
    long hash = 0;
    for (int offset = keyOffsets[row]; offset < keyOffsets[row + 1]; offset++) {
      hash = HashCommon.mix(hash + keys[offset] + 1);
    }
    return hash;
  }

  private boolean hasSameKey(int left, int right) {
    return tableIds[left] == tableIds[right]
        && Arrays.equals(
            keys,
            keyOffsets[left],
            keyOffsets[left + 1],
            keys,
            keyOffsets[right],
            keyOffsets[right + 1]);
  }

  private int findRangeSlot(long rangeId) {
    return findSlot(rowsByRangeId, rangeId, row -> rangeIds[row] == rangeId);
  }

  /** Returns the slot of the row that {@code matches}, or the empty slot where it belongs. */
  private static int findSlot(int[] slots, long hash, IntPredicate matches) {
    int slot = Math.floorMod(HashCommon.murmurHash3(hash), slots.length);
    while (slots[slot] != EMPTY_SLOT && !matches.test(slots[slot])) {
      slot = slot + 1 == slots.length ? 0 : slot + 1;
    }
    return slot;
  }
}
