package io.rowshard.storage;

import io.netty.buffer.ByteBuf;
import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.segment.RunFiles;
import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.segment.RunFiles.WriteClass;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/**
 * Repairs a run by copying its bytes. Unlike the output of a compaction, the copy can replace the
 * run in every range that shares it.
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
    this.engine = engine;
    this.files = files;
    this.source = source;
    readPriority = writeClass == WriteClass.REPAIR ? Priority.REPAIR : Priority.BACKGROUND;
    writer = files.createWriter(writeClass);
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
