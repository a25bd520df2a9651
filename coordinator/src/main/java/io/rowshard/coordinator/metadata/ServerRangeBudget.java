package io.rowshard.coordinator.metadata;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.math.LongMath;
import io.rowshard.protocol.cluster.MapHeap;
import io.rowshard.protocol.cluster.RangeHeap;
import io.rowshard.protocol.proto.MetadataPressure;
import io.rowshard.protocol.proto.RangeRecord;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.protocol.rpc.RpcException.Code;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Keeps the objects of all ranges within the servers' heaps, also after the loss of a machine or
 * rack. No assignment is refused, so ranges that do not fit would stop one owner after another.
 *
 * <p>As in {@link MetadataBudget}, a range grows after its admission. Compaction then fits its runs
 * into the remaining memory, and servers refuse writes if that fails.
 *
 * <p>Tables may also borrow most of the servers' session memory. Compaction aims to return it. It
 * cannot remove a range's last run, so that run is reserved below the limit at which writes stop.
 *
 * <p>Every server also holds the whole cluster map, so that counts once for each survivor. It
 * limits only what is added, because neither compaction nor a refused write makes the map smaller.
 */
public final class ServerRangeBudget {
  /** Compaction aims below the share at which ranges borrow memory. */
  private static final double TARGET_SHARE = 0.9;

  /** At this multiple of their memory, the ranges would take half of a heap after a failover. */
  private static final int MAX_OVERCOMMIT_FACTOR = 4;

  /** The same for ranges with one run each. The rest is for flushes that await their merge. */
  private static final double MAX_COMPACTED_FACTOR = 3.65;

  /** Unlimited while no server reports its memory. */
  private double capacityBytes = Double.POSITIVE_INFINITY;

  /**
   * Range counts are balanced, so the server with the least memory limits new ranges. It must not
   * stop the writes of a cluster that it joins, so {@link #capacityBytes} uses the mean instead.
   */
  private long admittedBytes = Long.MAX_VALUE;

  /** The same without borrowed memory. */
  private long admittedSnapshotBytes = Long.MAX_VALUE;

  /** The session memory that ranges may take beyond {@link #capacityBytes}. */
  private double borrowableBytes;

  private long usedBytes;
  private long tableRangeCount;

  /** The part of {@link #usedBytes} that compaction can reduce. */
  private long openRunBytes;

  private final LongSupplier mapBytes;
  private long survivorCount;

  /** {@code mapBytes} returns the heap that the cluster map takes on one server. */
  ServerRangeBudget(LongSupplier mapBytes) {
    this.mapBytes = mapBytes;
  }

  /** Returns the heap of {@code rangeCount} empty ranges, whose bounds total {@code keyBytes}. */
  public static long estimateEmptyRangeBytes(int rangeCount, long keyBytes) {
    return RangeHeap.estimateEmptyRangeBytes(rangeCount, keyBytes);
  }

  /** Adds a range, or with a {@code sign} of -1 removes it. */
  void countRange(RangeRecord record, int runCount, boolean isInSnapshot, int sign) {
    if (isInSnapshot) {
      usedBytes += sign * RangeHeap.estimateSnapshotRangeBytes(record);
    } else {
      usedBytes += sign * RangeHeap.estimateTableRangeBytes(record, runCount);
      openRunBytes += sign * (runCount * RangeHeap.BYTES_PER_RUN);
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
    survivorCount =
        Math.min(liveOwners.size(), members.size() - Math.min(reserveCount, members.size() / 2));
    List<ServerInfo> reporters =
        liveOwners.stream().filter(server -> server.getRangeMemoryBytes() > 0).toList();
    capacityBytes =
        reporters.stream()
            .mapToLong(server -> survivorCount * server.getRangeMemoryBytes())
            .average()
            .orElse(Double.POSITIVE_INFINITY);
    borrowableBytes =
        reporters.stream()
            .mapToLong(server -> survivorCount * server.getBorrowableMemoryBytes())
            .average()
            .orElse(0);
    admittedSnapshotBytes =
        reporters.stream()
            .mapToLong(server -> survivorCount * server.getRangeMemoryBytes())
            .min()
            .orElse(Long.MAX_VALUE);
    admittedBytes =
        reporters.stream()
            .mapToLong(
                server ->
                    survivorCount
                        * (server.getRangeMemoryBytes() + server.getBorrowableMemoryBytes()))
            .min()
            .orElse(Long.MAX_VALUE);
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
    return computeTotalBytes(RangeHeap.BYTES_PER_TABLE_RANGE, 0) > capacityBytes + borrowableBytes
            || computeCompactedBytes(1, RangeHeap.BYTES_PER_TABLE_RANGE)
                > MAX_COMPACTED_FACTOR * capacityBytes
        ? MetadataPressure.NO_SPLITS
        : MetadataPressure.NO_PRESSURE;
  }

  /** Returns the heap of the ranges and of the survivors' maps, with the additions to both. */
  private long computeTotalBytes(long addedBytes, long addedMapBytes) {
    return usedBytes + addedBytes + survivorCount * (mapBytes.getAsLong() + addedMapBytes);
  }

  /** Returns the heap of the ranges and of the added ones, once each of a table has one run. */
  private long computeCompactedBytes(int addedRangeCount, long addedBytes) {
    long runBytes = (tableRangeCount + addedRangeCount) * RangeHeap.BYTES_PER_RUN;
    return usedBytes - openRunBytes + addedBytes + runBytes;
  }

  /** Returns whether the ranges take more than their own and all borrowable memory. */
  boolean isOvercommitted() {
    return usedBytes > capacityBytes + borrowableBytes;
  }

  /** Returns the mean number of runs per range of a table for which the servers have memory. */
  int getRunBudget() {
    double freeBytes = TARGET_SHARE * capacityBytes - (usedBytes - openRunBytes);
    return (int) (freeBytes / Math.max(1, tableRangeCount) / RangeHeap.BYTES_PER_RUN);
  }

  /**
   * Fails unless {@code addedRangeCount} ranges with an estimate of {@code addedBytes} fit, and
   * {@code addedMapBytes} on every server.
   */
  public void checkCapacity(int addedRangeCount, long addedBytes, long addedMapBytes)
      throws RpcException {
    checkLimit(computeTotalBytes(addedBytes, addedMapBytes), admittedBytes);
    checkLimit(
        computeCompactedBytes(addedRangeCount, addedBytes),
        (long) (MAX_COMPACTED_FACTOR * admittedSnapshotBytes));
  }

  /** Snapshots borrow no memory, because retained ones would keep it and leave tables none. */
  public void checkSnapshotCapacity(long addedBytes, long addedMapBytes) throws RpcException {
    checkLimit(usedBytes + addedBytes, admittedSnapshotBytes);
    checkLimit(computeTotalBytes(addedBytes, addedMapBytes), admittedBytes);
  }

  /**
   * Fails if the entry of an existing table grows beyond the servers' memory. Grants, schemas and
   * quotas still fit when new tables do not, up to the limit at which ranges would stop writes.
   */
  public void checkTableChange(TableInfo previous, TableInfo changed) throws RpcException {
    long addedMapBytes = MapHeap.estimateTableBytes(changed) - MapHeap.estimateTableBytes(previous);
    if (addedMapBytes > 0) {
      checkLimit(
          computeTotalBytes(0, addedMapBytes),
          LongMath.saturatedMultiply(MAX_OVERCOMMIT_FACTOR, admittedSnapshotBytes));
    }
  }

  private static void checkLimit(long requiredBytes, long limitBytes) throws RpcException {
    if (requiredBytes > limitBytes) {
      throw new RpcException(
          Code.RESOURCE_EXHAUSTED,
          ("all tables, snapshots and their ranges would need %d bytes of server memory, but %d"
                  + " are available after a failover; delete a snapshot or table, add servers,"
                  + " or raise the setting 'memory' on all servers")
              .formatted(requiredBytes, limitBytes));
    }
  }
}
