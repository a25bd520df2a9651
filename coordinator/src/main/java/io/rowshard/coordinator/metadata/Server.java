package io.rowshard.coordinator.metadata;

import io.rowshard.coordinator.health.Lateness;
import io.rowshard.coordinator.health.Liveness;
import io.rowshard.coordinator.health.RecoveryLoad;
import io.rowshard.coordinator.health.ServerContact;
import io.rowshard.coordinator.health.ServerHealth;
import io.rowshard.coordinator.placement.WriteBacklog;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.RegistrationRecord;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.rpc.RpcException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A server's records, and what the active coordinator knows about it only in memory. */
public final class Server {
  /** Every file has a replica on this many machines. */
  public static final int MIN_MACHINE_COUNT = Limits.REPLICA_COUNT;

  public final int id;
  public ServerInfo info;
  public RegistrationRecord registration = RegistrationRecord.getDefaultInstance();

  /** The open log. A server without one has been evicted. */
  public @Nullable Log log;

  public final ServerContact contact = new ServerContact();

  /** The highest map version that any of the server's logs has confirmed in this term, or 0. */
  public long maxAppliedMapVersion;

  /** The latest verdict of the health policy. */
  public ServerHealth health = ServerHealth.INITIAL;

  /** Until this time the current process may not register, because it would block another rack. */
  public long excludedUntilNanos;

  public final RecoveryLoad recoveryLoad = new RecoveryLoad();
  public final WriteBacklog backlog = new WriteBacklog();

  /** The latest verdict on the reports of its replicas' lateness. */
  public Lateness lateness = Lateness.NONE;

  /** The open ranges whose runs the server has recently failed to read. */
  public int unreadableRangeCount;

  /** Whether the process has had an earlier log or has shed load, and so has compiled its code. */
  public boolean isWarm;

  public int incomingMoveCount;
  public int outgoingMoveCount;

  /** The range count up to which moves may fill the server until the balancer's next round. */
  public int rangeCountLimit;

  /** Whether the server's delay was below the median at the balancer's last round. */
  public boolean isFasterThanMedian;

  /** The ranges with the highest load in the last report. */
  public List<Range> busiestRanges = List.of();

  /** Files to report as garbage in the next heartbeat response. */
  public final LongList garbageFileIds = new LongArrayList();

  Server(ServerInfo info) {
    this.id = info.getServerId();
    this.info = info;
  }

  public static long countMachines(List<Server> servers) {
    return servers.stream().map(server -> server.info.getMachine()).distinct().count();
  }

  public Collection<Range> getRanges() {
    return log == null ? List.of() : log.ranges;
  }

  public int getOpeningRangeCount() {
    return log == null ? 0 : log.openingRangeCount;
  }

  /** Returns the number of ranges that the server will own once all moves have finished. */
  public int getPlannedRangeCount() {
    return getRanges().size() + incomingMoveCount - outgoingMoveCount;
  }

  /**
   * Returns whether a move should choose another target. Late replicas do not count against a
   * server that is faster than most: a rack that has returned holds a replica of every log, and is
   * the latest until it has taken ranges from their owners.
   */
  public boolean isAtRangeCountLimit() {
    return getPlannedRangeCount() >= rangeCountLimit
        || health.capacity().isSlow()
        || (lateness.isConfirmed() && !isFasterThanMedian);
  }

  /** Returns whether the server finds its own disk late, which every commit of a move waits for. */
  public boolean isDiskLate() {
    return lateness.isReportedByItself();
  }

  /** Returns whether the server has an open log and sends heartbeats. */
  public boolean isResponsive() {
    return log != null && contact.getLiveness() == Liveness.RESPONSIVE;
  }

  /** Returns whether the server is responsive, and reports no stall of its log, disk or flushes. */
  public boolean canMakeProgress() {
    return isResponsive() && !contact.isLogStalled();
  }

  /**
   * Returns whether the server's latency is high or its replicas are late. The latter alone moves
   * no range, because every writer, the server included, already avoids them.
   */
  public boolean isReportedSlow() {
    return log != null && (health.capacity().isSlow() || lateness.isConfirmed());
  }

  /** Returns whether the server has its whole capacity, and nobody finds it or its disk late. */
  public boolean isPrompt() {
    return !health.capacity().isReduced() && !isReportedSlow() && !isDiskLate();
  }

  /** Returns whether an operator has asked the server to release its ranges. */
  public boolean isLeaving() {
    return info.getState() != ServerInfo.State.ACTIVE;
  }

  /** Refuses a delayed command. A client that still waits repeats it with a new base version. */
  public void requireUnchangedSince(long baseVersion) throws RpcException {
    if (info.getMapVersion() > baseVersion) {
      throw new RpcException(
          RpcException.Code.UNAVAILABLE,
          "the command has base_map_version=%d, but server %s has changed at map_version=%d"
              .formatted(baseVersion, this, info.getMapVersion()));
    }
  }

  @Override
  public String toString() {
    return info.getClientAddress();
  }
}
