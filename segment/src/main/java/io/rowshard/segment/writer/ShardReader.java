package io.rowshard.segment.writer;

import static io.rowshard.protocol.Limits.DATA_SHARD_COUNT;
import static io.rowshard.protocol.Limits.SHARD_COUNT;
import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.ReedSolomon;
import io.rowshard.segment.format.ReplicaName;
import io.rowshard.segment.format.StripeLayout;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads an interval of some shards of a coded file. If one of their holders is unusable, fails, or
 * is late for a foreground read, it computes them from that interval of any six shards.
 */
final class ShardReader {
  /** A hedge costs six reads, which would deepen an overload if every late read caused one. */
  private static final int MAX_HEDGED_READ_COUNT = 8;

  private final SegmentContext context;
  private final RunReader runReader;
  private int hedgedReadCount;

  ShardReader(SegmentContext context, RunReader runReader) {
    this.context = context;
    this.runReader = runReader;
  }

  /** Returns one buffer for each of {@code shardIndexes}. {@code length} must be positive. */
  CompletableFuture<List<ByteBuf>> readShards(
      FileInfo file, List<Integer> shardIndexes, long offset, int length, Priority priority) {
    return new Read(file, shardIndexes, offset, length, priority).start();
  }

  private final class Read {
    private final CompletableFuture<List<ByteBuf>> result = new CompletableFuture<>();
    private final FileInfo file;
    private final List<Integer> targetIndexes;
    private final long offset;
    private final int length;
    private final Priority priority;
    private final Map<Integer, ByteBuf> contents = new TreeMap<>();
    private final Map<Integer, String> failures = new TreeMap<>();
    private final BitSet askedIndexes = new BitSet(SHARD_COUNT);

    /** The shards that have neither answered nor been late. */
    private final BitSet expectedIndexes = new BitSet(SHARD_COUNT);

    private EventLoop.@Nullable Timer hedgeTimer;
    private boolean isHedged;
    private boolean isFinished;

    Read(FileInfo file, List<Integer> targetIndexes, long offset, int length, Priority priority) {
      this.file = file;
      this.targetIndexes = targetIndexes;
      this.offset = offset;
      this.length = length;
      this.priority = priority;
    }

    CompletableFuture<List<ByteBuf>> start() {
      // A hedge bounds the wait for a holder that has failed, but only in the foreground.
      int maxRank = priority == Priority.FOREGROUND ? RunReader.FAILED_RANK : RunReader.LATE_RANK;
      if (targetIndexes.stream().allMatch(index -> rankShard(index) <= maxRank)) {
        targetIndexes.forEach(this::askShard);
      } else {
        askEnoughShards();
      }
      scheduleHedge();
      return result;
    }

    private int rankShard(int index) {
      return runReader.rankReplica(file.getShardIds(index), file.getServerIds(index));
    }

    private void askEnoughShards() {
      IntStream.range(0, SHARD_COUNT)
          .filter(index -> !askedIndexes.get(index))
          .boxed()
          .sorted(comparingInt(this::rankShard))
          .limit(Math.max(0, DATA_SHARD_COUNT - contents.size() - expectedIndexes.cardinality()))
          .toList()
          .forEach(this::askShard);
    }

    private void askShard(int index) {
      askedIndexes.set(index);
      expectedIndexes.set(index);
      FileInfo shard =
          FileInfo.newBuilder()
              .setFileId(file.getShardIds(index))
              .addServerIds(file.getServerIds(index))
              .setLength(new StripeLayout(file.getLength(), file.getCellBytes()).getShardBytes())
              .build();
      context
          .loop()
          .observe(
              runReader.read(shard, offset, length, priority),
              content -> onContent(index, content),
              failure -> onFailure(index, failure));
    }

    private void scheduleHedge() {
      if (priority == Priority.FOREGROUND && askedIndexes.cardinality() < SHARD_COUNT) {
        hedgeTimer = context.loop().schedule(runReader.getHedgeNanos(length), this::hedgeRead);
      }
    }

    private void hedgeRead() {
      if (!isHedged && hedgedReadCount < MAX_HEDGED_READ_COUNT) {
        isHedged = true;
        hedgedReadCount++;
        context.metrics().hedgedReads.increment();
      }
      if (isHedged) {
        expectedIndexes.clear();
        askEnoughShards();
      }
      scheduleHedge();
    }

    private void onContent(int index, ByteBuf content) {
      if (isFinished) {
        content.release();
        return;
      }
      expectedIndexes.clear(index);
      contents.put(index, content);
      if (contents.keySet().containsAll(targetIndexes)) {
        finishRead();
        List<ByteBuf> targets =
            targetIndexes.stream().map(each -> requireNonNull(contents.remove(each))).toList();
        releaseContents();
        result.complete(targets);
      } else if (contents.size() == DATA_SHARD_COUNT) {
        finishRead();
        computeTargets();
      }
    }

    private void computeTargets() {
      context.metrics().reconstructedReads.increment();
      List<Integer> sourceIndexes = List.copyOf(contents.keySet());
      List<ByteBuf> sources = List.copyOf(contents.values());
      EventLoop loop = context.loop();
      loop.observe(
          loop.submit(
              priority == Priority.FOREGROUND ? EventLoop.Pool.FLUSH : EventLoop.Pool.COMPACTION,
              () ->
                  ReedSolomon.computeShards(
                      sourceIndexes, sources, targetIndexes, context.allocator())),
          targets -> {
            releaseContents();
            result.complete(targets);
          });
    }

    private void onFailure(int index, IOException failure) {
      if (isFinished) {
        return;
      }
      expectedIndexes.clear(index);
      failures.put(index, String.valueOf(failure.getMessage()));
      if (SHARD_COUNT - failures.size() >= DATA_SHARD_COUNT || canReceiveTargets()) {
        askEnoughShards();
        return;
      }
      finishRead();
      releaseContents();
      result.completeExceptionally(
          new IOException(
              "fewer than %d shards of run %s can be read: %s"
                  .formatted(
                      DATA_SHARD_COUNT,
                      ReplicaName.formatId(file.getFileId()),
                      String.join("; ", failures.values()))));
    }

    /** The targets alone suffice, however many other shards have failed. */
    private boolean canReceiveTargets() {
      return targetIndexes.stream().noneMatch(failures::containsKey);
    }

    private void finishRead() {
      isFinished = true;
      hedgedReadCount -= isHedged ? 1 : 0;
      if (hedgeTimer != null) {
        hedgeTimer.cancel();
      }
    }

    private void releaseContents() {
      contents.values().forEach(ByteBuf::release);
    }
  }
}
