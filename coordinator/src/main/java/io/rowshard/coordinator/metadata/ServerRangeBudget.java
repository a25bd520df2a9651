package io.rowshard.coordinator.metadata;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.rowshard.protocol.proto.MetadataPressure;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Function;

/**
 * Keeps the objects of all ranges within the servers' heaps, also after the loss of a machine or
 * rack. No assignment is refused, so ranges that do not fit would stop one owner after another.
 *
 * <p>As in {@link MetadataBudget}, a range grows after its admission. Compaction then fits its runs
 * into the remaining memory, and servers refuse writes if that fails.
 */
public final class ServerRangeBudget {
  /** A table's range has a store, a memtable and sessions. */
  private static final int HEAP_BYTES_PER_TABLE_RANGE = 5 << 10;

  /** A snapshot's range keeps its runs packed. */
  private static final int HEAP_BYTES_PER_SNAPSHOT_RANGE = 2 << 10;

  /** An open run has a summary, a footer and a garbage estimate of about 2 KiB. */
  private static final int HEAP_BYTES_PER_RUN = 4 << 10;

  /** The copies of a range's bounds, and of a packed manifest or its file IDs. */
  private static final int COPY_COUNT = 3;

  /** Compaction aims below the share at which splits stop. */
  private static final double TARGET_SHARE = 0.9;

  /** At this multiple of their memory, the ranges would take half of a heap after a failover. */
  private static final int MAX_OVERCOMMIT_FACTOR = 4;

  /** Unlimited while no server reports its memory. */
  private double capacityBytes = Double.POSITIVE_INFINITY;

  /**
   * Range counts are balanced, so the server with the least memory limits new ranges. It must not
   * stop the writes of a cluster that it joins, so {@link #capacityBytes} uses the mean instead.
   */
  private long admittedBytes = Long.MAX_VALUE;

  private long usedBytes;
  private long tableRangeCount;

  /** The part of {@link #usedBytes} that compaction can reduce. */
  private long openRunBytes;

  ServerRangeBudget() {}

  /** Returns the heap of {@code rangeCount} empty ranges, whose bounds total {@code keyBytes}. */
  public static long estimateEmptyRangeBytes(int rangeCount, long keyBytes) {
    return (long) rangeCount * HEAP_BYTES_PER_TABLE_RANGE + COPY_COUNT * keyBytes;
  }

  public static long estimateTableRangeBytes(RangeRecord record) {
    int keyBytes = record.getStartKey().size() + record.getEndKey().size();
    return estimateEmptyRangeBytes(1, keyBytes) + estimateOpenRunBytes(record);
  }

  public static long estimateSnapshotRangeBytes(RangeRecord record) {
    return HEAP_BYTES_PER_SNAPSHOT_RANGE + (long) COPY_COUNT * record.getSerializedSize();
  }

  private static long estimateOpenRunBytes(RangeRecord record) {
    return (long) record.getManifest().getSerializedSize()
        / MetadataBudget.MANIFEST_BYTES_PER_RUN
        * HEAP_BYTES_PER_RUN;
  }

  /** Adds a range, or with a {@code sign} of -1 removes it. */
  void countRange(RangeRecord record, boolean isInSnapshot, int sign) {
    if (isInSnapshot) {
      usedBytes += sign * estimateSnapshotRangeBytes(record);
    } else {
      usedBytes += sign * estimateTableRangeBytes(record);
      openRunBytes += sign * estimateOpenRunBytes(record);
      tableRangeCount += sign;
    }
  }

  void setServers(Collection<ServerInfo> servers) {
    // A server that is drained for maintenance uses the reserve, like one that has failed.
    List<ServerInfo> members =
        servers.stream()
            .filter(
                server ->
                    server.getState() == ServerInfo.State.ACTIVE
                        || server.getState() == ServerInfo.State.DRAINING)
            .filter(server -> !server.getDeclaredLost())
            .toList();
    List<ServerInfo> liveOwners =
        members.stream()
            .filter(server -> server.getLive() && server.getState() == ServerInfo.State.ACTIVE)
            .toList();
    long reserveCount =
        Math.max(
            countLargestDomain(members, ServerInfo::getRack),
            countLargestDomain(members, ServerInfo::getMachine));
    // No eviction more than doubles the survivors' load.
    long survivorCount =
        Math.min(liveOwners.size(), members.size() - Math.min(reserveCount, members.size() / 2));
    LongSummaryStatistics capacities =
        liveOwners.stream()
            .mapToLong(server -> survivorCount * server.getRangeMemoryBytes())
            .filter(byteCount -> byteCount > 0)
            .summaryStatistics();
    admittedBytes = capacities.getMin();
    capacityBytes = capacities.getCount() == 0 ? Double.POSITIVE_INFINITY : capacities.getAverage();
  }

  /** Returns the size of the largest failure domain, or 0 if no other one could take its ranges. */
  private static long countLargestDomain(
      List<ServerInfo> servers, Function<ServerInfo, String> domain) {
    Collection<Long> counts = servers.stream().collect(groupingBy(domain, counting())).values();
    return counts.size() > 1 ? Collections.max(counts) : 0;
  }

  MetadataPressure getPressure() {
    if (usedBytes > MAX_OVERCOMMIT_FACTOR * capacityBytes) {
      return MetadataPressure.NO_WRITES;
    }
    return usedBytes + HEAP_BYTES_PER_TABLE_RANGE > capacityBytes
        ? MetadataPressure.NO_SPLITS
        : MetadataPressure.NO_PRESSURE;
  }

  /** Returns the mean number of runs per range of a table for which the servers have memory. */
  int getRunBudget() {
    double freeBytes = TARGET_SHARE * capacityBytes - (usedBytes - openRunBytes);
    return (int) (freeBytes / Math.max(1, tableRangeCount) / HEAP_BYTES_PER_RUN);
  }

  /** Fails unless ranges with an estimate of {@code addedBytes} fit. */
  public void checkCapacity(long addedBytes) throws RpcException {
    if (usedBytes + addedBytes > admittedBytes) {
      throw new RpcException(
          Code.RESOURCE_EXHAUSTED,
          ("the ranges of all tables and snapshots would need %d bytes of server memory, but %d"
                  + " are available after a failover; delete a snapshot or table, add servers,"
                  + " or raise the setting 'memory' on all servers")
              .formatted(usedBytes + addedBytes, admittedBytes));
    }
  }
}
