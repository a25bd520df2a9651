package io.rowshard.segment.writer;

import com.google.common.collect.Streams;
import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.proto.SegmentReplica;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Writes several shards in lockstep, each as a run with one replica and a new ID. */
final class ShardWriters {
  private final List<SegmentReplica> holders;
  private final List<RunWriter> writers;

  ShardWriters(List<SegmentReplica> holders, Supplier<RunWriter> writerFactory) {
    this.holders = holders;
    this.writers = holders.stream().map(unused -> writerFactory.get()).toList();
    for (int index = 0; index < holders.size(); index++) {
      writers.get(index).setHolders(List.of(holders.get(index)));
    }
  }

  /**
   * Appends and releases one cell for each shard. The future completes when all have capacity, or
   * after the last cells when all are durable. It fails if a holder has left meanwhile: no manifest
   * names the holders yet, so nothing keeps an operator from removing them.
   */
  CompletableFuture<Void> appendCells(List<ByteBuf> cells, boolean isLast) {
    return CompletableFuture.allOf(
            Streams.zip(
                    writers.stream(),
                    cells.stream(),
                    (writer, cell) -> isLast ? writer.finish(cell) : writer.append(cell))
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(unused -> verifyHolders());
  }

  private CompletableFuture<Void> verifyHolders() {
    return writers.stream().anyMatch(RunWriter::hasLostReplica)
        ? CompletableFuture.failedFuture(
            new IOException(
                "one of serverIds=%s has stopped or is decommissioned".formatted(listServerIds())))
        : CompletableFuture.completedFuture(null);
  }

  List<Long> listShardIds() {
    return writers.stream().map(RunWriter::getFileId).toList();
  }

  List<Integer> listServerIds() {
    return Replicas.listServerIds(holders);
  }

  int hashIncarnations() {
    return Replicas.hashIncarnations(holders);
  }

  void close() {
    writers.forEach(RunWriter::close);
  }
}
