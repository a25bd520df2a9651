package io.rowshard.coordinator.service;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.rowshard.coordinator.clock.ClockMonitor;
import io.rowshard.coordinator.clock.ExpiryTime;
import io.rowshard.coordinator.clock.SourceLag;
import io.rowshard.coordinator.metadata.GroupCommitter;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.coordinator.replica.ReplicaService;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.cluster.ReplicationRoles;
import io.rowshard.protocol.proto.ChangeStream;
import io.rowshard.protocol.proto.ClusterTime;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The components of a term that replications use. */
record ReplicationContext(
    EventLoop loop,
    ClusterNetwork network,
    Metadata metadata,
    GroupCommitter committer,
    ClockMonitor clocks,
    ExpiryTime expiryTime,
    TableCommands tables,
    PurgeService purges,
    ReplicaService replicas) {
  private static final int MAX_ADDRESS_COUNT = 8;

  /** Returns a cluster time that has passed. The expiry time stays ahead after a correction. */
  long getTimeMillis() {
    ClusterTime time = clocks.getTime();
    return ExpiryTime.isPrecise(time)
        ? time.getEarliestMillis()
        : Math.max(time.getEarliestMillis(), metadata.getExpiryTimeMillis());
  }

  /** Returns the entry of {@code table} for the moment at which it starts to take writes. */
  TableInfo adoptSourceCutoffs(Table table, long copyKeyCutoffMillis) {
    TableInfo info = table.getInfo();
    return ReplicationRoles.isStandby(info)
        ? SourceLag.adoptCutoffs(
            info,
            table.record.getStandby(),
            copyKeyCutoffMillis,
            metadata.getExpiryTimeMillis(),
            getTimeMillis())
        : info;
  }

  List<Server> listActiveServers() {
    return metadata.getServers().stream()
        .filter(server -> !server.isLeaving() && !server.info.getDeclaredLost())
        .toList();
  }

  /**
   * Returns the addresses through which a peer reaches this cluster. They rarely change. Racks take
   * turns, and so do the machines of a rack, so that no single fault silences consecutive ones.
   */
  List<String> listAddresses() {
    List<ServerInfo> servers =
        listActiveServers().stream()
            .map(server -> server.info)
            .sorted(comparing(server -> !server.getLive()))
            .toList();
    return interleaveServers(
            interleaveServers(servers, ServerInfo::getMachine), ServerInfo::getRack)
        .stream()
        .limit(MAX_ADDRESS_COUNT)
        .map(ServerInfo::getClientAddress)
        .toList();
  }

  /** Orders live servers first, and then by their index among those with the same domain. */
  private static List<ServerInfo> interleaveServers(
      List<ServerInfo> servers, Function<ServerInfo, String> faultDomain) {
    Multiset<String> counts = HashMultiset.create();
    Map<Integer, Integer> indexesById = new HashMap<>();
    servers.forEach(
        server -> indexesById.put(server.getServerId(), counts.add(faultDomain.apply(server), 1)));
    return servers.stream()
        .sorted(
            comparing((ServerInfo server) -> !server.getLive())
                .thenComparing(server -> requireNonNull(indexesById.get(server.getServerId()))))
        .toList();
  }

  /** Returns the stream of {@code table}, or a new one that the caller stores in this batch. */
  ChangeStream requireStream(TableInfo table) {
    return table.hasChangeStream()
        ? table.getChangeStream()
        : ChangeStreams.createStream(
            metadata, Limits.DEFAULT_STREAM_RETENTION_MILLIS, loop.getRandom());
  }
}
