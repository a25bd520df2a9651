package io.rowshard.protocol.cluster;

import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableOptions;

/**
 * Estimates the heap that every server needs for an entry of the {@link ClusterMap}. Unlike that of
 * {@link RangeHeap}, it does not shrink when servers are added.
 */
public final class MapHeap {
  /** A row of the route index, and its share of the free and replaced rows. */
  private static final int BYTES_PER_ROUTE = 100;

  /** The decoded entry, its indexes, and the table's load counters. */
  private static final int BYTES_PER_TABLE = 1 << 10;

  /** The objects of a decoded name or prefix, which its encoding lacks. */
  private static final int BYTES_PER_LIST_ELEMENT = 64;

  /** A throttle and its meters. */
  private static final int BYTES_PER_QUOTA = 8 << 10;

  /** The map holds a table once. The other copy is for an update in transit. */
  private static final int TABLE_COPY_COUNT = 2;

  private MapHeap() {}

  /** The keys of replaced rows add up to half, because the index compacts at a quarter of this. */
  public static long estimateRouteBytes(int routeCount, long keyBytes) {
    return (long) routeCount * BYTES_PER_ROUTE + keyBytes + keyBytes / 2;
  }

  public static long estimateTableBytes(TableInfo table) {
    TableOptions options = table.getOptions();
    long elementCount =
        (long) options.getReadersCount()
            + options.getWritersCount()
            + options.getBlindWritersCount()
            + table.getColumnPrefixesCount()
            + table.getColumnFencesCount()
            + table.getExpiryPausesCount();
    return BYTES_PER_TABLE
        + (table.hasQuota() ? BYTES_PER_QUOTA : 0)
        + TABLE_COPY_COUNT * (table.getSerializedSize() + elementCount * BYTES_PER_LIST_ELEMENT);
  }
}
