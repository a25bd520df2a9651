package io.rowshard.client.internal.routing;

import com.google.protobuf.ByteString;
import io.rowshard.protocol.client.Redirect;
import io.rowshard.protocol.proto.RangeRoute;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;

/** One table's ranges in key order, as parallel arrays: 20 bytes per range plus its start key. */
public final class TableRoutes {
  private static final byte[] UNBOUNDED = new byte[0];
  private static final Comparator<ByteString> KEY_ORDER =
      ByteString.unsignedLexicographicalComparator();

  /** The relative difference between the rates of two monotonic clocks. NTP slews each by half. */
  private static final double MAX_CLOCK_DRIFT = 0.001;

  public final int tableId;
  private final LongConsumer rangeListener;

  /** The map version that these routes reflect. */
  long version;

  /** An upper bound on the time of the table's creation, on this client's monotonic clock. */
  private long maxCreationNanos = Long.MAX_VALUE;

  /** The start keys, concatenated. Range {@code i} has those from keyOffsets[i] to [i + 1]. */
  private byte[] keys = new byte[0];

  private int[] keyOffsets = {0};
  private long[] rangeIds = new long[0];
  private int[] epochs = new int[0];
  private int[] serverIds = new int[0];

  /**
   * Creates empty routes that pass {@code rangeListener} the ID of each range whose route is
   * replaced.
   */
  TableRoutes(int tableId, LongConsumer rangeListener) {
    this.tableId = tableId;
    this.rangeListener = rangeListener;
  }

  void recordAge(long ageNanos, long nowNanos) {
    maxCreationNanos =
        Math.min(maxCreationNanos, nowNanos - (long) (ageNanos * (1 - MAX_CLOCK_DRIFT)));
  }

  /**
   * Returns whether the table is known to have existed at {@code monotonicNanos}. No dropped table
   * of this name accepted writes then, because a creation waits until all drops are enforced.
   */
  public boolean wasCreatedBy(long monotonicNanos) {
    return maxCreationNanos <= monotonicNanos;
  }

  /** Reports the ranges whose server ID matches {@code serverFilter} as changed. */
  void reportRanges(IntPredicate serverFilter) {
    for (int index = 0; index < getRangeCount(); index++) {
      if (serverFilter.test(serverIds[index])) {
        rangeListener.accept(rangeIds[index]);
      }
    }
  }

  /** Returns whether every key has a range. */
  boolean isComplete() {
    return getRangeCount() > 0 && keyOffsets[1] == 0;
  }

  public int getRangeCount() {
    return rangeIds.length;
  }

  public int findRange(byte[] key) {
    return findRange(key, 0, key.length);
  }

  /** Returns the index of the last range that starts at or before the key, or -1. */
  public int findRange(byte[] array, int keyOffset, int keyLength) {
    int low = 0;
    int high = getRangeCount() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order =
          Arrays.compareUnsigned(
              keys,
              keyOffsets[middle],
              keyOffsets[middle + 1],
              array,
              keyOffset,
              keyOffset + keyLength);
      if (order <= 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return high;
  }

  public long getRangeId(int index) {
    return rangeIds[index];
  }

  public long getVersion() {
    return version;
  }

  public int getEpoch(int index) {
    return epochs[index];
  }

  /** Returns the owner, or 0 if the range is unassigned. */
  public int getServerId(int index) {
    return serverIds[index];
  }

  public byte[] getStartKey(int index) {
    return Arrays.copyOfRange(keys, keyOffsets[index], keyOffsets[index + 1]);
  }

  public byte[] getEndKey(int index) {
    return index + 1 == getRangeCount() ? UNBOUNDED : getStartKey(index + 1);
  }

  /**
   * Moves a range ahead of {@link #version}. Returns false if that has been done, or it has been
   * replaced.
   */
  boolean applyRedirect(int index, long rangeId, Redirect redirect) {
    if (rangeIds[index] != rangeId || epochs[index] >= redirect.epoch()) {
      return false;
    }
    epochs[index] = redirect.epoch();
    serverIds[index] = redirect.serverId();
    rangeListener.accept(rangeId);
    return true;
  }

  /**
   * Applies routes in version order. A move costs one search; new or removed ranges cost one array
   * copy. Pages of one update may repeat or cover a key, and then the last entry counts.
   */
  public void apply(List<RangeRoute> routes) {
    NavigableMap<ByteString, RangeRoute> added = new TreeMap<>(KEY_ORDER);
    BitSet removedIndexes = new BitSet();
    for (RangeRoute route : routes) {
      byte[] startKey = route.getStartKey().toByteArray();
      int index = findRange(startKey);
      if (index >= 0 && Arrays.equals(startKey, getStartKey(index))) {
        replaceRoute(index, route);
        removedIndexes.clear(index);
      } else {
        added.put(route.getStartKey(), route);
      }
      if (route.hasEndKey()) {
        removedIndexes.set(index + 1, countRangesBelow(route.getEndKey().toByteArray()));
        NavigableMap<ByteString, RangeRoute> later = added.tailMap(route.getStartKey(), false);
        (route.getEndKey().isEmpty() ? later : later.headMap(route.getEndKey())).clear();
      }
    }
    if (!added.isEmpty() || !removedIndexes.isEmpty()) {
      removedIndexes.stream().forEach(index -> rangeListener.accept(rangeIds[index]));
      rebuildArrays(added.values(), removedIndexes);
    }
  }

  /** Returns the number of ranges that start below {@code endKey}, which may be unbounded. */
  public int countRangesBelow(byte[] endKey) {
    if (endKey.length == 0) {
      return getRangeCount();
    }
    int index = findRange(endKey);
    return index >= 0 && Arrays.equals(endKey, getStartKey(index)) ? index : index + 1;
  }

  /** Inserts {@code added}, which are in key order, and removes {@code removedIndexes}. */
  private void rebuildArrays(Collection<RangeRoute> added, BitSet removedIndexes) {
    int rangeCount = getRangeCount() + added.size() - removedIndexes.cardinality();
    int keyBytes =
        keys.length
            + added.stream().mapToInt(route -> route.getStartKey().size()).sum()
            - removedIndexes.stream().map(index -> getStartKey(index).length).sum();
    TableRoutes target = new TableRoutes(tableId, rangeListener);
    target.keys = new byte[keyBytes];
    target.keyOffsets = new int[rangeCount + 1];
    target.rangeIds = new long[rangeCount];
    target.epochs = new int[rangeCount];
    target.serverIds = new int[rangeCount];
    int sourceIndex = removedIndexes.nextClearBit(0);
    int targetIndex = 0;
    for (RangeRoute route : added) {
      byte[] startKey = route.getStartKey().toByteArray();
      int lastIndex = findRange(startKey);
      for (; sourceIndex <= lastIndex; sourceIndex = removedIndexes.nextClearBit(sourceIndex + 1)) {
        target.copyRange(targetIndex++, this, sourceIndex);
      }
      target.setStartKey(targetIndex, startKey, 0, startKey.length);
      target.setRoute(targetIndex++, route);
    }
    for (; targetIndex < rangeCount; sourceIndex = removedIndexes.nextClearBit(sourceIndex + 1)) {
      target.copyRange(targetIndex++, this, sourceIndex);
    }
    keys = target.keys;
    keyOffsets = target.keyOffsets;
    rangeIds = target.rangeIds;
    epochs = target.epochs;
    serverIds = target.serverIds;
  }

  private void copyRange(int index, TableRoutes source, int sourceIndex) {
    int keyOffset = source.keyOffsets[sourceIndex];
    setStartKey(index, source.keys, keyOffset, source.keyOffsets[sourceIndex + 1] - keyOffset);
    rangeIds[index] = source.rangeIds[sourceIndex];
    epochs[index] = source.epochs[sourceIndex];
    serverIds[index] = source.serverIds[sourceIndex];
  }

  private void setStartKey(int index, byte[] array, int keyOffset, int keyLength) {
    System.arraycopy(array, keyOffset, keys, keyOffsets[index], keyLength);
    keyOffsets[index + 1] = keyOffsets[index] + keyLength;
  }

  private void replaceRoute(int index, RangeRoute route) {
    // A redirect may have anticipated or overtaken the map.
    boolean isKnown =
        rangeIds[index] == route.getRangeId()
            && (epochs[index] > route.getEpoch()
                || (epochs[index] == route.getEpoch() && serverIds[index] == route.getServerId()));
    if (!isKnown) {
      rangeListener.accept(rangeIds[index]);
      setRoute(index, route);
    }
  }

  private void setRoute(int index, RangeRoute route) {
    rangeIds[index] = route.getRangeId();
    epochs[index] = route.getEpoch();
    serverIds[index] = route.getServerId();
  }
}
