package io.rowshard.protocol.cluster;

import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.proto.TableOptions;

/**
 * Estimates the heap that every server needs for an entry of the {@link ClusterMap}. Unlike that of
 * {@link RangeHeap}, it does not shrink when servers are added.
 */
public final class MapHeap {
  /** A row of the route index, which exists twice while the index is compacted. */
  private static final int BYTES_PER_ROUTE = 160;

  /** The decoded entry, its indexes, and the table's load counters. */
  private static final int BYTES_PER_TABLE = 1 << 10;

  /** The objects of a decoded name or prefix, which its encoding lacks. */
  private static final int BYTES_PER_LIST_ELEMENT = 64;

  /** A throttle and its meters. */
  private static final int BYTES_PER_QUOTA = 8 << 10;

  /** The map holds keys and tables once. The other copy is for replaced rows and updates. */
  private static final int COPY_COUNT = 2;

  private MapHeap() {}

  public static long estimateRouteBytes(int routeCount, long keyBytes) {
    return (long) routeCount * BYTES_PER_ROUTE + COPY_COUNT * keyBytes;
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
        + COPY_COUNT * (table.getSerializedSize() + elementCount * BYTES_PER_LIST_ELEMENT);
  }
}
