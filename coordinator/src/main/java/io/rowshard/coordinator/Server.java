package io.rowshard.coordinator;

import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.RegistrationRecord;
import io.rowshard.protocol.proto.ServerInfo;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A server's records, and what the active coordinator knows about it only in memory. */
final class Server {
  /** Every file has a replica on this many machines. */
  static final int MIN_MACHINE_COUNT = Limits.REPLICA_COUNT;

  final int id;
  ServerInfo info;
  RegistrationRecord registration = RegistrationRecord.getDefaultInstance();

  /** The open log. A server without one has been evicted. */
  @Nullable Log log;

  final ServerHealth health = new ServerHealth();
  int incomingMoveCount;
  int outgoingMoveCount;

  /** The range count up to which moves may fill the server until the balancer's next round. */
  int rangeCountLimit;

  /** The ranges with the highest load in the last report. */
  List<Range> busiestRanges = List.of();

  /** Files to report as garbage in the next heartbeat response. */
  final LongList garbageFileIds = new LongArrayList();

  Server(ServerInfo info) {
    this.id = info.getServerId();
    this.info = info;
  }

  static long countMachines(List<Server> servers) {
    return servers.stream().map(server -> server.info.getMachine()).distinct().count();
  }

  Collection<Range> getRanges() {
    return log == null ? List.of() : log.ranges;
  }

  int getOpeningRangeCount() {
    return log == null ? 0 : log.openingRangeCount;
  }

  /** Returns the number of ranges that the server will own once all moves have finished. */
  int getPlannedRangeCount() {
    return getRanges().size() + incomingMoveCount - outgoingMoveCount;
  }

  boolean isAtRangeCountLimit() {
    return getPlannedRangeCount() >= rangeCountLimit;
  }

  /** Returns whether the server has an open log and sends heartbeats. */
  boolean isResponsive() {
    return log != null && health.liveness == ServerHealth.Liveness.RESPONSIVE;
  }

  /** Returns whether an operator has asked the server to give up its ranges. */
  boolean isLeaving() {
    return info.getState() != ServerInfo.State.ACTIVE;
  }

  @Override
  public String toString() {
    return info.getClientAddress();
  }
}
