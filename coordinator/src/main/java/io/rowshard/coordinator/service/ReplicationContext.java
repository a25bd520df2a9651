package io.rowshard.coordinator.service;

import static java.util.Comparator.comparing;

import io.rowshard.coordinator.clock.ClockMonitor;
import io.rowshard.coordinator.clock.ExpiryTime;
import io.rowshard.coordinator.metadata.GroupCommitter;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Server;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.ChangeStream;
import io.rowshard.protocol.proto.ClusterTime;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.ClusterNetwork;
import io.rowshard.runtime.EventLoop;
import java.util.List;

/** The components of a term that replications use. */
record ReplicationContext(
    EventLoop loop,
    ClusterNetwork network,
    Metadata metadata,
    GroupCommitter committer,
    ClockMonitor clocks,
    ExpiryTime expiryTime,
    TableCommands tables,
    PurgeService purges) {
  private static final int MAX_ADDRESS_COUNT = 8;

  /** Returns a cluster time that has passed. The expiry time stays ahead after a correction. */
  long getTimeMillis() {
    ClusterTime time = clocks.getTime();
    return ExpiryTime.isPrecise(time)
        ? time.getEarliestMillis()
        : Math.max(time.getEarliestMillis(), metadata.getExpiryTimeMillis());
  }

  List<Server> listActiveServers() {
    return metadata.getServers().stream()
        .filter(server -> !server.isLeaving() && !server.info.getDeclaredLost())
        .toList();
  }

  /** Returns the addresses through which a peer reaches this cluster. They rarely change. */
  List<String> listAddresses() {
    return listActiveServers().stream()
        .sorted(
            comparing((Server server) -> !server.info.getLive()).thenComparing(server -> server.id))
        .limit(MAX_ADDRESS_COUNT)
        .map(server -> server.info.getClientAddress())
        .sorted()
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
