package io.rowshard.server.write;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.cluster.LogChain;
import io.rowshard.protocol.proto.LogInfo;
import io.rowshard.protocol.proto.UnflushedReplay;
import io.rowshard.runtime.EventLoop;
import io.rowshard.server.ServerMetrics;
import io.rowshard.server.range.Range;
import java.util.List;

/**
 * Makes a replay durable without a flush. Its records up to the closed log's committed LSN are on
 * three machines already, and every later recovery finds them. The others, the tail, are appended
 * to this server's log. They keep their old epoch, so a later replay can read them before the
 * pending records that precede them in the log.
 */
public final class TailCopier {
  private final EventLoop loop;
  private final GroupCommitter groups;
  private final ServerMetrics metrics;

  public TailCopier(EventLoop loop, GroupCommitter groups, ServerMetrics metrics) {
    this.loop = loop;
    this.groups = groups;
    this.metrics = metrics;
  }

  /**
   * Appends {@code tail}, and makes the manifests of {@code range} name the replay until its first
   * flush.
   *
   * @param closedLog the only earlier log of {@code range}
   * @param replayedBytes the size of all replayed records, which is positive
   * @param onCommitted runs once the copy has committed, unless the log is closed first
   */
  public void copyTail(
      Range range,
      LogInfo closedLog,
      List<ByteBuf> tail,
      long replayedBytes,
      Runnable onCommitted) {
    LogChain.Entry entry = LogChain.listEarlierEntries(range.getRecord()).get(0);
    if (range.getEpoch() > entry.epoch() + 1) {
      groups.appendGroup(); // It may hold the abandoned copy of an epoch in between.
    }
    UnflushedReplay replay =
        LogChain.describeReplay(entry, closedLog).toBuilder()
            .setTailFirstLsn(tail.isEmpty() ? 0 : groups.getOpenLsn())
            .build();
    range
        .getLogPosition()
        .addReplay(replay, groups.getOpenLsn(), groups.getLogBytes(), replayedBytes);
    metrics.unflushedReplays.increment();
    if (tail.isEmpty()) {
      onCommitted.run();
      return;
    }
    tail.forEach(this::appendRecords);
    groups.holdForAllRecords(
        new GroupCommitter.Waiter() {
          @Override
          public void onCommit() {
            onCommitted.run();
          }

          @Override
          public void onAbort() {}
        },
        loop.getMonotonicNanos());
  }

  private void appendRecords(ByteBuf records) {
    groups.getGroup().writeBytes(records, records.readerIndex(), records.readableBytes());
    metrics.copiedTailBytes.increment(records.readableBytes());
    groups.finishRecord();
  }
}
