package io.rowshard.coordinator.service;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.proto.AdminRequest;
import io.rowshard.protocol.proto.PurgeStatus;
import io.rowshard.protocol.proto.ReplicationReport;
import io.rowshard.protocol.proto.StandbyRecord;
import io.rowshard.protocol.proto.TableRecord;
import io.rowshard.protocol.rpc.RpcException;

/** Repeats a primary's purge on its standby, once that has the deletes which preceded it. */
final class StandbyPurges {
  /** A purge that has left data is repeated, at once if the primary asks, and else this late. */
  private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(30);

  private final ReplicationContext context;
  private final Table table;

  /** The primary's latest purge, and a position above all changes before it. */
  private long sourceVersion;

  private long sourcePosition;
  private long pollToken;
  private long retryNanos;

  // The primary's purge_request_position: the latest, at the last attempt, and for the result.
  private long requestPosition;
  private long attemptPosition;
  private long resultPosition;
  private PurgeStatus result = PurgeStatus.getDefaultInstance();

  StandbyPurges(ReplicationContext context, Table table) {
    this.context = context;
    this.table = table;
  }

  void recordSource(ReplicationReport source) {
    requestPosition = Math.max(requestPosition, source.getPurgeRequestPosition());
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
      if (pollToken == 0) {
        if (context.loop().getMonotonicNanos() < retryNanos && requestPosition == attemptPosition) {
          return;
        }
        pollToken = context.loop().getRandom().nextLong() | 1;
        attemptPosition = requestPosition;
      }
      AdminRequest.FinishPurge poll =
          AdminRequest.FinishPurge.newBuilder()
              .setTableName(table.getInfo().getName())
              .setToken(pollToken)
              .build();
      PurgeStatus status =
          context
              .purges()
              .pollPurge(
                  poll,
                  context.tables(),
                  context.expiryTime().getVotedMillis(),
                  (unused, version, position) -> PurgeStatus.getDefaultInstance());
      if (status.hasWait()) {
        return;
      }
      // The cutoffs are the primary's, so a late expiry time of this cluster keeps no cell.
      result = status.toBuilder().clearPrecedesExpiry().build();
      resultPosition = attemptPosition;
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

  void addToReport(ReplicationReport.Builder report) {
    report.setPurgeRequestPosition(resultPosition);
    if (table.record.getStandby().getPurgeIncomplete()) {
      report.setPurge(result);
    } else if (table.record.getStandby().getPurgedVersion() > 0) {
      report.getPurgeBuilder().addAllRemovedServers(context.purges().listRemovedServers());
    }
  }
}
