package io.rowshard.segment.writer;

import static io.rowshard.protocol.Limits.DATA_SHARD_COUNT;
import static io.rowshard.protocol.Limits.SHARD_COUNT;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.ImmutableList;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.RunFiles;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.ReedSolomon;
import io.rowshard.segment.format.StripeLayout;
import io.rowshard.segment.peer.ShardPlacement;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a run as nine shards, one stripe at a time. A shard that fails fails the whole file. A run
 * that is shorter than {@code minCodedBytes}, which is at most a stripe, or for which there are too
 * few holders, is replicated instead.
 */
final class CodedWriter implements RunFiles.Writer {
  private static final List<Integer> DATA_INDEXES =
      IntStream.range(0, DATA_SHARD_COUNT).boxed().toList();
  private static final List<Integer> PARITY_INDEXES =
      IntStream.range(DATA_SHARD_COUNT, SHARD_COUNT).boxed().toList();

  private final SegmentContext context;
  private final ShardPlacement placement;
  private final Supplier<RunWriter> writerFactory;
  private final int minCodedBytes;
  private final int stripeBytes;
  private final ArrayDeque<ByteBuf> unsentChunks = new ArrayDeque<>();
  private CompletableFuture<Void> lastAppend = completedFuture(null);

  // The first full stripe or the file's end creates one of these.
  private @Nullable ShardWriters shardWriters;
  private @Nullable RunWriter replicaWriter;

  private long length;
  private int unsentBytes;
  private boolean isClosed;

  CodedWriter(
      SegmentContext context,
      ShardPlacement placement,
      int minCodedBytes,
      Supplier<RunWriter> writerFactory) {
    this.context = context;
    this.placement = placement;
    this.writerFactory = writerFactory;
    this.minCodedBytes = minCodedBytes;
    this.stripeBytes = context.config().getStripeBytes();
  }

  @Override
  public CompletableFuture<Void> append(ByteBuf chunk) {
    if (isClosed) {
      chunk.release();
    } else {
      length += chunk.readableBytes();
      unsentBytes += chunk.readableBytes();
      unsentChunks.addLast(chunk);
    }
    lastAppend = lastAppend.thenCompose(unused -> sendFullStripes());
    return lastAppend.copy();
  }

  @Override
  public CompletableFuture<FileInfo> finish(ByteBuf lastChunk) {
    return append(lastChunk).thenCompose(unused -> sendRemainder());
  }

  @Override
  public void close() {
    isClosed = true;
    unsentChunks.forEach(ByteBuf::release);
    unsentChunks.clear();
    if (shardWriters != null) {
      shardWriters.close();
    }
    if (replicaWriter != null) {
      replicaWriter.close();
    }
  }

  private CompletableFuture<Void> sendFullStripes() {
    if (isClosed) {
      return failedFuture(new IOException("the writer of a coded run is closed"));
    }
    if (unsentBytes < stripeBytes) {
      return completedFuture(null);
    }
    openWriters();
    return replicaWriter != null
        ? replicaWriter.append(takeBytes(unsentBytes))
        : sendStripe(stripeBytes, false).thenCompose(unused -> sendFullStripes());
  }

  private CompletableFuture<FileInfo> sendRemainder() {
    openWriters();
    if (replicaWriter != null) {
      return replicaWriter.finish(takeBytes(unsentBytes));
    }
    ShardWriters shards = requireNonNull(shardWriters);
    FileInfo file =
        FileInfo.newBuilder()
            .setFileId(shards.listShardIds().get(0))
            .addAllShardIds(shards.listShardIds())
            .addAllServerIds(shards.listServerIds())
            .setIncarnationHash(shards.hashIncarnations())
            .setLength(length)
            .setCellBytes(context.config().cellBytes())
            .build();
    return sendStripe(unsentBytes, true).thenApply(durable -> file);
  }

  private void openWriters() {
    if (shardWriters == null && replicaWriter == null) {
      List<SegmentReplica> holders = length < minCodedBytes ? List.of() : placement.chooseHolders();
      if (holders.isEmpty()) {
        replicaWriter = writerFactory.get();
      } else {
        shardWriters = new ShardWriters(holders, writerFactory);
        context.metrics().codedWrites.increment();
      }
    }
  }

  private CompletableFuture<Void> sendStripe(int contentBytes, boolean isLast) {
    int cellBytes = StripeLayout.computeCellBytes(contentBytes);
    List<ByteBuf> dataCells = new ArrayList<>();
    for (int index = 0; index < DATA_SHARD_COUNT; index++) {
      int usedBytes = Math.max(0, Math.min(cellBytes, contentBytes - index * cellBytes));
      ByteBuf padding = Unpooled.wrappedBuffer(new byte[cellBytes - usedBytes]);
      dataCells.add(Unpooled.wrappedBuffer(takeBytes(usedBytes), padding));
    }
    return context
        .loop()
        .submit(EventLoop.Pool.COMPACTION, () -> addParityCells(dataCells))
        .thenCompose(cells -> requireNonNull(shardWriters).appendCells(cells, isLast));
  }

  private List<ByteBuf> addParityCells(List<ByteBuf> dataCells) {
    return ImmutableList.<ByteBuf>builder()
        .addAll(dataCells)
        .addAll(
            ReedSolomon.computeShards(DATA_INDEXES, dataCells, PARITY_INDEXES, context.allocator()))
        .build();
  }

  /** Removes the first unsent bytes, without a copy. */
  private ByteBuf takeBytes(int byteCount) {
    unsentBytes -= byteCount;
    List<ByteBuf> parts = new ArrayList<>();
    for (int remainingBytes = byteCount; remainingBytes > 0; ) {
      ByteBuf chunk = unsentChunks.getFirst();
      int partBytes = Math.min(remainingBytes, chunk.readableBytes());
      parts.add(chunk.readRetainedSlice(partBytes));
      remainingBytes -= partBytes;
      if (!chunk.isReadable()) {
        unsentChunks.removeFirst().release();
      }
    }
    return Unpooled.wrappedBuffer(parts.toArray(ByteBuf[]::new));
  }
}
