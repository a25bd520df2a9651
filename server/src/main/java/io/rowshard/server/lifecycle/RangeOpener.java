package io.rowshard.server.lifecycle;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.Limits;
import io.rowshard.protocol.proto.LogRecord;
import io.rowshard.protocol.proto.ServerInfo;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.RunFiles;
import io.rowshard.segment.SegmentService;
import io.rowshard.server.ServerContext;
import io.rowshard.server.admission.RecoveryQueue;
import io.rowshard.server.range.Range;
import io.rowshard.server.session.RangeSessions;
import io.rowshard.server.write.MutationRecord;
import io.rowshard.storage.RangeStore;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers newly assigned ranges. It opens each one's runs, replays its records from the previous
 * owner's fenced log, flushes them, and asks for the open to be committed. A range therefore never
 * depends on two logs. A failure leaves the range unavailable, with the reason, and is retried.
 */
final class RangeOpener {
  private static final Logger LOG = LoggerFactory.getLogger(RangeOpener.class);
  private static final long FIRST_RETRY_NANOS = MILLISECONDS.toNanos(100);
  private static final long MAX_RETRY_NANOS = SECONDS.toNanos(2);

  private final ServerContext context;
  private final int serverId;
  private final RunFiles files;
  private final MetadataCommitter committer;
  private final RecoveryQueue queue;

  RangeOpener(
      ServerContext context,
      int serverId,
      RunFiles files,
      MetadataCommitter committer,
      RecoveryQueue queue) {
    this.queue = queue;
    this.context = context;
    this.serverId = serverId;
    this.files = files;
    this.committer = committer;
  }

  /** Opens ranges that all name {@code closedLog} as their data log, or none if it is null. */
  void open(List<Range> ranges, @Nullable LogRecord closedLog) {
    if (closedLog == null) {
      ranges.forEach(range -> openStore(range, List.of(), FIRST_RETRY_NANOS));
    } else {
      // Each part takes every nth range, because neighbors are often equally busy.
      double logShare = estimateLogShare(closedLog);
      int partCount =
          Math.min(ranges.size(), (int) Math.ceil(logShare / RecoveryQueue.MAX_LOG_SHARE));
      for (int part = 0; part < partCount; part++) {
        List<Range> partRanges =
            IntStream.iterate(part, i -> i < ranges.size(), i -> i + partCount)
                .mapToObj(ranges::get)
                .toList();
        enqueueRead(partRanges, closedLog, logShare / ranges.size(), FIRST_RETRY_NANOS);
      }
    }
  }

  /** Releases the recovery memory of a dropped range. */
  void remove(Range range) {
    context.loop().execute(() -> queue.release(range));
  }

  /** A restarted server gets its own ranges back. Those of a dead one spread over the others. */
  private double estimateLogShare(LogRecord closedLog) {
    if (closedLog.getServerId() == serverId) {
      return 1;
    }
    long liveCount = context.map().getServers().stream().filter(ServerInfo::getLive).count();
    return 1.0 / Longs.constrainToRange(liveCount, 1, Limits.MAX_RECOVERY_SERVER_COUNT);
  }

  private void enqueueRead(
      List<Range> ranges, LogRecord closedLog, double logSharePerRange, long retryNanos) {
    LongConsumer retry = nextNanos -> enqueueRead(ranges, closedLog, logSharePerRange, nextNanos);
    queue.add(ranges, logSharePerRange, () -> readLog(ranges, closedLog, retryNanos, retry));
  }

  private void readLog(
      List<Range> candidates, LogRecord closedLog, long retryNanos, LongConsumer nextAttempt) {
    List<Range> ranges = candidates.stream().filter(Range::isRecovering).toList();
    if (ranges.isEmpty()) {
      return;
    }
    List<SegmentService.ReplayFilter> filters =
        ranges.stream()
            .map(Range::getRecord)
            .map(
                record ->
                    new SegmentService.ReplayFilter(
                        record.getRangeId(),
                        record.getDataEpoch(),
                        record.getManifest().getFlushedLsn()))
            .toList();
    long startNanos = context.loop().getMonotonicNanos();
    context
        .loop()
        .observe(
            context.segments().recover(closedLog, filters),
            records -> {
              LOG.info(
                  "Read {} ranges from log {} in {} ms",
                  ranges.size(),
                  closedLog.getLogId(),
                  NANOSECONDS.toMillis(context.loop().getMonotonicNanos() - startNanos));
              for (int i = 0; i < ranges.size(); i++) {
                openStore(ranges.get(i), records.get(i), FIRST_RETRY_NANOS);
              }
            },
            failure ->
                scheduleRetry(
                    ranges,
                    "cannot be recovered from log " + closedLog.getLogId(),
                    failure,
                    retryNanos,
                    nextAttempt));
  }

  private void openStore(Range range, List<ByteBuf> records, long retryNanos) {
    if (!range.isRecovering()) {
      return;
    }
    Consumer<IOException> onFailure =
        failure ->
            scheduleRetry(
                List.of(range),
                "cannot be opened",
                failure,
                retryNanos,
                nextNanos -> openStore(range, records, nextNanos));
    context
        .loop()
        .observe(
            context
                .engine()
                .open(
                    range.getRecord(),
                    range::getTable,
                    files,
                    () -> committer.commitRange(range, false)),
            store -> {
              if (!range.isRecovering()) {
                store.close();
                return;
              }
              range.setStore(store);
              context
                  .loop()
                  .observe(
                      replayRecords(range, store, records),
                      sessions -> finishRecovery(range, sessions),
                      failure -> {
                        range.closeStore();
                        onFailure.accept(failure);
                      });
            },
            onFailure);
  }

  private record Replay(RangeSessions sessions, List<ByteBuf> redos) {}

  /** Restores the sessions, applies {@code records} to them and to the store, and flushes both. */
  private CompletableFuture<RangeSessions> replayRecords(
      Range range, RangeStore store, List<ByteBuf> records) {
    byte[] checkpoint = store.takeCheckpoint();
    RangeSessions.Now now = RangeSessions.Now.read(context.clock(), context.loop());
    CompletableFuture<Replay> restored =
        context
            .loop()
            .submit(
                EventLoop.Pool.FLUSH,
                () -> {
                  RangeSessions sessions = new RangeSessions(checkpoint, now);
                  return new Replay(sessions, MutationRecord.replay(records, sessions, now));
                });
    if (records.stream().noneMatch(ByteBuf::isReadable)) {
      return restored.thenApply(Replay::sessions);
    }
    return restored.thenCompose(
        replay -> {
          context.metrics().replayedRecords.increment(replay.redos().size());
          return continueRecovery(range, () -> store.replay(replay.redos()))
              .thenCompose(
                  replayed ->
                      continueRecovery(
                          range, () -> store.flush(replay.sessions().createCheckpoint())))
              .thenApply(flushed -> replay.sessions());
        });
  }

  /** Skips a step of a range that has been dropped or released, and whose store is thus closed. */
  private static CompletableFuture<Void> continueRecovery(
      Range range, Supplier<CompletableFuture<Void>> step) {
    return range.isRecovering() ? step.get() : CompletableFuture.completedFuture(null);
  }

  private void finishRecovery(Range range, RangeSessions sessions) {
    if (range.isRecovering()) {
      range.finishRecovery(sessions);
      committer.commitRange(range, true);
    }
    queue.release(range);
  }

  private void scheduleRetry(
      List<Range> ranges,
      String problem,
      IOException failure,
      long delayNanos,
      LongConsumer attempt) {
    String reason = problem + ": " + failure.getMessage();
    LOG.warn("{} and {} more: {}", ranges.get(0), ranges.size() - 1, reason);
    ranges.forEach(range -> range.setUnavailableReason(reason));
    ranges.forEach(queue::release);
    context
        .loop()
        .schedule(delayNanos, () -> attempt.accept(Math.min(2 * delayNanos, MAX_RETRY_NANOS)));
  }
}
