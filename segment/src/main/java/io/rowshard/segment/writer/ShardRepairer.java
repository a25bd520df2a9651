package io.rowshard.segment.writer;

import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.protocol.proto.SegmentReplica;
import io.rowshard.segment.RunFiles;
import io.rowshard.segment.context.SegmentContext;
import io.rowshard.segment.format.RunFormat;
import io.rowshard.segment.format.StripeLayout;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Writes some shards of a coded file again, under new IDs. The old ones thus become ordinary
 * garbage, and ranges that share the file can repair it independently.
 */
final class ShardRepairer implements RunFiles.ShardRepair {
  private final SegmentContext context;
  private final ShardReader reader;
  private final FileInfo file;
  private final List<Integer> shardIndexes;
  private final ShardWriters writers;
  private final long shardBytes;
  private final CompletableFuture<FileInfo> result = new CompletableFuture<>();

  ShardRepairer(
      SegmentContext context,
      ShardReader reader,
      FileInfo file,
      SortedMap<Integer, SegmentReplica> holdersByIndex,
      Supplier<RunWriter> writerFactory) {
    this.context = context;
    this.reader = reader;
    this.file = file;
    this.shardIndexes = List.copyOf(holdersByIndex.keySet());
    this.writers = new ShardWriters(List.copyOf(holdersByIndex.values()), writerFactory);
    this.shardBytes = new StripeLayout(file.getLength(), file.getCellBytes()).getShardBytes();
  }

  @Override
  public CompletableFuture<FileInfo> start() {
    copyShards(0);
    return result;
  }

  @Override
  public void close() {
    writers.close();
  }

  private void copyShards(long offset) {
    // Whole blocks, so that no holder reads one twice.
    long stepBytes = RunFormat.getBlockCount(file.getCellBytes()) * RunFormat.CONTENT_BYTES;
    int length = (int) Math.min(stepBytes, shardBytes - offset);
    boolean isLast = offset + length == shardBytes;
    context
        .loop()
        .observe(
            reader
                .readShards(file, shardIndexes, offset, length, RunFiles.Priority.REPAIR)
                .thenCompose(cells -> writers.appendCells(cells, isLast)),
            appended -> {
              context.metrics().repairedShardBytes.increment((double) length * shardIndexes.size());
              if (isLast) {
                context.metrics().repairedShards.increment(shardIndexes.size());
                result.complete(buildRepairedFile());
              } else {
                copyShards(offset + length);
              }
            },
            result::completeExceptionally);
  }

  private FileInfo buildRepairedFile() {
    FileInfo.Builder repaired =
        file.toBuilder()
            .setFileId(writers.listShardIds().get(0))
            .setIncarnationHash(writers.hashIncarnations());
    for (int index = 0; index < shardIndexes.size(); index++) {
      repaired
          .setShardIds(shardIndexes.get(index), writers.listShardIds().get(index))
          .setServerIds(shardIndexes.get(index), writers.listServerIds().get(index));
    }
    return repaired.build();
  }
}
