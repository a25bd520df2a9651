package io.rowshard.coordinator.service;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.rowshard.coordinator.metadata.GroupCommitter;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.Table;
import io.rowshard.protocol.Feature;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.cluster.ReplicationRoles;
import io.rowshard.protocol.proto.ChangeStream;
import io.rowshard.protocol.proto.TableInfo;
import io.rowshard.protocol.rpc.RpcException;
import io.rowshard.runtime.EventLoop;
import java.util.random.RandomGenerator;

/** Enables and disables change streams, and advances the tick while a table has one. */
public final class ChangeStreams {
  /** Positions of different servers are comparable to within this, which keeps cursors small. */
  private static final long TICK_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final EventLoop loop;
  private final Metadata metadata;
  private final GroupCommitter committer;
  private long nextTickNanos;
  private long committedTick;

  public ChangeStreams(EventLoop loop, Metadata metadata, GroupCommitter committer) {
    this.loop = loop;
    this.metadata = metadata;
    this.committer = committer;
    if (metadata.getTick() > 0) {
      startTickTerm(metadata, loop.getRandom());
    }
  }

  private static void startTickTerm(Metadata metadata, RandomGenerator random) {
    metadata.startTickTerm(random.nextLong() | 1);
    startExactTicks(metadata);
  }

  private static void startExactTicks(Metadata metadata) {
    if (metadata.getClusterVersion().isEnabled(Feature.EXACT_POSITIONS)) {
      metadata.startExactTicks();
    }
  }

  /** Returns a tick that every later assignment exceeds, also in a later term, or 0. */
  public long getCommittedTick() {
    return committedTick;
  }

  /** Call this periodically. */
  public void advanceTickIfDue() {
    if (metadata.getTick() == 0 || loop.getMonotonicNanos() < nextTickNanos) {
      return;
    }
    nextTickNanos = loop.getMonotonicNanos() + TICK_INTERVAL_NANOS;
    if (metadata.getTables().stream().anyMatch(table -> table.getInfo().hasChangeStream())) {
      metadata.advanceTick();
      startExactTicks(metadata); // The term may precede the finalization.
      long tick = metadata.getTick();
      committer.runAfterCommit(() -> committedTick = tick);
    }
  }

  /**
   * Changes the stream of {@code table}, unless the table has changed since {@code baseVersion}.
   */
  static void setStream(
      Metadata metadata,
      Table table,
      long retentionMillis,
      long baseVersion,
      RandomGenerator random)
      throws RpcException {
    metadata.getClusterVersion().checkEnabled(Feature.CHANGE_STREAMS);
    TableCommands.requireValid(
        retentionMillis == 0
            || (retentionMillis >= Limits.MIN_STREAM_RETENTION_MILLIS
                && retentionMillis <= Limits.MAX_STREAM_RETENTION_MILLIS),
        "retention_millis=%d must be between %d and %d"
            .formatted(
                retentionMillis,
                Limits.MIN_STREAM_RETENTION_MILLIS,
                Limits.MAX_STREAM_RETENTION_MILLIS));
    TableCommands.requireUnchanged(table.getInfo().getMapVersion(), baseVersion);
    TableInfo.Builder info = table.getInfo().toBuilder();
    if (retentionMillis == 0) {
      TableCommands.requireValid(
          !ReplicationRoles.isSource(table.getInfo()),
          "the standby of table '%s' reads its stream; run 'replication delete' first"
              .formatted(info.getName()));
      info.clearChangeStream();
    } else if (info.hasChangeStream()) {
      info.getChangeStreamBuilder().setRetentionMillis(retentionMillis);
    } else {
      info.setChangeStream(createStream(metadata, retentionMillis, random));
    }
    metadata.putTable(table.record.toBuilder().setTable(info));
  }

  /** The caller stores the result in this batch. */
  static ChangeStream createStream(
      Metadata metadata, long retentionMillis, RandomGenerator random) {
    if (metadata.getTick() == 0) {
      startTickTerm(metadata, random);
    }
    return ChangeStream.newBuilder()
        .setStreamId(random.nextLong() | 1)
        .setStartPosition(metadata.advanceTick())
        .setRetentionMillis(retentionMillis)
        .build();
  }
}
