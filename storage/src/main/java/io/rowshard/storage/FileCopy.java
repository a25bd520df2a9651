package io.rowshard.storage;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.cluster.Replicas;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.segment.RunFiles;
import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.segment.RunFiles.WriteClass;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Repairs or moves a run by copying its bytes. Unlike the output of a compaction, the copy can
 * replace the run in every range that shares it.
 */
final class FileCopy implements RunFiles.ShardRepair {
  private final EngineContext engine;
  private final RunFiles files;
  private final FileInfo source;
  private final Priority readPriority;
  private final RunFiles.Writer writer;
  private final CompletableFuture<FileInfo> result = new CompletableFuture<>();
  private boolean isClosed;

  FileCopy(EngineContext engine, RunFiles files, FileInfo source, WriteClass writeClass) {
    this(
        engine,
        files,
        source,
        writeClass == WriteClass.REPAIR ? Priority.REPAIR : Priority.BACKGROUND,
        files.createWriter(writeClass));
  }

  private FileCopy(
      EngineContext engine,
      RunFiles files,
      FileInfo source,
      Priority readPriority,
      RunFiles.Writer writer) {
    this.engine = engine;
    this.files = files;
    this.source = source;
    this.readPriority = readPriority;
    this.writer = writer;
  }

  /** Returns the copy of a file or of some shards, for which {@link RunFiles#canMove} holds. */
  static RunFiles.ShardRepair createMove(
      EngineContext engine, RunFiles files, FileInfo source, List<Integer> serverIds) {
    return Replicas.isCoded(source)
        ? files.createShardMove(source, serverIds)
        : new FileCopy(
            engine, files, source, Priority.BACKGROUND, files.createMoveWriter(serverIds));
  }

  static CompletableFuture<FileInfo> refuseMove(long fileId, String reason) {
    return CompletableFuture.failedFuture(
        new IOException("fileId=%d cannot move, because %s".formatted(fileId, reason)));
  }

  @Override
  public CompletableFuture<FileInfo> start() {
    copyChunk(0);
    return result;
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      writer.close();
    }
  }

  private void copyChunk(long offset) {
    int length = (int) Math.min(engine.config().ioBytes(), source.getLength() - offset);
    CompletableFuture<ByteBuf> chunk = files.read(source, offset, length, readPriority);
    if (offset + length < source.getLength()) {
      engine
          .loop()
          .observe(
              chunk.thenCompose(writer::append),
              unused -> copyChunk(offset + length),
              this::handleFailure);
    } else {
      engine
          .loop()
          .observe(chunk.thenCompose(writer::finish), this::finishCopy, this::handleFailure);
    }
  }

  private void finishCopy(FileInfo copy) {
    engine.metrics().repair.completions().increment();
    engine.metrics().repair.writtenBytes().increment((double) copy.getLength());
    result.complete(copy);
  }

  private void handleFailure(IOException failure) {
    engine.metrics().repair.failures().increment();
    result.completeExceptionally(failure);
  }
}
