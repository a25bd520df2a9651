package io.rowshard.protocol.cluster;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import com.google.protobuf.ByteString;
import io.rowshard.protocol.proto.RangeRoute;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The routes of all tables, as parallel arrays in order of version. Every server holds every route,
 * which takes about 65 bytes here and no object for the garbage collector to trace.
 *
 * <p>A change appends a row and marks the row that it replaces. The capacity is fixed, and {@link
 * #compact} reclaims the replaced rows.
 */
final class RouteIndex {
  private static final int EMPTY_SLOT = -1;

  /**
   * The keys of this many rows have at most 256 KiB. G1 never moves an array of 512 KiB or more, so
   * a half-empty heap can lack the contiguous space for one with all keys.
   */
  private static final int BLOCK_ROW_COUNT = 64;

  private final long[] versions;
  private final long[] rangeIds;
  private final int[] tableIds;
  private final int[] epochs;
  private final int[] serverIds;

  /** For each row, the total length of the start keys of all earlier rows. */
  private final int[] keyOffsets;

  // Hash tables of row indexes, with linear probing. An entry is overwritten but never removed.
  private final int[] rowsByKey;
  private final int[] rowsByRangeId;

  /** By row, for the few routes that have one. Not iterated. */
  private final Int2ObjectMap<ByteString> endKeys = new Int2ObjectOpenHashMap<>();

  private final BitSet replacedRows = new BitSet();
  private final byte[][] keyBlocks;
  private int rowCount;
  private int replacedRowCount;

  // The start and end keys of the current routes, and of the replaced rows.
  private long currentKeyBytes;
  private long replacedKeyBytes;

  private boolean isSorted = true;

  RouteIndex(int capacity) {
    versions = new long[capacity];
    rangeIds = new long[capacity];
    tableIds = new int[capacity];
    epochs = new int[capacity];
    serverIds = new int[capacity];
    keyOffsets = new int[capacity + 1];
    keyBlocks = new byte[capacity / BLOCK_ROW_COUNT + 1][0];
    rowsByKey = new int[capacity + capacity / 3 + 1];
    Arrays.fill(rowsByKey, EMPTY_SLOT);
    rowsByRangeId = rowsByKey.clone();
  }

  /** Returns the number of rows, replaced ones included. */
  int getRowCount() {
    return rowCount;
  }

  int getRouteCount() {
    return rowCount - replacedRowCount;
  }

  int getFreeRowCount() {
    return versions.length - rowCount;
  }

  long estimateHeapBytes() {
    return MapHeap.estimateRouteBytes(getRouteCount(), currentKeyBytes);
  }

  /**
   * Returns whether most rows are unused, or the replaced rows' keys exceed their part of {@link
   * #estimateHeapBytes}. A few long keys that move often do the latter long before the former.
   */
  boolean needsCompaction() {
    return getRouteCount() < versions.length / 2 || replacedKeyBytes > estimateHeapBytes() / 4;
  }

  /** Returns whether routes were put in order of version, as {@link #findRowAfter} requires. */
  boolean isSorted() {
    return isSorted;
  }

  /** Puts {@code routes}, which are in order of version. A row must be free for each. */
  void putAll(List<RangeRoute> routes) {
    RangeMap<RouteKey, Long> coveringVersions = TreeRangeMap.create();
    for (RangeRoute route : routes) {
      // A move keeps the bounds, so only a new range can cover another route.
      if (route.hasEndKey() && findRoute(route.getRangeId()) == null) {
        coveringVersions.put(
            Range.open(
                new RouteKey(route.getTableId(), route.getStartKey()),
                RouteKey.ofEnd(route.getTableId(), route.getEndKey())),
            route.getMapVersion());
      }
      put(route);
    }
    if (!coveringVersions.asMapOfRanges().isEmpty()) {
      removeCoveredRoutes(coveringVersions);
    }
  }

  /** Visits every row. Merges are too rare to pay for an index in key order. */
  private void removeCoveredRoutes(RangeMap<RouteKey, Long> coveringVersions) {
    IntUnaryOperator lowerOrder = createComparison(coveringVersions.span().lowerEndpoint());
    IntUnaryOperator upperOrder = createComparison(coveringVersions.span().upperEndpoint());
    for (int row = 0; row < rowCount; row++) {
      if (lowerOrder.applyAsInt(row) > 0 && upperOrder.applyAsInt(row) < 0) {
        Long coveringVersion = coveringVersions.get(new RouteKey(tableIds[row], getStartKey(row)));
        if (coveringVersion != null && coveringVersion > versions[row]) {
          markReplaced(row);
        }
      }
    }
  }

  /** Returns a comparison of a row's start with {@code bound} that allocates nothing. */
  private IntUnaryOperator createComparison(RouteKey bound) {
    byte[] key = bound.rowKey().toByteArray();
    return row ->
        tableIds[row] != bound.tableId()
            ? Integer.compare(tableIds[row], bound.tableId())
            : Arrays.compareUnsigned(
                getKeyBlock(row), getKeyStart(row), getKeyEnd(row), key, 0, key.length);
  }

  private void markReplaced(int row) {
    if (!isReplaced(row)) {
      replacedRows.set(row);
      replacedRowCount++;
      int keyBytes = countKeyBytes(row);
      currentKeyBytes -= keyBytes;
      replacedKeyBytes += keyBytes;
    }
  }

  private int countKeyBytes(int row) {
    return keyOffsets[row + 1]
        - keyOffsets[row]
        + endKeys.getOrDefault(row, ByteString.EMPTY).size();
  }

  private ByteString getStartKey(int row) {
    return ByteString.copyFrom(
        getKeyBlock(row), getKeyStart(row), getKeyEnd(row) - getKeyStart(row));
  }

  private byte[] getKeyBlock(int row) {
    return keyBlocks[row / BLOCK_ROW_COUNT];
  }

  /** Returns the offset of a row's key in its block. */
  private int getKeyStart(int row) {
    return keyOffsets[row] - keyOffsets[row - row % BLOCK_ROW_COUNT];
  }

  private int getKeyEnd(int row) {
    return keyOffsets[row + 1] - keyOffsets[row - row % BLOCK_ROW_COUNT];
  }

  private void storeKey(int row, ByteString key) {
    keyOffsets[row + 1] = Math.addExact(keyOffsets[row], key.size());
    int endOffset = getKeyEnd(row);
    boolean completesBlock = (row + 1) % BLOCK_ROW_COUNT == 0;
    if (completesBlock || endOffset > getKeyBlock(row).length) {
      keyBlocks[row / BLOCK_ROW_COUNT] =
          Arrays.copyOf(getKeyBlock(row), completesBlock ? endOffset : 2 * endOffset);
    }
    key.copyTo(getKeyBlock(row), getKeyStart(row));
  }

  /** Replaces the route with the same table and start key, if any. */
  private void put(RangeRoute route) {
    int row = rowCount++;
    versions[row] = route.getMapVersion();
    rangeIds[row] = route.getRangeId();
    tableIds[row] = route.getTableId();
    epochs[row] = route.getEpoch();
    serverIds[row] = route.getServerId();
    storeKey(row, route.getStartKey());
    if (route.hasEndKey()) {
      endKeys.put(row, route.getEndKey());
    }
    currentKeyBytes += countKeyBytes(row);
    isSorted &= row == 0 || versions[row - 1] < versions[row];

    long keyHash = ((long) route.getTableId() << Integer.SIZE) + hashKey(row);
    int slot = findSlot(rowsByKey, keyHash, other -> hasSameKey(row, other));
    if (rowsByKey[slot] != EMPTY_SLOT) {
      markReplaced(rowsByKey[slot]);
    }
    rowsByKey[slot] = row;
    rowsByRangeId[findRangeSlot(route.getRangeId())] = row;
  }

  @Nullable RangeRoute findRoute(long rangeId) {
    int row = rowsByRangeId[findRangeSlot(rangeId)];
    return row == EMPTY_SLOT || isReplaced(row) ? null : getRoute(row);
  }

  void removeRoute(long rangeId) {
    int row = rowsByRangeId[findRangeSlot(rangeId)];
    if (row != EMPTY_SLOT) {
      markReplaced(row);
    }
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
    RangeRoute.Builder route = RangeRoute.newBuilder();
    if (endKeys.containsKey(row)) {
      route.setEndKey(endKeys.get(row));
    }
    return route
        .setTableId(tableIds[row])
        .setStartKey(getStartKey(row))
        .setRangeId(rangeIds[row])
        .setEpoch(epochs[row])
        .setServerId(serverIds[row])
        .setMapVersion(versions[row])
        .build();
  }

  /**
   * Returns a sorted index of the current routes of the tables that {@code tableFilter} accepts. It
   * has {@code minFreeRowCount} free rows, and enough more to amortize the copy.
   *
   * <p>This index is unusable afterwards. It releases each block of keys once that is copied,
   * because the heap need not hold the keys twice.
   */
  RouteIndex compact(int minFreeRowCount, IntPredicate tableFilter) {
    int[] rows =
        IntStream.range(0, rowCount)
            .filter(row -> !isReplaced(row) && tableFilter.test(tableIds[row]))
            .toArray();
    IntArrays.mergeSort(rows, (left, right) -> Long.compare(versions[left], versions[right]));
    int requiredCount = rows.length + minFreeRowCount;
    RouteIndex copy = new RouteIndex(requiredCount + requiredCount / 4);
    int[] uncopiedRowCounts = new int[keyBlocks.length];
    for (int row : rows) {
      uncopiedRowCounts[row / BLOCK_ROW_COUNT]++;
    }
    for (int row : rows) {
      copy.put(getRoute(row));
      if (--uncopiedRowCounts[row / BLOCK_ROW_COUNT] == 0) {
        keyBlocks[row / BLOCK_ROW_COUNT] = new byte[0];
      }
    }
    return copy;
  }

  private long hashKey(int row) {
    long hash = 0;
    byte[] keys = getKeyBlock(row);
    int endOffset = getKeyEnd(row);
    for (int offset = getKeyStart(row); offset < endOffset; offset++) {
      hash = HashCommon.mix(hash + keys[offset] + 1);
    }
    return hash;
  }

  private boolean hasSameKey(int left, int right) {
    return tableIds[left] == tableIds[right]
        && Arrays.equals(
            getKeyBlock(left),
            getKeyStart(left),
            getKeyEnd(left),
            getKeyBlock(right),
            getKeyStart(right),
            getKeyEnd(right));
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
