package io.rowshard.coordinator.service;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.ReplicationReport;
import io.rowshard.protocol.proto.StandbyRecord;
import io.rowshard.protocol.proto.TableRecord;
import io.rowshard.protocol.rpc.RpcException;

/** Repeats a primary's purge on its standby, once that has the deletes which preceded it. */
final class StandbyPurges {
  /** A purge that has left data is repeated, because the cause may be gone. */
  private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(30);

  private final ReplicationContext context;
  private final Table table;

  /** The primary's latest purge, and a position above all changes before it. */
  private long sourceVersion;

  private long sourcePosition;
  private long pollToken;
  private long retryNanos;

  StandbyPurges(ReplicationContext context, Table table) {
    this.context = context;
    this.table = table;
  }

  void recordSource(ReplicationReport source) {
    if (source.getTable().getPurgeVersion() > sourceVersion) {
      sourceVersion = source.getTable().getPurgeVersion();
      sourcePosition = source.getEndPosition();
    }
  }

  /** Starts the purge that is due if all ranges have passed {@code position}. */
  void startDuePurge(long position) throws RpcException {
    if (position >= sourcePosition
        && sourceVersion > table.getInfo().getReplication().getSourcePurgeVersion()) {
      context
          .tables()
          .startPurge(
              table.getInfo().getName(), Long.MAX_VALUE, context.expiryTime().getVotedMillis());
      TableRecord.Builder record = table.record.toBuilder();
      record.getTableBuilder().getReplicationBuilder().setSourcePurgeVersion(sourceVersion);
      context.metadata().putTable(record);
      pollToken = 0;
      retryNanos = 0;
    }
  }

  /** Polls the started purge as a client does, and records its end. */
  void pollPurge() throws RpcException {
    long startedVersion = table.getInfo().getReplication().getSourcePurgeVersion();
    StandbyRecord standby = table.record.getStandby();
    if (standby.getPurgedVersion() >= startedVersion && !standby.getPurgeIncomplete()) {
      return;
    }
    if (table.record.getPurgeUnfinished()) {
      if (context.loop().getMonotonicNanos() < retryNanos) {
        return;
      }
      pollToken = pollToken == 0 ? context.loop().getRandom().nextLong() | 1 : pollToken;
      AdminRequest.FinishPurge poll =
          AdminRequest.FinishPurge.newBuilder()
              .setTableName(table.getInfo().getName())
              .setToken(pollToken)
              .build();
      if (context
          .purges()
          .pollPurge(poll, context.tables(), context.expiryTime().getVotedMillis())
          .hasWait()) {
        return;
      }
      pollToken = 0;
      retryNanos = context.loop().getMonotonicNanos() + RETRY_DELAY_NANOS;
    }
    context
        .metadata()
        .putStandbyRecord(
            table,
            standby.toBuilder()
                .setPurgedVersion(startedVersion)
                .setPurgeIncomplete(table.record.getPurgeUnfinished())
                .build());
  }
}
